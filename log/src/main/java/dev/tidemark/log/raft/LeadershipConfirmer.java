package dev.tidemark.log.raft;

import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The quorum round of Raft's ReadIndex protocol. Callers that arrive during a round share the next one.
 *
 * <p>A follower confirms a term if it has stored no higher one. It answers on its I/O thread and the leader takes no
 * JRaft lock, so a read never waits behind replication. No clock is involved. Any thread may call this.
 */
final class LeadershipConfirmer {
    static final Endpoint<Request, Boolean> ENDPOINT =
            Endpoint.of("log.confirmLeader", Lane.INTERACTIVE, Request.class, Boolean.class);

    private final Transport transport;
    private final Supplier<@Nullable Leadership> currentLeadership;
    private final Predicate<Request> localConfirmation;
    private @Nullable CompletableFuture<Boolean> nextRound;
    private boolean isRoundRunning;

    record Request(String groupId, long term) {}

    LeadershipConfirmer(
            Transport transport,
            Supplier<@Nullable Leadership> currentLeadership,
            Predicate<Request> localConfirmation) {
        this.transport = transport;
        this.currentLeadership = currentLeadership;
        this.localConfirmation = localConfirmation;
    }

    /** Completes with true once a majority has confirmed, after this call, that no later leader exists. */
    CompletableFuture<Boolean> confirmLeadership() {
        Leadership leadership = findLocallyConfirmedLeadership();
        if (leadership == null || leadership.getFollowerQuorum() == 0) {
            return CompletableFuture.completedFuture(leadership != null);
        }
        synchronized (this) {
            if (isRoundRunning) {
                nextRound = nextRound != null ? nextRound : new CompletableFuture<>();
                return nextRound;
            }
            isRoundRunning = true;
        }
        CompletableFuture<Boolean> round = new CompletableFuture<>();
        runRound(round);
        return round;
    }

    /** The state machine hears late that the leader has itself voted in a higher term. */
    private @Nullable Leadership findLocallyConfirmedLeadership() {
        Leadership leadership = currentLeadership.get();
        return leadership != null && localConfirmation.test(new Request(leadership.groupId(), leadership.term()))
                ? leadership
                : null;
    }

    private void runRound(CompletableFuture<Boolean> round) {
        Leadership leadership = findLocallyConfirmedLeadership();
        CompletableFuture<Boolean> outcome = new CompletableFuture<>();
        outcome.thenAccept(isConfirmed -> {
            startNextRound();
            round.complete(isConfirmed);
        });
        if (leadership == null || leadership.getFollowerQuorum() == 0) {
            outcome.complete(leadership != null);
        } else {
            collectConfirmations(leadership, outcome);
        }
    }

    private void collectConfirmations(Leadership leadership, CompletableFuture<Boolean> outcome) {
        Request request = new Request(leadership.groupId(), leadership.term());
        List<NodeAddress> followers = leadership.listFollowers();
        int quorum = leadership.getFollowerQuorum();

        AtomicInteger confirmationCount = new AtomicInteger();
        AtomicInteger refusalCount = new AtomicInteger();
        for (NodeAddress follower : followers) {
            transport
                    .call(follower, ENDPOINT, request, RaftNodeOptions.ELECTION_TIMEOUT_MILLIS)
                    .whenComplete((isConfirmed, failure) -> {
                        if (failure == null && isConfirmed) {
                            if (confirmationCount.incrementAndGet() == quorum) {
                                outcome.complete(true);
                            }
                        } else if (refusalCount.incrementAndGet() > followers.size() - quorum) {
                            outcome.complete(false);
                        }
                    });
        }
    }

    private void startNextRound() {
        CompletableFuture<Boolean> round;
        synchronized (this) {
            round = nextRound;
            nextRound = null;
            isRoundRunning = round != null;
        }
        if (round != null) {
            runRound(round);
        }
    }
}
