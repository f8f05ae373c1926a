package dev.tidemark.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class InMemoryNetworkTest {
    private static final Endpoint<Long, Long> ADD = Endpoint.of("add", Lane.INTERACTIVE, Long.class, Long.class);
    private static final NodeAddress CLIENT = new NodeAddress("client", 1);
    private static final NodeAddress SERVER = new NodeAddress("server", 1);

    @Test
    void dropsMessagesInTheBlockedDirectionOnly() {
        try (InMemoryNetwork network = new InMemoryNetwork()) {
            Transport client = network.startNode(CLIENT);
            AtomicLong sum = new AtomicLong();
            network.startNode(SERVER).register(ADD, value -> CompletableFuture.completedFuture(sum.addAndGet(value)));
            network.isolateNode(SERVER);
            assertThatThrownBy(client.call(SERVER, ADD, 1L, 20)::join).hasMessageContaining("no response");
            network.healPartitions();
            assertThat(client.call(SERVER, ADD, 10L, 10_000).join()).isEqualTo(10);
            network.blockLink(SERVER, CLIENT);
            assertThatThrownBy(client.call(SERVER, ADD, 100L, 200)::join).hasMessageContaining("no response");
            network.healPartitions();
            assertThat(client.call(SERVER, ADD, 0L, 10_000).join()).isEqualTo(110);
            network.stopNode(SERVER);
            assertThatThrownBy(client.call(SERVER, ADD, 0L, 10_000)::join).hasMessageContaining("cannot connect");
        }
    }
}
