package dev.tidemark.workload.benchmark;

import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.Dialect;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.load.TaskGroup;
import dev.tidemark.workload.load.Violations;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs the built-in TPC-B script of pgbench on one database, with one process per host, and checks the balances. */
record TpcbRunner(Database database, MicroOptions options, Violations violations) {
    private static final int MAX_TRY_COUNT = 10;
    private static final Pattern PROCESSED = Pattern.compile("actually processed: (\\d+)");
    private static final Pattern RETRIED = Pattern.compile("transactions retried: (\\d+)");
    private static final Pattern FAILED = Pattern.compile("failed transactions: (\\d+)");
    private static final Pattern RATE = Pattern.compile("tps = ([\\d.]+)");

    /** The sums over all processes. A transaction has failed if it got 40001 in each of its tries. */
    record Result(double ratePerSecond, long committedCount, long retriedCount, long failedCount) {
        double getRetriedPercent() {
            return 100.0 * retriedCount / (committedCount + failedCount);
        }
    }

    /** Replaces the tables of pgbench by ones with {@code scale} branches. */
    void loadTables(int scale) throws IOException {
        runPgbench(0, List.of("--initialize", "--quiet", "--scale=" + scale));
    }

    Result runTrial(int sessionCount, long seed) throws SQLException, IOException {
        try (RetryingClient client = database.openBulkClient()) {
            if (!options.timing.getWarmup().isZero()) {
                runScript(sessionCount, options.timing.getWarmup(), seed);
            }
            if (database.getDialect() == Dialect.POSTGRESQL) {
                client.executeAll(List.of("VACUUM pgbench_branches, pgbench_tellers"));
            }
            long previousCount = readValue(client, "count(*) FROM pgbench_history");
            Result result = runScript(sessionCount, options.timing.getDuration(), seed + 1);
            violations.checkEquals(
                    "total",
                    "pgbench_history",
                    previousCount + result.committedCount(),
                    readValue(client, "count(*) FROM pgbench_history"));
            long total = readValue(client, "sum(delta) FROM pgbench_history");
            for (String balance : List.of(
                    "sum(abalance) FROM pgbench_accounts",
                    "sum(tbalance) FROM pgbench_tellers",
                    "sum(bbalance) FROM pgbench_branches")) {
                violations.checkEquals("total", balance, total, readValue(client, balance));
            }
            System.err.printf("%-10s TPC-B, %d sessions: %s%n", database.getDialect(), sessionCount, result);
            return result;
        }
    }

    private Result runScript(int sessionCount, Duration duration, long seed) throws SQLException, IOException {
        int processCount = Math.min(database.getUrl().jdbcUrls().size(), sessionCount);
        Queue<String> outputs = new ConcurrentLinkedQueue<>();
        TaskGroup processes = new TaskGroup();
        for (int index = 0; index < processCount; index++) {
            int hostIndex = index;
            int ownCount = Math.ceilDiv(sessionCount - hostIndex, processCount);
            processes.startTask(() -> outputs.add(runPgbench(
                    hostIndex,
                    List.of(
                            "--no-vacuum",
                            "--protocol=prepared",
                            "--client=" + ownCount,
                            "--jobs=" + PgbenchDriver.chooseThreadCount(database.getUrl(), ownCount),
                            "--time=" + duration.toSeconds(),
                            "--max-tries=" + MAX_TRY_COUNT,
                            "--random-seed=" + (Math.abs(seed) * 1000 + hostIndex)))));
        }
        processes.awaitTasks();
        return new Result(
                sumFigures(outputs, RATE),
                (long) sumFigures(outputs, PROCESSED),
                (long) sumFigures(outputs, RETRIED),
                (long) sumFigures(outputs, FAILED));
    }

    private String runPgbench(int hostIndex, List<String> arguments) throws IOException {
        return PgbenchDriver.runPgbench(
                options.findPostgresDirectory().resolve("pgbench"),
                database.getUrl(),
                hostIndex,
                database.getDialect() == Dialect.TIDEMARK,
                arguments);
    }

    private static double sumFigures(Queue<String> outputs, Pattern figure) throws IOException {
        double sum = 0;
        for (String output : outputs) {
            Matcher matcher = figure.matcher(output);
            if (!matcher.find()) {
                throw new IOException("the output of pgbench does not match " + figure + ": " + output);
            }
            sum += Double.parseDouble(matcher.group(1));
        }
        return sum;
    }

    private static long readValue(RetryingClient client, String selection) throws SQLException {
        return client.read(Sql.of("SELECT " + selection)).getLong(0);
    }
}
