package dev.tidemark.transport.loop;

import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Schedules one virtual thread, and the threads that it starts. After a slice that cost the loop its carrier, their next
 * few slices run in a pool, so a long computation delays the loop only once.
 */
final class SliceScheduler implements Executor {
    static final long LONG_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** The number of consecutive short slices after which the thread returns to its loop. */
    static final int POOLED_SLICE_COUNT = 8;

    private final RunQueue runQueue;
    private final Executor pool;

    /** Updated without synchronization, because it only selects between two executors. */
    private volatile int remainingPooledCount;

    SliceScheduler(RunQueue runQueue, Executor pool) {
        this.runQueue = runQueue;
        this.pool = pool;
        // Drivers wait only a few seconds for the first response to a new connection.
        remainingPooledCount = runQueue.isCongested() ? POOLED_SLICE_COUNT : 0;
    }

    @Override
    public void execute(Runnable slice) {
        Runnable timedSlice = () -> runSlice(slice);
        if (remainingPooledCount == 0 || !tryExecuteInPool(timedSlice)) {
            runQueue.execute(timedSlice);
        }
    }

    /** Sends the next slices to the pool, and returns whether the current one is on the loop. */
    boolean moveToPool() {
        boolean isOnLoop = remainingPooledCount == 0;
        remainingPooledCount = POOLED_SLICE_COUNT;
        return isOnLoop;
    }

    private boolean tryExecuteInPool(Runnable slice) {
        try {
            pool.execute(slice);
            return true;
        } catch (RejectedExecutionException fullOrStopped) {
            return false;
        }
    }

    private void runSlice(Runnable slice) {
        long startNanos = System.nanoTime();
        slice.run();
        int remainingCount = remainingPooledCount;
        // A slice that ends on the carrier may only have been preempted.
        if (System.nanoTime() - startNanos > LONG_SLICE_NANOS && !runQueue.isOnCarrier()) {
            remainingPooledCount = POOLED_SLICE_COUNT;
        } else if (remainingCount > 0) {
            remainingPooledCount = remainingCount - 1;
        }
    }
}
