package dev.tidemark.workload.cluster;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A local Tidemark cluster, controlled with {@code tidemark cluster}. It is stopped on close and on JVM exit. */
public final class TidemarkCluster implements AutoCloseable {
    private static final int PORTS_PER_NODE = 3;

    private final ClusterOptions options;
    private final Map<String, String> environment;
    private volatile Path launcher;
    private final ExitHook exitHook = new ExitHook(() -> runClusterCommand("stop"));

    /** Starts nothing yet. Every command, and so every node, gets the variables in {@code environment}. */
    public TidemarkCluster(ClusterOptions options, Map<String, String> environment) {
        this.options = options;
        this.environment = environment;
        launcher = options.launcher;
    }

    /** Makes all later commands, and so the nodes that they start, use another release. */
    public void setLauncher(Path newLauncher) {
        launcher = newLauncher;
    }

    /** Returns the port on which the node with the one-based {@code nodeNumber} accepts other nodes. */
    public static int getRpcPort(ClusterOptions options, int nodeNumber) {
        return options.basePort + PORTS_PER_NODE * (nodeNumber - 1) + 1;
    }

    /** Creates the cluster and returns once it serves SQL. */
    public void createCluster(List<String> extraArguments) throws IOException {
        List<String> arguments =
                Lists.newArrayList("start", "--nodes=" + options.nodeCount, "--base-port=" + options.basePort);
        if (options.zoneCount > 1) {
            arguments.add("--zones=" + options.zoneCount);
        }
        arguments.addAll(options.startArguments);
        arguments.addAll(extraArguments);
        runClusterCommand(arguments.toArray(String[]::new));
    }

    /** Runs {@code tidemark cluster ARGUMENTS} on this cluster and returns its output. */
    public String runClusterCommand(String... arguments) throws IOException {
        return getCommands().runCommand(arguments);
    }

    /** As {@link #runClusterCommand(String...)}, with the release of {@code otherLauncher}. */
    public String runClusterCommand(Path otherLauncher, String... arguments) throws IOException {
        return new ClusterCommands(otherLauncher, getDirectory(), environment).runCommand(arguments);
    }

    /** Drains the node {@code nodeId} as a remote operator would, which leaves its process and its configuration. */
    public void drainWithoutRemoving(String nodeId) throws IOException {
        Path configFile = getDirectory().resolve("conf/node-1.properties");
        Subprocess.runCommand(
                List.of(launcher.toString(), "cluster", "drain", "--config=" + configFile, nodeId), environment);
    }

    /** Returns the current members. */
    public List<ReportedNode> readNodes() throws IOException {
        return getCommands().readNodes();
    }

    /** Returns a URL that lists every gateway. */
    public String readUrl() throws IOException {
        return readNodes().stream()
                .filter(node -> node.hasRole("gateway"))
                .map(node -> "127.0.0.1:" + node.sqlPort())
                .collect(Collectors.joining(",", "postgresql://tidemark@", "/tidemark"));
    }

    /** Returns the directory that contains the data and logs of all nodes. */
    public Path getDirectory() {
        return options.dataDirectory.resolve("tidemark");
    }

    @Override
    public void close() throws IOException {
        exitHook.close();
    }

    private ClusterCommands getCommands() {
        return new ClusterCommands(launcher, getDirectory(), environment);
    }
}
