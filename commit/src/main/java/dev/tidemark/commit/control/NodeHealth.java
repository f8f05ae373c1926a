package dev.tidemark.commit.control;

import com.google.common.collect.Maps;
import dev.tidemark.commit.control.ClusterReport.NodeReport;
import dev.tidemark.commit.disk.DiskReport;
import dev.tidemark.commit.format.Topology;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What the heartbeats say about the nodes at one moment.
 *
 * @param reports the last heartbeat of each node that has sent one to this leader
 * @param leadingMillis how long this leader has been receiving heartbeats
 * @param inheritedSilences how long nodes had been silent under the previous leaders, in milliseconds
 * @param maxTruncationTimestamp no log replica has been allowed to discard a later timestamp
 */
record NodeHealth(
        Map<Integer, NodeReport> reports,
        long leadingMillis,
        Map<Integer, Long> inheritedSilences,
        Duration downTimeout,
        long maxTruncationTimestamp,
        Set<Integer> stalledWorkers) {
    boolean isLive(int nodeId) {
        NodeReport report = reports.get(nodeId);
        return report != null && report.isLive();
    }

    /** Returns whether the node has been silent, or its worker has made no progress, for so long that the cluster stops waiting for it. */
    boolean isDown(int nodeId) {
        return getSilenceMillis(nodeId) >= downTimeout.toMillis() || stalledWorkers.contains(nodeId);
    }

    /** A node's earlier silence counts once it has had time to find this leader. */
    long getSilenceMillis(int nodeId) {
        return leadingMillis < NodeReport.LIVENESS_TIMEOUT_MILLIS && !reports.containsKey(nodeId)
                ? leadingMillis
                : getTotalSilenceMillis(nodeId);
    }

    /** Returns the silences that the next leader continues. */
    Map<Integer, Long> collectSilences(Topology topology) {
        return topology.nodes().values().stream()
                .filter(node -> !isLive(node.id()))
                .collect(Collectors.toMap(Topology.Node::id, node -> getTotalSilenceMillis(node.id())));
    }

    boolean isServing(int nodeId, int partition) {
        return isLive(nodeId)
                && findStatus(nodeId, partition)
                        .filter(PartitionStatus::isServing)
                        .isPresent();
    }

    /** Returns whether the replica has a checkpoint that the log continues, so that it would survive a restart of all nodes. */
    boolean isDurable(int nodeId, int partition) {
        return getDurableTimestamp(nodeId, partition) >= Math.max(1, maxTruncationTimestamp);
    }

    long getDurableTimestamp(int nodeId, int partition) {
        return findStatus(nodeId, partition)
                .map(PartitionStatus::durableTimestamp)
                .orElse(0L);
    }

    /** Returns the timestamp after which the replica will read the log: that of its checkpoint, or of the one that it is copying. */
    long getReplayTimestamp(int nodeId, int partition) {
        return findStatus(nodeId, partition)
                .map(status -> status.state() == PartitionStatus.State.COPYING
                        ? status.appliedTimestamp()
                        : status.durableTimestamp())
                .orElse(0L);
    }

    /** Returns whether every partition has a serving replica. */
    boolean isAvailable(Topology topology) {
        return topology.getPartitionCount() > 0
                && IntStream.range(0, topology.getPartitionCount())
                        .allMatch(partition -> topology.replicas().get(partition).stream()
                                .anyMatch(nodeId -> isServing(nodeId, partition)));
    }

    long getMaxWorkerTopologyVersion() {
        return reports.values().stream()
                .mapToLong(report -> report.heartbeat().workerTopologyVersion())
                .max()
                .orElse(0);
    }

    Map<Integer, DiskReport> collectLiveDiskReports() {
        return Maps.transformValues(
                Maps.filterValues(reports, NodeReport::isLive),
                report -> report.heartbeat().disks());
    }

    boolean isOutOfSpace(int nodeId, int partition) {
        return reports.get(nodeId) instanceof NodeReport report
                && report.heartbeat().disks().worker() instanceof DiskReport.WorkerStatus status
                && status.usage().exhaustedPartitions().contains(partition);
    }

    /** Returns whether the worker has replicas that it has not yet opened after a start. Their files then look like foreign data. */
    boolean hasUnmeasuredReplicas(Topology topology, int nodeId) {
        long storedCount = topology.listPartitions(nodeId).stream()
                .filter(partition -> findStatus(nodeId, partition)
                        .filter(status -> status.state() == PartitionStatus.State.COPYING)
                        .isEmpty())
                .count();
        return isLive(nodeId)
                && reports.get(nodeId) instanceof NodeReport report
                && report.heartbeat().disks().worker() instanceof DiskReport.WorkerStatus status
                && status.usage().replicaCount() < storedCount;
    }

    boolean hasLiveGateway() {
        return reports.values().stream()
                .anyMatch(report -> report.isLive() && report.heartbeat().gateway() != null);
    }

    private long getTotalSilenceMillis(int nodeId) {
        return reports.get(nodeId) instanceof NodeReport report
                ? report.ageMillis()
                : leadingMillis + inheritedSilences.getOrDefault(nodeId, 0L);
    }

    private Optional<PartitionStatus> findStatus(int nodeId, int partition) {
        return Optional.ofNullable(reports.get(nodeId))
                .flatMap(report -> report.heartbeat().findPartition(partition));
    }
}
