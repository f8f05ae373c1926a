package dev.tidemark.systemtests.feed;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One run of Debezium's PostgreSQL connector with {@code examples/debezium-source.properties}. Closing it sends SIGKILL, and then applies the events that it has already printed. */
final class DebeziumConnector implements AutoCloseable {
    private final Process process;
    private final BufferedReader output;
    private final Path errorFile;
    private final Consumer<List<String>> eventConsumer;

    /** {@code directory} keeps the offsets between runs. {@code eventConsumer} receives the fields that {@link DebeziumProgram} prints. */
    DebeziumConnector(TestCluster cluster, int nodeId, Path directory, Consumer<List<String>> eventConsumer)
            throws IOException {
        this.eventConsumer = eventConsumer;
        Path configuration = directory.resolve("connector.properties");
        Files.writeString(
                configuration,
                Files.readString(Path.of(System.getProperty("tidemark.home"), "examples/debezium-source.properties"))
                        + """
                database.port=%d
                database.user=debezium
                offset.storage.file.filename=%s
                offset.flush.interval.ms=0
                """.formatted(cluster.getSqlPort(nodeId), directory.resolve("offsets")));
        errorFile = cluster.getLocalCluster().getDirectory().resolve("logs/debezium-" + nodeId + ".log");
        process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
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
            eventConsumer.accept(Splitter.on('\t').splitToList(line.substring(DebeziumProgram.EVENT_PREFIX.length())));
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
