package dev.tidemark.systemtests.load;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

/** A write that joins a staging table catches up only on the keys in it. */
class StagingJoinTest {
    @Test
    void joinOfAScannedTableCatchesUpOnlyOnItsKeys() throws Exception {
        try (TestCluster cluster = TestCluster.start(1, "partitions=1");
                Connection client = cluster.connect();
                Connection otherClient = cluster.connect()) {
            int unrelatedCount = 5_000;
            executeAll(
                    client,
                    "SET tidemark.pipeline_mode = 'atomic'",
                    "CREATE TABLE parcels (id int PRIMARY KEY, weight int)",
                    "CREATE TABLE weighings (parcel_id int, weight int)",
                    "INSERT INTO parcels SELECT 2 * n, 0 FROM generate_series(1, 60000) n",
                    "INSERT INTO weighings SELECT 2 * n, 1 FROM generate_series(1, 20000) n",
                    "BEGIN",
                    "UPDATE parcels p SET weight = w.weight FROM weighings w WHERE p.id = w.parcel_id");
            executeAll(
                    otherClient,
                    "INSERT INTO parcels SELECT 2 * n + 1, 0 FROM generate_series(1, " + unrelatedCount + ") n",
                    "SELECT pg_stat_statements_reset()");

            executeAll(client, "COMMIT");

            long updateCount = readLong(client, "SELECT sum(updates_caught_up) FROM pg_stat_statements");
            assertThat(updateCount).as("updates that COMMIT caught up on").isLessThan(unrelatedCount / 2);
        }
    }
}
