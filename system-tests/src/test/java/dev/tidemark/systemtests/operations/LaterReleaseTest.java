package dev.tidemark.systemtests.operations;

import dev.tidemark.server.local.LocalNode;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class LaterReleaseTest {
    private static final int PREAMBLE_BYTES = 16;
    private static final int MIN_VERSION_OFFSET = 4;

    @Test
    void emptyNodeStopsIfTheLogReplicasRequireALaterVersion() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            LocalNode node = cluster.getLocalCluster().getNode(1);
            cluster.killNodes(2, 3);
            cluster.wipeNode(1);
            try (ServerSocket _ = startLaterRelease(cluster, 2);
                    ServerSocket _ = startLaterRelease(cluster, 3)) {
                cluster.launchNode(1);

                cluster.waitForLogMessage(1, "install a later release");
                TestCluster.waitUntil("node 1 exits", () -> node.findProcess().isEmpty());
            }
        }
    }

    /** Listens at the RPC port of the stopped node {@code nodeId}, and answers each preamble with one that supports only version 100. */
    private static ServerSocket startLaterRelease(TestCluster cluster, int nodeId) throws IOException {
        int port =
                cluster.getLocalCluster().getNode(nodeId).loadConfig().address().port();
        ServerSocket listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
        Thread.startVirtualThread(() -> {
            while (!listener.isClosed()) {
                try (Socket socket = listener.accept()) {
                    byte[] preamble = new byte[PREAMBLE_BYTES];
                    new DataInputStream(socket.getInputStream()).readFully(preamble);
                    preamble[MIN_VERSION_OFFSET] = 100;
                    preamble[MIN_VERSION_OFFSET + 1] = 100;
                    socket.getOutputStream().write(preamble);
                } catch (IOException _) {
                    // The listener or the peer has closed its socket.
                }
            }
        });
        return listener;
    }
}
