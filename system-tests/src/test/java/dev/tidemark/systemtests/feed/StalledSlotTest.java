package dev.tidemark.systemtests.feed;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;

class StalledSlotTest {
    private static final int DISK_MEGABYTES = 200;
    private static final int ROW_COUNT = 500;
    /** Each update adds 1 MB of history. */
    private static final int UPDATE_COUNT = 2 * DISK_MEGABYTES;

    @Test
    void writesContinueAfterTheSlotHasUsedItsShareOfTheDisk() throws Exception {
        try (TestCluster cluster =
                        TestCluster.start(1, "max-disk-mb=" + DISK_MEGABYTES, "history-retention-seconds=1");
                Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "CREATE TABLE scans (id int PRIMARY KEY, payload text)",
                    "INSERT INTO scans SELECT generate_series(1, " + ROW_COUNT + ")",
                    "CREATE PUBLICATION scans FOR TABLE scans",
                    "SELECT tidemark.create_slot('stalled', 'scans')");

            for (int index = 0; index < UPDATE_COUNT; index++) {
                assertThat(executeUpdate(connection, "UPDATE scans SET payload = repeat(md5('" + index + "'), 32)"))
                        .isEqualTo(ROW_COUNT);
            }

            assertThat(listRows(connection, "SELECT wal_status, invalidation_reason FROM pg_replication_slots"))
                    .containsExactly(List.of("lost", "wal_removed"));
        }
    }
}
