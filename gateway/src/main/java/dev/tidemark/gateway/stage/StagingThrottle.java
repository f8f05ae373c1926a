package dev.tidemark.gateway.stage;

import java.util.concurrent.TimeUnit;

/**
 * Slows the stages of one gateway while its small commits are slow, because chunks compete with them for the log and for
 * the processors of the workers. Any thread may call any method.
 */
public final class StagingThrottle {
    /** Every stage may send this much per second, so it ends however slow small commits are. */
    static final long MIN_BYTES_PER_SECOND = 40_000_000;

    /** Stages are not slowed up to this mean latency, or up to 1.5 times the idle latency, and run at their minimum rate from twice that. */
    private static final long MIN_THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** Lasting overload must not pass for a slow network. */
    private static final long MAX_THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A sample counts as at most this multiple of the threshold, which keeps a single deferred commit from slowing a stage. */
    private static final int MAX_SAMPLE_FACTOR = 7;

    /** The idle latency is the least latency in the current period of this length and in the one before it. */
    private static final long IDLE_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Without a small commit for this long, there is none to protect. */
    private static final long SAMPLE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int SMOOTHING_FACTOR = 32;

    /** Updated without synchronization, because a lost sample does not matter. */
    private volatile long meanLatencyNanos;

    private volatile long lastSampleNanos;
    private volatile long periodStartNanos;
    private volatile long periodMinNanos = Long.MAX_VALUE;
    private volatile long previousMinNanos = Long.MAX_VALUE;

    public void recordSmallCommit(long startNanos, long endNanos) {
        long latencyNanos = endNanos - startNanos;
        if (periodMinNanos == Long.MAX_VALUE || endNanos - periodStartNanos > IDLE_PERIOD_NANOS) {
            previousMinNanos = periodMinNanos;
            periodMinNanos = latencyNanos;
            periodStartNanos = endNanos;
        } else if (latencyNanos < periodMinNanos) {
            periodMinNanos = latencyNanos;
        }
        long mean = meanLatencyNanos;
        meanLatencyNanos =
                mean + (Math.min(latencyNanos, MAX_SAMPLE_FACTOR * getThresholdNanos()) - mean) / SMOOTHING_FACTOR;
        lastSampleNanos = endNanos;
    }

    private long getThresholdNanos() {
        return Math.clamp(
                (long) (1.5 * Math.min(periodMinNanos, previousMinNanos)), MIN_THRESHOLD_NANOS, MAX_THRESHOLD_NANOS);
    }

    /** Returns the time that a stage should take, at least, to send {@code byteCount} bytes. */
    long getSendNanos(long byteCount, long nowNanos) {
        if (nowNanos - lastSampleNanos > SAMPLE_TIMEOUT_NANOS) {
            return 0;
        }
        double pressure = Math.clamp((double) meanLatencyNanos / getThresholdNanos() - 1, 0, 1);
        return (long) (pressure * byteCount * TimeUnit.SECONDS.toNanos(1) / MIN_BYTES_PER_SECOND);
    }
}
