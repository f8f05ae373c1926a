package dev.tidemark.gateway.read;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.gateway.cluster.Platform;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Chooses replicas by what recent calls showed, and says when a call is slow enough to hedge. Any thread may call any method. */
public final class ReplicaChooser {
    static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long BRIEF_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MIN_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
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

    private volatile GatewayRank gatewayRank = new GatewayRank(-1, -1);

    /** {@code index} is this node's among the gateways, or -1 if it prefers no replica. */
    private record GatewayRank(long topologyVersion, int index) {}

    public ReplicaChooser(int localNodeId, Platform platform) {
        this.platform = platform;
        this.localNodeId = localNodeId;
    }

    /**
     * Returns the best of {@code replicas} that is not in {@code excludedNodeIds}, or -1. Calls with the same {@code
     * rotation} agree among partitions that have the same replicas, so that one request can cover them. A selective
     * read prefers the local replica, and then this gateway's own choice among the replicas, if it has one.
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
            score -= isSuspected(nodeId) ? 1L << 34 : 0;
            if (score > bestScore && !excludedNodeIds.contains(nodeId)) {
                bestScore = score;
                bestNodeId = nodeId;
            }
        }
        return bestNodeId;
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

    /** Returns a latency that few recent selective reads have exceeded. */
    public long getSlowLatencyNanos() {
        return slowLatencyNanos;
    }

    private int findPreferredReplica(Topology topology, List<Integer> replicas) {
        if (replicas.contains(localNodeId)) {
            return localNodeId;
        }
        GatewayRank rank = gatewayRank;
        if (rank.topologyVersion() != topology.version()) {
            rank = computeGatewayRank(topology);
            gatewayRank = rank;
        }
        if (rank.index() < 0 || replicas.isEmpty()) {
            return -1;
        }
        int[] nodeIds = Ints.toArray(replicas);
        Arrays.sort(nodeIds);
        return nodeIds[rank.index() % nodeIds.length];
    }

    private GatewayRank computeGatewayRank(Topology topology) {
        List<Topology.Node> gateways = topology.listNodes(Topology.Role.GATEWAY);
        long hostCount = topology.countHosts(Topology.Role.GATEWAY);
        return new GatewayRank(
                topology.version(),
                hostCount < MIN_GATEWAY_HOST_COUNT
                        ? -1
                        : Iterables.indexOf(gateways, node -> node.id() == localNodeId));
    }

    private boolean isSuspected(int nodeId) {
        return nextProbeNanos.containsKey(nodeId);
    }
}
