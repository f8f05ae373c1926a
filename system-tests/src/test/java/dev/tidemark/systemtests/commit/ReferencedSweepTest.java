package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Deletions that are staged by reference, with concurrent writes and node failures between their scan and their commit. */
class ReferencedSweepTest extends ThreeNodeFixture {
    /** With this many rows of 1 KB, an open transaction keeps no copy of the deleted ones, so the workers evaluate its DELETE. */
    private static final int ROW_COUNT = 80_000;

    private static final String SUMMARY =
            "SELECT count(*), count(*) FILTER (WHERE id % 10 = 0), sum(age) FROM holds WHERE age >= 0";

    @BeforeEach
    void createTable() throws SQLException {
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "DROP TABLE IF EXISTS holds",
                    "CREATE TABLE holds (id int PRIMARY KEY, age int, reason text)",
                    "CREATE INDEX ON holds (age)");
        }
    }

    @Test
    void stageSurvivesACrashAndAnEmptyDiskBeforeItsCommit() throws Exception {
        try (Connection sweeper = cluster.connect(1)) {
            executeAll(
                    sweeper,
                    "INSERT INTO holds SELECT n, n % 1000, repeat('x', 1000) FROM generate_series(1, " + ROW_COUNT
                            + ") n",
                    "SET tidemark.pipeline_mode = 'atomic'",
                    "BEGIN");
            assertThat(executeUpdate(sweeper, "DELETE FROM holds WHERE age < 990 AND id % 10 <> 0"))
                    .isEqualTo(71_280);

            cluster.killNodes(2);
            cluster.startStoppedNodes();
            cluster.killNodes(3);
            cluster.wipeNode(3);
            cluster.startStoppedNodes();
            try (Connection writer = cluster.connect(2)) {
                // One row leaves the selection and one enters it, so the row count stays.
                executeAll(
                        writer,
                        "UPDATE holds SET age = 1991 WHERE id = 1",
                        "UPDATE holds SET age = 1 WHERE id = 999",
                        "UPDATE holds SET reason = '' WHERE id = 2");
            }
            executeAll(sweeper, "COMMIT");
        }

        long ageSum = LongStream.rangeClosed(1, ROW_COUNT)
                .filter(id -> id % 10 == 0 || id % 1000 >= 990)
                .map(id -> id % 1000)
                .sum();
        assertEachReplica(8_720, 8_000, ageSum - 999 + 1_991);
    }

    @Test
    void updateAndDeleteOfMostRowsAreReplayedAfterACrashOfAllNodes() throws Exception {
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "INSERT INTO holds SELECT n, 1 FROM generate_series(1, " + ROW_COUNT + ") n",
                    "ALTER TABLE holds ADD COLUMN step int DEFAULT 2");
            assertThat(executeUpdate(connection, "UPDATE holds SET age = age + step WHERE id % 4 <> 0"))
                    .isEqualTo(60_000);
            assertThat(executeUpdate(connection, "DELETE FROM holds WHERE age = 3 AND id % 2 = 1"))
                    .isEqualTo(40_000);
        }
        cluster.killNodes(1, 2, 3);
        cluster.startStoppedNodes();

        assertEachReplica(40_000, 8_000, 20_000 * 3 + 20_000);
    }

    private void assertEachReplica(long... expectedSummary) throws SQLException {
        try (Connection connection = cluster.connect()) {
            for (int replicaIndex = 0; replicaIndex < NODE_COUNT; replicaIndex++) {
                executeAll(connection, "SET tidemark.read_replica = " + replicaIndex);
                assertThat(listRows(connection, SUMMARY))
                        .containsExactly(LongStream.of(expectedSummary)
                                .mapToObj(String::valueOf)
                                .toList());
            }
        }
    }
}
