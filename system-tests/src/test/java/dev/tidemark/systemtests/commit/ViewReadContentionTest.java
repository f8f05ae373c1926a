package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write that reads a view which every other commit changes commits, and stores the view's value at its own timestamp. */
class ViewReadContentionTest extends ThreeNodeFixture {
    /** A depot has more parcels than a write evaluates from the inputs of a view. */
    private static final int PARCEL_COUNT = 6000;

    private static final int WRITER_COUNT = 6;
    private static final int SAMPLE_COUNT = 15;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "false | SELECT depot, sum(weight) AS total FROM parcels GROUP BY depot",
                "true  | SELECT depot, sum(weight) AS total FROM parcels GROUP BY depot",
                "false | SELECT depot, max(weight) AS total FROM parcels GROUP BY depot",
                "false | SELECT depot, sum(weight + fee) AS total FROM fees f JOIN parcels p ON p.id = f.id GROUP BY depot"
            })
    void writeStoresTheValueAtItsCommitTimestamp(boolean resultTable, String definition) throws Exception {
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "DROP TABLE IF EXISTS parcels, fees, samples CASCADE",
                    "CREATE TABLE parcels (id int PRIMARY KEY, depot int, weight int)",
                    "CREATE TABLE fees (id int PRIMARY KEY, fee int)",
                    "CREATE TABLE samples (depot int PRIMARY KEY, total bigint)",
                    "INSERT INTO parcels SELECT n, n % 2, 0 FROM generate_series(1, " + PARCEL_COUNT + ") AS n",
                    "INSERT INTO fees SELECT id, 0 FROM parcels",
                    "INSERT INTO samples VALUES (0, 0)",
                    "CREATE MATERIALIZED VIEW totals WITH (result_table = " + resultTable + ") AS " + definition);
            Sessions writers = new Sessions(
                    cluster,
                    WRITER_COUNT,
                    (session, index, _) -> executeUpdate(
                            session,
                            index % 2 == 0
                                    ? "UPDATE parcels SET weight = weight + 1 WHERE id = 2"
                                    : "UPDATE fees SET fee = fee + 1 WHERE id = 4"));
            try {
                for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
                    long stored = readLong(
                            connection,
                            "UPDATE samples s SET total = v.total FROM totals v WHERE v.depot = s.depot RETURNING s.total");
                    long timestamp = readLong(connection, "SHOW tidemark.commit_timestamp");
                    assertThat(stored)
                            .isEqualTo(readLong(
                                    connection,
                                    "SELECT total FROM (" + definition + ") d WHERE depot = 0 AS OF " + timestamp));
                }
            } finally {
                assertThat(writers.stop()).isPositive();
            }
        }
    }
}
