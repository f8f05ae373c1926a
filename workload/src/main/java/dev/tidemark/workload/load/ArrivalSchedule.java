package dev.tidemark.workload.load;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * The intended send times of a request stream. Idle sessions claim the next time and sleep until it, so the sessions that share a
 * schedule behave as a FIFO connection pool without a dispatcher thread. Thread-safe.
 */
public interface ArrivalSchedule {
    /** Each request is due as soon as its session is idle. */
    ArrivalSchedule CLOSED_LOOP = _ -> System.nanoTime();

    /** Claims the next intended send time, which is in the past if the sessions have a backlog. */
    long claimArrivalNanos(RandomGenerator random);

    /** Creates an open-loop schedule with exponentially distributed intervals. */
    static ArrivalSchedule createPoisson(long startNanos, double ratePerSecond) {
        return createOpenLoop(startNanos, ratePerSecond, RandomGenerator::nextExponential);
    }

    /** Creates an open-loop schedule with equal intervals. */
    static ArrivalSchedule createPeriodic(long startNanos, double ratePerSecond) {
        return createOpenLoop(startNanos, ratePerSecond, _ -> 1);
    }

    private static ArrivalSchedule createOpenLoop(
            long startNanos, double ratePerSecond, ToDoubleFunction<RandomGenerator> relativeIntervals) {
        checkArgument(ratePerSecond > 0, "ratePerSecond must be positive, but is %s", ratePerSecond);
        AtomicLong lastArrivalNanos = new AtomicLong(startNanos);
        return random ->
                lastArrivalNanos.addAndGet(Math.round(1e9 / ratePerSecond * relativeIntervals.applyAsDouble(random)));
    }
}
