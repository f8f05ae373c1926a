package dev.tidemark.worker.store;

import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Limits the long scans, the large writes or the builds of a worker. While small statements are running, these get the processors that are idle below a target
 * utilization of the machine, and at least a guaranteed share, which grows for as long as they use all of it. CPU time is charged, so
 * tasks that wait for a processor or for the disk are not slowed further. See journal/worker-priorities.md.
 */
public final class BulkThrottle extends Throttle {
    /** Above this, a thread that wakes up rarely finds a core whose hyperthreads are both idle. */
    private static final double TARGET_UTILIZATION = 0.6;

    /** A guarantee is given for this many processors. It is proportional on a larger worker, and the same on a smaller one. */
    private static final double REFERENCE_PROCESSOR_COUNT = 8;

    /** Lasting demand raises a guarantee to this. */
    private static final double MAX_GUARANTEE = 2;

    // The guaranteed share doubles in this many updates at which it is used up, and halves in that many others.
    private static final double UPDATES_PER_DOUBLING = 450;
    private static final double UPDATES_PER_HALVING = 50;

    /** Several workers on one machine all react to the same utilization, and would overshoot together. */
    private static final int SMOOTHING_FACTOR = 4;

    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long MAX_CHARGED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final int processorCount;
    private final double initialGuarantee;
    private final LongAdder costNanos = new LongAdder();
    private long lastUpdateNanos;
    private double guarantee;
    private double spareProcessorCount;

    /** {@code initialGuarantee} is in processors of {@link #REFERENCE_PROCESSOR_COUNT}. */
    public BulkThrottle(int processorCount, double initialGuarantee, long nowNanos) {
        super(SLICE_NANOS, MAX_CHARGED_NANOS, BulkThrottle::readThreadCpuNanos);
        this.processorCount = processorCount;
        this.initialGuarantee = initialGuarantee;
        guarantee = initialGuarantee;
        lastUpdateNanos = nowNanos;
    }

    /** Returns the CPU time of the calling platform thread. */
    public static long readThreadCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    /**
     * Sets the limit. Without {@code hasForegroundLoad} there is none. One thread calls it about ten times per second.
     *
     * @param utilization the busy fraction of the machine's processors since the last call
     */
    public void updateLimit(boolean hasForegroundLoad, double utilization, long nowNanos) {
        double usedProcessorCount = (double) costNanos.sumThenReset() / Math.max(1, nowNanos - lastUpdateNanos);
        lastUpdateNanos = nowNanos;
        guarantee = Math.clamp(
                guarantee * Math.pow(2, hasPausedTasks() ? 1 / UPDATES_PER_DOUBLING : -1 / UPDATES_PER_HALVING),
                initialGuarantee,
                MAX_GUARANTEE);
        if (!hasForegroundLoad) {
            setProcessorLimit(Double.POSITIVE_INFINITY);
            return;
        }
        double spareCount = usedProcessorCount + (TARGET_UTILIZATION - utilization) * processorCount;
        spareProcessorCount += (spareCount - spareProcessorCount) / SMOOTHING_FACTOR;
        double guaranteedCount = guarantee * Math.max(1, processorCount / REFERENCE_PROCESSOR_COUNT);
        setProcessorLimit(Math.max(guaranteedCount, spareProcessorCount));
    }

    @Override
    void recordCost(long sliceCostNanos) {
        costNanos.add(sliceCostNanos);
    }
}
