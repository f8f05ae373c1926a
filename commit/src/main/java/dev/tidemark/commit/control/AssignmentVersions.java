package dev.tidemark.commit.control;

import dev.tidemark.commit.format.Topology;
import java.util.HashMap;
import java.util.Map;

/**
 * Records since which topology each worker has hosted each of its partitions. A worker that has acted only on an earlier one
 * reports a replica that it may be about to delete. Not thread-safe.
 */
final class AssignmentVersions {
    private Map<Assignment, Long> versions = Map.of();
    private long topologyVersion;

    private record Assignment(int nodeId, int partition) {}

    /** If versions were skipped, any assignment may have been interrupted, and counts as new. */
    void recordTopology(Topology topology) {
        if (topology.version() == topologyVersion) {
            return;
        }
        Map<Assignment, Long> previous = topology.version() == topologyVersion + 1 ? versions : Map.of();
        versions = new HashMap<>();
        topologyVersion = topology.version();
        for (int partition = 0; partition < topology.getPartitionCount(); partition++) {
            for (int nodeId : topology.replicas().get(partition)) {
                Assignment assignment = new Assignment(nodeId, partition);
                versions.put(assignment, previous.getOrDefault(assignment, topologyVersion));
            }
        }
    }

    /** Returns {@code heartbeat} without the statuses that precede the current assignments of their partitions. */
    Heartbeat removeStaleStatuses(Heartbeat heartbeat) {
        int nodeId = heartbeat.node().id();
        return heartbeat.withPartitions(heartbeat.partitions().stream()
                .filter(status -> status.topologyVersion()
                        >= versions.getOrDefault(new Assignment(nodeId, status.partition()), 0L))
                .toList());
    }
}
