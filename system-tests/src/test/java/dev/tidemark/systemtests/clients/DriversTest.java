package dev.tidemark.systemtests.clients;

import static dev.tidemark.systemtests.clients.ClientPrograms.HOME;
import static dev.tidemark.systemtests.clients.ClientPrograms.runProgram;
import static dev.tidemark.systemtests.clients.ClientPrograms.runPsql;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each supported client works with its default settings, apart from autocommit. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DriversTest {
    /** More executions than pgJDBC needs to switch to a server-side statement and binary results. */
    private static final int EXECUTION_COUNT = 8;

    @AutoClose
    private final TestCluster cluster = TestCluster.start(3);

    private final String url = ClientPrograms.getLibpqUrl(cluster);

    DriversTest() throws Exception {}

    @ParameterizedTest
    @CsvSource({"python3, check_psycopg.py", "python3, check_asyncpg.py", "node, check_node_postgres.cjs"})
    void driverPassesItsChecks(String interpreter, String script) throws Exception {
        runProgram(interpreter, ClientPrograms.RESOURCES.resolve(script), url);
    }

    @Test
    void pooledJdbcRoundTripsValuesInTextAndBinary() throws SQLException {
        List<Object> values = List.of(
                true,
                7,
                1L << 62,
                0.1f,
                0.1,
                new BigDecimal("-10000.0010"),
                "it's é 😀",
                new UUID(1, -1),
                LocalDate.of(1969, 12, 31),
                LocalDateTime.parse("2024-02-29T01:02:03.456789"),
                OffsetDateTime.parse("2024-02-29T01:02:03Z"));
        try (HikariDataSource pool = new HikariDataSource()) {
            pool.setJdbcUrl(cluster.getJdbcUrl());
            try (Connection connection = pool.getConnection();
                    Statement statement = connection.createStatement()) {
                statement.execute(
                        "CREATE TABLE jdbc_values (a bool, b int, c bigint, d real, e float8, f numeric, g text, h uuid, i date, j timestamp, k timestamptz)");
                PreparedStatement insert = connection.prepareStatement(
                        "INSERT INTO jdbc_values VALUES (?" + ", ?".repeat(values.size() - 1) + ") RETURNING *");
                for (int index = 0; index < values.size(); index++) {
                    insert.setObject(index + 1, values.get(index));
                }
                for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
                    ResultSet row = insert.executeQuery();
                    row.next();
                    for (int index = 0; index < values.size(); index++) {
                        assertThat((Object) row.getObject(
                                        index + 1, values.get(index).getClass()))
                                .isEqualTo(values.get(index));
                    }
                }
                assertThat(connection.isValid(0)).isTrue();
            }
        }
    }

    @Test
    void jdbcBatchReturnsGeneratedKeysAndTakesArrays() throws SQLException {
        try (Connection connection = cluster.connect();
                Statement statement = connection.createStatement()) {
            statement.execute(
                    "CREATE TABLE jdbc_jobs (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, priority int)");
            PreparedStatement insert = connection.prepareStatement(
                    "INSERT INTO jdbc_jobs (priority) VALUES (?)", Statement.RETURN_GENERATED_KEYS);
            for (int priority = 0; priority < EXECUTION_COUNT; priority++) {
                insert.setInt(1, priority);
                insert.addBatch();
            }
            assertThat(insert.executeBatch()).hasSize(EXECUTION_COUNT).containsOnly(1);
            List<Long> keys = new ArrayList<>();
            for (ResultSet generated = insert.getGeneratedKeys(); generated.next(); ) {
                keys.add(generated.getLong("id"));
            }
            PreparedStatement delete = connection.prepareStatement("DELETE FROM jdbc_jobs WHERE id = ANY (?)");
            delete.setArray(1, connection.createArrayOf("bigint", keys.toArray()));
            assertThat(delete.executeUpdate()).isEqualTo(EXECUTION_COUNT);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended", "prepared"})
    void pgbenchCountsEveryIncrement(String protocol, @TempDir Path directory) throws Exception {
        runPsql(
                url,
                "DROP TABLE IF EXISTS counters",
                "CREATE TABLE counters (id int PRIMARY KEY, total bigint)",
                "INSERT INTO counters SELECT id, 0 FROM generate_series(1, 5) AS id");
        String update = "UPDATE counters SET total = total + 1 WHERE id = :id;\n";
        String body = protocol.equals("simple")
                ? update.repeat(2)
                : "\\startpipeline\n" + update.repeat(2) + "\\endpipeline\n";
        Path script = Files.writeString(directory.resolve("increment.sql"), "\\set id random(1, 5)\n" + body);
        runProgram(
                "pgbench",
                "--no-vacuum",
                "--protocol=" + protocol,
                "--client=4",
                "--transactions=50",
                "--file=" + script,
                url);
        assertThat(runPsql(url, "COPY (SELECT sum(total) FROM counters) TO STDOUT"))
                .isEqualTo("400\n");
    }

    /** Its loader runs TRUNCATE and COPY in one transaction block. Every TPC-B transaction updates the one branch. */
    @Test
    void pgbenchInitializesItsTablesAndRunsItsBuiltInScripts() throws Exception {
        runProgram("pgbench", "--initialize", url);
        runProgram("pgbench", "--initialize", "--init-steps=g", url);
        runProgram("pgbench", "--select-only", "--no-vacuum", "--transactions=20", url);
        for (String protocol : List.of("simple", "prepared")) {
            assertThat(runProgram(
                            "pgbench",
                            "--no-vacuum",
                            "--protocol=" + protocol,
                            "--client=16",
                            "--transactions=25",
                            "--max-tries=10",
                            url + "?options=-c%20tidemark.pipeline_mode%3Datomic"))
                    .contains("actually processed: 400/400");
        }

        assertThat(runPsql(url, """
                        COPY (SELECT count(*), count(DISTINCT aid), (SELECT count(*) FROM pgbench_history),
                            sum(abalance) - (SELECT sum(delta) FROM pgbench_history),
                            sum(abalance) - (SELECT sum(tbalance) FROM pgbench_tellers),
                            sum(abalance) - (SELECT sum(bbalance) FROM pgbench_branches)
                          FROM pgbench_accounts) TO STDOUT""")).isEqualTo("100000\t100000\t800\t0\t0\t0\n");
    }

    @Test
    void psqlCopiesSpreadsheetExport(@TempDir Path directory) throws Exception {
        Path input = Files.writeString(directory.resolve("input.csv"), "\uFEFFname,weight\r\n\"a,\r\nb\",1.5\r\né,");
        Path output = directory.resolve("output.txt");
        runPsql(
                url,
                "CREATE TABLE crates (name text, weight numeric(4,2))",
                "\\copy crates FROM '" + input + "' (FORMAT csv, HEADER match)",
                "\\copy (SELECT * FROM crates ORDER BY name) TO '" + output + "'");
        assertThat(Files.readString(output)).isEqualTo("a,\\r\\nb\t1.50\né\t\\N\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SafeRetry.java", "safe_retry.py"})
    void retryExampleAppliesItsUpdateOnce(String fileName) throws Exception {
        runPsql(url, "DROP TABLE IF EXISTS example_accounts");
        assertThat(runExample(fileName)).isEqualTo("updated rows: 1\n".repeat(2));
        assertThat(runPsql(url, "COPY example_accounts TO STDOUT")).isEqualTo("1\t100\n");
    }

    @Test
    void retryExampleWorksInSimpleQueryMode() throws Exception {
        runPsql(url, "DROP TABLE IF EXISTS example_accounts");
        assertThat(runJavaExample(HOME.resolve("examples/SafeRetry.java"), "&preferQueryMode=simple"))
                .isEqualTo("updated rows: 1\n".repeat(2));
        assertThat(runPsql(url, "COPY example_accounts TO STDOUT")).isEqualTo("1\t100\n");
    }

    /** The outcome of the first submission cannot retain the returned row. */
    @ParameterizedTest
    @ValueSource(strings = {"SafeRetry.java", "safe_retry.py"})
    void retryExampleAcceptsCommitWithoutResultRows(String fileName, @TempDir Path directory) throws Exception {
        runPsql(url, "DROP TABLE IF EXISTS example_accounts");
        String source = Files.readString(HOME.resolve("examples").resolve(fileName));
        Path changed = Files.writeString(
                directory.resolve(fileName),
                source.replace("WHERE id = 1", "WHERE id = 1 RETURNING repeat('x', 1100000)"));
        assertThat(runExample(changed.toString())).endsWith("updated rows: 1\n");
        assertThat(runPsql(url, "COPY example_accounts TO STDOUT")).isEqualTo("1\t100\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"AtomicBatch.java", "atomic_batch.py"})
    void batchExampleRollsBackItsFailedMove(String fileName) throws Exception {
        assertThat(runExample(fileName)).isEqualTo("the second move was refused\nnorth: 6\nsouth: 4\n");
    }

    private String runExample(String fileName) throws IOException, InterruptedException {
        Path file = HOME.resolve("examples").resolve(fileName);
        return fileName.endsWith(".py") ? runProgram("python3", file, url) : runJavaExample(file, "");
    }

    private String runJavaExample(Path file, String urlOptions) throws IOException, InterruptedException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        return CommandResult.run(new ProcessBuilder(
                        java,
                        "-cp",
                        System.getProperty("java.class.path"),
                        file.toString(),
                        cluster.getJdbcUrl() + urlOptions))
                .getSuccessfulOutput();
    }
}
