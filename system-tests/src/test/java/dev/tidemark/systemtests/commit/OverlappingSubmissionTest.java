package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two open submissions of one block must not both commit after an undone write gave them different results. */
class OverlappingSubmissionTest extends ThreeNodeFixture {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "DELETE FROM docks WHERE load = 0 | ok | ok",
                "UPDATE docks SET load = load + 1 WHERE id = 1 RETURNING load | ok | ok",
                "UPDATE docks SET load = 1 / load WHERE id = 1 | 22012 | ok",
                "UPDATE docks SET load = 1 / load, id = 2 WHERE id = 1 | 22012 | 23505"
            })
    void laterCommitFails(String undoneWrite, String expectedFirstState, String expectedSecondState)
            throws SQLException {
        String requestId = UUID.randomUUID().toString();
        try (Connection first = cluster.connect(1);
                Connection second = cluster.connect(2)) {
            executeAll(
                    first,
                    "DROP TABLE IF EXISTS docks",
                    "CREATE TABLE docks (id int PRIMARY KEY, load int)",
                    "INSERT INTO docks VALUES (1, 0), (2, 0)");
            assertThat(beginAndUndo(first, requestId, undoneWrite)).isEqualTo(expectedFirstState);
            executeAll(second, "UPDATE docks SET load = 1 WHERE id = 1");
            assertThat(beginAndUndo(second, requestId, undoneWrite)).isEqualTo(expectedSecondState);
            executeAll(second, "COMMIT");

            assertThatThrownBy(() -> executeAll(first, "COMMIT"))
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isIn("TM001", "40001"));
            assertThat(readLong(first, "SELECT sum(load) FROM docks")).isEqualTo(1);
        }
    }

    /** Returns the SQLSTATE of {@code write}, or "ok". */
    private static String beginAndUndo(Connection connection, String requestId, String write) throws SQLException {
        executeAll(
                connection,
                "SET tidemark.pipeline_mode = 'atomic'",
                "BEGIN",
                "SET LOCAL tidemark.request_id = '" + requestId + "'",
                "SAVEPOINT before_write");
        try {
            executeAll(connection, write);
            return "ok";
        } catch (SQLException e) {
            return e.getSQLState();
        } finally {
            executeAll(connection, "ROLLBACK TO before_write");
        }
    }
}
