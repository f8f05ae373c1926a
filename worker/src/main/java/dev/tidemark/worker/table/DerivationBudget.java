package dev.tidemark.worker.table;

import dev.tidemark.core.WorkBudget;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Bounds the output and the processor time of deriving one keyspace's changes on a thread that other tables wait for. The
 * result of a read never depends on it, so it need not be deterministic. One thread uses it.
 */
public final class DerivationBudget {
    /** The processor time of a thread costs a system call, so it is measured only after this much wall time. */
    private static final long UNMEASURED_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** An update of one row has two sides, and reads no clock. */
    private static final int UNTIMED_ROW_COUNT = 2;

    /** Twice the nominal time of a step of a {@link WorkBudget}. */
    private static final int NANOS_PER_STEP = 20;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final long maxBytes;
    private final long maxProcessorNanos;
    private long rowCount;
    private long nextMeasurementNanos;
    private long startProcessorNanos = -1;

    public DerivationBudget(long maxBytes, long maxProcessorNanos) {
        this.maxBytes = maxBytes;
        this.maxProcessorNanos = maxProcessorNanos;
    }

    /**
     * Returns the result of {@code derivation}, or false as soon as a function is about to compute a value that alone would
     * take longer than the budget allows. {@link #allowsRow} would notice that only afterwards.
     */
    boolean tryEvaluate(Supplier<Boolean> derivation) {
        try {
            return new WorkBudget(maxProcessorNanos / NANOS_PER_STEP).run(derivation);
        } catch (WorkBudget.ExhaustedException _) {
            return false;
        }
    }

    /** Returns whether an output of {@code byteCount} bytes in all is allowed. */
    boolean allowsBytes(long byteCount) {
        return byteCount <= maxBytes;
    }

    /** Returns whether there is time for another row whose cost is not known. */
    boolean allowsRow() {
        if (++rowCount <= UNTIMED_ROW_COUNT) {
            return true;
        }
        long nowNanos = System.nanoTime();
        if (rowCount == UNTIMED_ROW_COUNT + 1) {
            nextMeasurementNanos = nowNanos + UNMEASURED_NANOS;
        }
        if (nowNanos - nextMeasurementNanos < 0) {
            return true;
        }
        nextMeasurementNanos = nowNanos + UNMEASURED_NANOS;
        long processorNanos = THREADS.getCurrentThreadCpuTime();
        startProcessorNanos = startProcessorNanos < 0 ? processorNanos : startProcessorNanos;
        return processorNanos - startProcessorNanos <= maxProcessorNanos;
    }
}
