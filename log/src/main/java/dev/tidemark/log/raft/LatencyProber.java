package dev.tidemark.log.raft;

import com.google.common.collect.Maps;
import dev.tidemark.log.LargeProbe;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Measures the round trips to the other members. A probe does not wait for the previous one, so the mean weighs a stall by its
 * duration, as commits do. Any thread may call this.
 */
final class LatencyProber {
    /** Also the round trip of a probe that fails. */
    static final long TIMEOUT_MICROS = TimeUnit.MILLISECONDS.toMicros(RaftNodeOptions.ELECTION_TIMEOUT_MILLIS);

    private final Transport transport;
    /** The peers whose last large probe has failed, as if large packets were dropped in either direction. */
    private final Set<NodeAddress> lossyPeers = ConcurrentHashMap.newKeySet();

    private final Map<NodeAddress, LongSummaryStatistics> samplesByPeer = new HashMap<>();
    private final Map<NodeAddress, LatencyReport> reportsByPeer = new HashMap<>();
    private final Map<NodeAddress, Long> lastIndexesByPeer = new ConcurrentHashMap<>();
    private volatile Set<NodeAddress> silentPeers = Set.of();
    private volatile Map<NodeAddress, Long> roundTripMicrosByPeer = Map.of();

    LatencyProber(Transport transport) {
        this.transport = transport;
    }

    /** Returns the means of the last window. */
    Map<NodeAddress, Long> getRoundTrips() {
        return roundTripMicrosByPeer;
    }

    boolean isSilent(NodeAddress peer) {
        return silentPeers.contains(peer);
    }

    boolean losesLargePackets(NodeAddress peer) {
        return lossyPeers.contains(peer) && !isSilent(peer);
    }

    long getLastIndex(NodeAddress peer) {
        return lastIndexesByPeer.getOrDefault(peer, 0L);
    }

    void sendProbes(List<NodeAddress> members) {
        for (NodeAddress peer : members) {
            if (!peer.equals(transport.getLocalAddress())) {
                sendProbe(peer);
            }
        }
    }

    /** A peer counts as unreachable from the failure of this probe until the next one succeeds, or {@code peers} omits it. */
    void sendLargeProbes(List<NodeAddress> peers) {
        lossyPeers.retainAll(peers);
        for (NodeAddress peer : peers) {
            transport
                    .call(peer, LargeProbe.ENDPOINT, LargeProbe.PAYLOAD, LargeProbe.TIMEOUT_MILLIS)
                    .whenComplete((_, failure) -> {
                        if (failure == null) {
                            lossyPeers.remove(peer);
                        } else {
                            lossyPeers.add(peer);
                        }
                    });
        }
    }

    /** Returns the last report of each peer that has answered in the window. */
    synchronized Map<NodeAddress, LatencyReport> finishWindow() {
        Map<NodeAddress, Long> means = new HashMap<>();
        samplesByPeer.forEach((peer, samples) -> means.put(peer, Math.round(samples.getAverage())));
        silentPeers = Set.copyOf(
                Maps.filterValues(means, mean -> mean >= TIMEOUT_MICROS).keySet());
        lossyPeers.forEach(peer -> means.put(peer, TIMEOUT_MICROS));
        roundTripMicrosByPeer = means;
        Map<NodeAddress, LatencyReport> reports = new HashMap<>(reportsByPeer);
        samplesByPeer.clear();
        reportsByPeer.clear();
        return reports;
    }

    private void sendProbe(NodeAddress peer) {
        long startNanos = System.nanoTime();
        transport
                .call(peer, LatencyReport.ENDPOINT, Empty.INSTANCE, RaftNodeOptions.ELECTION_TIMEOUT_MILLIS)
                .whenComplete((report, failure) -> {
                    long elapsedMicros = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos);
                    synchronized (this) {
                        samplesByPeer
                                .computeIfAbsent(peer, _ -> new LongSummaryStatistics())
                                .accept(failure == null ? Math.min(elapsedMicros, TIMEOUT_MICROS) : TIMEOUT_MICROS);
                        if (failure == null) {
                            reportsByPeer.put(peer, report);
                            lastIndexesByPeer.put(peer, report.lastIndex());
                        }
                    }
                });
    }
}
