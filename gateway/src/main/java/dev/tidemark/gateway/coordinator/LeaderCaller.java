package dev.tidemark.gateway.coordinator;

import dev.tidemark.transport.Endpoint;
import java.util.concurrent.CompletableFuture;

/** Makes one call to the log leader, as {@link dev.tidemark.log.LeaderClient#call} does. */
interface LeaderCaller {
    <Q, R> CompletableFuture<R> call(Endpoint<Q, R> endpoint, Q request, long timeoutMillis);
}
