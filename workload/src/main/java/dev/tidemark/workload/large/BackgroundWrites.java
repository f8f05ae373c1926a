package dev.tidemark.workload.large;

import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.load.ArrivalSchedule;
import dev.tidemark.workload.load.LatencySummary;
import dev.tidemark.workload.load.SessionLoops;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Sessions that send one kind of write at a fixed rate until they are closed. One thread controls them. */
final class BackgroundWrites implements AutoCloseable {
    private final SessionLoops sessions = new SessionLoops(Long.MAX_VALUE, Duration.ZERO);
    private final Recorder latencies = new Recorder(2);
    private final LongAdder rowCount = new LongAdder();
    private long intervalStartNanos = System.nanoTime();

    BackgroundWrites(
            List<RetryingClient> clients, double ratePerSecond, long seed, Function<RandomGenerator, Sql> statements) {
        ArrivalSchedule schedule = ArrivalSchedule.createPoisson(intervalStartNanos, ratePerSecond);
        SplittableRandom seeds = new SplittableRandom(seed);
        for (RetryingClient client : clients) {
            RandomGenerator random = seeds.split();
            sessions.startSession(schedule, random, () -> {
                Sql statement = statements.apply(random);
                return new SessionLoops.Request(
                        () -> rowCount.add(client.sendWithoutRequestId(statement, true)
                                .getLast()
                                .rowCount()),
                        (intendedNanos, _, responseNanos) ->
                                latencies.recordValue(TimeUnit.NANOSECONDS.toMicros(responseNanos - intendedNanos)));
            });
        }
    }

    /** Returns the latencies, from their intended send times, of the writes that ended since the last call. */
    LatencySummary takeLatencies() {
        Histogram interval = latencies.getIntervalHistogram();
        long startNanos = intervalStartNanos;
        intervalStartNanos = System.nanoTime();
        return LatencySummary.summarize(interval, (intervalStartNanos - startNanos) / 1e9);
    }

    /** Returns the sum of the acknowledged row counts. */
    long getRowCount() {
        return rowCount.sum();
    }

    @Override
    public void close() throws SQLException {
        sessions.stopSessions();
    }
}
