package dev.tidemark.systemtests.views;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static dev.tidemark.systemtests.fixture.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A row for which an expression fails in any way fails only the reads of its views, and only until it is corrected. */
class FailingExpressionTest extends ThreeNodeFixture {
    /** Matching it recurses once for each of its 9,000 optional elements, which overflows the stack. */
    private static final String DEEP_PATTERN = "repeat('a?', 9000)";

    private static final int STAGED_ROW_COUNT = 20_000;
    private static final List<String> VIEWS = List.of("matches", "joined_matches", "later_matches");

    @Test
    void stackOverflowFailsOnlyTheReadsOfViews() throws Exception {
        String definition = " AS SELECT count(*) FROM rules WHERE name ~ pattern";
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "CREATE TABLE rules (id int PRIMARY KEY, depot_id int, name text, pattern text)",
                    "CREATE TABLE depots (id int PRIMARY KEY, label text)",
                    "INSERT INTO depots VALUES (1, 'a')",
                    "CREATE MATERIALIZED VIEW matches" + definition,
                    "CREATE MATERIALIZED VIEW joined_matches AS SELECT count(*) FROM rules"
                            + " JOIN depots ON depots.id = depot_id WHERE label ~ pattern",
                    "INSERT INTO rules VALUES (-1, 1, 'a', " + DEEP_PATTERN + ")",
                    "INSERT INTO rules SELECT n, 1, 'a', CASE WHEN n % 1000 = 0 THEN " + DEEP_PATTERN
                            + " ELSE 'a' END FROM generate_series(1, " + STAGED_ROW_COUNT + ") n",
                    "CREATE MATERIALIZED VIEW later_matches" + definition);
            assertViewsFail(connection);
        }
        cluster.killNodes(1, 2, 3);
        cluster.startStoppedNodes();
        try (Connection connection = cluster.connect()) {
            assertViewsFail(connection);
            executeAll(connection, "UPDATE rules SET pattern = 'a' WHERE length(pattern) > 1");
            for (String view : VIEWS) {
                waitUntil(view + " is readable", () -> isReadable(connection, view));
                assertThat(readLong(connection, "SELECT * FROM " + view)).isEqualTo(STAGED_ROW_COUNT + 1);
            }
        }
        for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
            cluster.connect(nodeId).close();
        }
    }

    @Test
    void recordsWithDissimilarFieldsFailOnlyTheirRow() throws Exception {
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "CREATE TABLE sales (id int PRIMARY KEY, kind int, price numeric)",
                    "CREATE MATERIALIZED VIEW sale_count AS SELECT count(*) FROM sales"
                            + " WHERE greatest((kind, price), (1, 5)) IS NOT NULL",
                    "INSERT INTO sales VALUES (1, 1, 5), (2, 2, 5)");
            assertState(connection, "SELECT * FROM sale_count", "42804");
            executeAll(connection, "DELETE FROM sales WHERE id = 1");
            assertThat(readLong(connection, "SELECT * FROM sale_count")).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            tags = ANY ('{a,b}')                     | 42704
            tags <> ALL (NULL)                       | 42704
            tags = ANY (tags)                        | 42883
            (kind, price) = ANY (ARRAY[(1, 5)])      | 42804
            (kind, (1, price)) = (1, (1, 5))         | 42804
            (kind, 'a') <> ALL (ARRAY[(1, 5)])       | 42804
            """)
    void illTypedComparisonIsRefused(String predicate, String expectedState) throws Exception {
        try (Connection connection = cluster.connect()) {
            executeAll(connection, "CREATE TABLE IF NOT EXISTS offers (kind int, price numeric, tags text[])");
            assertState(connection, "SELECT * FROM offers WHERE " + predicate, expectedState);
        }
    }

    private static void assertViewsFail(Connection connection) {
        VIEWS.forEach(view -> assertState(connection, "SELECT * FROM " + view, "54001"));
    }

    private static void assertState(Connection connection, String sql, String expectedState) {
        assertThatThrownBy(() -> listRows(connection, sql), sql)
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(expectedState));
    }

    /** A hidden table is readable once its maintainer has given up the changes that hold the failing row. */
    private static boolean isReadable(Connection connection, String view) {
        try {
            return !listRows(connection, "SELECT * FROM " + view).isEmpty();
        } catch (SQLException e) {
            assertThat(e.getSQLState()).isEqualTo("54001");
            return false;
        }
    }
}
