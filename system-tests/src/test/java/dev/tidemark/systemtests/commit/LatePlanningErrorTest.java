package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** COMMIT validates the error of a query that Parse accepted with a catalog that was already outdated. */
class LatePlanningErrorTest extends ThreeNodeFixture {
    @Test
    void commitFailsIfAMissingTableHasReturned() throws SQLException {
        try (Connection session = cluster.connect(1);
                Connection other = cluster.connect(2)) {
            executeAll(other, "CREATE TABLE prices (amount int)", "CREATE TABLE misses (id int)");
            executeAll(session, "SET tidemark.pipeline_mode = 'atomic'");
            for (int round = 0; round < 20; round++) {
                executeAll(session, "TABLE prices", "BEGIN", "SAVEPOINT attempt");
                executeAll(other, "ALTER TABLE prices RENAME TO old_prices");
                assertFailure(session, "SELECT amount FROM prices" + (round % 2 == 0 ? "" : " FOR UPDATE"), "42P01");
                executeAll(session, "ROLLBACK TO attempt", "INSERT INTO misses VALUES (1)");
                executeAll(other, "ALTER TABLE old_prices RENAME TO prices");

                assertFailure(session, "COMMIT", "40001");
            }
        }
    }

    private static void assertFailure(Connection connection, String sql, String expectedState) {
        assertThatExceptionOfType(SQLException.class)
                .isThrownBy(() -> executeAll(connection, sql))
                .extracting(SQLException::getSQLState)
                .isEqualTo(expectedState);
    }
}
