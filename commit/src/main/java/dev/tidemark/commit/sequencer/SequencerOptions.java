package dev.tidemark.commit.sequencer;

import com.google.common.base.Preconditions;

/**
 * The memory and the parallelism of a {@link Sequencer}.
 *
 * @param shardCount 1 orders every request on one thread
 * @param minRunLength fewer consecutive requests are ordered on one thread, because starting the shards would take longer
 * @param maxRunSteps once the folds of a shard have taken this many steps, its run ends
 */
public record SequencerOptions(long maxTailBytes, int shardCount, int minRunLength, long maxRunSteps) {
    public static final int MAX_SHARD_COUNT = Integer.SIZE - 1;

    private static final int MIN_RUN_LENGTH = 96;

    public SequencerOptions {
        Preconditions.checkArgument(
                shardCount >= 1 && shardCount <= MAX_SHARD_COUNT,
                "shardCount is %s, but must be from 1 to %s",
                shardCount,
                MAX_SHARD_COUNT);
    }

    public SequencerOptions(long maxTailBytes, int shardCount) {
        this(maxTailBytes, shardCount, MIN_RUN_LENGTH, Sequencer.FOLD_SLICE_STEPS);
    }

    /** Returns options under which even a single request takes the sharded path, for tests. */
    public SequencerOptions withForcedShards(int count) {
        return new SequencerOptions(maxTailBytes, count, 1, maxRunSteps);
    }
}
