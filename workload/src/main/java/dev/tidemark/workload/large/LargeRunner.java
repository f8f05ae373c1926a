package dev.tidemark.workload.large;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.Dialect;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.load.ClientPool;
import dev.tidemark.workload.load.LatencySummary;
import dev.tidemark.workload.load.TaskGroup;
import dev.tidemark.workload.load.Violations;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** Times and verifies large writes on one database. */
public record LargeRunner(Database database, LargeOptions options, Violations violations) {
    private static final int PARCELS_PER_TRAILER = 20;
    private static final int INGEST_BATCH_SIZE = 100;
    private static final int BACKGROUND_SESSION_COUNT = 32;
    private static final Duration BACKGROUND_WARMUP = Duration.ofSeconds(1);
    private static final String CREATE_TOTALS = "CREATE TABLE large_totals (group_id int, service_level int,"
            + " parcel_count bigint NOT NULL, weight bigint NOT NULL, PRIMARY KEY (group_id, service_level))";

    /** It changes a tenth of the parcels that were loaded. */
    private static final String OVERLAPPING_UPDATE = "UPDATE large_parcels p SET revision = revision + 1"
            + " FROM large_trailers t WHERE t.id = p.trailer_id AND t.yard_id < 50";

    /** One measured value. */
    public record Figure(String name, String unit, double value) {
        String formatRow() {
            return String.format(Locale.ROOT, "%-52s %,10.2f %s", name, value, unit);
        }
    }

    public void loadTables() throws SQLException {
        boolean isPostgres = database.getDialect() == Dialect.POSTGRESQL;
        try (RetryingClient client = database.openBulkClient()) {
            client.executeAll(List.of(
                    "DROP TABLE IF EXISTS large_parcels, large_trailers, large_yards, large_receipts CASCADE",
                    "CREATE TABLE large_yards (id int PRIMARY KEY, region_id int NOT NULL)",
                    "CREATE TABLE large_trailers (id int PRIMARY KEY, yard_id int NOT NULL, driver_id int NOT NULL)",
                    "CREATE TABLE large_parcels (id bigint PRIMARY KEY, trailer_id int NOT NULL,"
                            + " service_level int NOT NULL, weight int NOT NULL, revision int NOT NULL)",
                    "CREATE TABLE large_receipts (driver_id int NOT NULL, weight bigint NOT NULL)",
                    "INSERT INTO large_yards SELECT n, n % 10 FROM generate_series(0, 499) n",
                    "INSERT INTO large_trailers SELECT n, n %% 500, n / 2 FROM generate_series(0, %d) n"
                            .formatted(getTrailerCount() - 1),
                    "INSERT INTO large_parcels SELECT n, n / %d, n %% 10, 5 + n %% 11, 0 FROM generate_series(0, %d) n"
                            .formatted(PARCELS_PER_TRAILER, options.rowCount - 1),
                    "CREATE INDEX ON large_parcels (trailer_id)",
                    "CREATE INDEX ON large_trailers (driver_id)",
                    ("CREATE %s VIEW large_driver_loads AS SELECT t.driver_id, sum(p.weight) AS weight"
                                    + " FROM large_trailers t JOIN large_parcels p ON p.trailer_id = t.id GROUP BY 1")
                            .formatted(isPostgres ? "" : "MATERIALIZED"),
                    isPostgres ? "VACUUM ANALYZE" : "SELECT count(*) FROM large_driver_loads"));
        }
    }

    /** Measures each figure once, and leaves the parcels that were loaded. */
    public List<Figure> measureFigures(long seed) throws SQLException {
        List<Figure> figures = new ArrayList<>();
        try (RetryingClient client = database.openBulkClient();
                ClientPool pool = new ClientPool(database, Database.BULK_TIMEOUT)) {
            for (Rollup rollup : options.rollups) {
                replaceTotals(client);
                figures.add(new Figure(
                        "Rollup by " + rollup.getName(), "s", timeWrites(List.of(client), rollup.getInsert())));
                checkTotals(client, rollup, "");
            }
            List<RetryingClient> backgroundClients = pool.openClients(2 * BACKGROUND_SESSION_COUNT, false);
            for (Rollup rollup : options.rollups) {
                figures.addAll(measureUnderIngest(client, backgroundClients, rollup, seed));
            }
            if (options.overlappingCount > 0) {
                figures.addAll(measureOverlapping(client, pool.openClients(options.overlappingCount, false)));
            }
        }
        figures.forEach(figure -> System.err.printf("%-10s %s%n", database.getDialect(), figure.formatRow()));
        return figures;
    }

    private List<Figure> measureUnderIngest(
            RetryingClient client, List<RetryingClient> backgroundClients, Rollup rollup, long seed)
            throws SQLException {
        String name = "Rollup by " + rollup.getName() + " under ingest";
        List<List<RetryingClient>> groups = Lists.partition(backgroundClients, BACKGROUND_SESSION_COUNT);
        AtomicLong nextId = new AtomicLong(options.rowCount);
        replaceTotals(client);
        List<Figure> figures;
        BackgroundWrites ingest = new BackgroundWrites(
                groups.getFirst(), (double) options.ingestRate / INGEST_BATCH_SIZE, seed, _ -> createIngest(nextId));
        BackgroundWrites receipts =
                new BackgroundWrites(groups.getLast(), options.smallRate, seed + 1, this::createReceipt);
        try (ingest;
                receipts) {
            Uninterruptibles.sleepUninterruptibly(BACKGROUND_WARMUP);
            ingest.takeLatencies();
            receipts.takeLatencies();
            double seconds = timeWrites(List.of(client), rollup.getInsert());
            LatencySummary batches = ingest.takeLatencies();
            LatencySummary smallWrites = receipts.takeLatencies();
            figures = List.of(
                    new Figure(name, "s", seconds),
                    new Figure(name + ", ingest", "rows/s", INGEST_BATCH_SIZE * batches.ratePerSecond()),
                    new Figure(name + ", ingest p99", "ms", batches.p99Millis()),
                    new Figure(name + ", small writes", "per s", smallWrites.ratePerSecond()),
                    new Figure(name + ", small writes' p99", "ms", smallWrites.p99Millis()));
        }
        // PostgreSQL inserts the totals of a snapshot that cannot be read again.
        if (database.getDialect() == Dialect.TIDEMARK) {
            checkTotals(
                    client,
                    rollup,
                    " AS OF "
                            + client.callWithRetries(session ->
                                    String.valueOf(session.getParameterStatus("tidemark.commit_timestamp"))));
        }
        violations.checkEquals(
                "total",
                "ingested parcels",
                ingest.getRowCount(),
                client.write(Sql.of("DELETE FROM large_parcels WHERE id >= ?", options.rowCount))
                        .rowCount());
        violations.checkEquals(
                "total",
                "receipts",
                receipts.getRowCount(),
                client.write(Sql.of("DELETE FROM large_receipts")).rowCount());
        return figures;
    }

    private List<Figure> measureOverlapping(RetryingClient client, List<RetryingClient> writers) throws SQLException {
        Sql revisionSum = Sql.of("SELECT sum(revision) FROM large_parcels");
        long previousSum = client.read(revisionSum).getLong(0);
        double serialSeconds = 0;
        for (RetryingClient writer : writers) {
            serialSeconds += timeWrites(List.of(writer), OVERLAPPING_UPDATE);
        }
        double concurrentSeconds = timeWrites(writers, OVERLAPPING_UPDATE);
        violations.checkEquals(
                "total",
                "revisions",
                previousSum + 2L * writers.size() * (options.rowCount / 10),
                client.read(revisionSum).getLong(0));
        return List.of(
                new Figure(writers.size() + " overlapping UPDATEs in sequence", "s", serialSeconds),
                new Figure(writers.size() + " overlapping UPDATEs at once", "s", concurrentSeconds));
    }

    /** Returns the seconds until each of {@code clients} has committed {@code statement}, with their retries. */
    private static double timeWrites(List<RetryingClient> clients, String statement) throws SQLException {
        long startNanos = System.nanoTime();
        TaskGroup tasks = new TaskGroup();
        clients.forEach(client -> tasks.startTask(() -> client.sendWithoutRequestId(Sql.of(statement), true)));
        tasks.awaitTasks();
        return (System.nanoTime() - startNanos) / 1e9;
    }

    private static void replaceTotals(RetryingClient client) throws SQLException {
        client.executeAll(List.of("DROP TABLE IF EXISTS large_totals", CREATE_TOTALS));
    }

    private void checkTotals(RetryingClient client, Rollup rollup, String asOfClause) throws SQLException {
        ClientResult expected = client.read(Sql.of(rollup.getExpectedTotals() + asOfClause));
        expected.describeDifference(client.read(Sql.of(Rollup.getInsertedTotals())))
                .ifPresent(difference ->
                        violations.report("rollup", "%s%s: %s", rollup.getName(), asOfClause, difference));
    }

    /** The parcels of a batch are spread over all trailers. */
    private Sql createIngest(AtomicLong nextId) {
        long firstId = nextId.getAndAdd(INGEST_BATCH_SIZE);
        return Sql.of(
                "INSERT INTO large_parcels SELECT n, n * 7919 % ?, n % 10, 7, 0 FROM generate_series(?::bigint, ?::bigint) n",
                getTrailerCount(), firstId, firstId + INGEST_BATCH_SIZE - 1);
    }

    private Sql createReceipt(RandomGenerator random) {
        return Sql.of(
                "INSERT INTO large_receipts SELECT driver_id, weight FROM large_driver_loads WHERE driver_id = ?",
                random.nextInt(getTrailerCount() / 2));
    }

    private int getTrailerCount() {
        return options.rowCount / PARCELS_PER_TRAILER;
    }
}
