package dev.tidemark.workload.load;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;

/** Sessions that run from now on through a warm-up and a measured time. Controlled by one thread. */
public final class TimedRun {
    private final long startNanos;
    private final long endNanos;
    private final SessionLoops sessions;

    public TimedRun(Duration warmup, Duration duration) {
        startNanos = System.nanoTime() + warmup.toNanos();
        endNanos = startNanos + duration.toNanos();
        sessions = new SessionLoops(endNanos, Duration.ZERO);
    }

    /** Starts a session. The thread-safe {@code latencies} receives the microseconds of each request that ends in the measured time. */
    public void startSession(
            ArrivalSchedule schedule,
            RandomGenerator random,
            Histogram latencies,
            Supplier<SessionLoops.Action> actions) {
        SessionLoops.TimingListener listener = (intendedNanos, _, responseNanos) -> {
            if (responseNanos >= startNanos && responseNanos < endNanos) {
                latencies.recordValue(TimeUnit.NANOSECONDS.toMicros(responseNanos - intendedNanos));
            }
        };
        sessions.startSession(schedule, random, () -> new SessionLoops.Request(actions.get(), listener));
    }

    public void awaitSessions() throws SQLException {
        sessions.awaitSessions();
    }
}
