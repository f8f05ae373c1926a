package dev.tidemark.systemtests.issues;

import static dev.tidemark.core.ExpectedFailure.allowFailure;
import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static dev.tidemark.systemtests.views.ViewMetrics.sumCounter;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Open bugs in which the work or the memory of a statement is out of proportion to its result. */
class KnownScaleIssuesTest extends KnownIssueFixture {
    private static final int ROW_COUNT = 100_000;
    private static final String READ_COUNTER = "tidemark_worker_reads_total";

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

    /** The large INSERT makes the commit a staged one, which the gateway catches up. */
    @Test
    void catchUpOnOneRowReadsNoChangesForEachStatement() throws Exception {
        int deleteCount = 400;
        executeAll(
                client,
                "CREATE TABLE sites (id int PRIMARY KEY, visit_count int)",
                "INSERT INTO sites SELECT generate_series(1, " + deleteCount + "), 0",
                "CREATE TABLE masts (site_id int PRIMARY KEY REFERENCES sites ON DELETE CASCADE)",
                "CREATE TABLE old_readings (id int PRIMARY KEY)",
                "BEGIN",
                "INSERT INTO old_readings SELECT generate_series(1, 20000)");
        for (int id = 1; id <= deleteCount; id++) {
            executeAll(client, "DELETE FROM sites WHERE id = " + id);
        }
        executeAll(otherClient, "UPDATE sites SET visit_count = 1 WHERE id = 1");
        double initialReadCount = sumCounter(cluster, READ_COUNTER);

        executeAll(client, "COMMIT");

        double readCount = sumCounter(cluster, READ_COUNTER) - initialReadCount;
        expectFailure(
                "K553", () -> assertThat(readCount).as("requests to the worker").isLessThan(deleteCount / 2.0));
    }

    @Test
    void validationOfAForeignKeyIgnoresUpdatesOfOtherColumns() throws Exception {
        int parentCount = 20_000;
        executeAll(
                client,
                "CREATE TABLE probes (id int PRIMARY KEY, charge int)",
                "CREATE TABLE mounts (probe_id int)",
                "INSERT INTO probes SELECT n, 0 FROM generate_series(1, " + parentCount + ") n",
                "INSERT INTO mounts SELECT id FROM probes",
                "ALTER TABLE mounts ADD CONSTRAINT mounted FOREIGN KEY (probe_id) REFERENCES probes NOT VALID",
                "BEGIN",
                "ALTER TABLE mounts VALIDATE CONSTRAINT mounted");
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
