package dev.tidemark.transport;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends and serves RPCs for one node. Any thread may call any method.
 *
 * <p>Handlers and the continuations of returned futures run on I/O threads and must not block. Requests that one thread
 * sends to one peer on one lane reach their handlers in order, unless the connection is lost between them. Messages are
 * immutable, because a call to the local node passes them by reference.
 */
public interface Transport {
    NodeAddress getLocalAddress();

    /**
     * Calls {@code endpoint} on {@code target} once. The future fails with the handler's {@link
     * dev.tidemark.core.SqlException}, or otherwise with a {@link TransportException}, within {@code timeoutMillis}.
     */
    <Q, R> CompletableFuture<R> call(NodeAddress target, Endpoint<Q, R> endpoint, Q request, long timeoutMillis);

    <Q, R> void register(Endpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> handler);

    /** Like {@link #register(Endpoint, Function)}. A transport that queues responses counts them in {@code budget}. */
    default <Q, R> void register(
            Endpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> handler, ResponseBudget<R> budget) {
        register(endpoint, handler);
    }
}
