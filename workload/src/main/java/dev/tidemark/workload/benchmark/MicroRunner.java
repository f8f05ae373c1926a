package dev.tidemark.workload.benchmark;

import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.Dialect;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.load.CountView;
import dev.tidemark.workload.load.LatencySummary;
import dev.tidemark.workload.load.ParallelCopy;
import dev.tidemark.workload.load.Violations;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;

/** Runs and verifies microbenchmarks on one database. */
record MicroRunner(Database database, MicroOptions options, Violations violations) {
    /** The label of a counter is this and its id. */
    static final String LABEL_PREFIX = "counter-";

    private static final CountView EVENTS_BY_DEPOT = new CountView("micro_events_by_depot", "micro_events", "depot_id");
    private static final int LOAD_SESSION_COUNT = 8;
    private static final int LOAD_CHUNK_ROW_COUNT = 5000;

    /** The result of a trial; {@code throughput} is in {@link Microbenchmark#getUnit}. */
    record TrialResult(
            Microbenchmark benchmark, ClientKind client, int sessions, double throughput, LatencySummary latency) {
        String formatRow() {
            return String.format(
                    Locale.ROOT,
                    "%-38s %-17s %5d sessions %,12.0f %-6s  p50 %8.2f  p99 %8.2f ms",
                    benchmark.title,
                    client,
                    sessions,
                    throughput,
                    benchmark.getUnit(),
                    latency.p50Millis(),
                    latency.p99Millis());
        }
    }

    /** Loads the counters, unless an earlier run left the same number of them. */
    void loadCounters() throws SQLException {
        try (RetryingClient client = database.openBulkClient()) {
            String createTable = "CREATE TABLE IF NOT EXISTS " + options.counterTable
                    + " (id bigint PRIMARY KEY, total bigint NOT NULL, label text NOT NULL)"
                    + (database.getDialect() == Dialect.POSTGRESQL ? " WITH (fillfactor = 90)" : "");
            client.executeAll(List.of(createTable));
            if (client.read(Sql.of("SELECT count(*) FROM " + options.counterTable))
                            .getLong(0)
                    != options.rowCount) {
                client.executeAll(List.of("DROP TABLE " + options.counterTable, createTable));
                new ParallelCopy(database, LOAD_SESSION_COUNT, LOAD_CHUNK_ROW_COUNT)
                        .loadRows(
                                options.counterTable,
                                options.rowCount,
                                (output, id) -> output.append(id)
                                        .append("\t0\t" + LABEL_PREFIX)
                                        .append(id)
                                        .append('\n'),
                                _ -> {});
                client.executeAll(
                        database.getDialect() == Dialect.POSTGRESQL
                                ? List.of("VACUUM ANALYZE " + options.counterTable)
                                : List.of());
            }
        }
    }

    /** Runs a trial, and checks that the tables changed by exactly the acknowledged requests. */
    TrialResult runTrial(Trial trial) throws SQLException, IOException {
        Microbenchmark benchmark = trial.benchmark();
        try (RetryingClient client = database.openBulkClient()) {
            if (benchmark.insertsEvents()) {
                replaceEventsTable(client, benchmark == Microbenchmark.INGEST);
            }
            if (benchmark.effect == Microbenchmark.Effect.CONSUME) {
                client.executeAll(List.of(
                        "DROP TABLE IF EXISTS micro_events_offsets",
                        "CREATE TABLE micro_events_offsets (consumer int PRIMARY KEY, next_offset bigint NOT NULL)",
                        "INSERT INTO micro_events_offsets SELECT n - 1, 0 FROM generate_series(1, "
                                + trial.sessionCount() + ") AS n"));
            }
            long totalBefore = readTotal(client, benchmark);
            Trial.Measurement measurement = trial.client().usesPgbench()
                    ? new PgbenchDriver(
                                    options.findPostgresDirectory().resolve("pgbench"),
                                    database.getUrl(),
                                    database.getDialect(),
                                    trial)
                            .measureTrial()
                    : new JdbcDriver(database, trial, violations).measureTrial();
            long changedRowCount = benchmark.effect == Microbenchmark.Effect.NONE
                    ? 0
                    : measurement.totalRequestCount() * benchmark.statementCount * benchmark.rowsPerStatement;
            violations.checkEquals("total", benchmark, totalBefore + changedRowCount, readTotal(client, benchmark));
            if (benchmark == Microbenchmark.INGEST) {
                client.read(Sql.of(EVENTS_BY_DEPOT.getQuery()))
                        .describeDifference(client.read(Sql.of("SELECT * FROM " + EVENTS_BY_DEPOT.name())))
                        .ifPresent(difference -> violations.report("view", "%s", difference));
            }
            TrialResult result = new TrialResult(
                    benchmark,
                    trial.client(),
                    trial.sessionCount(),
                    measurement.latency().ratePerSecond() * benchmark.rowsPerStatement,
                    measurement.latency());
            System.err.printf("%-10s %s%n", database.getDialect(), result.formatRow());
            return result;
        }
    }

    private void replaceEventsTable(RetryingClient client, boolean withView) throws SQLException {
        client.executeAll(EVENTS_BY_DEPOT.getDropStatements(database.getDialect()));
        client.executeAll(List.of(
                "DROP TABLE IF EXISTS micro_events",
                "CREATE TABLE micro_events (id bigint PRIMARY KEY, depot_id bigint NOT NULL, kind text NOT NULL)"));
        client.executeAll(withView ? EVENTS_BY_DEPOT.getCreateStatements(database.getDialect()) : List.of());
    }

    private long readTotal(RetryingClient client, Microbenchmark benchmark) throws SQLException {
        return client.read(Sql.of(
                        benchmark.insertsEvents()
                                ? "SELECT count(*) FROM micro_events"
                                : "SELECT sum(total) FROM " + options.counterTable))
                .getLong(0);
    }
}
