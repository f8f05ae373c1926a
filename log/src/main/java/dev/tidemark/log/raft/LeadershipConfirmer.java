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
            Endpoint.of("log.confirmLeader", Lane.CONTROL, Request.class, Boolean.class);

    private final Transport transport;
    private final Supplier<@Nullable Leadership> currentLeadership;
    private final Predicate<Request> localConfirmation;
    private @Nullable CompletableFuture<Leadership> nextRound;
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

    /** Completes once a majority has confirmed, after this call, that no later leader exists. */
    CompletableFuture<Leadership> confirmLeadership() {
        CompletableFuture<Leadership> round;
        synchronized (this) {
            if (isRoundRunning) {
                nextRound = nextRound != null ? nextRound : new CompletableFuture<>();
                return nextRound;
            }
            isRoundRunning = true;
            round = new CompletableFuture<>();
        }
        runRound(round);
        return round;
    }

    private void runRound(CompletableFuture<Leadership> round) {
        Leadership leadership = currentLeadership.get();
        CompletableFuture<Boolean> outcome = new CompletableFuture<>();
        if (leadership == null) {
            outcome.complete(false);
        } else {
            collectConfirmations(leadership, outcome);
        }
        outcome.thenAccept(isConfirmed -> {
            startNextRound();
            if (isConfirmed && leadership != null) {
                round.complete(leadership);
            } else {
                round.completeExceptionally(Leadership.createNotLeaderError(transport.getLocalAddress()));
            }
        });
    }

    private void collectConfirmations(Leadership leadership, CompletableFuture<Boolean> outcome) {
        Request request = new Request(leadership.groupId(), leadership.term());
        List<NodeAddress> followers = leadership.listFollowers();
        int quorum = leadership.getFollowerQuorum();
        // The state machine hears late that the leader has itself voted in a higher term.
        boolean isLocallyConfirmed = localConfirmation.test(request);
        if (!isLocallyConfirmed || quorum == 0) {
            outcome.complete(isLocallyConfirmed);
            return;
        }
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
        CompletableFuture<Leadership> round;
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
