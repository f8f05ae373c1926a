package dev.tidemark.workload.fault;

import dev.tidemark.workload.client.Backoff;
import dev.tidemark.workload.cluster.ReportedNode;
import dev.tidemark.workload.cluster.TidemarkCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Adds and drains workers in the background, so that faults can hit while partitions move. Confined to one thread. */
final class PlacementChange {
    /** As many workers as a partition has replicas take some partitions over completely. */
    private static final int WORKER_COUNT = 3;

    private final TidemarkCluster cluster;
    private final Duration timeout;
    private final List<String> addedIds = new ArrayList<>();
    private final List<CompletableFuture<Void>> commands = new ArrayList<>();

    private interface Command {
        void runCommand() throws IOException;
    }

    PlacementChange(TidemarkCluster cluster, Duration timeout) {
        this.cluster = cluster;
        this.timeout = timeout;
    }

    /** Returns once the processes of the new workers run. */
    void startAdding() throws IOException {
        int initialCount = cluster.readNodes().size();
        for (int index = initialCount; index < initialCount + WORKER_COUNT; index++) {
            startCommand(() -> cluster.runClusterCommand("add-node", "--roles", "worker"));
            Backoff backoff = new Backoff(timeout);
            List<ReportedNode> nodes = cluster.readNodes();
            while (nodes.size() <= index || nodes.get(index).pid() == null) {
                if (!backoff.awaitNextAttempt()) {
                    throw new IOException("add-node started no process within " + timeout);
                }
                nodes = cluster.readNodes();
            }
            addedIds.add(nodes.get(index).id());
        }
    }

    void startDraining() {
        addedIds.forEach(id -> startCommand(() -> cluster.drainWithoutRemoving(id)));
    }

    void awaitCommands() {
        commands.forEach(CompletableFuture::join);
        commands.clear();
    }

    /** Finishes the drains, which need a leader, and removes the workers. */
    void removeWorkers() throws IOException {
        awaitCommands();
        Backoff backoff = new Backoff(timeout);
        while (!addedIds.isEmpty()) {
            try {
                cluster.runClusterCommand("drain", addedIds.getLast());
                addedIds.removeLast();
            } catch (IOException e) {
                if (!backoff.awaitNextAttempt()) {
                    throw e;
                }
            }
        }
    }

    /** A fault can fail the command, but the controller continues its change. */
    private void startCommand(Command command) {
        commands.add(CompletableFuture.runAsync(
                () -> {
                    try {
                        command.runCommand();
                    } catch (IOException e) {
                        System.err.println(e.getMessage());
                    }
                },
                Thread::startVirtualThread));
    }
}
