package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeForResults;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The small results of a transaction are retained even if one of its writes is staged. */
class StagedResubmissionTest extends ThreeNodeFixture {
    private static final int LOAD_COUNT = 12_000;
    private static final String LARGE_UPDATE = "UPDATE loads SET version = version + 1";

    @BeforeEach
    void createTables() throws SQLException {
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "DROP TABLE IF EXISTS loads, notes",
                    "CREATE TABLE loads (id int PRIMARY KEY, version int)",
                    "CREATE TABLE notes (id int GENERATED ALWAYS AS IDENTITY, body text)",
                    "INSERT INTO loads SELECT n, 0 FROM generate_series(1, " + LOAD_COUNT + ") n");
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "split | INSERT INTO notes (body) VALUES ('x') RETURNING id; %s",
                "atomic | SELECT version FROM loads WHERE id = 1; INSERT INTO notes (body) VALUES ('x') RETURNING id; %s",
                "atomic | %s; INSERT INTO notes (body) SELECT version FROM loads WHERE id = 1 RETURNING id",
                "atomic | INSERT INTO notes (body) VALUES ('x'); SELECT id FROM notes; %s"
            })
    void resubmittedPipelineReturnsItsFirstResults(String mode, String template) throws SQLException {
        try (Connection connection = cluster.connect()) {
            executeAll(connection, "SET tidemark.pipeline_mode = '" + mode + "'");
            String pipeline = createIdStatement() + "; " + template.formatted(LARGE_UPDATE);

            List<List<List<String>>> firstResults = executeForResults(connection, pipeline);

            assertThat(executeForResults(connection, pipeline)).isEqualTo(firstResults);
            assertThat(firstResults.getLast()).isEqualTo(listRows(connection, "SELECT id FROM notes"));
            assertThat(readLong(connection, "SELECT sum(version) FROM loads")).isEqualTo(LOAD_COUNT);
        }
    }

    @Test
    void resubmittedBlockReturnsTheRowsOfAWriteAfterTheStagedOne() throws SQLException {
        try (Connection connection = cluster.connect()) {
            executeAll(connection, "SET tidemark.pipeline_mode = 'atomic'");
            String idStatement = createIdStatement();
            for (int attempt = 0; attempt < 2; attempt++) {
                executeAll(connection, "BEGIN", idStatement, LARGE_UPDATE);
                assertThat(listRows(
                                connection, "UPDATE loads SET version = version * 10 WHERE id = 1 RETURNING version"))
                        .hasToString("[[10]]");
                executeAll(connection, "COMMIT");
            }
            assertThat(readLong(connection, "SELECT sum(version) FROM loads")).isEqualTo(LOAD_COUNT + 9);
        }
    }

    @Test
    void largeResultIsReportedAsNotRetained() throws SQLException {
        try (Connection connection = cluster.connect()) {
            String pipeline = createIdStatement() + "; " + LARGE_UPDATE + " RETURNING id";
            assertThat(executeForResults(connection, pipeline).getLast()).hasSize(LOAD_COUNT);

            assertThatThrownBy(() -> executeForResults(connection, pipeline))
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("TM001"));
            assertThat(readLong(connection, "SELECT sum(version) FROM loads")).isEqualTo(LOAD_COUNT);
        }
    }

    private static String createIdStatement() {
        return "SET LOCAL tidemark.request_id = '" + UUID.randomUUID() + "'";
    }
}
