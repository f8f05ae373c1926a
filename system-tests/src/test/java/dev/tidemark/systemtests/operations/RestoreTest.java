package dev.tidemark.systemtests.operations;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static dev.tidemark.systemtests.fixture.SecureNodes.assertInitialPasswordIsRefused;
import static dev.tidemark.systemtests.fixture.SecureNodes.connectAsUser;
import static dev.tidemark.systemtests.fixture.SecureNodes.connectWithInitialPassword;
import static dev.tidemark.systemtests.fixture.SecureNodes.startSecureNode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.tidemark.gateway.WireClient;
import dev.tidemark.server.admin.AdminClient;
import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores unusual data into targets that clients have used. One source writes all backups, and a restore needs a new target. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RestoreTest {
    private static final int MAX_ROW_BYTES = 4 << 20;
    private static final int UNIQUE_COLUMN_COUNT = 20;
    private static final int BATCH_COUNT = 20;
    private static final int BATCH_ROW_COUNT = 5_000;

    private static final String DEEP_PATTERN = "repeat('a?', 9000)";

    @TempDir
    static Path directory;

    @BeforeAll
    static void createBackups() throws Exception {
        try (TestCluster source = TestCluster.start(1, "partitions=4");
                Connection connection = source.connect()) {
            executeAll(connection, "CREATE TABLE plates (id int PRIMARY KEY, code int UNIQUE)");
            source.runBackupCommand("create", directory.resolve("constraint")).getSuccessfulOutput();
            executeAll(
                    connection,
                    "ALTER TABLE plates DROP CONSTRAINT plates_code_key",
                    "INSERT INTO plates VALUES (1, 7), (2, 7), (3, 8)");
            source.runBackupCommand("create", directory.resolve("duplicates")).getSuccessfulOutput();

            createEnlargedRow(connection);
            executeAll(
                    connection,
                    "CREATE TABLE rules (id int PRIMARY KEY, name text, pattern text)",
                    "CREATE MATERIALIZED VIEW matches AS SELECT count(*) FROM rules WHERE name ~ pattern",
                    "INSERT INTO rules VALUES (1, 'a', 'a'), (2, 'a', " + DEEP_PATTERN + ")");
            source.runBackupCommand("create", directory.resolve("manifests")).getSuccessfulOutput();

            executeAll(connection, "DROP TABLE manifests");
            createUniqueKeys(connection);
            executeAll(
                    connection,
                    "CREATE TABLE scans (id int PRIMARY KEY, previous_id int REFERENCES scans, barcode_id int REFERENCES barcodes ON DELETE CASCADE)",
                    "INSERT INTO scans VALUES (1, 2, 1), (2, 1, 1)",
                    "CREATE SEQUENCE scan_ids START 100 INCREMENT 10",
                    "SELECT nextval('scan_ids')",
                    "CREATE TYPE grade AS ENUM ('poor', 'good')",
                    "ALTER TYPE grade ADD VALUE 'fair' BEFORE 'good'",
                    "CREATE DOMAIN readable AS grade CHECK (VALUE > 'poor')",
                    "CREATE TABLE grades (grade readable)",
                    "INSERT INTO grades VALUES ('good'), ('fair')",
                    "COMMENT ON COLUMN grades.grade IS 'of the print'",
                    "GRANT SELECT ON scans TO PUBLIC");
            source.runBackupCommand("create", directory.resolve("barcodes")).getSuccessfulOutput();

            executeAll(
                    connection,
                    "DROP TABLE barcodes, scans",
                    "CREATE TABLE payments (amount int)",
                    formatPayment("committed"),
                    BackupTest.END_REQUEST,
                    "CREATE TABLE legs (id int)",
                    "CREATE PUBLICATION legs FOR TABLE legs",
                    "SELECT tidemark.create_slot('of_source', 'legs')",
                    "SET LOCAL tidemark.request_id = 'route'; INSERT INTO legs VALUES (1); UPDATE legs SET id = id + 1",
                    BackupTest.END_REQUEST,
                    "ALTER USER tidemark SET tidemark.pipeline_mode = 'atomic'",
                    "CREATE USER operator ADMINISTRATOR",
                    "ALTER USER tidemark READ WRITE");
            source.runBackupCommand("create", directory.resolve("payments")).getSuccessfulOutput();

            try (Connection operator = connectAsUser(source, "operator", "")) {
                executeAll(operator, "DROP USER tidemark");
            }
            source.runBackupCommand("create", directory.resolve("operator")).getSuccessfulOutput();
        }
    }

    @Test
    void initialPasswordOfADroppedUserStaysInvalid() throws Exception {
        try (TestCluster target = startSecureNode()) {
            try (Connection connection = connectWithInitialPassword(target)) {
                executeAll(connection, "CREATE USER owner PASSWORD 'owner-secret' ADMINISTRATOR");
            }
            try (Connection owner = connectAsUser(target, "owner", "owner-secret")) {
                executeAll(owner, "DROP USER tidemark");
                restoreBackup("payments", target).getSuccessfulOutput();
                assertThat(readLong(owner, "SELECT count(*) FROM payments")).isOne();
            }

            assertInitialPasswordIsRefused(target);
        }
    }

    @Test
    void initialUserHasTheRoleAndSettingsOfTheBackup() throws Exception {
        try (TestCluster target = TestCluster.start(1)) {
            executeOnCluster(target, "CREATE USER auditor");
            restoreBackup("payments", target).getSuccessfulOutput();
            assertThat(queryText(target, "SELECT role FROM tidemark.users WHERE user_name = 'tidemark'"))
                    .isEqualTo("read_write");
            assertThat(queryText(target, "SHOW tidemark.pipeline_mode")).isEqualTo("atomic");
        }
    }

    @Test
    void restoresPublicationsAndInvalidatesSlots() throws Exception {
        try (TestCluster target = TestCluster.start(1)) {
            executeOnCluster(target, "SELECT pg_create_logical_replication_slot('of_target', 'pgoutput')");
            restoreBackup("payments", target).getSuccessfulOutput();
            assertThat(queryText(target, "SELECT pubname || '.' || tablename FROM pg_publication_tables"))
                    .isEqualTo("legs.legs");
            assertThat(queryText(target, "SELECT slot_name || ':' || invalidation_reason FROM pg_replication_slots"))
                    .isEqualTo("of_target:restore");
        }
    }

    @Test
    void restoreWithoutAnAdministratorIsRefusedBeforeAnyChange() throws Exception {
        try (TestCluster target = TestCluster.start(1)) {
            executeOnCluster(target, "CREATE USER operator READ ONLY");
            assertThat(restoreBackup("operator", target).errorOutput()).contains("no administrator could log in");
            executeOnCluster(target, "DROP USER operator");
            restoreBackup("operator", target).getSuccessfulOutput();
            try (Connection operator = connectAsUser(target, "operator", "")) {
                assertThat(readLong(operator, "SELECT count(*) FROM payments")).isOne();
                assertThat(listRows(operator, "SELECT role FROM tidemark.users"))
                        .containsExactly(List.of("administrator"));
            }
        }
    }

    @Test
    void restoresManyUniqueConstraintsWhileClientsUseTheTarget() throws Exception {
        try (TestCluster target = TestCluster.start(1);
                AdminClient client = new AdminClient(target.getLocalCluster().getNode(1)::loadConfig)) {
            FutureTask<CommandResult> restore = new FutureTask<>(() -> restoreBackup("barcodes", target));
            Thread.startVirtualThread(restore);
            TestCluster.waitUntil(
                    "the restore has started", () -> client.getState().catalog().isRestoring());
            assertState(target, "SELECT status FROM tidemark.outcome('scan')", "57P03");
            executeOnCluster(target, "CREATE USER auditor");
            restore.get().getSuccessfulOutput();
            assertThat(queryText(target, "SELECT count(*) FROM barcodes"))
                    .isEqualTo(String.valueOf(BATCH_COUNT * BATCH_ROW_COUNT));
            assertThat(queryText(target, "SELECT user_name FROM tidemark.users ORDER BY 1"))
                    .isEqualTo("auditor, tidemark");
            assertState(target, "INSERT INTO barcodes (id, code_7) VALUES (0, 1)", "23505");
            assertState(target, "INSERT INTO scans VALUES (3, 4, NULL)", "23503");
            assertThat(queryText(target, "SELECT relacl FROM pg_class WHERE relname = 'scans'"))
                    .isEqualTo("{=r/tidemark}");
            assertThat(Long.parseLong(queryText(target, "SELECT nextval('scan_ids')")))
                    .isGreaterThanOrEqualTo(110);
            assertThat(
                            queryText(
                                    target,
                                    "SELECT min(grade), enum_range(max(grade)), col_description('grades'::regclass, 1) FROM grades"))
                    .isEqualTo("fair {poor,fair,good} of the print");
            assertState(target, "INSERT INTO grades VALUES ('poor')", "23514");
            executeOnCluster(target, "DELETE FROM barcodes WHERE id = 1");
            assertThat(queryText(target, "SELECT count(*) FROM scans")).isEqualTo("0");
        }
    }

    @Test
    void restoresAnEnlargedRowAndARowThatFailsAView() throws Exception {
        try (TestCluster target = TestCluster.start(1)) {
            restoreBackup("manifests", target).getSuccessfulOutput();
            assertThat(queryText(target, "SELECT length(body) + length(footer) FROM manifests"))
                    .isEqualTo(String.valueOf(MAX_ROW_BYTES + 100));
            assertState(target, "INSERT INTO manifests SELECT 2, body, footer FROM manifests", "54000");
            assertState(target, "SELECT * FROM matches", "54001");
            executeOnCluster(target, "DELETE FROM rules WHERE id = 2");
            assertThat(queryText(target, "SELECT * FROM matches")).isEqualTo("1");
        }
    }

    @Test
    void restoresRowsThatViolateAUniqueConstraint() throws Exception {
        byte[] definitions = Files.readAllBytes(directory.resolve("constraint"));
        byte[] rows = Files.readAllBytes(directory.resolve("duplicates"));
        Files.write(
                directory.resolve("violation"),
                Bytes.concat(
                        Arrays.copyOf(definitions, findHeaderEnd(definitions)),
                        Arrays.copyOfRange(rows, findHeaderEnd(rows), rows.length)));
        try (TestCluster target = TestCluster.start(1)) {
            CommandResult restore = restoreBackup("violation", target);
            restore.getSuccessfulOutput();
            assertThat(restore.errorOutput()).contains("rows of table plates violate");
            assertThat(queryText(target, "SELECT * FROM plates ORDER BY 1")).isEqualTo("1 7, 2 7, 3 8");
            assertState(target, "INSERT INTO plates VALUES (4, 7)", "23505");
            assertState(target, "INSERT INTO plates VALUES (4, 8)", "23505");
        }
    }

    @Test
    void restoresAfterLookUpsOnTheTarget() throws Exception {
        try (TestCluster target = TestCluster.start(1)) {
            for (String id : List.of("committed", "route/2", "unused")) {
                String lookUp = "SELECT status, retained_since > 0 FROM tidemark.outcome('" + id + "')";
                assertThat(List.of(queryText(target, lookUp), queryText(target, lookUp)))
                        .containsOnly("unknown t");
            }
            assertState(target, BackupTest.formatRequest("committed", "CREATE TABLE probe (id int)"), "TM003");
            CommandResult restore = restoreBackup("payments", target);
            restore.getSuccessfulOutput();
            assertThat(restore.errorOutput()).doesNotContain("not_committed");
            executeOnCluster(target, formatPayment("committed"));
            assertState(target, formatPayment("unused"), "TM003");
            assertThat(queryText(target, "SELECT count(*) FROM payments")).isEqualTo("1");
            assertThat(queryText(target, "SELECT status, transaction_count FROM tidemark.outcome('route')"))
                    .isEqualTo("committed 2");
        }
    }

    @Test
    void expiredLookUpOnTheTargetDoesNotDenyARestoredWrite() throws Exception {
        try (TestCluster source = TestCluster.start(1, "partitions=4");
                TestCluster target = TestCluster.start(1, "outcome-retention-seconds=10")) {
            executeOnCluster(source, "CREATE TABLE payments (amount int)");
            String id = "timed:" + System.currentTimeMillis() + ":payment";
            String outcome = " FROM tidemark.outcome('" + id + "')";
            assertThat(queryText(target, "SELECT status" + outcome)).isEqualTo("unknown");
            executeOnCluster(source, formatPayment(id));
            long laterMicros = (System.currentTimeMillis() + 1_000) * 1_000;
            source.runBackupCommand("create", directory.resolve("timed")).getSuccessfulOutput();
            try (WireClient client = WireClient.connect(target.getSqlPort(1))) {
                // The fence is no later than laterMicros, so only the horizon can pass that.
                TestCluster.waitUntil(
                        "the fence has expired",
                        () -> Long.parseLong(client.queryRow("SELECT retained_since" + outcome)) > laterMicros);
            }

            restoreBackup("timed", target).getSuccessfulOutput();

            assertThat(queryText(target, "SELECT status" + outcome)).isEqualTo("unknown");
            assertState(target, formatPayment(id), "TM003");
            assertThat(queryText(target, "SELECT count(*) FROM payments")).isEqualTo("1");
        }
    }

    @Test
    void lookUpOnTheTargetDoesNotDenyAnIdThatExpiredBeforeTheBackup() throws Exception {
        try (TestCluster source = TestCluster.start(1, "partitions=4", "outcome-retention-seconds=2");
                TestCluster target = TestCluster.start(1, "partitions=4");
                WireClient client = WireClient.connect(source.getSqlPort(1))) {
            executeOnCluster(source, "CREATE TABLE payments (amount int)");
            long idMillis = System.currentTimeMillis();
            String lookUp = "SELECT status FROM tidemark.outcome('timed:" + idMillis + ":payment')";
            TestCluster.waitUntil(
                    "the id has expired",
                    () -> Long.parseLong(client.queryRow(
                                    "SELECT retained_since FROM tidemark.outcome('timed:" + idMillis + ":probe')"))
                            > idMillis * 1_000);
            source.runBackupCommand("create", directory.resolve("expired")).getSuccessfulOutput();
            assertThat(queryText(target, lookUp)).isEqualTo("unknown");

            restoreBackup("expired", target).getSuccessfulOutput();

            assertThat(queryText(target, lookUp)).isEqualTo("unknown");
        }
    }

    @Test
    void purgesARestoredOutcomeWhoseIdTheTargetHadPurged() throws Exception {
        try (TestCluster target = TestCluster.start(1, "partitions=4")) {
            String purge = "SELECT * FROM tidemark.purge_outcomes(now())";
            executeOnCluster(target, "SELECT status FROM tidemark.outcome('committed')");
            executeOnCluster(target, purge);
            restoreBackup("payments", target).getSuccessfulOutput();

            try (Connection operator = connectAsUser(target, "operator", "")) {
                executeAll(operator, purge);
            }

            assertState(target, formatPayment("committed"), "TM003");
        }
    }

    /** The header's record follows the magic number, the version, its length and its checksum. */
    private static int findHeaderEnd(byte[] backup) {
        return 4 * Integer.BYTES + ByteBuffer.wrap(backup).getInt(2 * Integer.BYTES);
    }

    private static String queryText(TestCluster cluster, String sql) throws SQLException {
        try (Connection connection = cluster.connect()) {
            return SampleDatabase.queryText(connection, sql);
        }
    }

    private static void assertState(TestCluster cluster, String sql, String expectedState) throws SQLException {
        try (Connection connection = cluster.connect()) {
            BackupTest.assertRefusal(connection, sql, expectedState);
        }
    }

    private static void createEnlargedRow(Connection connection) throws SQLException {
        executeAll(
                connection,
                "CREATE TABLE manifests (id int PRIMARY KEY, body text)",
                "INSERT INTO manifests VALUES (1, repeat('m', %d))".formatted(MAX_ROW_BYTES - 100),
                "ALTER TABLE manifests ADD COLUMN footer text DEFAULT '%s'".formatted("f".repeat(200)));
    }

    private static void createUniqueKeys(Connection connection) throws SQLException {
        String columns = IntStream.range(0, UNIQUE_COLUMN_COUNT)
                .mapToObj(index -> ", code_" + index + " int UNIQUE")
                .collect(Collectors.joining());
        executeAll(connection, "CREATE TABLE barcodes (id int PRIMARY KEY" + columns + ")");
        for (int batch = 0; batch < BATCH_COUNT; batch++) {
            executeAll(
                    connection,
                    "INSERT INTO barcodes SELECT n%s FROM generate_series(%d, %d) AS n"
                            .formatted(
                                    ", n".repeat(UNIQUE_COLUMN_COUNT),
                                    batch * BATCH_ROW_COUNT + 1,
                                    (batch + 1) * BATCH_ROW_COUNT));
        }
    }

    private static String formatPayment(String requestId) {
        return BackupTest.formatRequest(requestId, "INSERT INTO payments VALUES (25)");
    }

    private static void executeOnCluster(TestCluster cluster, String sql) throws SQLException {
        try (Connection connection = cluster.connect()) {
            executeAll(connection, sql);
        }
    }

    private static CommandResult restoreBackup(String name, TestCluster target) throws Exception {
        return target.runBackupCommand("restore", directory.resolve(name));
    }
}
