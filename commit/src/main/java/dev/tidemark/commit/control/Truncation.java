package dev.tidemark.commit.control;

import dev.tidemark.commit.format.Topology;
import java.util.List;
import java.util.stream.IntStream;

/** Decides how much of the log may be discarded. */
final class Truncation {
    private Truncation() {}

    /**
     * Returns the last timestamp that no replica needs from the log.
     *
     * <p>Every partition must have it in enough checkpoints to survive as many failures as the log itself does, or in all
     * if it has fewer replicas. A replica that is not down holds the log too, because replay is cheaper than a copy.
     */
    static long computeTimestamp(Topology topology, NodeHealth health, int logReplicaCount) {
        int requiredCheckpointCount = (logReplicaCount - 1) / 2 + 1;
        return IntStream.range(0, topology.getPartitionCount())
                .mapToLong(partition -> computeForPartition(
                        partition, topology.replicas().get(partition), health, requiredCheckpointCount))
                .min()
                .orElse(0);
    }

    private static long computeForPartition(
            int partition, List<Integer> hosts, NodeHealth health, int requiredCheckpointCount) {
        long[] ascending = hosts.stream()
                .mapToLong(nodeId -> health.getDurableTimestamp(nodeId, partition))
                .sorted()
                .toArray();
        long safeTimestamp = ascending[Math.max(0, ascending.length - requiredCheckpointCount)];
        return hosts.stream()
                .filter(nodeId -> !health.isDown(nodeId))
                .mapToLong(nodeId -> health.getDurableTimestamp(nodeId, partition))
                .reduce(safeTimestamp, Math::min);
    }
}
