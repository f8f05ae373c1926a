package dev.tidemark.systemtests.views;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Materialized views of values that are very large, or equal but not identical. */
class ViewValueTest extends ThreeNodeFixture {
    @ParameterizedTest
    @CsvSource({"interval, 1 day, 24:00", "numeric, 1.0, 1.00", "float8, 0, -0"})
    void viewAndDefinitionChooseTheSameOfEqualExtremes(String type, String first, String second) throws SQLException {
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "DROP TABLE IF EXISTS trips CASCADE",
                    "CREATE TABLE trips (id int PRIMARY KEY, route int, amount %s)".formatted(type),
                    "INSERT INTO trips VALUES (1, 1, '%1$s'), (2, 1, '%2$s'), (3, 2, '%2$s'), (4, 2, '%1$s'), (5, 3, NULL)"
                            .formatted(first, second));
            for (String definition : List.of(
                    "SELECT route, min(amount), max(amount), count(*) FROM trips GROUP BY 1",
                    "SELECT route, min(amount), max(amount) FROM trips WHERE id IN (1, 2, 3, 4) GROUP BY 1",
                    "SELECT min(amount), max(amount) FROM trips WHERE id IN (1, 2)",
                    "SELECT min(amount), max(amount) FROM trips WHERE id IN (3, 4)",
                    "SELECT min(amount), max(amount) FROM trips WHERE route = 1",
                    "SELECT id, (SELECT max(amount) FROM trips WHERE route = t.id) FROM trips t",
                    "SELECT route + 1 AS next_route, min(amount), max(amount) FROM trips GROUP BY 1")) {
                executeAll(connection, "CREATE MATERIALIZED VIEW extremes AS " + definition);
                assertThat(listRows(connection, "TABLE extremes"))
                        .as(definition)
                        .containsExactlyInAnyOrderElementsOf(listRows(connection, definition));
                executeAll(connection, "DROP MATERIALIZED VIEW extremes");
            }
        }
    }

    @Test
    void resultTableIsMaintainedBesideAValueThatItCannotStore() throws SQLException {
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "CREATE TABLE notes (id int PRIMARY KEY, topic int, body text)",
                    "CREATE MATERIALIZED VIEW topics WITH (result_table) AS SELECT topic, string_agg(body, ',' ORDER BY body) FROM notes GROUP BY 1");
            for (String write :
                    List.of("INSERT INTO notes VALUES (1, 1, repeat('a', 3000000))", "UPDATE notes SET body = 'b'")) {
                double rowCount = ViewMetrics.sumCounter(cluster, "tidemark_view_rows_written_total");
                long length = readLong(connection, write + " RETURNING length(body)");
                TestCluster.waitUntil(
                        "the result table has changed",
                        () -> ViewMetrics.sumCounter(cluster, "tidemark_view_rows_written_total") > rowCount);
                assertThat(readLong(connection, "SELECT length(string_agg) FROM topics"))
                        .isEqualTo(length);
            }
        }
    }
}
