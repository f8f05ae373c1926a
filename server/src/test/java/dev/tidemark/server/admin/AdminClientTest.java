package dev.tidemark.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.server.config.TestSettings;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NettyTransport;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.UnusedPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminClientTest {
    private static final Endpoint<Long, Long> ECHO = Endpoint.of("echo", Lane.INTERACTIVE, Long.class, Long.class);

    @Test
    void firstQueryOfEachEndpointOutlastsOneTimeout(@TempDir Path directory) throws IOException {
        NodeConfig config = NodeConfig.parse(TestSettings.create(directory));
        NodeAddress address = new NodeAddress("127.0.0.1", UnusedPorts.allocateRange(1));
        AtomicInteger callCount = new AtomicInteger();
        try (NettyTransport node = config.createTransport(address, 1);
                AdminClient client = new AdminClient(() -> config)) {
            node.listen(address.host());
            node.register(
                    ECHO,
                    value -> callCount.incrementAndGet() == 2
                            ? new CompletableFuture<>()
                            : CompletableFuture.completedFuture(value));
            Endpoint<Long, Long> otherEndpoint = Endpoint.of("other", Lane.INTERACTIVE, Long.class, Long.class);
            node.register(otherEndpoint, CompletableFuture::completedFuture);
            client.queryNodes(List.of(address), otherEndpoint, 0L);
            // This loads the code, so that only the call that gets no response times out.
            client.callNode(address, ECHO, 0L);

            assertThat(client.queryNodes(List.of(address), ECHO, 7L)).isEqualTo(Map.of(address, 7L));
        }
    }
}
