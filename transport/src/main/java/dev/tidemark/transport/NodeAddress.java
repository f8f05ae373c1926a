package dev.tidemark.transport;

/** The host and port on which a node accepts RPCs. */
public record NodeAddress(String host, int port) {
    /** Returns whether packets to {@code other} stay on this machine, judged by the host names. Only speed depends on it. */
    public boolean sharesHost(NodeAddress other) {
        return host.equals(other.host);
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
