package dev.tidemark.transport;

/** The host and port on which a node accepts RPCs. */
public record NodeAddress(String host, int port) {
    @Override
    public String toString() {
        return host + ":" + port;
    }
}
