package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In split mode, blind writes commit together with the DDL statement after them. 20,000 rows are staged. */
class WritesBeforeDdlTest extends ProtocolFixture {
    @BeforeEach
    void createDocks() {
        assertThat(observer.runQuery(
                        "DROP MATERIALIZED VIEW IF EXISTS derived_view; DROP TABLE IF EXISTS docks, copied, renamed;"
                                + " CREATE TABLE docks (id int PRIMARY KEY, code int)"))
                .doesNotContain("E(");
    }

    private static String formatLoad(int rowCount) {
        return "INSERT INTO docks SELECT n, n FROM generate_series(1, " + rowCount + ") AS n";
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 20_000})
    void rollsBackWithFailedStatement(int rowCount) {
        for (String ddl : List.of(
                "CREATE TABLE docks (id int)",
                "CREATE UNIQUE INDEX ON docks (code)",
                "ALTER TABLE docks ADD CHECK (id > 1)",
                "CREATE TABLE copied AS SELECT 1 / (id - 2) AS n FROM docks",
                "DROP TABLE missing")) {
            assertThat(client.runPipeline(formatLoad(rowCount), "INSERT INTO docks VALUES (0, 1)", ddl))
                    .as(ddl)
                    .matches(".*C\\(INSERT 0 1\\) E\\((42P07|23505|23514|22012|42P01)\\) Z\\(I\\)");
            assertThat(observer.queryRow("SELECT count(*) FROM docks")).as(ddl).isEqualTo("0");
        }
    }

    /** A write before DDL is evaluated before its commit, like one in a block. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO docks VALUES (1, 0); ALTER TABLE docks ADD COLUMN n int",
                "INSERT INTO docks SELECT n, 0 FROM generate_series(1, 20000) AS n; CREATE INDEX ON docks (code)",
                "INSERT INTO docks VALUES (1, 0); CREATE TABLE IF NOT EXISTS docks (id int)",
                "INSERT INTO docks VALUES (3, 7); CREATE UNIQUE INDEX ON docks (code)",
                "BEGIN; INSERT INTO docks VALUES (1, 0)",
                "CREATE UNIQUE INDEX ON docks (code)",
                "ALTER TABLE docks ADD CHECK (code < 7)",
                "CREATE TABLE copied AS SELECT 1 / (code - 7) AS n FROM docks"
            })
    void dataErrorHoldsAtTheReportedTimestamp(String statements) {
        assertThat(client.runQuery("INSERT INTO docks VALUES (-1, -1)")).doesNotContain("E(");
        assertThat(observer.runQuery("INSERT INTO docks VALUES (1, 7), (2, 7)")).doesNotContain("E(");

        assertThat(client.runPipeline(statements.split("; ", -1))).containsPattern("E\\((23505|23514|22012)\\)");

        assertThat(observer.queryRow("SELECT count(*) FROM docks WHERE code = 7 AS OF " + client.getCommitTimestamp()))
                .isEqualTo("2");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "CREATE INDEX ON docks (code) | SELECT count(*) FROM docks WHERE code > 0",
                "CREATE UNIQUE INDEX ON docks (code) | SELECT count(*) FROM docks WHERE code > 0",
                "ALTER TABLE docks ADD COLUMN n int DEFAULT 1 | SELECT sum(n) FROM docks",
                "ALTER TABLE docks DROP COLUMN code | SELECT count(*) FROM docks",
                "ALTER TABLE docks RENAME TO renamed | SELECT count(*) FROM renamed",
                "CREATE TABLE copied AS SELECT * FROM docks | SELECT count(*) FROM copied",
                "CREATE TABLE IF NOT EXISTS docks (id int) | SELECT count(*) FROM docks",
                "CREATE MATERIALIZED VIEW derived_view AS SELECT count(*) AS n FROM docks | SELECT n FROM derived_view",
                "CREATE MATERIALIZED VIEW derived_view AS SELECT count(*) AS n FROM docks, t WHERE t.id = code * 0 | SELECT n FROM derived_view"
            })
    void commitsOnceWithStatement(String ddl, String countQuery) {
        for (int rowCount : List.of(2, 20_000)) {
            createDocks();
            String id = UUID.randomUUID().toString();
            for (WireClient session : List.of(client, observer)) {
                assertThat(session.runPipeline(
                                "SET LOCAL tidemark.request_id = '" + id + "'", formatLoad(rowCount), ddl))
                        .doesNotContain("E(");
                assertThat(observer.queryRow(countQuery)).isEqualTo(Integer.toString(rowCount));
                session.runQuery("RESET tidemark.request_id");
            }
            assertThat(observer.queryRow("SELECT transaction_count, row_count FROM tidemark.outcome('" + id + "')"))
                    .isEqualTo("2," + rowCount);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 20_000, 510_000})
    void constraintCoversRowsOfItsPipeline(int rowCount) {
        assertThat(client.runPipeline(formatLoad(rowCount), "CREATE UNIQUE INDEX ON docks (code)"))
                .endsWith("N(01000) C(CREATE INDEX) Z(I)");
        assertThat(client.runQuery("INSERT INTO docks VALUES (0, 2)")).isEqualTo("E(23505) Z(I)");
        assertThat(client.runPipeline("INSERT INTO docks VALUES (0, 0)", "DROP TABLE docks"))
                .endsWith("C(DROP TABLE) Z(I)");
    }

    @ParameterizedTest
    @CsvSource({
        "ALTER TABLE docks ADD CHECK (id < 510000), 23514",
        "CREATE UNIQUE INDEX ON docks (code), 23505",
        "CREATE TABLE copied AS SELECT 1 / v AS n FROM docks JOIN t ON t.id = docks.id - 7, 22012"
    })
    void spilledWriteRollsBackWithFailedStatement(String ddl, String sqlState) {
        assertThat(client.runPipeline(formatLoad(510_000), "INSERT INTO docks VALUES (0, 1)", ddl))
                .endsWith("C(INSERT 0 1) E(" + sqlState + ") Z(I)");
        assertThat(observer.queryRow("SELECT count(*) FROM docks")).isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void truncationDoesNotHideDuplicateKeyOfSpilledWrite(int duplicateId) {
        assertThat(
                        client.runQuery(
                                "DROP TABLE IF EXISTS loads; CREATE TABLE loads (id serial PRIMARY KEY, body text); INSERT INTO loads VALUES (0)"))
                .doesNotContain("E(");
        assertThat(client.runPipeline(
                        "INSERT INTO loads SELECT n, repeat('x', 100000) FROM generate_series(1, 700) AS n",
                        "INSERT INTO loads VALUES (" + duplicateId + ", '')",
                        "TRUNCATE loads RESTART IDENTITY"))
                .endsWith("E(23505) Z(I)");
        assertThat(observer.queryRow("SELECT count(*) FROM loads")).isEqualTo("1");
    }

    @Test
    void statementReadsCommittedAndSpilledRowsOnce() {
        String totals = "SELECT count(*), sum(code), min(code), max(id) FROM docks WHERE id <> 7";
        client.runQuery("INSERT INTO docks VALUES (-2, -2)");
        assertThat(client.runPipeline(
                        "INSERT INTO docks VALUES (-1, -1)",
                        formatLoad(510_000),
                        "INSERT INTO docks VALUES (0, 1)",
                        "CREATE TABLE copied AS " + totals))
                .doesNotContain("E(");
        assertThat(observer.queryRow("SELECT * FROM copied"))
                .startsWith("510002,")
                .isEqualTo(observer.queryRow(totals));
    }

    @Test
    void statementLooksUpSpilledRows() {
        String query = """
                SELECT (SELECT sum(code) FROM t JOIN docks ON docks.id = t.v),
                       (SELECT count(*) FROM t JOIN docks ON docks.id BETWEEN t.v - 2 AND t.v + 2) AS range_count,
                       (SELECT code FROM docks ORDER BY id DESC LIMIT 1),
                       (SELECT n FROM derived_view)""";
        assertThat(
                        observer.runPipeline(
                                "INSERT INTO docks VALUES (-2, -2)",
                                "INSERT INTO t VALUES (1, -2), (2, 400000)",
                                "CREATE MATERIALIZED VIEW derived_view AS SELECT count(*) AS n FROM docks, t WHERE t.id = code * 0"))
                .doesNotContain("E(");
        assertThat(client.runPipeline(
                        formatLoad(510_000), "INSERT INTO docks VALUES (0, 1)", "CREATE TABLE copied AS " + query))
                .doesNotContain("E(");
        assertThat(observer.queryRow("SELECT * FROM copied")).isEqualTo("399999,11,510000,510002");
    }

    @Test
    void commitsBeforeStatementThatChangesNothing() {
        assertThat(client.runPipeline("SELECT count(*) FROM docks", formatLoad(2), "DROP TABLE IF EXISTS missing"))
                .endsWith("N(01000) C(DROP TABLE) Z(I)");
        assertThat(observer.queryRow("SELECT count(*) FROM docks")).isEqualTo("2");
    }

    @Test
    void repeatsStatementBesideOtherDefinitions() {
        List<CompletableFuture<Void>> sessions = IntStream.rangeClosed(1, 3)
                .mapToObj(nodeId -> CompletableFuture.runAsync(() -> copyOwnRows(nodeId), Thread::startVirtualThread))
                .toList();
        sessions.forEach(CompletableFuture::join);
        assertThat(observer.queryRow("SELECT count(*) FROM docks")).isEqualTo("30");
    }

    private void copyOwnRows(int nodeId) {
        try (WireClient session = connect(nodeId)) {
            for (int count = 1; count <= 10; count++) {
                assertThat(session.runPipeline(
                                "INSERT INTO docks VALUES (%d, %d)".formatted(100 * nodeId + count, nodeId),
                                "CREATE TABLE copy_%d_%d AS SELECT * FROM docks WHERE code = %d"
                                        .formatted(nodeId, count, nodeId)))
                        .endsWith("C(SELECT " + count + ") Z(I)");
            }
        }
    }
}
