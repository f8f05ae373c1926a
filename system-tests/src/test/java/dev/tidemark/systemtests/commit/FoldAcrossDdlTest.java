package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A transaction whose snapshot precedes a row and a later ADD COLUMN must see that row with the new column. */
class FoldAcrossDdlTest extends ThreeNodeFixture {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "DELETE FROM docks WHERE id = 3 RETURNING *; COMMIT | [[3, 3, 7]] | []",
                "UPDATE docks SET load = doors WHERE id = 3 RETURNING *; COMMIT | [[3, 7, 7]] | [[3, 7, 7]]",
                "INSERT INTO docks VALUES (3, 9, 9) ON CONFLICT (id) DO UPDATE SET doors = docks.doors + excluded.doors"
                        + " RETURNING *; COMMIT | [[3, 3, 16]] | [[3, 3, 16]]"
            })
    void foldSeesTheAddedColumn(String batch, String expectedResult, String expectedRows) throws Exception {
        try (Connection session = cluster.connect(1);
                Connection other = cluster.connect(1)) {
            addColumnAfterSnapshot(session, other);

            try (Statement statement = session.createStatement()) {
                assertThat(statement.execute(batch)).isTrue();
                ResultSet result = statement.getResultSet();
                assertThat(result.next()).isTrue();
                assertThat("[[%s, %s, %s]]".formatted(result.getString(1), result.getString(2), result.getString(3)))
                        .isEqualTo(expectedResult);
            }

            assertThat(listRows(other, "SELECT * FROM docks")).hasToString(expectedRows);
        }
    }

    @Test
    void upsertWhoseCountWasSentRetractsTheStoredRow() throws Exception {
        try (Connection session = cluster.connect(1);
                Connection other = cluster.connect(1)) {
            addColumnAfterSnapshot(session, other);

            executeAll(
                    session,
                    "INSERT INTO docks VALUES (3, 9, 9) ON CONFLICT (id) DO UPDATE SET doors = excluded.doors",
                    "COMMIT");

            assertThat(listRows(other, "SELECT * FROM docks")).hasToString("[[3, 3, 9]]");
        }
    }

    private static void addColumnAfterSnapshot(Connection session, Connection other) throws SQLException {
        executeAll(
                other,
                "DROP TABLE IF EXISTS docks, notes",
                "CREATE TABLE docks (id int PRIMARY KEY, load int)",
                "CREATE TABLE notes (id int PRIMARY KEY)");
        executeAll(session, "SET tidemark.pipeline_mode = 'atomic'", "BEGIN", "INSERT INTO notes VALUES (1)");
        executeAll(other, "INSERT INTO docks VALUES (3, 3)", "ALTER TABLE docks ADD doors int DEFAULT 7");
    }
}
