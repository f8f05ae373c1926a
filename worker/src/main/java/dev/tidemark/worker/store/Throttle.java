package dev.tidemark.worker.store;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Limits some tasks together to a number of processors, which a subclass sets. A task runs for a slice, and then pauses until the limit
 * covers all slices so far. Every long task reads or writes runs, and pauses between their blocks. Any thread may use it.
 */
public abstract class Throttle {
    /** A task calls {@link #pauseIfDue} once for this many blocks, which take about 50 µs. */
    static final int BLOCKS_PER_CHECK = 16;

    /** A pause notices within this time that its task has become urgent. */
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Work that never pauses can exceed the limit for good, so it postpones the other tasks by at most this much. */
    private static final long MAX_DEBT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final ScopedValue<Task> CURRENT_TASK = ScopedValue.newInstance();

    private final long sliceNanos;
    private final long maxChargedNanos;
    private final LongSupplier costClock;

    /** The time at which the limit covers all slices so far. */
    private final AtomicLong nextSliceNanos = new AtomicLong(System.nanoTime());

    private final AtomicInteger pausedCount = new AtomicInteger();
    private volatile double processorLimit = Double.POSITIVE_INFINITY;

    /** A slice costs the nanoseconds by which {@code costClock} advances on its thread, and at most {@code maxChargedNanos}. */
    Throttle(long sliceNanos, long maxChargedNanos, LongSupplier costClock) {
        this.sliceNanos = sliceNanos;
        this.maxChargedNanos = maxChargedNanos;
        this.costClock = costClock;
    }

    /** Calls {@code action} on this thread within the limit. It never pauses while {@code isUrgent}. */
    public final <T, X extends Throwable> T callThrottled(BooleanSupplier isUrgent, ScopedValue.CallableOp<T, X> action)
            throws X {
        return ScopedValue.where(CURRENT_TASK, new Task(isUrgent)).call(action);
    }

    /** Charges a slice that started at {@code startNanos}, and blocks until the limit covers it or {@code isUrgent} holds. */
    public final void pauseAfterSlice(long startNanos, long costNanos, BooleanSupplier isUrgent) {
        recordCost(costNanos);
        if (!mayPause(isUrgent)) {
            return;
        }
        long durationNanos = (long) (Math.min(costNanos, maxChargedNanos) / processorLimit);
        long endNanos = postponeSlices(startNanos, durationNanos);
        pausedCount.incrementAndGet();
        long remainingNanos = endNanos - System.nanoTime();
        while (remainingNanos > 0 && mayPause(isUrgent)) {
            LockSupport.parkNanos(this, Math.min(remainingNanos, POLL_NANOS));
            remainingNanos = endNanos - System.nanoTime();
        }
        // Otherwise tasks that are often urgent would postpone the others without bound.
        nextSliceNanos.addAndGet(-Math.clamp(remainingNanos, 0, durationNanos));
        pausedCount.decrementAndGet();
    }

    /** Calls {@code action} on this thread without a pause. The other tasks pause for its cost instead. */
    public final <T, X extends Throwable> T callCharged(ScopedValue.CallableOp<T, X> action) throws X {
        long startNanos = System.nanoTime();
        long startCostNanos = costClock.getAsLong();
        T result = action.call();
        long costNanos = costClock.getAsLong() - startCostNanos;
        recordCost(costNanos);
        long maxDurationNanos = MAX_DEBT_NANOS - Math.max(0, nextSliceNanos.get() - System.nanoTime());
        postponeSlices(startNanos, Math.max(0, Math.min((long) (costNanos / processorLimit), maxDurationNanos)));
        return result;
    }

    /** Blocks if the calling thread is in {@link #callThrottled} and has used up its slice. It must then hold no lock. */
    static void pauseIfDue() {
        if (CURRENT_TASK.isBound()) {
            CURRENT_TASK.get().pauseIfDue();
        }
    }

    /** Receives the cost of every slice, also of those that are exempt from the limit. */
    void recordCost(long costNanos) {}

    final double getProcessorLimit() {
        return processorLimit;
    }

    /** With infinity, no task pauses. */
    final void setProcessorLimit(double processorLimit) {
        this.processorLimit = processorLimit;
    }

    final boolean hasPausedTasks() {
        return pausedCount.get() > 0;
    }

    /** Returns the new time at which the limit covers all slices. */
    private long postponeSlices(long startNanos, long durationNanos) {
        return nextSliceNanos.updateAndGet(next -> (next - startNanos > 0 ? next : startNanos) + durationNanos);
    }

    private boolean mayPause(BooleanSupplier isUrgent) {
        return processorLimit != Double.POSITIVE_INFINITY && !isUrgent.getAsBoolean();
    }

    private final class Task {
        private final BooleanSupplier isUrgent;
        private long startNanos = System.nanoTime();
        private long startCostNanos = costClock.getAsLong();

        Task(BooleanSupplier isUrgent) {
            this.isUrgent = isUrgent;
        }

        void pauseIfDue() {
            if (System.nanoTime() - startNanos >= sliceNanos) {
                pauseAfterSlice(startNanos, costClock.getAsLong() - startCostNanos, isUrgent);
                startNanos = System.nanoTime();
                startCostNanos = costClock.getAsLong();
            }
        }
    }
}
