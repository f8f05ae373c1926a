package dev.tidemark.systemtests.issues;

import static dev.tidemark.systemtests.fixture.ExpectedFailure.allowFailure;
import static dev.tidemark.systemtests.fixture.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static dev.tidemark.systemtests.issues.SecureNodes.assertInitialPasswordIsRefused;
import static dev.tidemark.systemtests.issues.SecureNodes.connectAsUser;
import static dev.tidemark.systemtests.issues.SecureNodes.connectWithInitialPassword;
import static dev.tidemark.systemtests.issues.SecureNodes.startSecureNode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of {@code tidemark backup restore}. One source writes all backups, and a restore needs a new target. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KnownRestoreIssuesTest {
    private static final int MAX_ROW_BYTES = 4 << 20;
    private static final int UNIQUE_COLUMN_COUNT = 20;
    private static final int BATCH_COUNT = 20;
    private static final int BATCH_ROW_COUNT = 5_000;

    @TempDir
    static Path directory;

    /** Holds the backup {@code payments}, and had a user of its own before the restore. */
    @AutoClose
    static TestCluster restored;

    @BeforeAll
    static void createBackups() throws Exception {
        try (TestCluster source = TestCluster.start(1, "partitions=4");
                Connection connection = source.connect()) {
            createEnlargedRow(connection);
            source.runBackupCommand("create", directory.resolve("manifests")).getSuccessfulOutput();

            executeAll(connection, "DROP TABLE manifests");
            createUniqueKeys(connection);
            source.runBackupCommand("create", directory.resolve("barcodes")).getSuccessfulOutput();

            executeAll(
                    connection,
                    "DROP TABLE barcodes",
                    "CREATE TABLE payments (amount int)",
                    formatPayment("committed"),
                    "CREATE USER operator ADMINISTRATOR",
                    "ALTER USER tidemark READ WRITE");
            source.runBackupCommand("create", directory.resolve("payments")).getSuccessfulOutput();
            assertThat(listRows(connection, "SELECT status FROM tidemark.outcome('fenced')"))
                    .containsExactly(List.of("not_committed"));

            try (Connection operator = connectAsUser(source, "operator", "")) {
                executeAll(operator, "DROP USER tidemark");
            }
            source.runBackupCommand("create", directory.resolve("operator")).getSuccessfulOutput();
        }
        restored = TestCluster.start(1);
        executeOnCluster(restored, "CREATE USER auditor");
        restoreBackup("payments", restored).getSuccessfulOutput();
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

            expectFailure("K21", () -> assertInitialPasswordIsRefused(target));
        }
    }

    @Test
    void initialUserHasTheRoleOfTheBackup() throws Exception {
        try (Connection connection = restored.connect()) {
            List<List<String>> roles =
                    listRows(connection, "SELECT role FROM tidemark.users WHERE user_name = 'tidemark'");

            expectFailure("K21", () -> assertThat(roles).containsExactly(List.of("read_write")));
        }
    }

    @Test
    void restoreLeavesAnAdministrator() throws Exception {
        try (TestCluster target = TestCluster.start(1)) {
            executeOnCluster(target, "CREATE USER operator READ ONLY");
            restoreBackup("operator", target).getSuccessfulOutput();
            try (Connection operator = connectAsUser(target, "operator", "")) {
                assertThat(readLong(operator, "SELECT count(*) FROM payments")).isOne();
                List<List<String>> roles = listRows(operator, "SELECT role FROM tidemark.users");

                expectFailure("K21", () -> assertThat(roles).contains(List.of("administrator")));
            }
        }
    }

    @Test
    void idThatWasFencedAfterTheBackupCannotCommit() throws Exception {
        try (Connection connection = restored.connect()) {
            expectFailure(
                    "K32",
                    () -> assertThatThrownBy(
                                    () -> executeAll(connection, formatPayment("fenced")), "a write of the fenced id")
                            .isInstanceOf(SQLException.class));
        }
    }

    /** The restore fails only if it loads rows for more than 10 s, which depends on the machine. */
    @Test
    void restoresATableWithManyUniqueConstraints() throws Exception {
        try (TestCluster target = TestCluster.start(1)) {
            allowFailure("K61", () -> restoreBackup("barcodes", target).getSuccessfulOutput());
        }
    }

    @Test
    void restoresARowThatAnAddedColumnHasEnlarged() throws Exception {
        try (TestCluster target = TestCluster.start(1)) {
            expectFailure("K62", () -> restoreBackup("manifests", target).getSuccessfulOutput());
        }
    }

    @Test
    void restoresAfterALookUpOnTheTarget() throws Exception {
        try (TestCluster target = TestCluster.start(1)) {
            executeOnCluster(target, "SELECT status FROM tidemark.outcome('committed')");

            expectFailure("K63", () -> restoreBackup("payments", target).getSuccessfulOutput());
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
        return "SET LOCAL tidemark.request_id = '" + requestId + "'; INSERT INTO payments VALUES (25)";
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
