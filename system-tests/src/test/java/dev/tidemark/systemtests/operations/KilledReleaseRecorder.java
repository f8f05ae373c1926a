package dev.tidemark.systemtests.operations;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Records the files of a node of release 0.3.0 (commit 604dc41c) that was killed or has stopped itself: {@code bin/test -pl
 * system-tests -am -Dtest=KilledReleaseRecorder -Dtidemark.launcher=PATH_OF_ITS_BIN_TIDEMARK}.
 */
@EnabledIfSystemProperty(named = "tidemark.launcher", matches = ".+")
class KilledReleaseRecorder {
    private static final String LAUNCHER = System.getProperty("tidemark.launcher");
    private static final String URL = "jdbc:postgresql://127.0.0.1:9870/tidemark?user=tidemark";
    private static final Path CONFIG_FILE =
            Path.of("target", "recorded-node.conf").toAbsolutePath();
    private static final Duration MAX_CHECKPOINT_INTERVAL = Duration.ofSeconds(16);
    private static final int FAIL_STOP_STATUS = 70;
    private static final String OVERSIZED_TEXT = "repeat('x', 5000000)";

    private ReleaseArchive files;
    private Process node;
    private Connection connection;

    @BeforeEach
    void startNode(@TempDir Path directory) throws IOException {
        files = new ReleaseArchive(directory);
        List<String> settings =
                new ArrayList<>(List.of("id=1", "initial-workers=1", "sql-port=9870", "http-port=9872"));
        settings.addAll(files.listSettings());
        Files.write(CONFIG_FILE, settings);
        ProcessBuilder builder = new ProcessBuilder(LAUNCHER, "node", "--config=" + CONFIG_FILE);
        builder.environment().put("TIDEMARK_JAVA_OPTIONS", "-Xmx1g");
        node = builder.redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        Path.of("target", "recorded-node.log").toFile()))
                .start();
        TestCluster.waitUntil(
                "the node serves", () -> catchThrowable(() -> connection = DriverManager.getConnection(URL)) == null);
    }

    @AfterEach
    void killNode() throws InterruptedException {
        node.destroyForcibly().waitFor();
    }

    /** Only the log has the last deletion, which is staged by reference. */
    @Test
    void recordReferencesInLog() throws Exception {
        SampleDatabase.create(connection);
        CommandResult.run(new ProcessBuilder(
                        LAUNCHER, "backup", "create", files.getBackup().toString(), "--config=" + CONFIG_FILE))
                .getSuccessfulOutput();
        executeAll(
                connection,
                "INSERT INTO parcels SELECT i, 3 + i / 40000, 1, NULL FROM generate_series(20000, 59999) AS i");
        Thread.sleep(MAX_CHECKPOINT_INTERVAL);
        executeAll(connection, "DELETE FROM parcels WHERE depot_id = 3", "DELETE FROM parcels WHERE id >= 40000");
        killNode();
        files.packFiles("0.3.0-references");
    }

    @Test
    void recordInvalidStages() throws Exception {
        executeAll(
                connection,
                "CREATE TABLE documents (id int PRIMARY KEY, owner_id int, code int UNIQUE, body text)",
                "CREATE INDEX ON documents (owner_id)",
                "CREATE MATERIALIZED VIEW owner_counts AS SELECT owner_id, count(*) FROM documents GROUP BY 1",
                "CREATE TABLE imports (id int PRIMARY KEY, body text)",
                "INSERT INTO documents VALUES (0, 0, 0, 'committed')",
                "BEGIN",
                "INSERT INTO documents SELECT i, 1, i, repeat('x', 20) FROM generate_series(1, 10000) AS i");
        runFailingStatement("INSERT INTO documents VALUES (0, 1, NULL, " + OVERSIZED_TEXT + ")");
        executeAll(connection, "COMMIT");
        Thread.sleep(MAX_CHECKPOINT_INTERVAL);
        executeAll(
                connection,
                "BEGIN",
                "INSERT INTO imports SELECT i, repeat('x', 20) FROM generate_series(1, 10000) AS i");
        runFailingStatement("INSERT INTO imports VALUES (0, " + OVERSIZED_TEXT + ")");
        runFailingStatement("INSERT INTO imports VALUES (0, " + OVERSIZED_TEXT + ")");
        stopNodeWith("0.3.0-invalid-stages", "COMMIT", "SELECT count(*) FROM imports");
    }

    @Test
    void recordInvalidEntry() throws Exception {
        String view = "CREATE MATERIALIZED VIEW %s AS SELECT count(*) FROM sales WHERE %s";
        executeAll(
                connection,
                "CREATE TABLE sales (id int PRIMARY KEY, price numeric, tags text[], pattern text)",
                view.formatted("tagged_sales", "tags = ANY ('{a}')"),
                view.formatted("priced_sales", "(id, price) = ANY (ARRAY[(1, 5)])"),
                view.formatted("matching_sales", "tags[1] ~ pattern"),
                "CREATE TABLE holds (id int PRIMARY KEY)",
                "CREATE TABLE releases (reason text NOT NULL)",
                "INSERT INTO holds VALUES (1), (2)",
                "SET tidemark.pipeline_mode = atomic",
                "BEGIN");
        runFailingStatement("INSERT INTO releases VALUES (NULL); DELETE FROM holds WHERE id = 1");
        try (Connection other = DriverManager.getConnection(URL)) {
            executeAll(
                    other,
                    "ALTER TABLE holds ADD COLUMN priority int NOT NULL DEFAULT 7",
                    "CREATE INDEX ON holds (priority)",
                    "CREATE MATERIALIZED VIEW hold_counts AS SELECT priority, count(*) FROM holds GROUP BY 1");
        }
        stopNodeWith(
                "0.3.0-invalid-entry",
                "DELETE FROM holds WHERE id = 1",
                "INSERT INTO sales VALUES (1, 5, '{a}', repeat('a?', 9000))",
                "COMMIT");
    }

    private void runFailingStatement(String sql) throws SQLException {
        executeAll(connection, "SAVEPOINT attempt");
        assertThatThrownBy(() -> executeAll(connection, sql)).isInstanceOf(SQLException.class);
        executeAll(connection, "ROLLBACK TO attempt");
    }

    private void stopNodeWith(String archiveName, String... statements) throws Exception {
        Throwable failure = catchThrowable(() -> executeAll(connection, statements));
        assertThat(node.waitFor(Duration.ofSeconds(30)))
                .as("the node stops after %s", failure)
                .isTrue();
        assertThat(node.exitValue()).isEqualTo(FAIL_STOP_STATUS);
        files.packFiles("damaged/" + archiveName);
    }
}
