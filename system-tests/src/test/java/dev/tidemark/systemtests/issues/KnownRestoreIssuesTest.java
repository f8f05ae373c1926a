package dev.tidemark.systemtests.issues;

import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs of {@code tidemark backup restore}. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KnownRestoreIssuesTest {
    @Test
    void writeOfAnEarlierReleaseKeepsItsParameterTypesAfterItsTableIsDropped() throws Exception {
        try (TestCluster target = TestCluster.start(1);
                Connection connection = target.connect();
                PreparedStatement insert = connection.prepareStatement("INSERT INTO scans VALUES (?)")) {
            restoreBackup("parameter-types-0.3.0", target);
            executeAll(connection, "BEGIN", "SET LOCAL tidemark.request_id = 'scan'");
            String typeName = insert.getParameterMetaData().getParameterTypeName(1);

            expectFailure("K179", () -> assertThat(typeName).isEqualTo("int4"));
        }
    }

    private static void restoreBackup(String name, TestCluster target) throws Exception {
        target.runBackupCommand(
                        "restore",
                        Path.of("src/test/backups/" + name + ".backup").toAbsolutePath())
                .getSuccessfulOutput();
    }
}
