package dev.tidemark.commit.disk;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.slot.Slot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Derives limits from the disk reports of one moment.
 *
 * <p>A limit is what a majority of the log replicas, and a majority of the replicas of every partition, have room for. A minority with
 * less room is a failure like any other, and does not stop the cluster.
 */
public final class DiskPolicy {
    private final Map<Integer, WorkerUsage> usagesByNodeId = new TreeMap<>();
    private final Map<Integer, SharedVolume> workerVolumesByNodeId = new TreeMap<>();
    private final Group<SharedVolume> logVolumes;
    private final List<Group<Integer>> partitionHosts = new ArrayList<>();

    // The components of WorkerUsage for one replica, on the worker whose replicas are the largest. A copy includes the
    // history.
    private long partitionBytes;
    private long partitionTableBytes;
    private long mergeBytes;

    /** The members that have reported, of a group of replicas that needs {@code quorumSize}. */
    private record Group<T>(List<T> members, int quorumSize) {
        /** Returns the member with the lowest {@code value} in the quorum with the highest ones. */
        Optional<T> findLimiting(ToLongFunction<T> value) {
            return members.stream()
                    .sorted(Comparator.comparingLong(value).reversed())
                    .limit(quorumSize)
                    .reduce((_, lower) -> lower);
        }
    }

    /** {@code reportsByNodeId} has the live nodes. */
    public DiskPolicy(Topology topology, Map<Integer, DiskReport> reportsByNodeId) {
        Map<String, SharedVolume> volumesById = new HashMap<>();
        List<SharedVolume> logMembers = new ArrayList<>();
        List<Topology.Node> logNodes = topology.listNodes(Topology.Role.LOG);
        reportsByNodeId.forEach((nodeId, report) -> {
            if (report.log() instanceof DiskReport.VolumeStatus status
                    && logNodes.stream().anyMatch(node -> node.id() == nodeId)) {
                SharedVolume volume =
                        volumesById.computeIfAbsent(status.id(), _ -> new SharedVolume(nodeId, status.totalBytes()));
                volume.addLog(status);
                logMembers.add(volume);
            }
            if (report.worker() instanceof DiskReport.WorkerStatus status && topology.getPartitionCount() > 0) {
                SharedVolume volume = volumesById.computeIfAbsent(
                        status.volume().id(),
                        _ -> new SharedVolume(nodeId, status.volume().totalBytes()));
                int partitionCount = topology.listPartitions(nodeId).size();
                volume.addWorker(status, (double) partitionCount / topology.getPartitionCount());
                recordPartitionSize(status.usage());
                workerVolumesByNodeId.put(nodeId, volume);
                usagesByNodeId.put(nodeId, status.usage());
            }
        });
        logVolumes = new Group<>(logMembers, logNodes.size() / 2 + 1);
        // The log is truncated only below this many checkpoints of each partition.
        int checkpointCount = (logNodes.size() + 1) / 2;
        topology.replicas().stream()
                .filter(hosts -> !Collections.disjoint(hosts, usagesByNodeId.keySet()))
                .distinct()
                .forEach(hosts -> partitionHosts.add(new Group<>(
                        hosts.stream().filter(usagesByNodeId::containsKey).toList(),
                        Math.max(hosts.size() / 2 + 1, checkpointCount))));
    }

    /** The limits count all entries after the oldest report as not yet stored, but none up to {@code minTimestamp}. {@code wasRefusing} is {@link DiskLimits#refusesGrowth} of the previous ones. */
    public DiskLimits computeLimits(long minTimestamp, long lastTimestamp, boolean wasRefusing) {
        boolean refusesGrowth = computeLimit(volume -> volume.computeGrowthSurplus(wasRefusing)) < 0;
        long growthBytes = computeLimit(SharedVolume::getGrowthAllowance);
        long timestamp = usagesByNodeId.values().stream()
                .mapToLong(WorkerUsage::timestamp)
                .reduce(lastTimestamp, Math::min);
        return new DiskLimits(
                Math.max(minTimestamp, timestamp),
                refusesGrowth ? Math.min(0, growthBytes) : growthBytes,
                computeLimit(SharedVolume::getUpdateAllowance),
                computeLimit(SharedVolume::getStagedDeletionAllowance),
                computeLimit(SharedVolume::getDeletionAllowance),
                computeLimit(SharedVolume::getStageQuota),
                computeLimit(SharedVolume::getGrowthAllowanceAfterReclaiming) - growthBytes,
                refusesGrowth,
                findLimitingVolume(SharedVolume::getGrowthAllowance)
                        .map(SharedVolume::describeSpace)
                        .orElse(""));
    }

    /** Returns the lowest {@code since} at which the history is within its quota, or 0 if it is now. */
    public long computeMinSince() {
        ToLongFunction<Integer> minSince = nodeId ->
                getUsage(nodeId).history().computeSince(getWorkerVolume(nodeId).getHistoryQuota());
        return partitionHosts.stream()
                .flatMap(hosts -> hosts.findLimiting(nodeId -> -minSince.applyAsLong(nodeId)).stream())
                .mapToLong(minSince)
                .reduce(0, Math::max);
    }

    /** Returns the most history that any worker keeps only because of {@code slot}. A report from before its position may be of another slot with its name. */
    public long getHeldBytes(Slot slot) {
        return usagesByNodeId.values().stream()
                .filter(usage -> usage.timestamp() >= slot.restart().timestamp())
                .mapToLong(usage -> usage.heldBytesBySlot().getOrDefault(slot.name(), 0L))
                .reduce(0, Math::max);
    }

    /** Returns how much history a worker has room for. */
    public long getHistoryQuota() {
        return partitionHosts.stream()
                .flatMap(hosts ->
                        hosts.findLimiting(nodeId -> getWorkerVolume(nodeId).getHistoryQuota()).stream())
                .mapToLong(nodeId -> getWorkerVolume(nodeId).getHistoryQuota())
                .reduce(DiskLimits.UNLIMITED_BYTES, Math::min);
    }

    /** Returns whether the worker could host {@code partitionCount} partitions and still have room. One that has not reported could. */
    public boolean hasCapacity(int nodeId, double partitionCount) {
        return !(workerVolumesByNodeId.get(nodeId) instanceof SharedVolume volume)
                || volume.hasCapacity((long) (partitionCount * partitionBytes), mergeBytes, (long)
                        (partitionCount * partitionTableBytes));
    }

    private void recordPartitionSize(WorkerUsage usage) {
        partitionBytes = Math.max(
                partitionBytes,
                (usage.storedBytes() + usage.history().getByteCount()) / Math.max(1, usage.replicaCount()));
        partitionTableBytes = Math.max(partitionTableBytes, usage.tableBytes() / Math.max(1, usage.replicaCount()));
        mergeBytes = Math.max(mergeBytes, usage.mergeBytes());
    }

    private long computeLimit(ToLongFunction<SharedVolume> limit) {
        return findLimitingVolume(limit).map(limit::applyAsLong).orElse(DiskLimits.UNLIMITED_BYTES);
    }

    private Optional<SharedVolume> findLimitingVolume(ToLongFunction<SharedVolume> limit) {
        Stream<SharedVolume> workerVolumes = partitionHosts.stream()
                .flatMap(hosts -> hosts.findLimiting(nodeId -> limit.applyAsLong(getWorkerVolume(nodeId))).stream())
                .map(this::getWorkerVolume);
        return Stream.concat(workerVolumes, logVolumes.findLimiting(limit).stream())
                .min(Comparator.comparingLong(limit));
    }

    private WorkerUsage getUsage(int nodeId) {
        return Objects.requireNonNull(usagesByNodeId.get(nodeId));
    }

    private SharedVolume getWorkerVolume(int nodeId) {
        return Objects.requireNonNull(workerVolumesByNodeId.get(nodeId));
    }
}
