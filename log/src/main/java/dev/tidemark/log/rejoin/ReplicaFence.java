package dev.tidemark.log.rejoin;

import dev.tidemark.log.store.EntryId;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Keeps a replica from helping any leader or candidacy that existed at the restart of a peer, except as its report to that peer shows.
 * A promise is checked against the fence after it is durable, and a report is created after the fence. So each promise is refused or
 * reported, and no lock waits for the disk. Any thread may call any method.
 */
final class ReplicaFence {
    /** Fences the target at the given term, and returns its report once it has stored that term. */
    static final Endpoint<Long, ReplicaReport> DURABLE_ENDPOINT =
            Endpoint.of("log.fenceReplica", ReplicaReport.ENDPOINT.lane(), Long.class, ReplicaReport.class);

    /** Like {@link #DURABLE_ENDPOINT}, but does not wait for the disk. See {@link ReplicaReport#supportsMemoryFence}. */
    static final Endpoint<Long, ReplicaReport> MEMORY_ENDPOINT =
            Endpoint.of("log.fenceReplicaInMemory", ReplicaReport.ENDPOINT.lane(), Long.class, ReplicaReport.class);

    private final Transport transport;
    private final LocalReplica replica;
    private final Executor executor;
    private volatile CandidacyFence candidacies = new CandidacyFence(0, this::requestTerm);

    ReplicaFence(Transport transport, LocalReplica replica, Executor executor) {
        this.transport = transport;
        this.replica = replica;
        this.executor = executor;
    }

    void registerEndpoints() {
        transport.register(DURABLE_ENDPOINT, term -> CompletableFuture.supplyAsync(() -> fenceDurably(term), executor));
        transport.register(MEMORY_ENDPOINT, term -> {
            fenceInMemory(term);
            executor.execute(() -> replica.raiseTerm(term));
            return CompletableFuture.completedFuture(replica.createReport());
        });
    }

    /** Blocks on the disk, so only the executor calls this. */
    ReplicaReport fenceDurably(long fenceTerm) {
        fenceInMemory(fenceTerm);
        replica.raiseTerm(fenceTerm);
        return replica.createReport();
    }

    @SuppressWarnings("ReferenceEquality")
    <R> Optional<R> answerCandidate(NodeAddress candidate, long term, EntryId lastEntry, Supplier<R> voter) {
        CandidacyFence fence = candidacies;
        return fence.permitsCandidacy(candidate, term, lastEntry)
                ? Optional.of(voter.get()).filter(_ -> fence == candidacies)
                : Optional.empty();
    }

    boolean permitsAcknowledgment(long leaderTerm) {
        return leaderTerm >= candidacies.getFenceTerm();
    }

    private synchronized void fenceInMemory(long fenceTerm) {
        candidacies = new CandidacyFence(Math.max(fenceTerm, candidacies.getFenceTerm()), this::requestTerm);
    }

    private CompletableFuture<Long> requestTerm(NodeAddress candidate) {
        return transport
                .call(candidate, ReplicaReport.ENDPOINT, Empty.INSTANCE, PeerCalls.REPORT_TIMEOUT_MILLIS)
                .thenApply(report -> report.state().term());
    }
}
