package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLatestTimestamp;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The history checker reads at most 2 s into the past. This covers the rest of the retention period, and its end. */
class HistoryRetentionTest {
    private static final Duration RETENTION = Duration.ofSeconds(20);
    private static final int ROW_COUNT = 20_000;

    @Test
    void oldTimestampIsExactThroughRestartsUntilItExpires() throws Exception {
        try (TestCluster cluster = TestCluster.start(3, "history-retention-seconds=" + RETENTION.toSeconds())) {
            Stopwatch age;
            long timestamp;
            try (Connection connection = cluster.connect()) {
                executeAll(connection, "CREATE TABLE counters (id int PRIMARY KEY, value bigint)");
                age = Stopwatch.createStarted();
                executeAll(
                        connection, "INSERT INTO counters SELECT n, 1 FROM generate_series(1, " + ROW_COUNT + ") AS n");
                timestamp = readLatestTimestamp(connection);
                executeAll(connection, "UPDATE counters SET value = value + 1");
            }
            cluster.killNodes(1, 2, 3);
            cluster.startStoppedNodes();
            try (Connection connection = cluster.connect()) {
                TestCluster.waitUntil("SQLSTATE 72000", () -> !isReadableAfterUpdate(connection, timestamp));
            }
            assertThat(age.elapsed()).isGreaterThanOrEqualTo(RETENTION);
        }
    }

    @Test
    void insertAsOfKeepsItsTimestampUntilItsTransactionEnds() throws Exception {
        try (TestCluster cluster = TestCluster.start(1, "partitions=2", "history-retention-seconds=5");
                Connection client = cluster.connect();
                Connection otherClient = cluster.connect()) {
            executeAll(
                    otherClient,
                    "CREATE TABLE counters (id int PRIMARY KEY, value bigint)",
                    "INSERT INTO counters SELECT n, 1 FROM generate_series(1, " + ROW_COUNT + ") AS n",
                    // This transaction keeps the timestamp readable until the INSERT has run.
                    "BEGIN",
                    "SELECT FROM counters LIMIT 1");
            long timestamp = readLatestTimestamp(client);
            executeAll(client, "DELETE FROM counters WHERE id = 1");
            // The snapshot of the INSERT must be too late to hold that timestamp.
            Thread.sleep(Duration.ofSeconds(3));
            executeAll(
                    client,
                    "SET tidemark.pipeline_mode = 'atomic'",
                    "BEGIN",
                    "INSERT INTO counters SELECT * FROM counters WHERE id <= 10 AS OF " + timestamp
                            + " ON CONFLICT DO NOTHING");
            executeAll(otherClient, "COMMIT");

            Stopwatch age = Stopwatch.createStarted();
            while (age.elapsed().toSeconds() < 12) {
                assertThat(isReadableAfterUpdate(otherClient, timestamp)).isTrue();
                Thread.sleep(Duration.ofMillis(500));
            }
            executeAll(client, "COMMIT");

            assertThat(readLong(client, "SELECT count(*) FROM counters")).isEqualTo(ROW_COUNT);
            TestCluster.waitUntil("SQLSTATE 72000", () -> !isReadableAfterUpdate(otherClient, timestamp));
        }
    }

    /** Overwrites some rows, and returns whether {@code timestamp} is still readable. If so, it must be unchanged. */
    private static boolean isReadableAfterUpdate(Connection connection, long timestamp) {
        try {
            executeAll(connection, "UPDATE counters SET value = value + 1 WHERE id % 10 = 0");
            assertThat(readLong(connection, "SELECT sum(value) FROM counters AS OF " + timestamp))
                    .isEqualTo(ROW_COUNT);
            return true;
        } catch (SQLException e) {
            assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("72000");
            return false;
        }
    }
}
