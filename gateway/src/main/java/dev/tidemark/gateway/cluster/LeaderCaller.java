package dev.tidemark.gateway.cluster;

import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.log.LeaderClient;
import dev.tidemark.log.LeaderRead;
import dev.tidemark.transport.Endpoint;
import java.util.concurrent.CompletableFuture;

/** Makes one call to the log leader, as {@link LeaderClient#call} does. */
public interface LeaderCaller {
    <Q, R> CompletableFuture<R> call(Endpoint<Q, R> endpoint, Q request, long timeoutMillis);

    default <Q, R> CompletableFuture<R> readState(LeaderRead<Q, R> read, Q request, long timeoutMillis) {
        return call(read.confirmed(), request, timeoutMillis);
    }

    /** Sends {@code request} to {@code endpoint}, which is {@link SequencerProtocol#SUBMIT} on any lane. */
    default CompletableFuture<SequencerResponse> submitRequest(
            Endpoint<SequencerRequest, SequencerResponse> endpoint, SequencerRequest request, long timeoutMillis) {
        return call(endpoint, request, timeoutMillis);
    }

    /** Returns whether the leader is known to run on this host. Only speed depends on it. */
    default boolean isLeaderOnThisHost() {
        return false;
    }

    static LeaderCaller of(LeaderClient client) {
        return new LeaderCaller() {
            @Override
            public <Q, R> CompletableFuture<R> call(Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
                return client.call(endpoint, request, timeoutMillis);
            }

            @Override
            public CompletableFuture<SequencerResponse> submitRequest(
                    Endpoint<SequencerRequest, SequencerResponse> endpoint,
                    SequencerRequest request,
                    long timeoutMillis) {
                return client.call(
                        SequencerProtocol.SUBMIT_FROM_GATEWAY.withLane(endpoint.lane()),
                        new SequencerProtocol.GatewayRequest(client.getFirstTerm(), request),
                        timeoutMillis);
            }

            @Override
            public <Q, R> CompletableFuture<R> readState(LeaderRead<Q, R> read, Q request, long timeoutMillis) {
                return client.readState(read, request, timeoutMillis);
            }

            @Override
            public boolean isLeaderOnThisHost() {
                return client.isLeaderOnThisHost();
            }
        };
    }
}
