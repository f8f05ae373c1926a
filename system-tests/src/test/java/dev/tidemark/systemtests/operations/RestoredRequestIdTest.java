package dev.tidemark.systemtests.operations;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.operations.BackupTest.ACCEPT_PERMANENT_IDS;
import static dev.tidemark.systemtests.operations.BackupTest.assertRefusal;
import static dev.tidemark.systemtests.operations.BackupTest.formatRequest;
import static dev.tidemark.systemtests.operations.BackupTest.lookUpStatus;
import static dev.tidemark.systemtests.operations.SampleDatabase.queryText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No backup holds the fences that follow it, so a restored cluster must refuse every id that may have had one. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RestoredRequestIdTest {
    private static final String PAYMENT = "INSERT INTO payments VALUES (25)";

    @Test
    void idsThatWereFencedAfterTheBackupCannotCommit(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("backup");
        try (TestCluster source = TestCluster.start(1, "partitions=4");
                TestCluster target = TestCluster.start(1, "partitions=4", "outcome-retention-seconds=30");
                Connection sourceConnection = source.connect();
                Connection connection = target.connect()) {
            executeAll(sourceConnection, "CREATE TABLE payments (amount int)", formatRequest("stored", PAYMENT));
            source.runBackupCommand("create", file).getSuccessfulOutput();
            String fastClockId = "timed:" + (System.currentTimeMillis() + 59_000) + ":fenced";
            for (String id : List.of("fenced", fastClockId)) {
                assertThat(lookUpStatus(sourceConnection, id)).isEqualTo("not_committed");
            }

            CommandResult restore = CommandResult.runTidemark(
                    "backup",
                    "restore",
                    file,
                    "--data-dir",
                    target.getLocalCluster().getDirectory());
            restore.getSuccessfulOutput();

            assertThat(restore.errorOutput()).contains(ACCEPT_PERMANENT_IDS);
            executeAll(connection, formatRequest("timed:" + System.currentTimeMillis() + ":new", PAYMENT));
            executeAll(connection, formatRequest("stored", PAYMENT));
            for (String id : List.of("fenced", fastClockId, "new")) {
                for (String sql :
                        List.of(PAYMENT, "BEGIN;" + PAYMENT, "INSERT INTO missing VALUES (1)", "DROP TABLE payments")) {
                    assertRefusal(connection, formatRequest(id, sql), "TM003");
                    executeAll(connection, "ROLLBACK");
                }
            }
            assertThat(queryText(connection, ACCEPT_PERMANENT_IDS)).isEqualTo("t");
            assertThat(queryText(connection, ACCEPT_PERMANENT_IDS)).isEqualTo("f");
            executeAll(connection, formatRequest("new", PAYMENT));
            assertRefusal(connection, formatRequest(fastClockId, PAYMENT), "TM003");
            assertThat(queryText(connection, "SELECT count(*) FROM payments")).isEqualTo("3");
        }
    }
}
