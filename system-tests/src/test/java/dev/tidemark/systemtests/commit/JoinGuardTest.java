package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes and reads of one group of an aggregate over a join, while its facts change and its anchors move between groups. */
class JoinGuardTest extends ThreeNodeFixture {
    private static final int TRUCK_COUNT = 60;
    private static final int PARCEL_COUNT = 6000;
    private static final int SAMPLE_COUNT = 60;
    private static final String DEFINITION =
            "SELECT t.hub, sum(p.weight) AS total, max(p.weight) AS heaviest FROM trucks t JOIN parcels p ON p.truck = t.id GROUP BY 1";

    @BeforeEach
    void createView() throws SQLException {
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "DROP TABLE IF EXISTS trucks, parcels, samples CASCADE",
                    "CREATE TABLE trucks (id int PRIMARY KEY, hub int)",
                    "CREATE TABLE parcels (id int PRIMARY KEY, truck int, weight int)",
                    "CREATE TABLE samples (hub int PRIMARY KEY, total bigint)",
                    "INSERT INTO trucks SELECT n, n % 2 FROM generate_series(0, " + (TRUCK_COUNT - 1) + ") n",
                    "INSERT INTO parcels SELECT n, n % " + TRUCK_COUNT + ", 0 FROM generate_series(0, "
                            + (PARCEL_COUNT - 1) + ") n",
                    "INSERT INTO samples VALUES (0, 0)",
                    "CREATE MATERIALIZED VIEW loads AS " + DEFINITION);
        }
    }

    @Test
    void guardedUpdatesFillALargeGroupExactlyToItsLimit() throws Exception {
        int limit = 500;
        Sessions writers = new Sessions(cluster, 12, (session, index, iteration) -> {
            long rowCount = executeUpdate(
                    session,
                    "UPDATE parcels SET weight = weight + 1 WHERE id = %d AND (SELECT total FROM loads WHERE hub = 0) < %d"
                            .formatted(2 * ((index * 97 + iteration) % (PARCEL_COUNT / 2)), limit));
            return rowCount == 0 ? -1 : rowCount;
        });
        assertThat(writers.awaitTotal()).isEqualTo(limit);
        try (Connection connection = cluster.connect()) {
            assertThat(readLong(connection, "SELECT sum(weight) FROM parcels")).isEqualTo(limit);
        }
    }

    @Test
    void readsAndWritesSeeTheGroupAtTheirTimestamps() throws Exception {
        Sessions writers = new Sessions(cluster, 6, (session, index, iteration) -> {
            long parcel = (index * 1009 + iteration * 31) % PARCEL_COUNT;
            readLong(session, "SELECT total FROM loads WHERE hub = " + index % 2);
            return executeUpdate(
                    session,
                    switch ((int) (iteration % 50)) {
                        case 0 -> "UPDATE trucks SET hub = 1 - hub WHERE id = " + index;
                        case 1, 2 ->
                            "UPDATE parcels SET truck = (truck + 1) % " + TRUCK_COUNT + " WHERE id = " + parcel;
                        default -> "UPDATE parcels SET weight = " + iteration % 37 + " WHERE id = " + parcel;
                    });
        });
        try (Connection connection = cluster.connect()) {
            for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
                long stored = readLong(
                        connection,
                        "UPDATE samples s SET total = v.total + v.heaviest FROM loads v WHERE v.hub = s.hub RETURNING s.total");
                String selection = " d WHERE hub = 0 AS OF " + readLong(connection, "SHOW tidemark.commit_timestamp");
                long read = readLong(connection, "SELECT total + heaviest FROM loads" + selection);
                assertThat(readLong(connection, "SELECT total + heaviest FROM (" + DEFINITION + ")" + selection))
                        .isEqualTo(stored)
                        .isEqualTo(read);
            }
        } finally {
            assertThat(writers.stop()).isPositive();
        }
    }

    @Test
    void transactionSeesItsOwnFactsAndAnchors() throws SQLException {
        String total = "SELECT total FROM loads WHERE hub = 0";
        try (Connection connection = cluster.connect()) {
            executeAll(connection, "UPDATE parcels SET weight = 1", "SET tidemark.pipeline_mode = 'atomic'");
            assertThat(readLong(connection, "SELECT sum(total) FROM loads")).isEqualTo(PARCEL_COUNT);
            executeAll(connection, "BEGIN", "UPDATE parcels SET weight = 8 WHERE id = 0");
            assertThat(readLong(connection, total)).isEqualTo(PARCEL_COUNT / 2 + 7);
            executeAll(connection, "UPDATE trucks SET hub = 0 WHERE id = 1");
            long expected = PARCEL_COUNT / 2 + 7 + PARCEL_COUNT / TRUCK_COUNT;
            assertThat(readLong(connection, total)).isEqualTo(expected);
            executeAll(connection, "COMMIT");
            assertThat(readLong(connection, total)).isEqualTo(expected);
        }
    }
}
