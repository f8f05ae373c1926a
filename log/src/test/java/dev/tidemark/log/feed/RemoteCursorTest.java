package dev.tidemark.log.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.log.LogFeed;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RemoteCursorTest {
    private static final NodeAddress REPLICA = new NodeAddress("replica", 1);

    private record PendingCall(Endpoint<?, ?> endpoint, CompletableFuture<Object> response) {}

    @Test
    @Timeout(60)
    void repeatsAPollOnlyAfterAPingHasOvertakenIt() throws InterruptedException {
        SilentTransport transport = new SilentTransport();
        try (LogFeed.Cursor _ = new RemoteLogFeed(transport, () -> List.of(REPLICA), 0).openCursor(0, 0, Set.of(0))) {
            assertThat(transport.calls.take().endpoint()).isEqualTo(FeedRequest.ENDPOINT);
            assertThat(transport.calls.take().endpoint()).isEqualTo(FeedRequest.PING);
            PendingCall secondPing = transport.calls.take();
            assertThat(secondPing.endpoint()).isEqualTo(FeedRequest.PING);

            secondPing.response().complete(Empty.INSTANCE);

            Endpoint<?, ?> next;
            do {
                next = transport.calls.take().endpoint();
            } while (next.equals(FeedRequest.PING));
            assertThat(next).isEqualTo(FeedRequest.ENDPOINT);
        }
    }

    /** A link on which no response arrives by itself. */
    private static final class SilentTransport implements Transport {
        final BlockingQueue<PendingCall> calls = new LinkedBlockingQueue<>();

        @Override
        public NodeAddress getLocalAddress() {
            return new NodeAddress("worker", 1);
        }

        @Override
        @SuppressWarnings("unchecked")
        public <Q, R> CompletableFuture<R> call(
                NodeAddress target, Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
            CompletableFuture<Object> response = new CompletableFuture<>();
            calls.add(new PendingCall(endpoint, response));
            return (CompletableFuture<R>) response;
        }

        @Override
        public <Q, R> void register(Endpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> handler) {
            throw new UnsupportedOperationException();
        }
    }
}
