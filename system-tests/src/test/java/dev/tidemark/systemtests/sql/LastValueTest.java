package dev.tidemark.systemtests.sql;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code currval} never returns a value other than the one that was written. */
class LastValueTest extends ThreeNodeFixture {
    private static final String INSERT_PAIR =
            "INSERT INTO loads (name) VALUES ('a'); INSERT INTO stops VALUES (currval('loads_id_seq'))";

    @BeforeEach
    void createTables() throws SQLException {
        try (Connection connection = cluster.connect(1)) {
            executeAll(
                    connection,
                    "DROP TABLE IF EXISTS loads, stops",
                    "CREATE TABLE loads (id serial PRIMARY KEY, name text, weight int)",
                    "CREATE TABLE stops (load_id int)");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"split", "atomic"})
    void referencesMatchTheirKeysAcrossDdl(String mode) throws SQLException {
        try (Connection writer = cluster.connect(1);
                Connection other = cluster.connect(2)) {
            executeAll(writer, "SET tidemark.pipeline_mode = " + mode, "BEGIN", INSERT_PAIR);
            executeAll(other, "CREATE TABLE unrelated_" + mode + " (id int)");
            executeAll(writer, "COMMIT", "BEGIN", INSERT_PAIR);
            executeAll(other, "ALTER TABLE loads ALTER weight SET DEFAULT 1");
            assertThat(findSqlState(writer, "COMMIT")).isEqualTo("40001");
            executeAll(writer, INSERT_PAIR);
            assertThat(listRows(other, "SELECT id FROM loads ORDER BY 1"))
                    .hasSize(2)
                    .isEqualTo(listRows(other, "SELECT load_id FROM stops ORDER BY 1"));
        }
    }

    /** The row count stays the same, so the commit succeeds. */
    @Test
    void valueThatACatchUpMayHaveRetractedIsRefused() throws SQLException {
        try (Connection writer = cluster.connect(1);
                Connection other = cluster.connect(2)) {
            String copy = "INSERT INTO loads (weight) SELECT load_id FROM stops";
            executeAll(writer, "SET tidemark.pipeline_mode = atomic", "INSERT INTO stops VALUES (1), (2)", copy);
            assertThat(readLong(writer, "SELECT lastval()")).isEqualTo(readLong(writer, "SELECT max(id) FROM loads"));
            executeAll(writer, "BEGIN", copy);
            executeAll(other, "UPDATE stops SET load_id = 3 WHERE load_id = 2");
            executeAll(writer, "COMMIT");
            assertThat(findSqlState(writer, "SELECT lastval()")).isEqualTo("0A000");
        }
    }

    @Test
    void resubmittedInsertLeavesNoValue() throws SQLException {
        String request = "SET LOCAL tidemark.request_id = 'load'; INSERT INTO loads (name) VALUES ('b')";
        try (Connection first = cluster.connect(1);
                Connection second = cluster.connect(2)) {
            executeAll(first, request);

            executeAll(second, "INSERT INTO loads (name) VALUES ('c')", request);
            assertThat(findSqlState(second, "SELECT lastval()")).isEqualTo("0A000");
            executeAll(second, "RESET tidemark.request_id", "INSERT INTO loads (name) VALUES ('d')");
            assertThat(readLong(second, "SELECT lastval()")).isEqualTo(readLong(first, "SELECT max(id) FROM loads"));
        }
    }

    @Test
    void refusesValuesThatItCannotOrMayNotReturn() throws SQLException {
        try (Connection connection = cluster.connect(1)) {
            executeAll(connection, INSERT_PAIR, "CREATE ROLE clerk", "GRANT INSERT ON loads TO clerk");
            assertThat(findSqlState(connection, "INSERT INTO loads (weight) VALUES (lastval())"))
                    .isEqualTo("0A000");
            assertThat(findSqlState(connection, "INSERT INTO loads (weight) VALUES (currval('loads_id_seq'))"))
                    .isEqualTo("0A000");
            assertThat(findSqlState(connection, "CREATE MATERIALIZED VIEW latest AS SELECT lastval() FROM loads"))
                    .isEqualTo("0A000");
            assertThat(findSqlState(connection, "SET ROLE clerk; SELECT lastval()"))
                    .isEqualTo("42501");
        }
    }

    private static @Nullable String findSqlState(Connection connection, String sql) {
        return StatementOutcome.execute(connection, sql, false).sqlState();
    }
}
