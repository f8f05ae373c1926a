package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.InMemoryNetwork;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class OverrideFenceTest {
    private static final NodeAddress WORKER = new NodeAddress("worker", 1);
    private static final Endpoint<Empty, Empty> READ = Endpoint.of("read", Lane.BULK, Empty.class, Empty.class);

    @Test
    void workerConfirmsEachOverrideOnceBeforeItIsRead() {
        List<String> calls = new CopyOnWriteArrayList<>();
        AtomicLong overrideTerm = new AtomicLong();
        try (InMemoryNetwork network = new InMemoryNetwork()) {
            Transport worker = network.startNode(WORKER);
            worker.register(READ, request -> {
                calls.add("read");
                return CompletableFuture.completedFuture(request);
            });
            worker.register(WorkerProtocol.REQUIRE_OVERRIDE, request -> {
                calls.add("term " + request.overrideTerm());
                return calls.size() == 2
                        ? CompletableFuture.failedFuture(new IllegalStateException("the first confirmation fails"))
                        : CompletableFuture.completedFuture(Empty.INSTANCE);
            });
            Transport fence = new OverrideFence(network.startNode(new NodeAddress("gateway", 1)), overrideTerm::get);

            for (long term : List.of(0L, 5L, 5L, 5L, 6L)) {
                overrideTerm.set(term);
                assertThat(fence.call(WORKER, READ, Empty.INSTANCE, 30_000).exceptionally(_ -> Empty.INSTANCE))
                        .succeedsWithin(Duration.ofSeconds(30));
            }
        }
        assertThat(calls).containsExactly("read", "term 5", "term 5", "read", "read", "term 6", "read");
    }
}
