package dev.tidemark.transport;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a node connects to its peers.
 *
 * @param clusterName nodes with different names refuse each other
 * @param routes for a peer behind a tunnel or proxy, the address to connect to instead of its own
 */
public record PeerOptions(String clusterName, @Nullable MutualTls tls, Map<NodeAddress, NodeAddress> routes) {
    /** Direct connections without TLS. */
    public static final PeerOptions PLAINTEXT = new PeerOptions("", null, Map.of());
}
