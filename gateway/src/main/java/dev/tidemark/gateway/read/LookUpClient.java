package dev.tidemark.gateway.read;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.LookUpProtocol;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUp;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUpBatch;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUpResults;
import dev.tidemark.commit.protocol.LookUpTarget;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.gateway.cluster.Platform;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import dev.tidemark.transport.loop.CarrierLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Routes the look-ups of one gateway, and combines the concurrent ones into one call for each worker. Any thread may use it.
 *
 * <p>Usually those of one turn of an event loop share a call. With many groups of workers on other hosts, the packets would
 * grow with the square of the cluster's size. All loops then share one {@link LookUpOutbox}, which is paced by the round trip.
 * Such a cluster nearly always has some slow worker, so a {@link LagDetector} then follows the calls.
 */
public final class LookUpClient {
    private static final int MIN_PACED_GROUP_COUNT = 4;

    /** A paced outbox sends to all groups together about this many packets per round trip. */
    private static final int PACKETS_PER_ROUND_TRIP = 8;

    private static final long MAX_SEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Each response that is slower than the estimate of the round trip raises it by this fraction. */
    private static final int ROUND_TRIP_INCREASE_DIVISOR = 256;

    /** After a worker has declined a look-up, this many reads of its keyspace make no attempt. */
    private static final int SKIPPED_READ_COUNT = 32;

    private static final int KEYSPACE_SLOT_COUNT = 256;

    private final Transport transport;
    private final Platform platform;
    private final ReplicaChooser chooser;
    private final LagDetector lagDetector = new LagDetector();
    private final Map<CarrierLoop, LookUpOutbox> loopOutboxes = new ConcurrentHashMap<>();
    private final LookUpOutbox pacedOutbox;

    /** By the id of a keyspace. Updated without synchronization, because a lost update only shifts a decision about costs. */
    private final int[] remainingSkipCounts = new int[KEYSPACE_SLOT_COUNT];

    private volatile Routes routes = new Routes(-1, Map.of(), List.of(), List.of(), false);

    /** About the shortest recent response time of a worker on another host. Updated without synchronization. */
    private volatile long roundTripNanos = MAX_SEND_INTERVAL_NANOS;

    /** Some partitions that have the same {@code replicas}, in the form of {@link LookUp#partitions}. */
    record PartitionGroup(Bytes partitions, List<Integer> replicas) {}

    /** What follows from one version of the topology. {@code partitions} has a group of one for each partition. */
    private record Routes(
            long topologyVersion,
            Map<Integer, Destination> workers,
            List<PartitionGroup> groups,
            List<PartitionGroup> partitions,
            boolean isPaced) {}

    /** One worker. */
    static final class Destination {
        final int nodeId;
        final NodeAddress address;
        final boolean isLocal;
        final boolean isOnOtherHost;

        /** That of its last response. It only decides which look-ups share a call. */
        volatile long frontier;

        Destination(Topology.Node node, NodeAddress localAddress) {
            nodeId = node.id();
            address = node.address();
            isLocal = address.equals(localAddress);
            isOnOtherHost = !address.sharesHost(localAddress);
        }
    }

    LookUpClient(Transport transport, Platform platform, ReplicaChooser chooser) {
        this.chooser = chooser;
        this.transport = transport;
        this.platform = platform;
        pacedOutbox = new LookUpOutbox(this, this::getSendIntervalNanos);
    }

    /** Sends the look-ups of {@code target}, or returns null if one of its keyspace has recently been declined. */
    @Nullable
    LookUpCall tryStartCall(WorkerCall.Context context, LookUpTarget target, long timestamp, long maxLagMicros) {
        int slot = getSlot(target);
        if (remainingSkipCounts[slot] > 0) {
            remainingSkipCounts[slot]--;
            return null;
        }
        Topology topology = context.topology().get();
        Routes current = routes;
        if (current.topologyVersion() != topology.version()) {
            current = computeRoutes(topology);
            routes = current;
        }
        CarrierLoop loop = CarrierLoop.findCurrent();
        LookUpCall call = new LookUpCall(
                this, context, topology, current.workers(), target, loop == null ? null : getOutbox(current, loop));
        for (Bytes key : target.condition().keys()) {
            if (target.isByPrimaryKey()) {
                PartitionGroup group =
                        current.partitions().get(Topology.getPartition(key, topology.getPartitionCount()));
                call.addPart(target.createLookUp(key, group.partitions(), timestamp, maxLagMicros), group.replicas());
            } else {
                for (PartitionGroup group : current.groups()) {
                    call.addPart(
                            target.createLookUp(key, group.partitions(), timestamp, maxLagMicros), group.replicas());
                }
            }
        }
        call.sendParts();
        return call;
    }

    void recordDecline(LookUpTarget target) {
        remainingSkipCounts[getSlot(target)] = SKIPPED_READ_COUNT;
    }

    /** Sends one call. {@code listener} gets its response, or null if it has failed, and the time of that. */
    void callWorker(Destination worker, List<LookUp> lookUps, ObjLongConsumer<@Nullable LookUpResults> listener) {
        boolean detectsLag = worker.isOnOtherHost && routes.isPaced();
        long startNanos = worker.isOnOtherHost ? platform.getNanos() : 0;
        boolean mayWait = detectsLag && mayWait(worker, lookUps);
        if (detectsLag) {
            lagDetector.recordCall(worker.nodeId, startNanos);
        }
        transport
                .call(
                        worker.address,
                        LookUpProtocol.LOOK_UP,
                        new LookUpBatch(lookUps),
                        WorkerProtocol.READ_TIMEOUT_MILLIS)
                .whenComplete((response, _) -> {
                    long endNanos = platform.getNanos();
                    if (response != null) {
                        worker.frontier = response.frontier();
                        if (worker.isOnOtherHost) {
                            recordRoundTrip(endNanos - startNanos);
                        }
                        if (detectsLag) {
                            lagDetector.recordResponse(worker.nodeId, response.frontier(), endNanos);
                            lagDetector.recordLatency(worker.nodeId, endNanos - startNanos, mayWait, endNanos);
                        }
                    }
                    listener.accept(response, endNanos);
                });
    }

    /** The paced outbox calls this after each send. */
    void updateLaggingWorkers() {
        Routes current = routes;
        List<Integer> probedNodeIds = new ArrayList<>();
        chooser.setLaggingWorkers(lagDetector.findLaggingWorkers(
                Lists.transform(current.groups(), PartitionGroup::replicas), platform.getNanos(), probedNodeIds::add));
        for (int nodeId : probedNodeIds) {
            if (current.workers().get(nodeId) instanceof Destination worker && worker.isOnOtherHost) {
                callWorker(worker, List.of(), (_, _) -> {});
            }
        }
    }

    private static boolean mayWait(Destination worker, List<LookUp> lookUps) {
        return Iterables.any(lookUps, lookUp -> lookUp.getMinTimestamp() > worker.frontier);
    }

    private void recordRoundTrip(long nanos) {
        long estimate = roundTripNanos;
        roundTripNanos = Math.min(nanos, estimate + estimate / ROUND_TRIP_INCREASE_DIVISOR + 1);
    }

    Platform getPlatform() {
        return platform;
    }

    private LookUpOutbox getOutbox(Routes current, CarrierLoop loop) {
        if (current.isPaced()) {
            return pacedOutbox;
        }
        LookUpOutbox outbox = loopOutboxes.get(loop);
        return outbox != null ? outbox : loopOutboxes.computeIfAbsent(loop, _ -> new LookUpOutbox(this, () -> 0));
    }

    private long getSendIntervalNanos() {
        return Math.min(
                MAX_SEND_INTERVAL_NANOS, roundTripNanos * routes.groups().size() / PACKETS_PER_ROUND_TRIP);
    }

    private Routes computeRoutes(Topology topology) {
        Map<Integer, Destination> workers = new HashMap<>();
        Map<Set<Integer>, List<Integer>> partitionsByReplicas = new LinkedHashMap<>();
        List<PartitionGroup> partitions = new ArrayList<>();
        for (int partition = 0; partition < topology.getPartitionCount(); partition++) {
            List<Integer> replicas = topology.replicas().get(partition);
            for (int nodeId : replicas) {
                workers.computeIfAbsent(
                        nodeId, _ -> new Destination(topology.getNode(nodeId), transport.getLocalAddress()));
            }
            partitionsByReplicas
                    .computeIfAbsent(Set.copyOf(replicas), _ -> new ArrayList<>())
                    .add(partition);
            partitions.add(new PartitionGroup(LookUp.encodePartitions(List.of(partition)), replicas));
        }
        List<PartitionGroup> groups = partitionsByReplicas.values().stream()
                .map(members -> new PartitionGroup(
                        LookUp.encodePartitions(members),
                        Objects.requireNonNull(topology.replicas().get(members.getFirst()))))
                .toList();
        // A move divides a group for a while, so the workers are counted.
        int replicaCount =
                partitions.isEmpty() ? 1 : partitions.getFirst().replicas().size();
        long remoteCount =
                workers.values().stream().filter(worker -> worker.isOnOtherHost).count();
        return new Routes(
                topology.version(),
                workers,
                groups,
                partitions,
                remoteCount > (long) (MIN_PACED_GROUP_COUNT - 1) * replicaCount);
    }

    private static int getSlot(LookUpTarget target) {
        return target.keyspaceId() & (KEYSPACE_SLOT_COUNT - 1);
    }
}
