package dev.tidemark.systemtests.issues;

import static dev.tidemark.core.ExpectedFailure.allowFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Open bugs in which the work or the memory of a statement is out of proportion to its result. */
class KnownScaleIssuesTest extends KnownIssueFixture {
    private static final int ROW_COUNT = 100_000;

    KnownScaleIssuesTest() {
        super("partitions=1");
    }

    @BeforeAll
    void createReadings() throws SQLException {
        try (Connection loader = openSession()) {
            executeAll(
                    loader,
                    "CREATE TABLE readings (id int PRIMARY KEY, sensor_id int)",
                    "INSERT INTO readings SELECT n, n % 500 FROM generate_series(1, " + ROW_COUNT + ") n");
        }
    }

    @Test
    void newForeignKeyIgnoresUpdatesOfOtherColumns() throws Exception {
        int parentCount = 20_000;
        executeAll(
                client,
                "CREATE TABLE probes (id int PRIMARY KEY, charge int)",
                "CREATE TABLE mounts (probe_id int)",
                "INSERT INTO probes SELECT n, 0 FROM generate_series(1, " + parentCount + ") n",
                "INSERT INTO mounts SELECT id FROM probes",
                "BEGIN",
                "ALTER TABLE mounts ADD FOREIGN KEY (probe_id) REFERENCES probes");
        executeAll(otherClient, "UPDATE probes SET charge = 1", "SELECT pg_stat_statements_reset()");

        executeAll(client, "COMMIT");

        long updateCount = readLong(client, "SELECT sum(updates_caught_up) FROM pg_stat_statements");
        allowFailure(
                "K555",
                () -> assertThat(updateCount)
                        .as("updates that COMMIT caught up on")
                        .isLessThan(parentCount / 2));
    }
}
