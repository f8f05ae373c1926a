package dev.tidemark.systemtests.load;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static dev.tidemark.systemtests.load.SingleNodeFixture.SUCCESS;
import static dev.tidemark.systemtests.load.SingleNodeFixture.executeForOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Concurrent DDL statements that add an empty table in one step, and fill it in a second one. */
class PendingTableTest extends ThreeNodeFixture {
    @AutoClose
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

    private Connection connection;

    @BeforeEach
    void createParcels() throws SQLException {
        connection = cluster.connect();
        executeAll(
                connection,
                "DROP TABLE IF EXISTS parcels, copied",
                "CREATE TABLE parcels (id int PRIMARY KEY, code int, depot int)",
                "INSERT INTO parcels SELECT n, n, 0 FROM generate_series(1, 50000) n");
    }

    @AfterEach
    void closeConnection() throws SQLException {
        connection.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE UNIQUE INDEX ON parcels (code) | ALTER TABLE parcels ADD COLUMN label int UNIQUE, ADD CHECK (id <> 1) | 23514
            CREATE UNIQUE INDEX ON parcels (code) | CREATE UNIQUE INDEX ON parcels (depot) | 23505
            """)
    void failingStatementDoesNotFailAnother(String sql, String failingSql, String expectedState) throws Exception {
        Future<String> outcome = submitStatements(1, sql);
        do {
            assertThat(executeForOutcome(connection, failingSql)).startsWith(expectedState);
        } while (!outcome.isDone());

        assertThat(outcome.get()).isEqualTo(SUCCESS);
        assertThat(executeForOutcome(connection, "INSERT INTO parcels VALUES (0, 9)"))
                .startsWith("23505");
    }

    @Test
    void statementStartsOverIfAnotherRemovesTheirSharedTable() throws Exception {
        Future<String> outcome = submitStatements(
                1,
                "CREATE TABLE copied AS SELECT id FROM parcels WHERE CASE id WHEN 1 THEN pg_sleep(1) IS NOT NULL ELSE true END");
        Thread.sleep(300);

        assertThat(executeForOutcome(connection, "CREATE TABLE copied AS SELECT id / depot AS id FROM parcels"))
                .matches("(?s)(22012|42P07).*");

        assertThat(outcome.get()).isEqualTo(SUCCESS);
        assertThat(readLong(connection, "SELECT count(*) FROM copied")).isEqualTo(50_000);
    }

    @Test
    void equalIndexesWithoutNamesAreAllCreated() throws Exception {
        assertSucceedsOnEveryNode("CREATE UNIQUE INDEX ON parcels (code)");

        assertThat(readLong(connection, "SELECT count(*) FROM pg_indexes WHERE indexname LIKE 'parcels_code%'"))
                .isEqualTo(NODE_COUNT);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE copied AS TABLE parcels",
                "CREATE INDEX ON parcels (code)",
                "INSERT INTO parcels SELECT -n, -n FROM generate_series(1, 20000) n; CREATE UNIQUE INDEX ON parcels (code)",
                "INSERT INTO parcels VALUES (0, 0); CREATE UNIQUE INDEX ON parcels (code)"
            })
    void overlappingSubmissionsCreateOneRelation(String sql) throws Exception {
        assertSucceedsOnEveryNode("SET tidemark.request_id = '" + UUID.randomUUID() + "'", sql);

        assertThat(readLong(
                        connection,
                        "SELECT count(*) FROM pg_class WHERE relname = 'copied' OR relname LIKE 'parcels_code%'"))
                .isEqualTo(1);
    }

    @Test
    void submissionIsReplayedIfAnotherCommitsDuringItsInsert() throws Exception {
        for (int round = 1; round <= 10; round++) {
            executeAll(connection, "DROP TABLE parcels", "CREATE TABLE parcels (id int PRIMARY KEY, code int)");
            String setRequestId = "SET tidemark.request_id = '" + UUID.randomUUID() + "'";
            List<Future<String>> outcomes = new ArrayList<>();
            for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
                outcomes.add(
                        submitStatements(
                                nodeId,
                                "SELECT pg_sleep(0.015 * " + round * (nodeId - 1) + ")",
                                setRequestId,
                                "INSERT INTO parcels SELECT n, n FROM generate_series(1, 20000) n; CREATE UNIQUE INDEX ON parcels (code)"));
            }
            for (Future<String> outcome : outcomes) {
                assertThat(outcome.get()).isEqualTo(SUCCESS);
            }
            assertThat(readLong(connection, "SELECT count(*) FROM parcels")).isEqualTo(20_000);
        }
    }

    private void assertSucceedsOnEveryNode(String... statements) throws Exception {
        List<Future<String>> outcomes = IntStream.rangeClosed(1, NODE_COUNT)
                .mapToObj(nodeId -> submitStatements(nodeId, statements))
                .toList();
        for (Future<String> outcome : outcomes) {
            assertThat(outcome.get()).isEqualTo(SUCCESS);
        }
    }

    private Future<String> submitStatements(int nodeId, String... statements) {
        return executor.submit(() -> {
            try (Connection session = cluster.connect(nodeId)) {
                executeAll(session, "SET statement_timeout = '60s'");
                return executeForOutcome(session, statements);
            }
        });
    }
}
