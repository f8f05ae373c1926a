package dev.tidemark.systemtests.feed;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs Debezium's PostgreSQL connector with {@code examples/debezium-source.properties}, in a process that the test kills. */
class DebeziumTest extends ThreeNodeFixture {
    private static final int SNAPSHOT_ROW_COUNT = 1_000;
    private static final int SWEEP_ROW_COUNT = 120_000;

    private final Map<String, String> rowsByKey = new HashMap<>();
    /** The key of each streamed change. */
    private final NavigableMap<Long, String> keysByPosition = new TreeMap<>();

    @TempDir
    private Path directory;

    private int repeatedCount;

    @Test
    @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void deliversEveryChangeAfterAKillInTheMiddleOfASweep() throws Exception {
        try (Connection connection = cluster.connect(3)) {
            executeAll(
                    connection,
                    "CREATE USER debezium READ WRITE REPLICATION",
                    "CREATE TABLE holds (id bigint PRIMARY KEY, reason text NOT NULL)",
                    "INSERT INTO holds SELECT -n, 'copied' FROM generate_series(1, " + SNAPSHOT_ROW_COUNT + ") n");
            try (Connector connector = new Connector(1)) {
                connector.applyEventsUntil(() -> !rowsByKey.isEmpty());
                executeAll(
                        connection,
                        "UPDATE holds SET reason = 'updated' WHERE id >= -10",
                        "INSERT INTO holds SELECT n, 'swept' FROM generate_series(1, " + SWEEP_ROW_COUNT + ") n",
                        "DELETE FROM holds WHERE id > 0");
                connector.applyEventsUntil(() -> keysByPosition.size() >= SWEEP_ROW_COUNT * 3 / 2);
            }
            assertThat(rowsByKey.size()).as("rows at the kill").isBetween(SWEEP_ROW_COUNT / 4, SWEEP_ROW_COUNT * 3 / 4);

            cluster.killNodes(1);
            executeAll(
                    connection,
                    "ALTER TABLE holds ADD COLUMN weight int",
                    "UPDATE holds SET weight = -id",
                    "INSERT INTO holds VALUES (0, 'last', 0)");
            try (Connector connector = new Connector(2)) {
                connector.applyEventsUntil(() -> rowsByKey.containsKey("0"));
            }
            assertThat(rowsByKey)
                    .isEqualTo(listRows(connection, "SELECT * FROM holds").stream()
                            .collect(Collectors.toMap(List::getFirst, row -> String.join(",", row))));
            assertThat(keysByPosition).hasSize(10 + 2 * SWEEP_ROW_COUNT + SNAPSHOT_ROW_COUNT + 1);
            assertThat(repeatedCount).as("changes that were delivered twice").isLessThan(SWEEP_ROW_COUNT / 4);
        }
    }

    private void applyEvent(List<String> fields) {
        String operation = fields.get(0);
        String key = fields.get(2);
        if (!operation.equals("r")
                && keysByPosition.put(Long.parseLong(fields.get(1)), key) instanceof String earlierKey) {
            assertThat(key).as("the key at position %s", fields.get(1)).isEqualTo(earlierKey);
            repeatedCount++;
        }
        rowsByKey.compute(key, (_, _) -> operation.equals("d") ? null : fields.get(3));
    }

    /** One run of the connector. Closing it sends SIGKILL, and then applies the events that it has already printed. */
    private final class Connector implements AutoCloseable {
        private final Process process;
        private final BufferedReader output;
        private final Path errorFile;

        Connector(int nodeId) throws IOException {
            Path configuration = directory.resolve("connector.properties");
            Files.writeString(
                    configuration,
                    Files.readString(
                                    Path.of(System.getProperty("tidemark.home"), "examples/debezium-source.properties"))
                            + """
                    database.port=%d
                    database.user=debezium
                    offset.storage.file.filename=%s
                    offset.flush.interval.ms=0
                    """.formatted(cluster.getSqlPort(nodeId), directory.resolve("offsets")));
            errorFile = cluster.getLocalCluster().getDirectory().resolve("logs/debezium-" + nodeId + ".log");
            process = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Xmx512m",
                            "-cp",
                            System.getProperty("java.class.path"),
                            DebeziumProgram.class.getName(),
                            configuration.toString())
                    .redirectError(errorFile.toFile())
                    .start();
            output = process.inputReader(StandardCharsets.UTF_8);
        }

        void applyEventsUntil(BooleanSupplier condition) throws IOException {
            while (!condition.getAsBoolean()) {
                if (!tryApplyLine()) {
                    throw new AssertionError("Debezium has exited: " + Files.readString(errorFile));
                }
            }
        }

        private boolean tryApplyLine() throws IOException {
            String line = output.readLine();
            if (line != null && line.startsWith(DebeziumProgram.EVENT_PREFIX)) {
                applyEvent(Splitter.on('\t').splitToList(line.substring(DebeziumProgram.EVENT_PREFIX.length())));
            }
            return line != null;
        }

        @Override
        public void close() throws IOException {
            // The engine does not replace its offset file atomically, so it must first block on the full pipe.
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            // Process.destroyForcibly would also close the pipe.
            process.toHandle().destroyForcibly();
            try (output) {
                for (boolean hasLine = true; hasLine; ) {
                    hasLine = tryApplyLine();
                }
            }
        }
    }
}
