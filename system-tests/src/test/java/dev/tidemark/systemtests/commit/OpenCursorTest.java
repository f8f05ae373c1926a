package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A cursor keeps returning its rows, whatever happens to other statements and to definitions. */
class OpenCursorTest extends ThreeNodeFixture {
    private static final int ROW_COUNT = 30_000;

    @Test
    void timeoutOfAnotherStatementEndsWithItsSavepoint() throws SQLException {
        try (Connection session = cluster.connect()) {
            createTable(session, "parcels");
            executeAll(
                    session,
                    "SET tidemark.pipeline_mode = 'atomic'",
                    "BEGIN",
                    "DECLARE export CURSOR FOR SELECT id + 1 FROM parcels",
                    "DELETE FROM parcels WHERE id = 1",
                    "SAVEPOINT attempt",
                    "UPDATE parcels SET reference_id = 0",
                    "SET LOCAL statement_timeout = 200");
            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> executeAll(session, "SELECT pg_sleep(60)"))
                    .extracting(SQLException::getSQLState)
                    .isEqualTo("57014");
            executeAll(session, "ROLLBACK TO attempt");

            assertThat(listRows(session, "FETCH ALL FROM export")).hasSize(ROW_COUNT);
            executeAll(session, "COMMIT");
            assertThat(readLong(session, "SELECT count(*) FROM parcels WHERE reference_id = id"))
                    .isEqualTo(ROW_COUNT - 1);
        }
    }

    /** The timeouts end a FETCH before, while or after it reads its rows. */
    @Test
    void fetchThatTimesOutSkipsNoRows() throws SQLException {
        try (Connection session = cluster.connect()) {
            for (int timeoutMillis = 8; timeoutMillis <= 128; timeoutMillis *= 2) {
                executeAll(
                        session,
                        "CLOSE ALL",
                        "DECLARE export CURSOR WITH HOLD FOR SELECT generate_series(1, 200000)",
                        "BEGIN");
                String setTimeout = "SET LOCAL statement_timeout = " + timeoutMillis;
                Throwable timeout = catchThrowable(() -> executeAll(session, setTimeout));
                if (timeout == null) {
                    timeout = catchThrowable(() -> listRows(session, "FETCH ALL FROM export"));
                } else {
                    assertThat(((SQLException) timeout).getSQLState()).isEqualTo("57014");
                }
                // On a busy machine the timeout can also end this statement.
                while (catchThrowable(() -> executeAll(session, "ROLLBACK")) instanceof SQLException failure) {
                    assertThat(failure.getSQLState()).isEqualTo("57014");
                }
                try {
                    assertThat(listRows(session, "FETCH ALL FROM export").size())
                            .isEqualTo(timeout == null ? 0 : 200_000);
                } catch (SQLException failure) {
                    assertThat(timeout).isNotNull();
                    assertThat(failure.getSQLState()).isEqualTo("55000");
                }
            }
        }
    }

    @Test
    void joinKeepsItsColumnsAfterAddColumn() throws SQLException {
        try (Connection session = cluster.connect();
                Connection other = cluster.connect()) {
            createTable(other, "shipments");
            createTable(other, "trucks");
            executeAll(
                    session,
                    "BEGIN READ ONLY",
                    "DECLARE report CURSOR FOR SELECT s.id, t.reference_id FROM shipments s JOIN trucks t ON t.id = s.reference_id");
            executeAll(other, "ALTER TABLE trucks ADD capacity int DEFAULT 5");
            assertThat(readLong(session, "SELECT reference_id FROM trucks WHERE id = 1"))
                    .isEqualTo(1);

            assertThat(listRows(session, "FETCH ALL FROM report"))
                    .hasSize(ROW_COUNT)
                    .allMatch(row -> row.get(0).equals(row.get(1)));

            // The open cursor keeps the snapshot before the new column.
            executeAll(session, "COMMIT", "BEGIN READ ONLY", "DECLARE report CURSOR FOR TABLE trucks");
            assertThat(readLong(session, "SELECT capacity FROM trucks WHERE id = 1"))
                    .isEqualTo(5);
            executeAll(other, "ALTER TABLE trucks ADD axle_count int DEFAULT 2");
            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> readLong(session, "SELECT axle_count FROM trucks WHERE id = 1"))
                    .extracting(SQLException::getSQLState)
                    .isEqualTo("40001");
        }
    }

    private static void createTable(Connection connection, String name) throws SQLException {
        executeAll(
                connection,
                "CREATE TABLE " + name + " (id int PRIMARY KEY, reference_id int)",
                "INSERT INTO " + name + " SELECT n, n FROM generate_series(1, " + ROW_COUNT + ") n");
    }
}
