package dev.tidemark.log.feed;

import static dev.tidemark.core.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Bytes;
import dev.tidemark.log.LogEntry;
import dev.tidemark.log.store.ReplicaStore;
import dev.tidemark.log.store.StoredEntry;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.NettyTransport;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.ResponseBudget;
import dev.tidemark.transport.TestPorts;
import dev.tidemark.transport.Transport;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class FeedServerTest {
    private static final int ENTRY_MEGABYTES = 4;
    private static final int POLL_COUNT = 40;
    private static final long TIMEOUT_MILLIS = 120_000;

    /** The first response blocks the caller's I/O thread, so the others stay on the replica until it has answered every poll. */
    @Test
    @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void responsesThatACallerDoesNotReadAreBounded(@TempDir Path directory) throws Exception {
        NodeAddress address = TestPorts.allocateAddress();
        AtomicInteger answerCount = new AtomicInteger();
        try (NettyTransport replica = NettyTransport.start(address);
                NettyTransport caller = NettyTransport.start(TestPorts.allocateAddress());
                ReplicaStore store = new ReplicaStore(directory, address, 1 << 20);
                FeedServer server = new FeedServer(
                        new CountingTransport(replica, answerCount), store.getLog(), 64 << 20, () -> address)) {
            CompletableFuture<Void> resumption = new CompletableFuture<>();
            FeedRequest request = new FeedRequest(0, 0, Bytes.wrap(new byte[] {1}), 0);
            List<CompletableFuture<Boolean>> deliveries = Stream.generate(
                            () -> caller.call(address, FeedRequest.ENDPOINT, request, TIMEOUT_MILLIS)
                                    .handle((_, failure) -> {
                                        resumption.join();
                                        return failure == null;
                                    }))
                    .limit(POLL_COUNT)
                    .toList();
            try {
                LogEntry.Section section = new LogEntry.Section(0, Bytes.wrap(new byte[ENTRY_MEGABYTES << 20]));
                byte[] payload = EntryFormat.encodeEntry(new LogEntry(0, 1, Bytes.EMPTY, List.of(section)));
                server.addEntry(new StoredEntry(1, 1, false, payload), 1, 0);
                server.releasePolls();
                waitUntil("every poll is answered", () -> answerCount.get() == POLL_COUNT);
            } finally {
                resumption.complete(null);
            }

            // Beside the budget of 64 MiB, each of 4 readers may add a response, and the connection buffers a few.
            assertThat(deliveries.stream().filter(CompletableFuture::join).count() * ENTRY_MEGABYTES)
                    .as("megabytes that the replica has kept")
                    .isBetween(64L, 120L);
        }
    }

    /** Counts the completed calls of its handlers. */
    private record CountingTransport(Transport delegate, AtomicInteger answerCount) implements Transport {
        @Override
        public NodeAddress getLocalAddress() {
            return delegate.getLocalAddress();
        }

        @Override
        public <Q, R> CompletableFuture<R> call(
                NodeAddress target, Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
            return delegate.call(target, endpoint, request, timeoutMillis);
        }

        @Override
        public <Q, R> void register(Endpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> handler) {
            delegate.register(endpoint, countAnswers(handler));
        }

        @Override
        public <Q, R> void register(
                Endpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> handler, ResponseBudget<R> budget) {
            delegate.register(endpoint, countAnswers(handler), budget);
        }

        private <Q, R> Function<Q, CompletableFuture<R>> countAnswers(Function<Q, CompletableFuture<R>> handler) {
            return request -> handler.apply(request).whenComplete((_, _) -> answerCount.incrementAndGet());
        }
    }
}
