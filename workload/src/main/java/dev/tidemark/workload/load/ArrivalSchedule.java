package dev.tidemark.workload.load;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * The intended send times of an open-loop request stream. Idle sessions claim the next time and sleep until it, so the
 * sessions that share a schedule behave as a FIFO connection pool without a dispatcher thread. Thread-safe.
 */
public final class ArrivalSchedule {
    private final AtomicLong lastArrivalNanos;
    private final double meanIntervalNanos;
    private final boolean poisson;

    private ArrivalSchedule(long startNanos, double ratePerSecond, boolean poisson) {
        checkArgument(ratePerSecond > 0, "ratePerSecond must be positive, but is %s", ratePerSecond);
        this.lastArrivalNanos = new AtomicLong(startNanos);
        this.meanIntervalNanos = 1e9 / ratePerSecond;
        this.poisson = poisson;
    }

    /** Creates a schedule with exponentially distributed intervals. */
    public static ArrivalSchedule createPoisson(long startNanos, double ratePerSecond) {
        return new ArrivalSchedule(startNanos, ratePerSecond, true);
    }

    /** Creates a schedule with equal intervals. */
    public static ArrivalSchedule createPeriodic(long startNanos, double ratePerSecond) {
        return new ArrivalSchedule(startNanos, ratePerSecond, false);
    }

    /** Claims the next intended send time, which is in the past if the sessions have a backlog. */
    public long claimArrivalNanos(RandomGenerator random) {
        return lastArrivalNanos.addAndGet(Math.round(meanIntervalNanos * (poisson ? random.nextExponential() : 1)));
    }
}
