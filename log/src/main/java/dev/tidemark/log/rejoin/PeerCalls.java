package dev.tidemark.log.rejoin;

import dev.tidemark.log.LeaderClaim;
import dev.tidemark.log.LeaderRelay;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The calls of a {@link RejoinGate}. A call that fails has an empty result. */
final class PeerCalls {
    static final long REPORT_TIMEOUT_MILLIS = 500;
    /** For the calls that wait for a disk. */
    static final long WRITE_TIMEOUT_MILLIS = 2000;

    private final Transport transport;

    /** {@code relay} is the follower through which {@code leader} is reachable, or null if it is reachable directly. */
    record LeaderRoute(NodeAddress leader, @Nullable NodeAddress relay) {}

    PeerCalls(Transport transport) {
        this.transport = transport;
    }

    <Q> CompletableFuture<List<ReplicaReport>> collectReports(
            Collection<NodeAddress> nodes, Endpoint<Q, ReplicaReport> endpoint, Q request, long timeoutMillis) {
        return collectResults(nodes, node -> callPeer(node, endpoint, request, timeoutMillis));
    }

    /** Returns a route to a leader that is none of {@code reporters}, but answers through one of them. */
    CompletableFuture<Optional<LeaderRoute>> findRelayedLeader(List<NodeAddress> reporters) {
        return collectResults(
                        reporters,
                        relay -> callPeer(relay, LeaderClaim.ENDPOINT, Empty.INSTANCE, REPORT_TIMEOUT_MILLIS)
                                .thenCompose(claim -> claim.map(LeaderClaim::leader)
                                        .filter(leader -> !reporters.contains(leader))
                                        .map(leader -> confirmRoute(new LeaderRoute(leader, relay)))
                                        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()))))
                .thenApply(routes -> routes.stream().findFirst());
    }

    CompletableFuture<Optional<VoteRestriction>> commitBarrier(LeaderRoute route) {
        return callLeader(route, VoteRestriction.COMMIT_BARRIER, WRITE_TIMEOUT_MILLIS);
    }

    <Q, R> CompletableFuture<Optional<R>> callPeer(
            NodeAddress node, Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
        return ignoreFailure(transport.call(node, endpoint, request, timeoutMillis));
    }

    private CompletableFuture<Optional<LeaderRoute>> confirmRoute(LeaderRoute route) {
        return callLeader(route, ReplicaReport.ENDPOINT, REPORT_TIMEOUT_MILLIS)
                .thenApply(report -> report.filter(ReplicaReport::isLeading).map(_ -> route));
    }

    private <R> CompletableFuture<Optional<R>> callLeader(
            LeaderRoute route, Endpoint<Empty, R> endpoint, long timeoutMillis) {
        return route.relay() instanceof NodeAddress relay
                ? ignoreFailure(LeaderRelay.callLeader(
                        transport, relay, route.leader(), endpoint, Empty.INSTANCE, timeoutMillis))
                : callPeer(route.leader(), endpoint, Empty.INSTANCE, timeoutMillis);
    }

    private <R> CompletableFuture<List<R>> collectResults(
            Collection<NodeAddress> nodes, Function<NodeAddress, CompletableFuture<Optional<R>>> caller) {
        List<CompletableFuture<Optional<R>>> calls = nodes.stream()
                .filter(node -> !node.equals(transport.getLocalAddress()))
                .map(caller)
                .toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new))
                .thenApply(_ ->
                        calls.stream().flatMap(call -> call.join().stream()).toList());
    }

    private static <R> CompletableFuture<Optional<R>> ignoreFailure(CompletableFuture<R> call) {
        return call.thenApply(Optional::of).exceptionally(failure -> Optional.empty());
    }
}
