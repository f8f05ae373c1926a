package dev.tidemark.gateway.admission;

import java.util.concurrent.TimeUnit;

/**
 * The latency that point statements have while bulk writes run at their minimum rate. A limit cannot gain more than the difference
 * to it. While point statements stay slow, a short <em>probe</em> at that rate measures it in each cycle.
 *
 * <p>The cycles follow the wall clock, so that all gateways probe together. One that probed alone would measure the queue of the
 * others' writes, and they would raise each other's baselines without bound. Latencies are geometric means, on which single stalls
 * have little effect. See journal/overload.md. Not thread-safe.
 */
final class LatencyBaseline {
    private static final long CYCLE_MILLIS = TimeUnit.SECONDS.toMillis(5);
    private static final long MIN_PROBE_MILLIS = 400;

    /** A probe lasts for at least this multiple of the latency, so that a long queue has drained. */
    private static final double PROBE_LATENCY_FACTOR = 8;

    /** Bulk writes may raise the latency to this multiple of the baseline. */
    private static final double TOLERATED_FACTOR = 1.5;

    /** The tolerated latency is at most this multiple of any since the probe, which may have coincided with an election. */
    private static final double MAX_TOLERATED_FACTOR = 2;

    private static final double LATENCY_WEIGHT = 0.5;
    private static final double SLOW_SHARE_WEIGHT = 0.1;

    /** A limit that reaches its target has about a fifth of slow periods, and needs no probe. */
    private static final double MIN_SLOW_SHARE = 0.5;

    private static final double ERROR_GAIN = 0.1;

    /** Slow statements report late. Without this term the rate would oscillate, and leave a quarter of the capacity unused. */
    private static final double TREND_GAIN = 0.7;

    private double averageLogNanos;
    private double lastLogChange;
    private double toleratedLogNanos;
    private double slowShare;
    private long cycle;
    private boolean isProbing;

    /** Ends a period whose latencies, in nanoseconds, have the mean natural logarithm {@code logNanos}. */
    void recordPeriod(double logNanos, boolean isSlow, long wallClockMillis) {
        lastLogChange = averageLogNanos == 0 ? 0 : LATENCY_WEIGHT * (logNanos - averageLogNanos);
        averageLogNanos = averageLogNanos == 0 ? logNanos : averageLogNanos + lastLogChange;
        slowShare += SLOW_SHARE_WEIGHT * ((isSlow ? 1 : 0) - slowShare);
        toleratedLogNanos = isProbing
                ? averageLogNanos + Math.log(TOLERATED_FACTOR)
                : Math.min(toleratedLogNanos, averageLogNanos + Math.log(MAX_TOLERATED_FACTOR));
        if (cycle != wallClockMillis / CYCLE_MILLIS) {
            cycle = wallClockMillis / CYCLE_MILLIS;
            toleratedLogNanos = 0;
            isProbing = slowShare > MIN_SLOW_SHARE;
        }
        double latencyMillis = Math.exp(averageLogNanos) / TimeUnit.MILLISECONDS.toNanos(1);
        isProbing &= wallClockMillis % CYCLE_MILLIS < Math.max(MIN_PROBE_MILLIS, PROBE_LATENCY_FACTOR * latencyMillis);
    }

    /** Ends a period that had no point statements, or that followed a time without bulk writes. */
    void reset() {
        averageLogNanos = 0;
        toleratedLogNanos = 0;
        slowShare = 0;
        isProbing = false;
    }

    boolean isProbing() {
        return isProbing;
    }

    /** Returns whether the current cycle has had a probe. */
    boolean isMeasured() {
        return toleratedLogNanos > 0;
    }

    /** Returns the factor by which the rate should change after this period, which needs {@link #isMeasured}. */
    double computeRateFactor() {
        return Math.exp(ERROR_GAIN * (toleratedLogNanos - averageLogNanos) - TREND_GAIN * lastLogChange);
    }
}
