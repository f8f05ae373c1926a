package dev.tidemark.gateway.read;

import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Tells each worker of the last override before it reads from it. A worker that was paused or cut off during the override may have lost entries
 * with the timestamps that are now in use. One that restarts needs no new call, because the log verifies its checkpoints before it serves.
 */
final class OverrideFence implements Transport {
    private final Transport transport;
    private final LongSupplier overrideTerm;
    private final Map<NodeAddress, Long> confirmedTermsByWorker = new ConcurrentHashMap<>();

    OverrideFence(Transport transport, LongSupplier overrideTerm) {
        this.transport = transport;
        this.overrideTerm = overrideTerm;
    }

    @Override
    public NodeAddress getLocalAddress() {
        return transport.getLocalAddress();
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
            NodeAddress worker, Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
        long term = overrideTerm.getAsLong();
        if (term == 0 || confirmedTermsByWorker.getOrDefault(worker, 0L) >= term) {
            return transport.call(worker, endpoint, request, timeoutMillis);
        }
        return transport
                .call(worker, WorkerProtocol.REQUIRE_OVERRIDE, new WorkerProtocol.RequireOverride(term), timeoutMillis)
                .thenCompose(_ -> {
                    confirmedTermsByWorker.merge(worker, term, Math::max);
                    return transport.call(worker, endpoint, request, timeoutMillis);
                });
    }

    @Override
    public <Q, R> void register(Endpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> handler) {
        transport.register(endpoint, handler);
    }
}
