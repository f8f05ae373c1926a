package dev.tidemark.server;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tidemark.server.admin.LocalSupervisor;
import dev.tidemark.server.local.Jvm;
import dev.tidemark.server.local.Layout;
import dev.tidemark.server.local.LocalCluster;
import dev.tidemark.server.local.LocalNode;
import dev.tidemark.transport.UnusedPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** {@code tidemark demo}. */
@Command(
        name = "demo",
        description = "Start a temporary cluster, run and verify a small freight workload with a sweep, and clean up.")
final class DemoCommand implements Callable<Integer> {
    private static final int NODE_COUNT = 3;
    private static final String SCALE = "0.005";

    /** The scale does not lower the rate of each hold writer, and at their default 2 cores fall behind. */
    private static final String HOLD_INTERVAL_MILLIS = "200";

    @Override
    public Integer call() throws IOException, GeneralSecurityException, InterruptedException {
        LocalCluster cluster = new LocalCluster(Files.createTempDirectory("tidemark-demo-"));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteCluster(cluster), "delete-demo"));
        cluster.create(
                Layout.assignRoles(NODE_COUNT, null, null, null),
                UnusedPorts.allocateRange(NODE_COUNT * LocalCluster.PORTS_PER_NODE),
                false,
                List.of());
        cluster.assignResources(null);
        System.err.printf("Starting %d nodes in %s%n", NODE_COUNT, cluster.getDirectory());
        try (LocalSupervisor supervisor = new LocalSupervisor(cluster)) {
            supervisor.waitUntilStarted(supervisor.launchStoppedNodes(cluster.getNodes()));
        }
        String url = cluster.getUrl();
        int exitStatus = runLauncher("workload", "init", "freight", "--url", url, "--scale", SCALE);
        return exitStatus != 0
                ? exitStatus
                : runLauncher(
                        "workload",
                        "run",
                        "freight",
                        "--url",
                        url,
                        "--scale",
                        SCALE,
                        "--warmup",
                        "20",
                        "--duration",
                        "30",
                        "--hold-interval",
                        HOLD_INTERVAL_MILLIS);
    }

    private static int runLauncher(String... arguments) throws IOException, InterruptedException {
        System.err.println("Running tidemark " + String.join(" ", arguments));
        return new ProcessBuilder(Jvm.createLauncherCommand(arguments))
                .inheritIO()
                .start()
                .waitFor();
    }

    /** Runs at exit, also after an interrupt. */
    private static void deleteCluster(LocalCluster cluster) {
        ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
        LocalNode.killAll(cluster.listNodes());
        try {
            MoreFiles.deleteRecursively(cluster.getDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException failure) {
            System.err.printf("cannot delete %s: %s%n", cluster.getDirectory(), failure);
        }
    }
}
