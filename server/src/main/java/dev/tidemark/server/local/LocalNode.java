package dev.tidemark.server.local;

import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.node.ProcessLock;
import dev.tidemark.server.support.FilePermissions;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.server.support.Polling;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The files and the process of node {@code id} of the local cluster in {@code clusterDirectory}. */
public record LocalNode(Path clusterDirectory, int id) {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(25);
    private static final Duration LAUNCH_TIMEOUT = Duration.ofMinutes(2);
    private static final int REPORTED_LOG_LINE_COUNT = 8;

    /** Starts a process in its own session, so that it outlives the terminal. Not every system has it. */
    private static final Path SETSID = Path.of("/usr/bin/setsid");

    public NodeConfig loadConfig() {
        return NodeConfig.parse(Settings.load(getConfigFile()));
    }

    public Path getDataDirectory() {
        return clusterDirectory.resolve("node-" + id);
    }

    public Path getLogFile() {
        return getFile("logs", ".log");
    }

    /** The pid file stays locked until the process exits, but may have been deleted; the data directory has a lock too. */
    public Optional<ProcessHandle> findProcess() {
        return ProcessLock.findOwner(getPidFile())
                .or(() -> ProcessLock.findOwner(readDataDirectory().resolve(ProcessLock.DIRECTORY_LOCK_NAME)));
    }

    /** Returns the configured directory, or the default if the configuration is invalid, which must not prevent a stop. */
    private Path readDataDirectory() {
        try {
            return loadConfig().dataDirectory();
        } catch (OperatorException invalid) {
            return getDataDirectory();
        }
    }

    /** Starts the processes of {@code nodes}, and returns when {@link #findProcess} finds them. */
    public static void launchAll(List<LocalNode> nodes) throws IOException {
        Map<LocalNode, Process> processes = new LinkedHashMap<>();
        for (LocalNode node : nodes) {
            processes.put(node, node.startProcess());
        }
        processes.forEach((node, process) -> {
            if (!Polling.waitUntil(
                            LAUNCH_TIMEOUT,
                            () -> !process.isAlive() || node.findProcess().isPresent())
                    || !process.isAlive()) {
                throw node.createExitError();
            }
        });
    }

    /** Stops {@code nodes} with SIGTERM, or with SIGKILL after a timeout, and waits for them to exit. */
    public static void stopAll(List<LocalNode> nodes) {
        nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
        if (!Polling.waitUntil(STOP_TIMEOUT, () -> areStopped(nodes))) {
            killAll(nodes);
        }
    }

    /** Stops {@code nodes} with SIGKILL and waits for them to exit. */
    public static void killAll(List<LocalNode> nodes) {
        nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
        if (!Polling.waitUntil(STOP_TIMEOUT, () -> areStopped(nodes))) {
            throw new OperatorException(
                    "a node did not exit within %d s of SIGKILL; check its disk", STOP_TIMEOUT.toSeconds());
        }
    }

    /** Returns the error for a process that has exited, with the end of its output. */
    public OperatorException createExitError() {
        try {
            List<String> lines = new String(Files.readAllBytes(getLogFile()), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("\t"))
                    .toList();
            List<String> lastLines = lines.subList(Math.max(0, lines.size() - REPORTED_LOG_LINE_COUNT), lines.size());
            return new OperatorException(
                    "node %d did not start; %s ends with:%n%s", id, getLogFile(), String.join("\n", lastLines));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    Path getConfigFile() {
        return getFile("conf", ".properties");
    }

    Path getJvmOptionsFile() {
        return getFile("conf", ".jvm.options");
    }

    Path getPidFile() {
        return getFile("run", ".pid");
    }

    private Process startProcess() throws IOException {
        FilePermissions.createPrivateDirectory(clusterDirectory.resolve("logs"));
        List<String> command = Jvm.createNodeCommand(getJvmOptionsFile(), getConfigFile());
        if (Files.isExecutable(SETSID)) {
            command.addFirst(SETSID.toString());
        }
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(clusterDirectory.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
                .redirectErrorStream(true);
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
        return builder.start();
    }

    private Path getFile(String subdirectory, String suffix) {
        return clusterDirectory.resolve(subdirectory).resolve("node-" + id + suffix);
    }

    private static boolean areStopped(List<LocalNode> nodes) {
        return nodes.stream().allMatch(node -> node.findProcess().isEmpty());
    }
}
