package dev.tidemark.systemtests.issues;

import static dev.tidemark.systemtests.fixture.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of {@code tidemark backup restore}. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KnownRestoreIssuesTest {
    @TempDir
    Path directory;

    @Test
    void idThatAnEarlierReleaseHasPurgedCannotCommitAgain() throws Exception {
        try (TestCluster target = TestCluster.start(1);
                Connection connection = target.connect()) {
            target.runBackupCommand(
                            "restore",
                            Path.of("src/test/backups/known-issues-0.3.0.backup")
                                    .toAbsolutePath())
                    .getSuccessfulOutput();

            expectFailure("K30", () -> assertPaymentIsRefused(connection, "payment"));
        }
    }

    @Test
    void idThatWasFencedAfterTheBackupCannotCommit() throws Exception {
        Path file = directory.resolve("backup");
        try (TestCluster source = TestCluster.start(1);
                Connection connection = source.connect()) {
            executeAll(connection, "CREATE TABLE payments (amount int)");
            source.runBackupCommand("create", file).getSuccessfulOutput();
            assertThat(listRows(connection, "SELECT status FROM tidemark.outcome('fenced')"))
                    .containsExactly(List.of("not_committed"));
        }
        try (TestCluster target = TestCluster.start(1);
                Connection connection = target.connect()) {
            target.runBackupCommand("restore", file).getSuccessfulOutput();

            expectFailure("K32", () -> assertPaymentIsRefused(connection, "fenced"));
        }
    }

    @Test
    void writeOfAnEarlierReleaseKeepsItsParameterTypesAfterItsTableIsDropped() throws Exception {
        try (TestCluster target = TestCluster.start(1);
                Connection connection = target.connect();
                PreparedStatement insert = connection.prepareStatement("INSERT INTO scans VALUES (?)")) {
            target.runBackupCommand(
                            "restore",
                            Path.of("src/test/backups/parameter-types-0.3.0.backup")
                                    .toAbsolutePath())
                    .getSuccessfulOutput();
            executeAll(connection, "BEGIN", "SET LOCAL tidemark.request_id = 'scan'");
            String typeName = insert.getParameterMetaData().getParameterTypeName(1);

            expectFailure("K179", () -> assertThat(typeName).isEqualTo("int4"));
        }
    }

    private static void assertPaymentIsRefused(Connection connection, String requestId) {
        String sql = "SET LOCAL tidemark.request_id = '" + requestId + "'; INSERT INTO payments VALUES (25)";
        assertThatThrownBy(() -> executeAll(connection, sql), sql).isInstanceOf(SQLException.class);
    }
}
