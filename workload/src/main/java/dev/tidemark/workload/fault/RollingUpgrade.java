package dev.tidemark.workload.fault;

import dev.tidemark.workload.client.ClusterUrl;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.cluster.ReportedNode;
import dev.tidemark.workload.cluster.TidemarkCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Takes a cluster to the next release in steps, between which other faults occur: each node is upgraded, one goes back and is upgraded
 * again, and then the cluster version is raised. Confined to one thread.
 */
final class RollingUpgrade {
    private final TidemarkCluster cluster;
    private final Path nextLauncher;
    private final Set<String> upgradedIds = new HashSet<>();
    private boolean hasGoneBack;
    private boolean isComplete;

    RollingUpgrade(TidemarkCluster cluster, Path nextLauncher) {
        this.cluster = cluster;
        this.nextLauncher = nextLauncher;
    }

    boolean isComplete() {
        return isComplete;
    }

    /** Returns the node of the next step, which is the first suitable one of {@code candidates}. */
    ReportedNode selectNode(List<ReportedNode> candidates) {
        return candidates.stream()
                .filter(node -> !upgradedIds.contains(node.id()))
                .findFirst()
                .orElse(candidates.getFirst());
    }

    /** Raises the version, or stops {@code node} and selects the release with which it starts next. */
    void takeStep(ReportedNode node) throws IOException {
        if (!isComplete && !upgradedIds.add(node.id())) {
            if (hasGoneBack) {
                declareDirectConnections();
                System.err.print(cluster.runClusterCommand(nextLauncher, "raise-version"));
                cluster.setLauncher(nextLauncher);
                isComplete = true;
                return;
            }
            hasGoneBack = true;
            upgradedIds.remove(node.id());
        }
        cluster.runClusterCommand("stop", "--node", node.id());
    }

    private void declareDirectConnections() throws IOException {
        try (RetryingClient client = new Database(ClusterUrl.parse(cluster.readUrl())).openBulkClient()) {
            client.executeAll(List.of("ALTER SYSTEM SET tidemark.pooled = off"));
        } catch (SQLException e) {
            throw new IOException("cannot declare tidemark.pooled before raise-version", e);
        }
    }

    /** Starts the node {@code nodeId} if it is down and has the next release. */
    void startIfUpgraded(String nodeId) throws IOException {
        if (!isComplete && upgradedIds.contains(nodeId)) {
            cluster.runClusterCommand(nextLauncher, "start", "--no-wait", "--node", nodeId);
        }
    }

    void startUpgradedNodes() throws IOException {
        for (String nodeId : upgradedIds) {
            startIfUpgraded(nodeId);
        }
    }
}
