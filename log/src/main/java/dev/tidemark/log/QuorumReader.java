package dev.tidemark.log;

import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Reads the leader's state in one round trip, by asking the followers for their terms at the same time. No clock decides
 * whether the result is current. Any thread may call this, and it does not block.
 *
 * <p>The leader confirms its term itself if the followers do not, and if it is on this host, where its shared rounds cost less.
 */
final class QuorumReader {
    private static final long REPORT_TIMEOUT_MILLIS = 250;

    /** For this long after a failed confirmation, reads do not wait for followers that may be unreachable from here. */
    private static final long FALLBACK_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Transport transport;
    private final Supplier<List<NodeAddress>> replicas;
    private final LeaderClient client;
    private volatile long fallbackEndNanos = System.nanoTime();

    QuorumReader(Transport transport, Supplier<List<NodeAddress>> replicas, LeaderClient client) {
        this.transport = transport;
        this.replicas = replicas;
        this.client = client;
    }

    <Q, R> CompletableFuture<R> readState(LeaderRead<Q, R> read, Q request, long timeoutMillis) {
        NodeAddress leader = client.findLeader();
        if (leader == null
                || leader.sharesHost(transport.getLocalAddress())
                || System.nanoTime() - fallbackEndNanos < 0) {
            return client.call(read.confirmed(), request, timeoutMillis);
        }
        Map<NodeAddress, CompletableFuture<TermReport>> reports = TermReport.requestReports(
                transport,
                replicas.get().stream()
                        .filter(replica -> !replica.equals(leader))
                        .toList(),
                REPORT_TIMEOUT_MILLIS);
        return client.call(read.unconfirmed(), request, timeoutMillis)
                .thenCompose(response -> response.leadership()
                        .awaitConfirmation(reports)
                        .thenCompose(isConfirmed -> {
                            if (isConfirmed) {
                                return CompletableFuture.completedFuture(response.value());
                            }
                            fallbackEndNanos = System.nanoTime() + FALLBACK_NANOS;
                            return client.call(read.confirmed(), request, timeoutMillis);
                        }));
    }
}
