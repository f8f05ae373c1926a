package dev.tidemark.worker.store;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Limits the work of a worker that no statement waits for. While small statements are running, all such tasks together get a fixed share of the
 * processors, which doubles with each level of backlog, and grows slowly for as long as they use all of it. A thread priority does not suffice, because the tasks also compete for caches, memory
 * bandwidth, hyperthreads and the disk. Elapsed time is charged, so a task that waits for a processor or for the disk yields more.
 *
 * <p>Every long task reads or writes runs, and pauses between their blocks. Any thread may use it. See journal/background-throttle.md.
 */
public final class BackgroundThrottle {
    /** A task calls {@link #pauseIfDue} once for this many blocks, which take about 50 µs. */
    static final int BLOCKS_PER_CHECK = 16;

    private static final double PROCESSOR_SHARE = 1.0 / 32;
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A longer slice was a stall of the process or of the disk, which must not stop all tasks for a multiple of its duration. */
    private static final long MAX_CHARGED_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A pause notices within this time that its task has become urgent. */
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    // The share doubles in this many updates at which it is used up, and halves in that many others. It thus settles a
    // sixth above a steady demand.
    private static final double UPDATES_PER_DOUBLING = 300;
    private static final double UPDATES_PER_HALVING = 50;

    private static final ScopedValue<Task> CURRENT_TASK = ScopedValue.newInstance();

    private final int processorCount;

    /** The time at which the share covers all slices so far. */
    private final AtomicLong nextSliceNanos = new AtomicLong(System.nanoTime());

    private final AtomicInteger pausedCount = new AtomicInteger();

    /** The number of processors that the tasks may use. */
    private volatile double processorLimit = Double.POSITIVE_INFINITY;

    /** The binary logarithm of the factor by which lasting demand has raised the share. */
    private double demandLevel;

    public BackgroundThrottle(int processorCount) {
        this.processorCount = processorCount;
    }

    /** Sets the share. Without {@code hasForegroundLoad} there is no limit. One thread calls it about ten times per second. */
    public void updateLimit(boolean hasForegroundLoad, int backlogLevel) {
        boolean isUsedUp = pausedCount.get() > 0;
        demandLevel = Math.max(0, demandLevel + (isUsedUp ? 1 / UPDATES_PER_DOUBLING : -1 / UPDATES_PER_HALVING));
        double limit = PROCESSOR_SHARE * processorCount * Math.pow(2, demandLevel + backlogLevel);
        processorLimit = hasForegroundLoad && limit < processorCount ? limit : Double.POSITIVE_INFINITY;
    }

    /** Calls {@code action} on this thread within the limit. It never pauses while {@code isUrgent}. */
    public <T, X extends Throwable> T callThrottled(BooleanSupplier isUrgent, ScopedValue.CallableOp<T, X> action)
            throws X {
        return ScopedValue.where(CURRENT_TASK, new Task(isUrgent)).call(action);
    }

    /** Blocks if the calling thread is in {@link #callThrottled} and has used up its slice. It must then hold no lock. */
    static void pauseIfDue() {
        if (CURRENT_TASK.isBound()) {
            CURRENT_TASK.get().pauseIfDue();
        }
    }

    private final class Task {
        private final BooleanSupplier isUrgent;
        private long sliceStartNanos = System.nanoTime();

        Task(BooleanSupplier isUrgent) {
            this.isUrgent = isUrgent;
        }

        void pauseIfDue() {
            long startNanos = sliceStartNanos;
            long elapsedNanos = System.nanoTime() - startNanos;
            if (elapsedNanos < SLICE_NANOS) {
                return;
            }
            if (mayPause()) {
                long costNanos = (long) (Math.min(elapsedNanos, MAX_CHARGED_NANOS) / processorLimit);
                long endNanos =
                        nextSliceNanos.updateAndGet(next -> (next - startNanos > 0 ? next : startNanos) + costNanos);
                pausedCount.incrementAndGet();
                for (long nanos = endNanos - System.nanoTime();
                        nanos > 0 && mayPause();
                        nanos = endNanos - System.nanoTime()) {
                    LockSupport.parkNanos(BackgroundThrottle.this, Math.min(nanos, POLL_NANOS));
                }
                pausedCount.decrementAndGet();
            }
            sliceStartNanos = System.nanoTime();
        }

        private boolean mayPause() {
            return processorLimit != Double.POSITIVE_INFINITY && !isUrgent.getAsBoolean();
        }
    }
}
