package dev.tidemark.server.admin;

import dev.tidemark.commit.control.ClusterReport;
import dev.tidemark.commit.control.PartitionStatus;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.server.local.LocalCluster;
import dev.tidemark.server.local.LocalNode;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.server.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Follows the controller while it moves partitions and log replicas, and prints its progress. */
public final class MembershipChange {
    /** Copying takes as long as the data requires. The controller continues if the command is interrupted. */
    private static final Duration TIMEOUT = Duration.ofDays(1);

    private final AdminClient client;
    private String lastProgress = "";

    public MembershipChange(AdminClient client) {
        this.client = client;
    }

    /** Starts a node in the zone that has the fewest nodes with its roles. */
    public LocalNode startNewNode(LocalCluster cluster, Set<Role> roles) throws IOException {
        return startNewNode(cluster, roles, cluster.chooseZone(roles));
    }

    /** Defines and starts a node, and returns once the cluster has registered it. */
    public LocalNode startNewNode(LocalCluster cluster, Set<Role> roles, @Nullable String zone) throws IOException {
        int id = 1
                + Math.max(
                        Collections.max(client.getReport().topology().nodes().keySet()),
                        cluster.getNodes().getLast().id());
        LocalNode node = cluster.addNode(id, roles, zone);
        LocalNode.launchAll(List.of(node));
        followNode(id, report -> {
            if (node.findProcess().isEmpty()) {
                throw node.createExitError();
            }
            return report.topology().nodes().containsKey(id);
        });
        return node;
    }

    /** Returns when node {@code nodeId} has its share of the work. */
    public void waitUntilJoined(int nodeId) {
        followNode(nodeId, report -> {
            Topology.Node node = report.topology().nodes().get(nodeId);
            ClusterReport.NodeReport contact = report.nodes().get(nodeId);
            return node != null
                    && contact != null
                    && contact.isLive()
                    && (node.roles().isEmpty()
                            || node.roles().equals(contact.heartbeat().node().roles()))
                    && (!node.roles().contains(Role.WORKER) || report.balanced())
                    && (!node.roles().contains(Role.LOG) || report.logReplicas().contains(node.address()));
        });
    }

    /** Takes all roles from node {@code nodeId}, and returns when other nodes have its work. */
    public void drainNode(int nodeId) {
        client.assignRoles(nodeId, Set.of());
        followNode(
                nodeId, report -> report.topology().listPartitions(nodeId).isEmpty() && !report.isLogReplica(nodeId));
    }

    private void followNode(int nodeId, Predicate<ClusterReport> isFinished) {
        boolean finished = Polling.waitUntil(TIMEOUT, () -> {
            ClusterReport report = client.getReport();
            String progress = "node %d hosts %d partitions and is %s log replica; %s"
                            .formatted(
                                    nodeId,
                                    report.topology().listPartitions(nodeId).size(),
                                    report.isLogReplica(nodeId) ? "a" : "no",
                                    describeReplicas(report))
                    + report.waitReasons().stream()
                            .map("\n  waiting: %s"::formatted)
                            .collect(Collectors.joining());
            if (!progress.equals(lastProgress)) {
                System.err.println(progress);
                lastProgress = progress;
            }
            return isFinished.test(report);
        });
        if (!finished) {
            throw new OperatorException(
                    "the change of node %d is still in progress; check 'tidemark cluster status'", nodeId);
        }
    }

    private static String describeReplicas(ClusterReport report) {
        int replicaCount =
                report.topology().replicas().stream().mapToInt(List::size).sum();
        long servingCount = report.nodes().entrySet().stream()
                .filter(entry -> entry.getValue().isLive())
                .flatMap(entry -> report.topology().listPartitions(entry.getKey()).stream()
                        .flatMap(partition -> entry.getValue().heartbeat().findPartition(partition).stream()))
                .filter(PartitionStatus::isServing)
                .count();
        return "%d of %d partition replicas serve".formatted(servingCount, replicaCount);
    }
}
