package dev.tidemark.commit.control;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.tidemark.commit.format.Topology;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the workers that send heartbeats but make no progress, for example because an {@code fsync} hangs. Not thread-safe.
 *
 * <p>A replica makes progress when it copies data, or writes a checkpoint without falling further behind the partition's other replicas.
 * It is stalled if one of those has kept writing checkpoints for the timeout while it made none. So if the log is idle, or all replicas
 * are slow, none is stalled. A worker is stalled until each such replica has made progress, or the worker has deleted it.
 */
final class StallDetector {
    /** Added to the down timeout, because a healthy replica starts its checkpoints up to 15 s apart. */
    static final Duration CHECKPOINT_ALLOWANCE = Duration.ofSeconds(20);

    /** Equally slow replicas complete at most two checkpoints between two of another. */
    private static final int PEER_CHECKPOINT_COUNT = 3;

    /** A worker that recovers was only slow. Its timeout doubles, up to this factor, so that it does not keep losing its partitions. */
    private static final int MAX_TIMEOUT_FACTOR = 8;

    private static final Logger LOGGER = LoggerFactory.getLogger(StallDetector.class);

    private final Duration downTimeout;
    private final Map<Integer, WorkerProgress> workers = new HashMap<>();

    StallDetector(Duration downTimeout) {
        this.downTimeout = downTimeout;
    }

    /** Progress is relative to the other replicas, so what an earlier term has observed still counts, unless it is too old. */
    void removeExpiredProgress(long nowMillis) {
        workers.values().removeIf(worker -> nowMillis - worker.heartbeatMillis >= downTimeout.toMillis());
    }

    Set<Integer> collectStalledWorkers() {
        return new TreeSet<>(
                Maps.filterValues(workers, WorkerProgress::isStalled).keySet());
    }

    void recordHeartbeat(Heartbeat heartbeat, Topology topology, long nowMillis) {
        int nodeId = heartbeat.node().id();
        WorkerProgress worker = workers.get(nodeId);
        if (worker == null || nowMillis - worker.heartbeatMillis >= downTimeout.toMillis()) {
            worker = new WorkerProgress();
            workers.put(nodeId, worker);
        }
        worker.heartbeatMillis = nowMillis;
        boolean wasStalled = worker.isStalled();
        Map<Integer, PartitionStatus> statuses = Maps.uniqueIndex(heartbeat.partitions(), PartitionStatus::partition);
        for (int partition : topology.listPartitions(nodeId)) {
            worker.replicas.computeIfAbsent(partition, _ -> new ReplicaProgress(nowMillis)).assignedVersion =
                    topology.version();
        }
        // A worker whose disk hangs can neither delete a replica nor store the topology that takes it away.
        worker.replicas
                .entrySet()
                .removeIf(replica -> !statuses.containsKey(replica.getKey())
                        && replica.getValue().assignedVersion < heartbeat.reconciledTopologyVersion()
                        && replica.getValue().assignedVersion < topology.version());
        long timeoutMillis = downTimeout.plus(CHECKPOINT_ALLOWANCE).toMillis() * worker.timeoutFactor;
        worker.replicas.forEach((partition, replica) -> {
            List<ReplicaProgress> peers = listPeers(topology, nodeId, partition);
            if (statuses.get(partition) instanceof PartitionStatus status) {
                replica.recordStatus(status, peers, timeoutMillis, nowMillis);
            }
            replica.isStalled |= peers.stream().anyMatch(peer -> peer.hasOvertaken(replica, timeoutMillis));
        });
        if (!wasStalled && worker.isStalled()) {
            LOGGER.warn(
                    "worker {} counts as down, because a replica has made no progress for {} ms",
                    nodeId,
                    timeoutMillis);
        } else if (wasStalled && !worker.isStalled()) {
            LOGGER.info("worker {} makes progress again", nodeId);
            worker.timeoutFactor = Math.min(MAX_TIMEOUT_FACTOR, 2 * worker.timeoutFactor);
        }
    }

    private List<ReplicaProgress> listPeers(Topology topology, int nodeId, int partition) {
        return topology.replicas().get(partition).stream()
                .filter(peerId -> peerId != nodeId)
                .flatMap(peerId -> Stream.ofNullable(workers.get(peerId)))
                .flatMap(peer -> Stream.ofNullable(peer.replicas.get(partition)))
                .toList();
    }

    private static final class WorkerProgress {
        final Map<Integer, ReplicaProgress> replicas = new HashMap<>();
        long heartbeatMillis;
        int timeoutFactor = 1;

        boolean isStalled() {
            return replicas.values().stream().anyMatch(replica -> replica.isStalled);
        }
    }

    private static final class ReplicaProgress {
        /** The last topology that assigned the replica to its worker. */
        long assignedVersion;

        boolean isStalled;
        private final Queue<Long> checkpointMillis = EvictingQueue.create(PEER_CHECKPOINT_COUNT);
        private long progressMillis;
        private long durableTimestamp;
        private long copiedBytes;

        /** How far the checkpoint was behind the newest of the peers at the last progress. */
        private long lagMicros = Long.MAX_VALUE;

        ReplicaProgress(long nowMillis) {
            progressMillis = nowMillis;
        }

        /** A replica that is closed and opened again reports zeros and then its earlier checkpoint, which is no progress. */
        void recordStatus(PartitionStatus status, List<ReplicaProgress> peers, long timeoutMillis, long nowMillis) {
            if (status.copiedBytes() > 0 && status.copiedBytes() != copiedBytes) {
                copiedBytes = status.copiedBytes();
                recordProgress(Long.MAX_VALUE, nowMillis);
            }
            if (status.durableTimestamp() > 0 && status.durableTimestamp() != durableTimestamp) {
                boolean isRolledBack = status.durableTimestamp() < durableTimestamp;
                durableTimestamp = status.durableTimestamp();
                long newLagMicros = peers.stream()
                        .mapToLong(peer -> peer.durableTimestamp - durableTimestamp)
                        .reduce(0, Math::max);
                if (isRolledBack || newLagMicros < Math.max(lagMicros, TimeUnit.MILLISECONDS.toMicros(timeoutMillis))) {
                    checkpointMillis.add(nowMillis);
                    recordProgress(newLagMicros, nowMillis);
                }
            }
        }

        boolean hasOvertaken(ReplicaProgress other, long timeoutMillis) {
            return checkpointMillis.size() == PEER_CHECKPOINT_COUNT
                    && checkpointMillis.element() > other.progressMillis
                    && Iterables.getLast(checkpointMillis) - other.progressMillis >= timeoutMillis;
        }

        private void recordProgress(long newLagMicros, long nowMillis) {
            lagMicros = newLagMicros;
            progressMillis = nowMillis;
            isStalled = false;
        }
    }
}
