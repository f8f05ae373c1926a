package dev.tidemark.workload.dispatch;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.Dialect;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.load.ArrivalSchedule;
import dev.tidemark.workload.load.ClientPool;
import dev.tidemark.workload.load.LatencySummary;
import dev.tidemark.workload.load.TimedRun;
import dev.tidemark.workload.load.TimingOptions;
import dev.tidemark.workload.load.Violations;
import dev.tidemark.workload.load.ZipfKeys;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Runs and verifies mixes of shapes on one database. */
public record DispatchRunner(Database database, DispatchOptions options, TimingOptions timing, Violations violations) {
    private static final int PROBE_RATE = 200;

    /** Enough for each probe to take 200 ms. Past that, the backlog of the schedule counts as latency. */
    private static final int PROBE_SESSION_COUNT = 40;

    /** Enough sessions for each writer of inputs to take 25 ms. */
    private static final int INPUT_RATE_PER_SESSION = 40;

    /**
     * @param latency the statements of the mix
     * @param probe point UPDATEs of a table that no shape reads, from their intended send times
     * @param inputRate the rate that the writers of inputs reached together
     */
    public record Result(String name, int sessions, LatencySummary latency, LatencySummary probe, double inputRate) {
        String formatRow() {
            return String.format(
                    Locale.ROOT,
                    "%-19s %5d sessions %,9.0f per s  p50 %8.1f  p99 %8.1f ms  probe p99 %7.1f ms  inputs %,6.0f per s",
                    name,
                    sessions,
                    latency.ratePerSecond(),
                    latency.p50Millis(),
                    latency.p99Millis(),
                    probe.p99Millis(),
                    inputRate);
        }
    }

    public void loadTables() throws SQLException, IOException {
        try (RetryingClient client = database.openBulkClient()) {
            DispatchSchema.loadTables(client, database.getDialect(), options.getYardCount());
        }
    }

    public void checkTables() throws SQLException {
        try (RetryingClient client = database.openBulkClient()) {
            DispatchSchema.checkTables(client, violations);
        }
    }

    /** Runs {@code mix}, and checks that the tables changed by exactly the acknowledged row counts. */
    public Result runMix(DispatchOptions.Mix mix, int sessionCount, long seed) throws SQLException {
        List<Shape> inputWriters = mix.shapes().stream()
                .flatMap(shape -> shape.listInputWriters().stream())
                .distinct()
                .filter(shape -> !mix.shapes().contains(shape))
                .toList();
        boolean isSerializable = mix.shapes().stream().anyMatch(Shape::needsSerializable);
        try (RetryingClient client = database.openBulkClient();
                ClientPool pool = new ClientPool(database, Database.BULK_TIMEOUT)) {
            long changesBefore = DispatchSchema.countChanges(client);
            List<RetryingClient> clients = openClients(pool, sessionCount, isSerializable);
            List<RetryingClient> probeClients = openClients(pool, PROBE_SESSION_COUNT, false);
            int inputSessionCount =
                    inputWriters.isEmpty() ? 0 : Math.ceilDiv(options.inputRate, INPUT_RATE_PER_SESSION);
            List<RetryingClient> inputClients = openClients(pool, inputSessionCount, isSerializable);
            Run run = new Run(seed);
            Histogram latencies = run.startSessions(
                    clients,
                    mix.shapes(),
                    options.rate == 0 ? ArrivalSchedule.CLOSED_LOOP : run.createSchedule(options.rate));
            Histogram probes = run.startSessions(probeClients, List.of(Shape.PROBE), run.createSchedule(PROBE_RATE));
            Histogram inputs = run.startSessions(inputClients, inputWriters, run.createSchedule(options.inputRate));
            run.sessions.awaitSessions();
            violations.checkEquals(
                    "total", mix.name(), changesBefore + run.changeCount.sum(), DispatchSchema.countChanges(client));
            double seconds = timing.durationSeconds;
            Result result = new Result(
                    mix.name(),
                    sessionCount,
                    LatencySummary.summarize(latencies, seconds),
                    LatencySummary.summarize(probes, seconds),
                    inputs.getTotalCount() / seconds);
            System.err.printf("%-10s %s%n", database.getDialect(), result.formatRow());
            return result;
        }
    }

    private List<RetryingClient> openClients(ClientPool pool, int count, boolean isSerializable) throws SQLException {
        List<RetryingClient> clients = pool.openClients(count, false);
        if (isSerializable && database.getDialect() == Dialect.POSTGRESQL) {
            for (RetryingClient client : clients) {
                client.executeAll(List.of("SET default_transaction_isolation = serializable"));
            }
        }
        return clients;
    }

    /** The sessions of one run. */
    private final class Run {
        private final long originNanos = System.nanoTime();
        private final TimedRun sessions = new TimedRun(timing.getWarmup(), timing.getDuration());
        private final LongAdder changeCount = new LongAdder();
        private final SplittableRandom seeds;

        Run(long seed) {
            seeds = new SplittableRandom(seed);
        }

        ArrivalSchedule createSchedule(int ratePerSecond) {
            return ArrivalSchedule.createPoisson(originNanos, ratePerSecond);
        }

        /** Returns the latencies of the statements that end in the measured time. */
        Histogram startSessions(List<RetryingClient> clients, List<Shape> shapes, ArrivalSchedule schedule) {
            Histogram latencies = new ConcurrentHistogram(2);
            for (RetryingClient client : clients) {
                SplittableRandom random = seeds.split();
                ZipfKeys yards = new ZipfKeys(random, options.getYardCount());
                sessions.startSession(schedule, random, latencies, () -> {
                    Shape shape = shapes.get(random.nextInt(shapes.size()));
                    DispatchKeys keys = new DispatchKeys(yards.drawKey() - 1, random);
                    return () -> sendStatement(client, shape, keys);
                });
            }
            return latencies;
        }

        private void sendStatement(RetryingClient client, Shape shape, DispatchKeys keys) throws SQLException {
            Sql statement = shape.createStatement(keys);
            ClientResult result = client.sendWithoutRequestId(statement, true).getLast();
            if (!shape.isQuery()) {
                changeCount.add(result.rowCount());
            } else if (result.rowCount() != 1
                    || !Boolean.TRUE.equals(result.rows().getFirst().getFirst())) {
                violations.report("read", "%s returned %s", statement, result.rows());
            }
        }
    }
}
