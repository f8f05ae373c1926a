package dev.tidemark.systemtests.views;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLatestTimestamp;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SubscribeTest extends ThreeNodeFixture {

    @Test
    void streamsTheSnapshotThenChangesAndSurvivesAddColumn() throws SQLException {
        try (Connection writer = cluster.connect(1);
                Connection reader = cluster.connect(2);
                Statement statement = reader.createStatement()) {
            executeAll(writer, "CREATE TABLE live (id int PRIMARY KEY)", "INSERT INTO live VALUES (1)");
            reader.setAutoCommit(false);
            statement.setFetchSize(1);
            ResultSet rows = statement.executeQuery("SUBSCRIBE live WITH (progress)");
            assertThat(readChange(rows)).isEqualTo("1 of 1");

            executeAll(writer, "ALTER TABLE live ADD COLUMN note text DEFAULT 'x'", "UPDATE live SET id = 2");
            assertThat(List.of(readChange(rows), readChange(rows))).containsExactly("-1 of 1", "1 of 2");

            executeAll(writer, "DROP TABLE live");
            assertThatThrownBy(() -> readChange(rows)).hasFieldOrPropertyWithValue("SQLState", "42P01");
        }
    }

    @Test
    void transactionsLargerThanTheWindowKeepTheirOwnTimestamps() throws SQLException {
        try (Connection connection = cluster.connect()) {
            executeAll(connection, "CREATE TABLE bulk (id int PRIMARY KEY)");
            long start = readLatestTimestamp(connection);
            executeAll(
                    connection,
                    "INSERT INTO bulk VALUES (0)",
                    "INSERT INTO bulk SELECT generate_series(1, 120000)",
                    "DELETE FROM bulk WHERE id < 2");

            Map<String, Long> diffSums =
                    listRows(connection, "SUBSCRIBE bulk AS OF " + start + " UP TO " + readLatestTimestamp(connection))
                            .stream()
                            .collect(Collectors.groupingBy(
                                    List::getFirst,
                                    LinkedHashMap::new,
                                    Collectors.summingLong(row -> Long.parseLong(row.get(2)))));
            assertThat(diffSums.values()).containsExactly(1L, 120_000L, -2L);
        }
    }

    @Test
    void endsWithAnEvaluationErrorAndRefusesBadTimestamps() throws SQLException {
        try (Connection connection = cluster.connect()) {
            executeAll(connection, "CREATE TABLE divisors (id int PRIMARY KEY)");
            long start = readLatestTimestamp(connection);
            executeAll(connection, "INSERT INTO divisors VALUES (0)", "DELETE FROM divisors");
            String range = " AS OF " + start + " UP TO " + readLatestTimestamp(connection);

            Map.of(
                            "SUBSCRIBE (SELECT 1 / id FROM divisors)" + range, "22012",
                            "SUBSCRIBE divisors AS OF " + 2 * start, "22023",
                            "SUBSCRIBE divisors UP TO " + start, "22023")
                    .forEach((sql, state) -> assertThatThrownBy(() -> listRows(connection, sql))
                            .hasFieldOrPropertyWithValue("SQLState", state));
        }
    }

    @Test
    void queryWithoutATableEndsWithTheProgressOfUpTo() throws SQLException {
        try (Connection connection = cluster.connect()) {
            long start = readLatestTimestamp(connection);
            long end = start + 1_500_000;

            assertThat(listRows(connection, "SUBSCRIBE (SELECT 1) WITH (progress) AS OF " + start + " UP TO " + end)
                            .getLast())
                    .startsWith(Long.toString(end));
            assertThat(readLatestTimestamp(connection)).isGreaterThanOrEqualTo(end);
        }
    }

    /** Skips progress rows. */
    private static String readChange(ResultSet rows) throws SQLException {
        do {
            assertThat(rows.next()).isTrue();
        } while (rows.getBoolean("progress"));
        return rows.getLong("diff") + " of " + rows.getInt("id");
    }
}
