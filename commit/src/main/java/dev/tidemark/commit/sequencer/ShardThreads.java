package dev.tidemark.commit.sequencer;

import dev.tidemark.core.FailStop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A thread for each shard, so that a shard stays in the cache of one core. Only the ordering thread may offer tasks. */
public final class ShardThreads implements ShardRunner, AutoCloseable {
    /** Near saturation the next run starts within this time, which is about what parking and waking a thread takes. */
    private static final long SPIN_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

    private final List<Thread> threads = new ArrayList<>();
    private volatile List<? extends Runnable> tasks = List.of();
    private volatile boolean closed;

    public ShardThreads(int shardCount, MeterRegistry registry) {
        for (int index = 0; index < shardCount; index++) {
            int shardIndex = index;
            threads.add(MeteredThreads.createFactory("sequencer-shard-" + index, registry)
                    .newThread(() -> runTasks(shardIndex)));
        }
        threads.forEach(Thread::start);
    }

    @Override
    public void offerTasks(List<? extends Runnable> newTasks) {
        tasks = newTasks;
        LockSupport.unpark(threads.getFirst());
    }

    /** Drops the tasks of the last run, which refer to the tail of their sequencer. */
    void releaseTasks() {
        offerTasks(List.of());
    }

    @Override
    public void close() {
        closed = true;
        threads.forEach(LockSupport::unpark);
    }

    @SuppressWarnings("ReferenceEquality") // Each run has a list of its own.
    private void runTasks(int shardIndex) {
        List<? extends Runnable> finished = List.of();
        long idleNanos = System.nanoTime();
        try {
            while (!closed) {
                List<? extends Runnable> offered = tasks;
                if (offered != finished) {
                    wakeChildren(shardIndex);
                    if (!offered.isEmpty()) {
                        offered.get(shardIndex).run();
                    }
                    finished = offered;
                    idleNanos = System.nanoTime();
                } else if (System.nanoTime() - idleNanos < SPIN_NANOS) {
                    Thread.onSpinWait();
                } else {
                    LockSupport.park();
                }
            }
        } catch (RuntimeException | Error e) {
            FailStop.halt("shard " + shardIndex + " of the sequencer failed", e);
        }
    }

    /** Waking a thread takes as long as ordering several requests, so the threads form a tree. */
    private void wakeChildren(int shardIndex) {
        for (int child = 3 * shardIndex + 1; child <= 3 * shardIndex + 3 && child < threads.size(); child++) {
            LockSupport.unpark(threads.get(child));
        }
    }
}
