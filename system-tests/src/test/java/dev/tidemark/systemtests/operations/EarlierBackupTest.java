package dev.tidemark.systemtests.operations;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static dev.tidemark.systemtests.fixture.SecureNodes.assertInitialPasswordIsRefused;
import static dev.tidemark.systemtests.fixture.SecureNodes.connectAsUser;
import static dev.tidemark.systemtests.fixture.SecureNodes.startSecureNode;
import static dev.tidemark.systemtests.operations.BackupTest.ACCEPT_PERMANENT_IDS;
import static dev.tidemark.systemtests.operations.BackupTest.END_REQUEST;
import static dev.tidemark.systemtests.operations.BackupTest.assertRefusal;
import static dev.tidemark.systemtests.operations.BackupTest.formatRequest;
import static dev.tidemark.systemtests.operations.BackupTest.lookUpStatus;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores what earlier releases have removed or forgotten. {@code src/test/backups/*.sql} lists what the backups hold. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EarlierBackupTest {
    private static final String PAYMENT = "INSERT INTO payments VALUES (25)";

    @Test
    void removedInitialPasswordAndRetryOfARestoredWriteAreRefused() throws Exception {
        try (TestCluster target = startSecureNode()) {
            restoreBackup("known-issues-0.2.0", target);
            assertInitialPasswordIsRefused(target);
            try (Connection connection = connectAsUser(target, "operator", "operator-secret")) {
                assertRefusal(connection, formatRequest("payment", PAYMENT), "TM003");
                assertThat(lookUpStatus(connection, "payment")).isEqualTo("unknown");
                assertThat(readLong(connection, "SELECT count(*) FROM payments"))
                        .isOne();
                executeAll(
                        connection,
                        formatRequest(BackupTest.createIdAfterRestoreFence(connection), PAYMENT),
                        END_REQUEST,
                        PAYMENT);
                assertThat(readLong(connection, "SELECT count(*) FROM payments"))
                        .isEqualTo(3);
                // Its CHECK reads a group that a repetition can skip.
                assertThat(readLong(connection, "INSERT INTO labels VALUES ('ba') RETURNING length(code)"))
                        .isEqualTo(2);
            }
        }
    }

    @Test
    void idThatAnEarlierReleaseHasPurgedIsUnknownAndThenRefused() throws Exception {
        try (TestCluster target = TestCluster.start(1);
                Connection connection = target.connect()) {
            restoreBackup("known-issues-0.3.0", target);
            assertRefusal(connection, formatRequest("payment", PAYMENT), "TM003");
            assertRefusal(connection, formatRequest("new", PAYMENT), "TM003");
            executeAll(connection, ACCEPT_PERMANENT_IDS);
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThat(lookUpStatus(connection, "payment")).isEqualTo("unknown");
                assertRefusal(connection, formatRequest("payment", PAYMENT), "TM003");
            }
            executeAll(connection, formatRequest("new", PAYMENT));
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThat(lookUpStatus(connection, "new")).isEqualTo("committed");
            }
            assertThat(readLong(connection, "SELECT count(*) FROM payments")).isEqualTo(2);
        }
    }

    /** The backup has an increment under the id {@code order/2}, and nothing under {@code order}. */
    @Test
    void separateRequestWithNumberedIdIsNoPartOfALaterOne() throws Exception {
        String increment = "UPDATE counters SET total = total + 1;";
        try (TestCluster target = TestCluster.start(1);
                Connection connection = target.connect()) {
            restoreBackup("numbered-ids-0.4.0", target);
            executeAll(connection, ACCEPT_PERMANENT_IDS, formatRequest("order", increment));

            for (String rest : List.of(increment, "SHOW ALL;" + increment, "BEGIN; TRUNCATE counters; SELECT 1")) {
                assertRefusal(connection, formatRequest("order", increment + rest), "TM002");
                executeAll(connection, "ROLLBACK");
            }
            assertThat(readLong(connection, "SELECT transaction_count FROM tidemark.outcome('order')"))
                    .isOne();
            assertThat(lookUpStatus(connection, "order/2")).isEqualTo("committed");
            assertThat(readLong(connection, "SELECT total FROM counters")).isEqualTo(2);
        }
    }

    @Test
    void viewsThatGainASortKeepTheirColumnsAfterAnExchangeOfNames() throws Exception {
        try (TestCluster target = TestCluster.start(1);
                Connection connection = target.connect()) {
            restoreBackup("exchanged-names-0.2.0", target);
            assertThat(SampleDatabase.queryText(connection, "TABLE ordered_values"))
                    .isEqualTo("{3,1,2}");
            assertThat(SampleDatabase.queryText(connection, "TABLE matches")).isEqualTo("1 3, 2 1, 3 2");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.2.0", "0.3.0"})
    void viewsThatAFixChangesKeepTheirColumnsAfterRenamesAndDroppedIndexes(String release) throws Exception {
        try (TestCluster target = TestCluster.start(1);
                Connection connection = target.connect()) {
            restoreBackup("renamed-columns-" + release, target);
            assertThat(SampleDatabase.queryText(connection, "TABLE json_pair")).isEqualTo("[1, 2]");
            assertThat(SampleDatabase.queryText(connection, "TABLE json_values"))
                    .isEqualTo("1 2");
            for (String view : List.of("flagged_matches", "connections", "chains")) {
                assertThat(SampleDatabase.queryText(connection, "SELECT id, match_id FROM " + view + " ORDER BY id"))
                        .as(view)
                        .isEqualTo("1 3, 2 1, 3 2");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.2.0", "0.3.0"})
    void viewsThatNameTheirTimeZonesNeedNoZoneOfTheirSession(String release) throws Exception {
        try (TestCluster target = TestCluster.start(1);
                Connection connection = target.connect()) {
            restoreBackup("renamed-columns-" + release, target);
            assertThat(SampleDatabase.queryText(connection, "TABLE local_times"))
                    .isEqualTo("2027-01-01 21:00:00");
            assertThat(SampleDatabase.queryText(connection, "TABLE office_times"))
                    .isEqualTo("2027-01-01 21:00:00 2027-01-01 13:00:00");
        }
    }

    private static void restoreBackup(String name, TestCluster target) throws Exception {
        target.runBackupCommand(
                        "restore",
                        Path.of("src/test/backups/" + name + ".backup").toAbsolutePath())
                .getSuccessfulOutput();
    }
}
