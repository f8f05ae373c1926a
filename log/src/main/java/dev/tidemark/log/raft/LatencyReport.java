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
 * @param hasRecentTransfer whether it has recently given up the leadership for being slow
 */
record LatencyReport(Map<NodeAddress, Long> roundTripMicrosByPeer, long lastIndex, boolean hasRecentTransfer) {
    static final Endpoint<Empty, LatencyReport> ENDPOINT =
            Endpoint.of("log.probeLatency", Lane.CONTROL, Empty.class, LatencyReport.class);
}
