package dev.tidemark.gateway.admission;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * Limits the bytes per second of a gateway's bulk writes while they slow its point statements down. Whatever the bottleneck is, the
 * queue then forms in front of the bulk writes, and not in front of every statement. {@link LatencyBaseline} tells whether they are
 * the cause. See journal/overload.md. Thread-safe.
 */
public final class BulkRateLimit {
    /** A write or pipeline with this much text, parameters or COPY data is bulk. */
    public static final int MIN_BULK_BYTES = 8 << 10;

    /** About a third of what a processor can ingest, replicas included. Bulk writes get it however slow point statements are. */
    static final long MIN_BYTES_PER_SECOND_PER_PROCESSOR = 512 << 10;

    /** A point statement is slow above this latency and above {@link #IDLE_LATENCY_FACTOR} times that of an idle commit. */
    static final long MIN_THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    /** One write delays the next by at most this time, whatever its size. */
    static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final double IDLE_LATENCY_FACTOR = 2.5;

    /** The estimate of the idle latency may rise by this factor in each period, so it doubles in about half a minute. */
    private static final double IDLE_LATENCY_DRIFT = 1.001;

    /** The rate changes after this time and {@link #MIN_SAMPLE_COUNT} point statements, or else after the maximum time. */
    private static final long MIN_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long MAX_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MIN_SAMPLE_COUNT = 10;
    private static final double MAX_SLOW_FRACTION = 0.1;
    private static final double DECREASE_FACTOR = 0.85;
    private static final double INCREASE_FACTOR = 1.04;
    private static final double BACKLOG_RATE_FACTOR = 1.25;

    /** The limit ends once it is this multiple of the demand. */
    private static final double MAX_UNUSED_FACTOR = 4;

    /** A write may use this much time that earlier ones have left unused, which compensates for late wake-ups. */
    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final double UNLIMITED = Double.POSITIVE_INFINITY;

    private final double minBytesPerNano;
    private final LongSupplier wallClockMillis;
    private final LatencyBaseline baseline = new LatencyBaseline();
    private final DoubleAdder logNanosSum = new DoubleAdder();
    private final LongAdder sampleCount = new LongAdder();
    private final LongAdder slowCount = new LongAdder();

    /** Updated without synchronization, because a lost sample does not matter. */
    private volatile long periodMinCommitNanos = Long.MAX_VALUE;

    private volatile long thresholdNanos = MIN_THRESHOLD_NANOS;
    private volatile long periodStartNanos;
    private double idleCommitNanos = Double.POSITIVE_INFINITY;
    private double bytesPerNano = UNLIMITED;
    private double averageBytesPerNano;
    private long periodBytes;
    private boolean hasDelayedWrite;
    private long nextStartNanos;

    BulkRateLimit(int processorCount, long nowNanos, LongSupplier wallClockMillis) {
        this.wallClockMillis = wallClockMillis;
        minBytesPerNano = (double) processorCount * MIN_BYTES_PER_SECOND_PER_PROCESSOR / TimeUnit.SECONDS.toNanos(1);
        periodStartNanos = nowNanos;
        nextStartNanos = nowNanos;
    }

    /** Records the latency of any write that has passed through the log. */
    public void recordCommit(long latencyNanos) {
        if (latencyNanos < periodMinCommitNanos) {
            periodMinCommitNanos = latencyNanos;
        }
    }

    /** Records a query or write by primary key that is not bulk. */
    public void recordPointStatement(long startNanos, long endNanos) {
        // Without bulk writes no period ends, and nothing needs the samples.
        if (endNanos - periodStartNanos <= 2 * MAX_PERIOD_NANOS) {
            sampleCount.increment();
            logNanosSum.add(Math.log1p((double) (endNanos - startNanos)));
            if (endNanos - startNanos > thresholdNanos) {
                slowCount.increment();
            }
        }
    }

    /** Admits a write of {@code byteCount} and returns 0, or returns the time after which to ask again. */
    synchronized long tryAdmit(long byteCount, long nowNanos) {
        long periodNanos = nowNanos - periodStartNanos;
        if (periodNanos >= (sampleCount.sum() >= MIN_SAMPLE_COUNT ? MIN_PERIOD_NANOS : MAX_PERIOD_NANOS)) {
            finishPeriod(periodNanos);
            adjustThreshold();
            periodStartNanos = nowNanos;
        }
        long delayNanos = nextStartNanos - nowNanos;
        if (delayNanos > 0) {
            hasDelayedWrite = true;
            return delayNanos;
        }
        periodBytes += byteCount;
        nextStartNanos = nowNanos
                - Math.min(-delayNanos, MAX_CREDIT_NANOS)
                + Math.min((long) (byteCount / getCurrentBytesPerNano()), MAX_DELAY_NANOS);
        return 0;
    }

    /** Returns the limit for the next write, or 0 if there is none. */
    synchronized double getBytesPerSecond(long nowNanos) {
        return bytesPerNano == UNLIMITED || nowNanos - periodStartNanos > 2 * MAX_PERIOD_NANOS
                ? 0
                : getCurrentBytesPerNano() * TimeUnit.SECONDS.toNanos(1);
    }

    private double getCurrentBytesPerNano() {
        return baseline.isProbing() ? minBytesPerNano : bytesPerNano;
    }

    private void finishPeriod(long periodNanos) {
        long statementCount = sampleCount.sumThenReset();
        boolean isSlow = slowCount.sumThenReset() > MAX_SLOW_FRACTION * statementCount;
        double logNanos = logNanosSum.sumThenReset() / statementCount;
        boolean wasProbing = baseline.isProbing();
        if (!wasProbing) {
            averageBytesPerNano += ((double) periodBytes / periodNanos - averageBytesPerNano) / 2;
        }
        if (statementCount == 0 || periodNanos > 2 * MAX_PERIOD_NANOS) {
            baseline.reset();
            bytesPerNano = UNLIMITED;
        } else {
            baseline.recordPeriod(logNanos, isSlow, wallClockMillis.getAsLong());
            bytesPerNano = wasProbing ? bytesPerNano : computeNextRate(isSlow);
        }
        periodBytes = 0;
        hasDelayedWrite = false;
    }

    private double computeNextRate(boolean isSlow) {
        if (baseline.isProbing()) {
            // The rate after the probe, at which its backlog drains.
            return Math.max(minBytesPerNano, Math.min(bytesPerNano, BACKLOG_RATE_FACTOR * averageBytesPerNano));
        }
        double factor = isSlow ? DECREASE_FACTOR : INCREASE_FACTOR;
        if (isSlow && baseline.isMeasured()) {
            factor = baseline.computeRateFactor();
        }
        if (factor < 1) {
            // A limit far above the demand would take long to have an effect.
            double maxRate = (baseline.isMeasured() ? BACKLOG_RATE_FACTOR : 1) * averageBytesPerNano;
            return Math.max(minBytesPerNano, factor * Math.min(bytesPerNano, maxRate));
        }
        return hasDelayedWrite || bytesPerNano < MAX_UNUSED_FACTOR * averageBytesPerNano
                ? factor * bytesPerNano
                : UNLIMITED;
    }

    private void adjustThreshold() {
        if (periodMinCommitNanos != Long.MAX_VALUE) {
            idleCommitNanos = Math.min(periodMinCommitNanos, IDLE_LATENCY_DRIFT * idleCommitNanos);
            thresholdNanos = Math.max(MIN_THRESHOLD_NANOS, (long) (IDLE_LATENCY_FACTOR * idleCommitNanos));
            periodMinCommitNanos = Long.MAX_VALUE;
        }
    }
}
