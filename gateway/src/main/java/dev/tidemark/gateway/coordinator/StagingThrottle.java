package dev.tidemark.gateway.coordinator;

import java.util.concurrent.TimeUnit;

/**
 * Slows the stages of one gateway while its small commits are slow, because chunks compete with them for the log and for
 * the processors of the workers. Any thread may call any method.
 */
final class StagingThrottle {
    /** Every stage may send this much per second, so it ends however slow small commits are. */
    static final long MIN_BYTES_PER_SECOND = 40_000_000;

    /** Stages are not slowed up to this mean latency. */
    private static final long LOW_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** Stages run at their minimum rate from this mean latency. */
    private static final long HIGH_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(6);

    /** Keeps a single deferred commit from slowing a stage. */
    private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Without a small commit for this long, there is none to protect. */
    private static final long SAMPLE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int SMOOTHING_FACTOR = 32;

    /** Updated without synchronization, because a lost sample does not matter. */
    private volatile long meanLatencyNanos;

    private volatile long lastSampleNanos;

    void recordSmallCommit(long startNanos, long endNanos) {
        long mean = meanLatencyNanos;
        meanLatencyNanos = mean + (Math.min(endNanos - startNanos, MAX_SAMPLE_NANOS) - mean) / SMOOTHING_FACTOR;
        lastSampleNanos = endNanos;
    }

    /** Returns the time that a stage should take, at least, to send {@code byteCount} bytes. */
    long getSendNanos(long byteCount, long nowNanos) {
        if (nowNanos - lastSampleNanos > SAMPLE_TIMEOUT_NANOS) {
            return 0;
        }
        double pressure = Math.clamp(
                (double) (meanLatencyNanos - LOW_LATENCY_NANOS) / (HIGH_LATENCY_NANOS - LOW_LATENCY_NANOS), 0, 1);
        return (long) (pressure * byteCount * TimeUnit.SECONDS.toNanos(1) / MIN_BYTES_PER_SECOND);
    }
}
