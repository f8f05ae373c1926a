package dev.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.transport.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class PortProbeTest {
    private static final InetAddress HOST = InetAddress.getLoopbackAddress();

    /** The first probes fill the accept queue, and the others time out as those of an unreachable host do. */
    @Test
    void timeoutIsNoRefusal() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, HOST)) {
            NodeAddress address = new NodeAddress(HOST.getHostAddress(), listener.getLocalPort());
            for (int probeCount = 0; probeCount < 5; probeCount++) {
                assertThat(PortProbe.isRefused(address, 100)).isFalse();
            }
        }
    }

    @Test
    void portWithoutListenerIsRefused() throws IOException {
        try (Socket reservation = new Socket()) {
            reservation.bind(new InetSocketAddress(HOST, 0));
            assertThat(PortProbe.isRefused(new NodeAddress(HOST.getHostAddress(), reservation.getLocalPort()), 60_000))
                    .isTrue();
        }
    }
}
