package dev.tidemark.commit.control;

import dev.tidemark.commit.format.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Decides how much of the log may be discarded. */
final class Truncation {
    private Truncation() {}

    /**
     * Returns the last timestamp that no replica needs from the log.
     *
     * <p>Every partition must have it in the checkpoints that {@code required} describes, or in all if it has fewer replicas. A
     * replica that is neither down nor out of disk space holds the log too, because replay is cheaper than a copy.
     */
    static long computeTimestamp(Topology topology, NodeHealth health, Redundancy required) {
        return IntStream.range(0, topology.getPartitionCount())
                .mapToLong(partition -> topology.replicas().get(partition).stream()
                        .filter(nodeId -> !health.isDown(nodeId) && !health.isOutOfSpace(nodeId, partition))
                        .mapToLong(nodeId -> health.getReplayTimestamp(nodeId, partition))
                        .reduce(computeRedundantTimestamp(topology, health, required, partition), Math::min))
                .min()
                .orElse(0);
    }

    private static long computeRedundantTimestamp(
            Topology topology, NodeHealth health, Redundancy required, int partition) {
        List<Integer> newestFirst = topology.replicas().get(partition).stream()
                .sorted(Comparator.comparingLong(nodeId -> -health.getDurableTimestamp(nodeId, partition)))
                .toList();
        for (int count = Math.min(required.checkpointCount(), newestFirst.size());
                count <= newestFirst.size();
                count++) {
            if (Redundancy.countZones(newestFirst.stream().limit(count).map(topology::getNode))
                    >= required.zoneCount()) {
                return health.getDurableTimestamp(newestFirst.get(count - 1), partition);
            }
        }
        return 0;
    }
}
