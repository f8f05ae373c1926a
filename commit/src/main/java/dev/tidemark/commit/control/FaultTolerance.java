package dev.tidemark.commit.control;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How many further zones can fail now, in the worst case.
 *
 * @param logZoneFailureCount with a majority of the log replicas remaining
 * @param partitionZoneFailureCount with a serving replica of every partition remaining
 * @param stalledWorkers the workers that count as down although they send heartbeats, because they make no progress
 */
public record FaultTolerance(int logZoneFailureCount, int partitionZoneFailureCount, List<Integer> stalledWorkers) {
    public static final FaultTolerance NONE = new FaultTolerance(0, 0, List.of());

    static FaultTolerance assess(Topology topology, NodeHealth health, List<NodeAddress> logReplicas) {
        List<String> logZones = topology.nodes().values().stream()
                .filter(node -> health.isLive(node.id()) && logReplicas.contains(node.address()))
                .map(Topology.Node::getZone)
                .toList();
        int minZoneCount = IntStream.range(0, topology.getPartitionCount())
                .map(partition -> Redundancy.countZones(topology.replicas().get(partition).stream()
                        .filter(nodeId -> health.isServing(nodeId, partition) && !health.isDown(nodeId))
                        .map(topology::getNode)))
                .min()
                .orElse(0);
        return new FaultTolerance(
                Redundancy.countSurvivedZoneFailures(logZones, logReplicas.size() / 2 + 1),
                Math.max(0, minZoneCount - 1),
                List.copyOf(health.stalledWorkers()));
    }

    /** Returns how many zones can fail while the cluster keeps serving. */
    public int getZoneFailureCount() {
        return Math.min(logZoneFailureCount, partitionZoneFailureCount);
    }
}
