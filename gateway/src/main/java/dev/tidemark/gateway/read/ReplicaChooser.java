package dev.tidemark.gateway.read;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.gateway.cluster.Platform;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Chooses replicas by what recent calls showed, and says when a call is slow enough to hedge. Any thread may call any method. */
public final class ReplicaChooser {
    static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long BRIEF_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MIN_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
    private static final long MIN_LOOK_UP_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int HEDGE_LATENCY_FACTOR = 4;
    private static final int SMOOTHING_FACTOR = 64;

    /** The estimate of a slow read is in balance when one read in 32 exceeds it, which is about the 97th percentile. */
    private static final int SLOW_INCREASE_DIVISOR = 16;

    private static final int SLOW_DECREASE_DIVISOR = 32 * SLOW_INCREASE_DIVISOR;

    /**
     * With gateways on this many hosts, each sends its selective reads to one replica of a group, so that they share packets.
     * Fewer gateways would load the replicas unevenly.
     */
    private static final int MIN_GATEWAY_HOST_COUNT = 6;

    private final int localNodeId;
    private final Platform platform;

    /** The suspected nodes, each with the time of its next probe. */
    private final Map<Integer, Long> nextProbeNanos = new ConcurrentHashMap<>();
    /** Updated without synchronization, because a lost sample does not matter. */
    private volatile long averageLatencyNanos;

    private volatile long slowLatencyNanos;
    private volatile IntSet laggingNodeIds = IntSet.of();
    private volatile long laggingEndNanos;

    private volatile Location location = new Location(-1, IntSet.of(), -1);

    /**
     * @param nearNodeIds the workers to prefer because they are in this node's zone
     * @param gatewayIndex this node's index among the gateways, or -1 if that selects no replica
     */
    private record Location(long topologyVersion, IntSet nearNodeIds, int gatewayIndex) {}

    public ReplicaChooser(int localNodeId, Platform platform) {
        this.platform = platform;
        this.localNodeId = localNodeId;
    }

    /**
     * Returns the best of {@code replicas} that is not in {@code excludedNodeIds}, or -1. Calls with the same {@code
     * rotation} agree among partitions that have the same replicas, so that one request can cover them. A selective
     * read prefers the local replica, then the one in this zone, and then this gateway's own choice, if it has one.
     */
    int chooseReplica(
            Topology topology,
            List<Integer> replicas,
            Set<Integer> excludedNodeIds,
            int rotation,
            boolean isSelective) {
        int preferredNodeId = isSelective ? findPreferredReplica(topology, replicas) : -1;
        int bestNodeId = -1;
        long bestScore = Long.MIN_VALUE;
        for (int nodeId : replicas) {
            long score = Integer.toUnsignedLong(HashCommon.murmurHash3(rotation * 31 + nodeId));
            score += nodeId == preferredNodeId ? 1L << 32 : 0;
            score -= isSelective && isLagging(nodeId) ? 1L << 33 : 0;
            score -= isSuspected(nodeId) ? 1L << 34 : 0;
            if (score > bestScore && !excludedNodeIds.contains(nodeId)) {
                bestScore = score;
                bestNodeId = nodeId;
            }
        }
        return bestNodeId;
    }

    /** Makes selective reads avoid {@code nodeIds}, until the next call and at most for {@link #PROBE_INTERVAL_NANOS}. */
    void setLaggingWorkers(IntSet nodeIds) {
        laggingEndNanos = platform.getNanos() + PROBE_INTERVAL_NANOS;
        laggingNodeIds = nodeIds;
    }

    private boolean isLagging(int nodeId) {
        return laggingNodeIds.contains(nodeId) && platform.getNanos() - laggingEndNanos < 0;
    }

    boolean hasLocalReplica(Topology topology, int partition) {
        return topology.replicas().get(partition).contains(localNodeId);
    }

    /** Avoids {@code nodeId} until it answers in time, because it failed or was slower than another replica. */
    void markSuspect(int nodeId) {
        nextProbeNanos.putIfAbsent(nodeId, platform.getNanos() + PROBE_INTERVAL_NANOS);
    }

    /** Returns {@code call}, or a completed future if {@code nodeId} is suspected and so not worth waiting for. */
    public CompletableFuture<?> skipIfSuspected(int nodeId, CompletableFuture<?> call) {
        return isSuspected(nodeId) ? CompletableFuture.completedFuture(nodeId) : call;
    }

    /** Returns whether the caller should send {@code nodeId} a copy of a request, which is so once per probe interval. */
    boolean claimProbe(int nodeId) {
        Long dueNanos = nextProbeNanos.get(nodeId);
        if (dueNanos == null) {
            return false;
        }
        long nowNanos = platform.getNanos();
        return nowNanos - dueNanos >= 0 && nextProbeNanos.replace(nodeId, dueNanos, nowNanos + PROBE_INTERVAL_NANOS);
    }

    /** Notes an answer of {@code nodeId}, even to a probe or after a hedge. If it came in time, the node is used again. */
    void recordAnswer(int nodeId, long latencyNanos, long hedgeDelayNanos) {
        if (latencyNanos < Math.max(BRIEF_DELAY_NANOS, hedgeDelayNanos) && isSuspected(nodeId)) {
            nextProbeNanos.remove(nodeId);
        }
    }

    void recordLatency(long nanos) {
        long slow = Math.max(slowLatencyNanos, averageLatencyNanos);
        slowLatencyNanos = nanos > slow ? slow + slow / SLOW_INCREASE_DIVISOR : slow - slow / SLOW_DECREASE_DIVISOR;
        long average = averageLatencyNanos;
        averageLatencyNanos = average + (nanos - average) / SMOOTHING_FACTOR;
    }

    /** Returns the hedge delay of a selective read. It follows the latency, so that overload does not double the load. */
    long getHedgeDelayNanos() {
        return Math.max(MIN_HEDGE_DELAY_NANOS, HEDGE_LATENCY_FACTOR * averageLatencyNanos);
    }

    /** Returns the hedge delay of a look-up. Repeating one is cheap, so about the slowest 3% are repeated. */
    long getLookUpHedgeDelayNanos() {
        return Math.clamp(slowLatencyNanos, MIN_LOOK_UP_HEDGE_DELAY_NANOS, getHedgeDelayNanos());
    }

    /** Returns a latency that few recent selective reads have exceeded. */
    public long getSlowLatencyNanos() {
        return slowLatencyNanos;
    }

    private int findPreferredReplica(Topology topology, List<Integer> replicas) {
        if (replicas.contains(localNodeId)) {
            return localNodeId;
        }
        Location current = location;
        if (current.topologyVersion() != topology.version()) {
            current = computeLocation(topology);
            location = current;
        }
        int nearCount = 0;
        int nearNodeId = -1;
        for (int nodeId : replicas) {
            if (current.nearNodeIds().contains(nodeId)) {
                nearCount++;
                nearNodeId = nodeId;
            }
        }
        if (nearCount == 1) {
            return nearNodeId;
        }
        if (current.gatewayIndex() < 0 || replicas.isEmpty()) {
            return -1;
        }
        int[] nodeIds = Ints.toArray(replicas);
        Arrays.sort(nodeIds);
        return nodeIds[current.gatewayIndex() % nodeIds.length];
    }

    private Location computeLocation(Topology topology) {
        List<Topology.Node> gateways = topology.listNodes(Topology.Role.GATEWAY);
        List<Topology.Node> workers = topology.listNodes(Topology.Role.WORKER);
        Set<String> gatewayZones = gateways.stream().map(Topology.Node::getZone).collect(Collectors.toSet());
        IntSet nearNodeIds = new IntOpenHashSet();
        // The workers of a zone without gateways would otherwise get no selective reads.
        if (topology.nodes().get(localNodeId) instanceof Topology.Node local
                && workers.stream().allMatch(worker -> gatewayZones.contains(worker.getZone()))) {
            workers.stream()
                    .filter(worker -> worker.getZone().equals(local.getZone()))
                    .forEach(worker -> nearNodeIds.add(worker.id()));
        }
        return new Location(
                topology.version(),
                nearNodeIds,
                topology.countHosts(Topology.Role.GATEWAY) < MIN_GATEWAY_HOST_COUNT
                        ? -1
                        : Iterables.indexOf(gateways, node -> node.id() == localNodeId));
    }

    boolean hasSuspects() {
        return !nextProbeNanos.isEmpty();
    }

    private boolean isSuspected(int nodeId) {
        return hasSuspects() && nextProbeNanos.containsKey(nodeId);
    }
}
