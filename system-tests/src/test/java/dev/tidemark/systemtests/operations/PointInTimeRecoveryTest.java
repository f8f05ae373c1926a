package dev.tidemark.systemtests.operations;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLatestTimestamp;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static dev.tidemark.systemtests.operations.BackupTest.END_REQUEST;
import static dev.tidemark.systemtests.operations.BackupTest.lookUpStatus;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.control.ArchiveStatus;
import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.postgres.PostgresServer;
import dev.tidemark.systemtests.views.ViewMetrics;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PointInTimeRecoveryTest {
    private static final long MARGIN_BYTES = FullDiskTest.DISK_BYTES / 8;
    private static final String PIPELINE =
            "UPDATE holds SET reason = 'first' WHERE id = 50001; UPDATE holds SET reason = 'second' WHERE id = 50002";

    /** What {@code AS OF} has returned, by timestamp and then by table. */
    private final Map<Long, Map<String, List<String>>> expectedStates = new TreeMap<>();

    @TempDir
    Path directory;

    @Test
    void restoresExactlyWhatAsOfReadsFromAnS3Server() throws Exception {
        Path credentials = S3Server.writeCredentials(directory.resolve("credentials"), false);
        try (S3Server server = new S3Server(directory.resolve("s3"))) {
            server.createBucket("backups", directory);
            String[] settings = {
                "archive=" + server.getUrl("backups/production"),
                "archive-credentials=" + credentials,
                "history-retention-seconds=900"
            };
            long pipelineTimestamp;
            try (TestCluster source = TestCluster.start(3, settings)) {
                try (Connection connection = source.connect()) {
                    // Alert rules name the metrics of slots.
                    executeAll(connection, "SELECT pg_create_logical_replication_slot('monitored', 'pgoutput')");
                }
                takeBaseBackupDuringASweep(source, credentials);
                assertAlertRulesAreValid(source);
                source.killNodes(Archives.findArchiverId(source));
                pipelineTimestamp = runStatements(source);
                Archives.waitUntilRestorable(source);
                source.killNodes(1, 2, 3);

                Path file = directory.resolve("exported");
                for (var expected : expectedStates.entrySet()) {
                    Archives.exportBackup(source, expected.getKey(), file).getSuccessfulOutput();
                    assertThat(Archives.readTables(file))
                            .as("the tables at %d", expected.getKey())
                            .isEqualTo(expected.getValue());
                }
                for (String time : List.of("2001-02-03 04:05:06+01", "2201-01-01T00:00:00Z")) {
                    assertThat(Archives.exportBackup(source, time, file).errorOutput())
                            .contains("cannot restore", "restorable: ")
                            .doesNotContain("gap");
                }
            }
            try (TestCluster target = TestCluster.start(1, settings)) {
                Archives.waitForStatus(target, "the target archives too", status -> status.archivedTimestamp() > 0);
                verifyRestore(target, pipelineTimestamp);
            }
        }
    }

    @Test
    void failingArchiveDoesNotFillTheDiskAndItsGapIsReported() throws Exception {
        Path archive = Files.createDirectory(directory.resolve("archive"));
        Path file = directory.resolve("exported");
        try (TestCluster cluster =
                        TestCluster.start(1, "archive=" + archive, "max-disk-mb=" + (FullDiskTest.DISK_BYTES >> 20));
                Connection connection = cluster.connect()) {
            executeAll(connection, "CREATE TABLE notes (id int PRIMARY KEY, body text)");
            long earlyTimestamp = Archives.waitUntilRestorable(cluster).archivedTimestamp();
            Path unmounted = Files.move(archive, directory.resolve("unmounted"));
            Archives.waitForStatus(
                    cluster, "a failure", status -> status.failure().contains("is no directory"));
            executeAll(connection, "INSERT INTO notes VALUES (1, '')");
            long gapTimestamp = readLatestTimestamp(connection);
            for (int round = 0; round < 12; round++) {
                executeAll(connection, "UPDATE notes SET body = repeat('%d', 500000)".formatted(round % 10));
            }
            executeAll(connection, "UPDATE notes SET body = 'late'");
            assertThat(readMetric(cluster, "tidemark_archive_failing")).isOne();
            assertThat(readMetric(cluster, "tidemark_log_size_bytes")).isGreaterThan(10e6);

            Path ballast =
                    cluster.getLocalCluster().getNode(1).getDataDirectory().resolve("ballast");
            TestCluster.waitUntil("the log is truncated", () -> {
                FullDiskTest.resizeBallast(cluster.describeNodes().getFirst(), MARGIN_BYTES);
                return readMetric(cluster, "tidemark_log_size_bytes") < 8e6;
            });
            // A running replica may still have the discarded entries in memory.
            cluster.killNodes(1);
            Files.delete(ballast);
            Files.move(unmounted, archive);
            cluster.startStoppedNodes();

            Archives.waitForStatus(cluster, "a gap", status -> status.gapTimestamp() > 0);
            Archives.waitUntilRestorable(cluster);
            assertThat(cluster.runClusterCommand("status").getSuccessfulOutput())
                    .contains("archive: restorable from", "warning: the archive has a gap");
            assertThat(readMetric(cluster, "tidemark_archive_gap_age_seconds")).isFinite();
            assertThat(CommandResult.runTidemark("backup", "list", "--archive", archive)
                            .getSuccessfulOutput())
                    .containsSubsequence("restorable: ", "gap", "restorable: ");
            assertThat(Archives.exportBackup(cluster, gapTimestamp, file).errorOutput())
                    .contains("cannot restore");
            Archives.exportBackup(cluster, earlyTimestamp, file).getSuccessfulOutput();
            assertThat(Archives.readTables(file)).isEqualTo(Map.of("notes", List.of()));
            Archives.exportBackup(cluster, "latest", file).getSuccessfulOutput();
            assertThat(Archives.readTables(file)).isEqualTo(Map.of("notes", List.of("[1, late]")));
        }
    }

    /** The sweep is staged by reference before the archive starts, and commits after its first base backup. */
    private void takeBaseBackupDuringASweep(TestCluster source, Path credentials) throws Exception {
        try (Connection connection = source.connect()) {
            executeAll(
                    connection,
                    "CREATE TABLE holds (id int PRIMARY KEY, created int NOT NULL, reason text)",
                    "CREATE INDEX ON holds (created)",
                    "CREATE TABLE ticks (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)",
                    "CREATE TABLE depots (name text UNIQUE)",
                    "CREATE MATERIALIZED VIEW reasons AS SELECT reason, count(*) FROM holds GROUP BY reason",
                    "INSERT INTO depots VALUES ('north')",
                    "INSERT INTO holds SELECT n, n, 'customs' FROM generate_series(1, 70000) n",
                    "SET tidemark.pipeline_mode = 'atomic'",
                    "BEGIN",
                    "DELETE FROM holds WHERE created <= 25000");
            Archives.waitForStatus(
                    source, "a failure", status -> !status.failure().isEmpty());
            assertThat(source.runClusterCommand("status").getSuccessfulOutput())
                    .contains("cannot archive the log", "403", "until it has a base backup");
            S3Server.writeCredentials(credentials, true);
            ArchiveStatus status = Archives.waitUntilRestorable(source);
            executeAll(connection, "COMMIT");
            recordState(connection, status.restorableSince(), "holds", "ticks", "depots");
            recordState(connection, readLatestTimestamp(connection), "holds", "ticks", "depots");
        }
    }

    /** Returns the timestamp of the first transaction of {@link #PIPELINE}. */
    private long runStatements(TestCluster source) throws Exception {
        AtomicBoolean isRunning = new AtomicBoolean(true);
        try (Connection connection = source.connect();
                Connection writerConnection = source.connect()) {
            FutureTask<Boolean> writer = new FutureTask<>(() -> {
                while (isRunning.get()) {
                    executeAll(writerConnection, "INSERT INTO ticks DEFAULT VALUES");
                }
                return true;
            });
            Thread.startVirtualThread(writer);
            long sweepTimestamp = commitRequest(connection, "sweep", "DELETE FROM holds WHERE created <= 50000");
            recordState(connection, sweepTimestamp - 1, "holds", "ticks", "depots");
            recordState(connection, sweepTimestamp, "holds", "ticks", "depots");

            executeAll(
                    connection,
                    "ALTER TABLE holds ADD COLUMN priority int DEFAULT 7",
                    "UPDATE holds SET priority = id % 5 WHERE id > 55000");
            long pipelineTimestamp = commitRequest(connection, "pipeline", PIPELINE);
            recordState(connection, pipelineTimestamp, "holds", "ticks", "depots");

            executeAll(connection, "INSERT INTO depots VALUES ('south')");
            long dropTimestamp = commitRequest(connection, "drop", "DROP TABLE depots");
            recordState(connection, dropTimestamp - 1, "holds", "ticks").put("depots", List.of("[north]", "[south]"));
            recordState(connection, dropTimestamp, "holds", "ticks");
            isRunning.set(false);
            writer.get();
            return pipelineTimestamp;
        }
    }

    private void verifyRestore(TestCluster target, long timestamp) throws Exception {
        CommandResult.runTidemark(
                        "backup",
                        "restore",
                        "--until",
                        Instant.EPOCH.plus(timestamp, ChronoUnit.MICROS),
                        "--no-wait",
                        "--work-dir",
                        directory,
                        "--data-dir",
                        target.getLocalCluster().getDirectory())
                .getSuccessfulOutput();
        try (Connection connection = target.connect()) {
            assertThat(readTables(connection, "", "holds", "ticks", "depots")).isEqualTo(expectedStates.get(timestamp));
            assertThat(SampleDatabase.queryText(connection, "SELECT * FROM reasons ORDER BY 1"))
                    .isEqualTo("customs 19999, first 1");
            for (String id : List.of("sweep", "pipeline")) {
                assertThat(lookUpStatus(connection, id)).as(id).isEqualTo("committed");
            }
            assertThat(lookUpStatus(connection, "pipeline/2")).isEqualTo("not_committed");
            assertThat(lookUpStatus(connection, "drop")).isEqualTo("not_committed");
            assertThat(readLong(connection, "SELECT commit_timestamp FROM tidemark.outcome('pipeline')"))
                    .isEqualTo(timestamp);
            BackupTest.assertRefusal(connection, "INSERT INTO depots VALUES ('north')", "23505");
            long maxTick = readLong(connection, "SELECT coalesce(max(id), 0) FROM ticks");
            assertThat(readLong(connection, "INSERT INTO ticks DEFAULT VALUES RETURNING id"))
                    .isGreaterThan(maxTick);
        }
    }

    private static long commitRequest(Connection connection, String requestId, String sql) throws SQLException {
        executeAll(connection, "SET tidemark.request_id = '" + requestId + "'", sql, END_REQUEST);
        return readLong(connection, "SELECT commit_timestamp FROM tidemark.outcome('" + requestId + "')");
    }

    private Map<String, List<String>> recordState(Connection connection, long timestamp, String... tableNames)
            throws SQLException {
        expectedStates.put(timestamp, readTables(connection, " AS OF " + timestamp, tableNames));
        return expectedStates.get(timestamp);
    }

    private static Map<String, List<String>> readTables(Connection connection, String clause, String... tableNames)
            throws SQLException {
        Map<String, List<String>> rowsByName = new TreeMap<>();
        for (String name : tableNames) {
            rowsByName.put(
                    name,
                    listRows(connection, "SELECT * FROM " + name + clause).stream()
                            .map(List::toString)
                            .sorted()
                            .toList());
        }
        return rowsByName;
    }

    private static void assertAlertRulesAreValid(TestCluster cluster) throws Exception {
        Path rules = Path.of(System.getProperty("tidemark.home"), "config/alerts.yml");
        String promtool = PostgresServer.findProgram("promtool").toString();
        CommandResult.run(new ProcessBuilder(promtool, "test", "rules", "src/test/resources/alert-tests.yml"))
                .getSuccessfulOutput();
        assertThat(readMetrics(cluster).split("[ {\n]"))
                .containsAll(Pattern.compile("tidemark_\\w+")
                        .matcher(Files.readString(rules))
                        .results()
                        .map(MatchResult::group)
                        .toList());
    }

    private static double readMetric(TestCluster cluster, String name) {
        return readMetrics(cluster)
                .lines()
                .filter(line -> line.startsWith(name + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length() + 1)))
                .findFirst()
                .orElseThrow();
    }

    private static String readMetrics(TestCluster cluster) {
        return ViewMetrics.readMetrics(cluster.describeNodes().getFirst().httpPort());
    }
}
