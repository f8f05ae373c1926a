package dev.tidemark.systemtests.views;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLatestTimestamp;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A view or a subscription fails for the rows that fail its definition, and only for as long as they do. */
class FailingRowTest extends ThreeNodeFixture {
    private Connection connection;

    @BeforeEach
    void createTables() throws SQLException {
        connection = cluster.connect(1);
        executeAll(
                connection,
                "DROP TABLE IF EXISTS depots, parcels CASCADE",
                "CREATE TABLE depots (id int PRIMARY KEY, region text)",
                "CREATE TABLE parcels (id int PRIMARY KEY, depot_id int, code text, price numeric, quantity int)",
                "INSERT INTO depots VALUES (1, 'north'), (2, 'south')",
                "INSERT INTO parcels VALUES (1, 1, '5', 6, 2), (2, 1, '5', 9, 3), (3, 2, '7', 8, 4)");
    }

    @AfterEach
    void closeConnection() throws SQLException {
        connection.close();
    }

    @Test
    void filterGuardsTheArgumentOfAnAggregate() throws SQLException {
        String definition = """
                SELECT depot_id, array_agg(price / quantity ORDER BY id) FILTER (WHERE quantity > 0) AS prices,
                  jsonb_object_agg(code, price) FILTER (WHERE code IS NOT NULL) AS codes FROM parcels GROUP BY 1""";
        executeAll(
                connection,
                "CREATE MATERIALIZED VIEW unit_prices AS " + definition,
                "INSERT INTO parcels VALUES (4, 2, NULL, 1, 0)");

        assertThat(listRows(connection, "TABLE unit_prices"))
                .hasSize(2)
                .containsExactlyInAnyOrderElementsOf(listRows(connection, definition));
    }

    @Test
    void correctionOfARowDoesNotFailTheReadOfAnotherGroup() throws SQLException {
        executeAll(
                connection,
                "CREATE MATERIALIZED VIEW code_counts AS SELECT code::int, count(*) FROM parcels GROUP BY 1",
                "INSERT INTO parcels VALUES (4, 2, 'none', 1, 1)",
                "SET tidemark.pipeline_mode = atomic");
        String query = "SELECT count FROM code_counts WHERE code = 5";
        TestCluster.waitUntil(
                "the workers have built the aggregate",
                () -> ViewMetrics.sumCounter(cluster, "tidemark_worker_builds") == 0);

        executeAll(connection, "BEGIN", "UPDATE parcels SET code = '7' WHERE id = 4");
        assertThat(readLong(connection, query)).isEqualTo(2);
        executeAll(connection, "COMMIT");

        assertThat(readLong(connection, query)).isEqualTo(2);
    }

    @Test
    void joinAggregateIgnoresARowThatItsTransactionHasRetracted() throws SQLException {
        executeAll(
                connection, "INSERT INTO parcels VALUES (4, 2, 'none', 1, 1)", "SET tidemark.pipeline_mode = atomic");
        String join = " FROM parcels p JOIN depots d ON d.id = p.depot_id ";

        for (String write : List.of("UPDATE parcels SET code = '0'", "DELETE FROM parcels")) {
            executeAll(connection, "BEGIN", write + " WHERE id = 4");
            assertThat(readLong(connection, "SELECT sum(code::int)" + join + "GROUP BY region ORDER BY 1 LIMIT 1"))
                    .isEqualTo(7);
            assertThat(readLong(connection, "SELECT max(code::int)" + join)).isEqualTo(7);
            assertThat(readLong(connection, "SELECT count(*)" + join + "GROUP BY code::int ORDER BY 1 DESC LIMIT 1"))
                    .isEqualTo(2);
            executeAll(connection, "ROLLBACK");
        }
    }

    @Test
    void viewFailsForARowThatAnEarlierJoinOrderDidNotEvaluate() throws Exception {
        String definition = """
                SELECT region, count(*) FROM parcels p JOIN depots d ON d.id = p.depot_id
                WHERE region = 'north' AND quantity = 2 AND code::int > 0 GROUP BY 1""";
        double rowCount = ViewMetrics.sumCounter(cluster, "tidemark_view_rows_written_total");
        executeAll(
                connection,
                "INSERT INTO parcels VALUES (4, 9, 'none', 1, 2)",
                "CREATE INDEX depots_region ON depots (region)",
                "CREATE MATERIALIZED VIEW pair_counts AS " + definition);
        TestCluster.waitUntil(
                "the hidden table has its row",
                () -> ViewMetrics.sumCounter(cluster, "tidemark_view_rows_written_total") > rowCount);
        executeAll(
                connection,
                "DROP INDEX depots_region",
                "CREATE INDEX ON parcels (quantity)",
                "UPDATE parcels SET depot_id = 1 WHERE id = 4");

        assertFailure(definition, "22P02");
        // The first reads correct the hidden table, and the later ones follow its maintenance.
        for (int round = 0; round < 10; round++) {
            assertFailure("TABLE pair_counts", "22P02");
            Thread.sleep(250);
        }
        executeAll(connection, "UPDATE parcels SET code = '1' WHERE id = 4");
        assertThat(readLong(connection, "SELECT count FROM pair_counts")).isEqualTo(2);
    }

    @Test
    void viewOverAnAggregateOfAJoinFailsWithIt() throws SQLException {
        double rowCount = ViewMetrics.sumCounter(cluster, "tidemark_view_rows_written_total");
        executeAll(connection, """
                CREATE MATERIALIZED VIEW region_counts AS
                SELECT region, count(*) FROM parcels p JOIN depots d ON d.id = p.depot_id WHERE code::int > 0 GROUP BY 1""", "CREATE MATERIALIZED VIEW total_count AS SELECT sum(count) FROM region_counts");
        TestCluster.waitUntil(
                "both hidden tables have their rows",
                () -> ViewMetrics.sumCounter(cluster, "tidemark_view_rows_written_total") >= rowCount + 3);

        executeAll(connection, "INSERT INTO parcels VALUES (4, 2, 'none', 1, 1)");
        assertFailure("TABLE total_count", "22P02");

        executeAll(connection, "UPDATE parcels SET code = '1' WHERE id = 4");
        assertThat(readLong(connection, "TABLE total_count")).isEqualTo(4);
    }

    @Test
    void subscriptionWithoutASnapshotFailsIfItsQueryFailsAtTheStart() throws SQLException {
        executeAll(connection, "UPDATE parcels SET quantity = 0 WHERE id = 1");
        long startTimestamp = readLatestTimestamp(connection);
        executeAll(connection, "UPDATE parcels SET quantity = CASE id WHEN 1 THEN 1 ELSE 0 END WHERE id < 3");

        assertFailure(
                "SUBSCRIBE (SELECT id, price / quantity FROM parcels) WITH (snapshot false) AS OF %d UP TO %d"
                        .formatted(startTimestamp, readLatestTimestamp(connection)),
                "22012");
    }

    @Test
    void subscriptionWithoutASnapshotFailsIfItsSetFunctionFailsAtTheStart() throws SQLException {
        executeAll(connection, "UPDATE parcels SET quantity = 0 WHERE id = 1");
        long startTimestamp = readLatestTimestamp(connection);
        executeAll(connection, "UPDATE parcels SET quantity = CASE id WHEN 1 THEN 1 ELSE 0 END WHERE id < 3");

        assertFailure(
                "SUBSCRIBE (SELECT id, generate_series(1, 2, quantity) FROM parcels) WITH (snapshot false) AS OF %d UP TO %d"
                        .formatted(startTimestamp, readLatestTimestamp(connection)),
                "22023");
    }

    @Test
    void subscriptionBreaksTiesAlikeAfterCreateIndex() throws SQLException {
        executeAll(connection, "UPDATE parcels SET quantity = 1, depot_id = 1 + id % 2");
        long timestamp = readLatestTimestamp(connection);
        String subscription = """
                SUBSCRIBE (SELECT region, code, price FROM depots d JOIN parcels p ON p.depot_id = d.id
                  WHERE region IN ('north', 'south') ORDER BY quantity LIMIT 1) AS OF %1$d UP TO %1$d""".formatted(timestamp);
        List<List<String>> firstRows = listRows(connection, subscription);

        executeAll(connection, "CREATE INDEX ON depots (region)", "CREATE INDEX ON parcels (depot_id)");

        assertThat(listRows(connection, subscription)).hasSize(1).isEqualTo(firstRows);
    }

    @Test
    void constraintThatOnlyTestsForAMatchAcceptsAnyGroups() throws SQLException {
        executeAll(connection, "ALTER TABLE parcels ADD CHECK (regexp_match(code, '^(?:(5)|7)+$') IS NOT NULL)");

        executeAll(connection, "UPDATE parcels SET code = '57'");
        assertFailure("UPDATE parcels SET code = '58'", "23514");
    }

    private void assertFailure(String sql, String expectedState) {
        assertThatExceptionOfType(SQLException.class)
                .isThrownBy(() -> executeAll(connection, sql))
                .extracting(SQLException::getSQLState)
                .isEqualTo(expectedState);
    }
}
