package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.core.Limits;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** DELETEs just below, at and above the sizes at which a statement is staged, widens its read set or spills. */
class SizeThresholdTest extends ThreeNodeFixture {
    @Test
    void deletesAroundEveryThresholdAreExact() throws SQLException {
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "CREATE TABLE events (id int PRIMARY KEY, day date NOT NULL)",
                    "CREATE INDEX ON events (day)",
                    "CREATE MATERIALIZED VIEW event_count AS SELECT count(*) FROM events");
            for (int threshold = RequestLimits.DEFAULT.maxRowCount() / 2;
                    threshold <= 4 * RequestLimits.DEFAULT.maxRowCount();
                    threshold *= 2) {
                for (int rowCount = threshold - 1; rowCount <= threshold + 2; rowCount++) {
                    executeAll(
                            connection,
                            "DELETE FROM events",
                            "INSERT INTO events SELECT n, date '2000-01-01' + n FROM generate_series(1, "
                                    + (rowCount + 5) + ") AS n");

                    List<List<String>> deleted = listRows(
                            connection,
                            "DELETE FROM events WHERE day <= date '2000-01-01' + " + rowCount + " RETURNING id");

                    assertThat(deleted.stream()
                                    .mapToInt(row -> Integer.parseInt(row.getFirst()))
                                    .sorted()
                                    .toArray())
                            .isEqualTo(IntStream.rangeClosed(1, rowCount).toArray());
                    assertThat(readLong(connection, "SELECT * FROM event_count"))
                            .isEqualTo(5);
                }
            }
        }
    }

    @Test
    void reinsertsKeysAfterADeleteThatIsTooLargeToRead() throws SQLException {
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "CREATE TABLE docks (id int PRIMARY KEY, code int UNIQUE)",
                    "CREATE TABLE reloads (id int PRIMARY KEY, total int)",
                    "INSERT INTO reloads VALUES (1, 0)",
                    "INSERT INTO docks SELECT n, n FROM generate_series(1, " + Limits.MAX_READABLE_WRITE_ROWS
                            + ") AS n",
                    "SET tidemark.pipeline_mode = 'atomic'");
            String reload = "INSERT INTO docks VALUES (0, 0); DELETE FROM docks WHERE id <> 3;"
                    + " INSERT INTO docks VALUES (0, 0), (1, 2); %s UPDATE reloads SET total = total + 1";
            for (String duplicate : List.of("(1, 2)", "(3, 4)", "(4, 3)")) {
                assertThatThrownBy(() ->
                                executeAll(connection, reload.formatted("INSERT INTO docks VALUES " + duplicate + ";")))
                        .hasFieldOrPropertyWithValue("SQLState", "23505");
            }
            executeAll(connection, reload.formatted(""));
            assertThat(listRows(
                            connection, "SELECT id, code, total FROM docks, (SELECT total FROM reloads) r ORDER BY 1"))
                    .containsExactly(List.of("0", "0", "1"), List.of("1", "2", "1"), List.of("3", "3", "1"));
        }
    }
}
