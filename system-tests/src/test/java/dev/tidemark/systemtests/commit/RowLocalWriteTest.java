package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes that scan several pages of every partition, so that workers evaluate their last rows. */
class RowLocalWriteTest extends ThreeNodeFixture {
    private static final long ROW_COUNT = 200_000;
    private static final long ID_SUM = ROW_COUNT * (ROW_COUNT + 1) / 2;

    private Connection connection;

    @BeforeEach
    void loadTable() throws SQLException {
        connection = cluster.connect();
        executeAll(
                connection,
                "DROP TABLE IF EXISTS parcels, archive",
                "CREATE TABLE parcels (id int PRIMARY KEY, label text, code int UNIQUE)",
                "CREATE INDEX ON parcels (label)",
                "INSERT INTO parcels SELECT n, 'label' || n % 7, n FROM generate_series(1, " + ROW_COUNT + ") AS n",
                "ALTER TABLE parcels ADD COLUMN weight int NOT NULL DEFAULT 3");
    }

    @AfterEach
    void closeConnection() throws SQLException {
        connection.close();
    }

    @Test
    void updateChangesRowsIndexesAndUniqueKeys() throws SQLException {
        assertFailure("UPDATE parcels SET weight = 1 / (id - 199999)", "22012");
        assertFailure("UPDATE parcels SET weight = nullif(id, 199999)", "23502");
        assertFailure("UPDATE parcels SET code = least(code, 199999)", "23505");

        assertThat(
                        listRows(connection, "UPDATE parcels SET code = -code, label = label || weight RETURNING code")
                                .stream()
                                .mapToLong(row -> Long.parseLong(row.getFirst()))
                                .sum())
                .isEqualTo(-ID_SUM);

        assertThat(readLong(connection, "SELECT count(*) FROM parcels WHERE label = 'label03'"))
                .isEqualTo(ROW_COUNT / 7);
        assertFailure("INSERT INTO parcels VALUES (0, '', -199999)", "23505");
        assertThat(executeUpdate(connection, "INSERT INTO parcels VALUES (0, '', 199999)"))
                .isEqualTo(1);
        assertThat(executeUpdate(connection, "DELETE FROM parcels WHERE id % 10 <> 0"))
                .isEqualTo(ROW_COUNT * 9 / 10);
        assertThat(readLong(connection, "SELECT count(*) FROM parcels")).isEqualTo(ROW_COUNT / 10 + 1);
    }

    @Test
    void insertFromTableChecksEveryNewKey() throws SQLException {
        String insert = "INSERT INTO archive SELECT id + 5, label FROM parcels";
        executeAll(
                connection,
                "CREATE TABLE archive (id bigint PRIMARY KEY, label text)",
                "INSERT INTO archive VALUES (200000)");
        assertFailure(insert, "23505");
        executeAll(connection, "DELETE FROM archive");

        assertThat(executeUpdate(connection, insert)).isEqualTo(ROW_COUNT);

        assertThat(readLong(connection, "SELECT sum(id - 5) FROM archive")).isEqualTo(ID_SUM);
    }

    private void assertFailure(String sql, String expectedState) {
        assertThatExceptionOfType(SQLException.class)
                .isThrownBy(() -> executeUpdate(connection, sql))
                .extracting(SQLException::getSQLState)
                .isEqualTo(expectedState);
    }
}
