package dev.tidemark.systemtests.views;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views and indexes whose rows are much larger than those of their tables. */
class WideViewTest extends ThreeNodeFixture {
    private static final String LOCAL_VIEW = "SELECT id, repeat('#', length) AS bar FROM bars WHERE length > 0";
    private static final String JOIN_VIEW =
            "SELECT b.id, repeat(s.symbol, b.length) AS bar FROM bars b JOIN symbols s ON s.id = b.symbol_id";
    private static final String AGGREGATE_VIEW = "SELECT id, max(repeat('#', length)) AS bar FROM bars GROUP BY id";
    private static final String TOTAL_LENGTH = "SELECT sum(length(bar)) FROM chart";

    @ParameterizedTest
    @ValueSource(strings = {LOCAL_VIEW, JOIN_VIEW, AGGREGATE_VIEW})
    void oversizedRowFailsReadsOfViewUntilItIsCorrected(String definition) throws SQLException {
        try (Connection connection = cluster.connect()) {
            createChart(connection, definition);
            executeAll(connection, "INSERT INTO bars VALUES (1, 1, 10), (2, 1, 9000000)");
            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> readLong(connection, TOTAL_LENGTH))
                    .extracting(SQLException::getSQLState)
                    .isEqualTo("54000");
            assertThat(readLong(connection, TOTAL_LENGTH + " WHERE id = 1")).isEqualTo(10);

            // This is more than the row of a hidden table can hold.
            executeAll(connection, "UPDATE bars SET length = 5000000 WHERE id = 2");
            assertThat(readLong(connection, TOTAL_LENGTH)).isEqualTo(5_000_010);
            executeAll(connection, "UPDATE bars SET length = 5 WHERE id = 2");
            assertThat(readLong(connection, TOTAL_LENGTH)).isEqualTo(15);
        }
    }

    @Test
    void insertThatViewWidensToOverOneGigabyteIsReadExactly() throws SQLException {
        try (Connection connection = cluster.connect()) {
            createChart(connection, LOCAL_VIEW);
            executeAll(connection, "INSERT INTO bars SELECT n, 1, 1000000 FROM generate_series(1, 1200) n");
            assertThat(readLong(connection, TOTAL_LENGTH + " WHERE id <= 50")).isEqualTo(50_000_000);
            executeAll(connection, "DROP TABLE bars CASCADE");
        }
    }

    @Test
    void indexDistinguishesValuesWithLongCommonPrefix() throws SQLException {
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "CREATE TABLE contracts (id int PRIMARY KEY)",
                    "INSERT INTO contracts SELECT generate_series(1, 100)",
                    "ALTER TABLE contracts ADD COLUMN terms text DEFAULT repeat('x', 2000)",
                    "CREATE INDEX ON contracts (terms)",
                    "UPDATE contracts SET terms = terms || (200 - id) WHERE id > 50");
            assertThat(readLong(connection, "SELECT count(*) FROM contracts WHERE terms = repeat('x', 2000)"))
                    .isEqualTo(50);
            assertThat(readLong(connection, "SELECT count(*) FROM contracts WHERE terms > repeat('x', 2000) || '139'"))
                    .isEqualTo(10);
            assertThat(readLong(connection, "SELECT id FROM contracts ORDER BY terms DESC LIMIT 1"))
                    .isEqualTo(51);
            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> executeAll(
                            connection, "ALTER TABLE contracts ADD COLUMN annex text DEFAULT repeat('x', 4194000)"))
                    .extracting(SQLException::getSQLState)
                    .isEqualTo("54000");
        }
    }

    private static void createChart(Connection connection, String definition) throws SQLException {
        executeAll(
                connection,
                "DROP TABLE IF EXISTS bars, symbols CASCADE",
                "CREATE TABLE bars (id int PRIMARY KEY, symbol_id int, length int)",
                "CREATE TABLE symbols (id int PRIMARY KEY, symbol text)",
                "INSERT INTO symbols VALUES (1, '#')",
                "CREATE MATERIALIZED VIEW chart AS " + definition);
    }
}
