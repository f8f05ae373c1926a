package dev.tidemark.log;

import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Notices that the path between this node and the log leader drops large packets. It then routes the calls of a {@link LeaderClient}
 * through a follower, and reports a fault if that does not help. One thread calls {@link #checkPath}, and any thread may read.
 */
public final class LeaderPathMonitor {
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** One pause of either process fails at most one probe. */
    private static final int MAX_FAILURE_COUNT = 3;

    private final Transport transport;
    private @Nullable Probe probe;
    private int failureCount;
    private volatile @Nullable String faultReason;

    private enum Outcome {
        DIRECT,
        RELAYED,
        LOST
    }

    private record Probe(NodeAddress leader, long startNanos, CompletableFuture<Outcome> outcome) {}

    public LeaderPathMonitor(Transport transport) {
        this.transport = transport;
    }

    /** Returns why large calls reach the leader on no route, or null. */
    public @Nullable String findFaultReason() {
        return faultReason;
    }

    /** Does not block. Call it several times a second, with the leader that has just answered a small call. */
    public void checkPath(LeaderClient client, NodeAddress leader) {
        Probe previous = probe;
        if (previous == null || !previous.leader().equals(leader)) {
            recordOutcome(client, leader, Outcome.DIRECT);
        } else if (previous.outcome().isDone()) {
            Outcome outcome = previous.outcome().join();
            if (outcome == Outcome.DIRECT
                    && failureCount == 0
                    && System.nanoTime() - previous.startNanos() < PROBE_INTERVAL_NANOS) {
                return;
            }
            recordOutcome(client, leader, outcome);
        } else {
            return;
        }
        probe = new Probe(leader, System.nanoTime(), sendProbe(client, leader, failureCount >= MAX_FAILURE_COUNT));
    }

    private void recordOutcome(LeaderClient client, NodeAddress leader, Outcome outcome) {
        failureCount = switch (outcome) {
            case DIRECT -> 0;
            case RELAYED -> MAX_FAILURE_COUNT;
            case LOST -> Math.min(failureCount + 1, 2 * MAX_FAILURE_COUNT);
        };
        client.avoidDirectRoute(failureCount >= MAX_FAILURE_COUNT ? leader : null);
        faultReason = failureCount < 2 * MAX_FAILURE_COUNT
                ? null
                : "large packets between this node and the log leader " + leader + " are lost; check the network";
    }

    private CompletableFuture<Outcome> sendProbe(LeaderClient client, NodeAddress leader, boolean triesRelay) {
        CompletableFuture<Outcome> fallback = triesRelay
                ? client.call(LargeProbe.ENDPOINT, LargeProbe.PAYLOAD, LargeProbe.TIMEOUT_MILLIS)
                        .handle((_, failure) -> failure == null ? Outcome.RELAYED : Outcome.LOST)
                : CompletableFuture.completedFuture(Outcome.LOST);
        return transport
                .call(leader, LargeProbe.ENDPOINT, LargeProbe.PAYLOAD, LargeProbe.TIMEOUT_MILLIS)
                .thenApply(_ -> Outcome.DIRECT)
                .exceptionallyCompose(_ -> fallback);
    }
}
