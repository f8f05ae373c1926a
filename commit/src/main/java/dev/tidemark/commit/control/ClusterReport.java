package dev.tidemark.commit.control;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The controller's view of the cluster, for operators.
 *
 * @param logReplicas the current Raft membership
 * @param nodes the nodes that have sent a heartbeat to this leader, by id
 * @param balanced whether every partition is fully replicated and none remains to be moved
 * @param waitReasons why partitions cannot move until a worker recovers or an operator acts
 * @param archive null if the cluster has none
 */
public record ClusterReport(
        Topology topology,
        List<NodeAddress> logReplicas,
        Map<Integer, NodeReport> nodes,
        long lastTimestamp,
        boolean balanced,
        List<String> waitReasons,
        FaultTolerance tolerance,
        int clusterVersion,
        String logId,
        @Nullable ArchiveStatus archive) {
    /** Returns whether the node is a member of the Raft group. Another node may have taken the address of a drained one. */
    public boolean isLogReplica(int nodeId) {
        return topology.nodes().get(nodeId) instanceof Topology.Node node
                && logReplicas.contains(node.address())
                && topology.listNodes(Topology.Role.LOG).stream()
                        .noneMatch(
                                other -> other.id() != nodeId && other.address().equals(node.address()));
    }

    /** The last heartbeat of a node and its age. */
    public record NodeReport(Heartbeat heartbeat, long ageMillis) {
        static final long LIVENESS_TIMEOUT_MILLIS = 2_000;

        public boolean isLive() {
            return ageMillis < LIVENESS_TIMEOUT_MILLIS;
        }
    }
}
