package dev.tidemark.workload.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.workload.fault.ProxyNetwork.Link;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProxyNetworkTest {
    @Test
    void blocksOneDirectionAndDeliversHeldBytesAfterRepair() throws IOException {
        Link link = new Link("1", "2");
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (ProxyNetwork network = new ProxyNetwork();
                ServerSocket listener = new ServerSocket(0, 0, loopback);
                Socket source = new Socket(loopback, network.startProxy(link, 0, listener.getLocalPort()));
                Socket target = listener.accept()) {
            network.blockLinks(List.of(link));
            source.getOutputStream().write(7);
            target.getOutputStream().write(8);
            assertThat(source.getInputStream().read()).isEqualTo(8);
            target.setSoTimeout(200);
            assertThatThrownBy(() -> target.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);

            network.unblockLinks();
            target.setSoTimeout(10_000);
            assertThat(target.getInputStream().read()).isEqualTo(7);
            source.shutdownOutput();
            assertThat(target.getInputStream().read()).isEqualTo(-1);
        }
    }
}
