package dev.tidemark.systemtests.issues;

import static dev.tidemark.systemtests.fixture.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static dev.tidemark.systemtests.fixture.SecureNodes.connectAsUser;
import static dev.tidemark.systemtests.fixture.SecureNodes.startSecureNode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs with the data of earlier releases. {@code src/test/backups/known-issues-*.sql} lists what the backups hold. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KnownUpgradeIssuesTest {
    /** Holds the backup of release 0.2.0. */
    @AutoClose
    static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = startSecureNode();
        restoreBackup("0.2.0", cluster);
    }

    @Test
    void constraintThatUsesASkippableGroupAcceptsValidRows() throws Exception {
        try (Connection connection = connectAsUser(cluster, "operator", "operator-secret")) {
            assertThat(readLong(connection, "SELECT count(*) FROM labels WHERE code = 'ba'"))
                    .isOne();

            expectFailure(
                    "K83",
                    () -> assertThatCode(() -> executeAll(connection, "INSERT INTO labels VALUES ('ba')"))
                            .doesNotThrowAnyException());
        }
    }

    private static void restoreBackup(String release, TestCluster target) throws Exception {
        Path file = Path.of("src", "test", "backups", "known-issues-" + release + ".backup");
        target.runBackupCommand("restore", file.toAbsolutePath()).getSuccessfulOutput();
    }
}
