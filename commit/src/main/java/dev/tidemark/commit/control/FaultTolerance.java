package dev.tidemark.commit.control;

import com.google.common.primitives.Ints;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Node;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How many further zones can fail now, in the worst case.
 *
 * @param logZoneFailureCount with a majority of the log replicas remaining
 * @param partitionZoneFailureCount with a serving replica of every partition remaining
 * @param gatewayZoneFailureCount with a gateway remaining
 * @param stalledLogReplicas the members of the log that send heartbeats, but store no entries
 * @param stalledWorkers the workers that count as down although they send heartbeats, because they make no progress
 * @param isTruncationBlocked whether a partition has too few replicas that are not down to take the place of log entries
 */
public record FaultTolerance(
        int logZoneFailureCount,
        int partitionZoneFailureCount,
        int gatewayZoneFailureCount,
        List<Integer> stalledLogReplicas,
        List<Integer> stalledWorkers,
        boolean isTruncationBlocked) {
    public static final FaultTolerance NONE = new FaultTolerance(0, 0, 0, List.of(), List.of(), false);

    static FaultTolerance assess(Topology topology, NodeHealth health, ControlledLog log, int replicationFactor) {
        List<NodeAddress> logReplicas = log.getReplicas();
        Redundancy required = Redundancy.compute(topology, health, logReplicas, replicationFactor);
        List<Node> liveMembers = topology.nodes().values().stream()
                .filter(node -> health.isLive(node.id()) && logReplicas.contains(node.address()))
                .toList();
        List<Integer> stalledMembers = liveMembers.stream()
                .filter(node -> !log.isStoringEntries(node.address()))
                .map(Node::id)
                .sorted()
                .toList();
        List<String> logZones = liveMembers.stream()
                .filter(node -> !stalledMembers.contains(node.id()))
                .map(Node::getZone)
                .toList();
        int minZoneCount = IntStream.range(0, topology.getPartitionCount())
                .map(partition -> Redundancy.countZones(topology.replicas().get(partition).stream()
                        .filter(nodeId -> health.isServing(nodeId, partition) && !health.isDown(nodeId))
                        .map(topology::getNode)))
                .min()
                .orElse(0);
        int gatewayZoneCount = Redundancy.countZones(
                topology.listNodes(Role.GATEWAY).stream().filter(node -> health.isLive(node.id())));
        return new FaultTolerance(
                Redundancy.countSurvivedZoneFailures(logZones, logReplicas.size() / 2 + 1),
                Math.max(0, minZoneCount - 1),
                Math.max(0, gatewayZoneCount - 1),
                stalledMembers,
                List.copyOf(health.stalledWorkers()),
                !topology.replicas().stream().allMatch(hosts -> required.isAttainable(topology, health, hosts)));
    }

    /** Returns how many zones can fail while the cluster keeps serving. */
    public int getZoneFailureCount() {
        return Ints.min(logZoneFailureCount, partitionZoneFailureCount, gatewayZoneFailureCount);
    }
}
