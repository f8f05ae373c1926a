package dev.tidemark.log.raft;

import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import java.util.Map;

/**
 * A replica's answer to a probe.
 *
 * @param roundTripMicrosByPeer the mean round trip of its own probes in the last window
 * @param lastIndex its last durable entry
 * @param transferredTerm the term whose leadership it has recently given up for being slow, or 0
 */
record LatencyReport(Map<NodeAddress, Long> roundTripMicrosByPeer, long lastIndex, long transferredTerm) {
    static final Endpoint<Empty, LatencyReport> ENDPOINT =
            Endpoint.of("log.probeLatency", Lane.CONTROL, Empty.class, LatencyReport.class);
}
