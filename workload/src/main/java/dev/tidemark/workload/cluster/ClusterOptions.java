package dev.tidemark.workload.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a temporary cluster that a command creates for itself. */
public final class ClusterOptions {
    // The help text cannot read the initial values of an argument group that has not been created.
    private static final int DEFAULT_NODE_COUNT = 5;
    private static final int DEFAULT_ZONE_COUNT = 1;
    private static final int DEFAULT_BASE_PORT = 16_000;

    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "DIRECTORY",
            description = "A new or empty directory for a temporary local cluster.")
    public Path dataDirectory = Path.of("");

    @Option(names = "--nodes", description = "Nodes of that cluster (default: " + DEFAULT_NODE_COUNT + ").")
    public int nodeCount = DEFAULT_NODE_COUNT;

    @Option(names = "--zones", description = "Zones of that cluster (default: " + DEFAULT_ZONE_COUNT + ").")
    public int zoneCount = DEFAULT_ZONE_COUNT;

    @Option(
            names = "--base-port",
            description = "First of 500 loopback ports for it (default: " + DEFAULT_BASE_PORT + ").")
    public int basePort = DEFAULT_BASE_PORT;

    @Option(
            names = "--cluster-option",
            paramLabel = "ARGUMENT",
            description = "A further argument of `cluster start`, such as --cluster-option=--memory-mb=8000.")
    public List<String> startArguments = new ArrayList<>();

    @Option(names = "--launcher", paramLabel = "FILE", description = "The tidemark script (default: this one).")
    public Path launcher = ClusterCommands.DEFAULT_LAUNCHER;

    @Option(
            names = "--next-launcher",
            paramLabel = "FILE",
            description = "That of the next release, for the fault rolling_upgrade.")
    public @Nullable Path nextLauncher;

    /** Creates the data directory. One that has contents is refused, because the command destroys data in it. */
    public void createDataDirectory() throws IOException {
        checkArgument(nodeCount > 0, "--nodes must be positive, but is %s", nodeCount);
        checkArgument(zoneCount > 0, "--zones must be positive, but is %s", zoneCount);
        checkArgument(Files.isExecutable(launcher), "--launcher %s is not an executable file", launcher);
        dataDirectory = Files.createDirectories(dataDirectory).toRealPath();
        try (Stream<Path> entries = Files.list(dataDirectory)) {
            checkArgument(entries.findAny().isEmpty(), "--data-dir %s is not empty", dataDirectory);
        }
    }
}
