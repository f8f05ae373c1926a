package dev.tidemark.commit.sequencer;

import java.util.List;

/** Lets other threads help the ordering thread with the shards. The ordering thread runs each task that no other has started. */
public interface ShardRunner {
    /** Leaves all tasks to the ordering thread. */
    ShardRunner INLINE = tasks -> tasks.forEach(Runnable::run);

    /** Offers {@code tasks}, one for each shard, and may return before they end. A task that has been started does nothing when it is run again. */
    void offerTasks(List<? extends Runnable> tasks);
}
