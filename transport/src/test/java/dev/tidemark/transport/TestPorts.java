package dev.tidemark.transport;

/** Addresses for tests that open real sockets. */
public final class TestPorts {
    private TestPorts() {}

    public static NodeAddress allocateAddress() {
        return new NodeAddress("127.0.0.1", UnusedPorts.allocateRange(1));
    }
}
