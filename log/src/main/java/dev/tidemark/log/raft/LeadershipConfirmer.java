package dev.tidemark.log.raft;

import dev.tidemark.log.Leadership;
import dev.tidemark.log.TermReport;
import dev.tidemark.transport.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The quorum round of Raft's ReadIndex protocol. Callers that arrive during a round share the next one.
 *
 * <p>A follower confirms a term if it has stored no higher one. It answers on its I/O thread and the leader takes no
 * JRaft lock, so a read never waits behind replication. No clock is involved. Any thread may call this.
 */
final class LeadershipConfirmer {
    private final Transport transport;
    private final Supplier<@Nullable Leadership> currentLeadership;
    private final Supplier<TermReport> localReport;
    private @Nullable CompletableFuture<Boolean> nextRound;
    private boolean isRoundRunning;

    LeadershipConfirmer(
            Transport transport, Supplier<@Nullable Leadership> currentLeadership, Supplier<TermReport> localReport) {
        this.transport = transport;
        this.currentLeadership = currentLeadership;
        this.localReport = localReport;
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
    @Nullable
    Leadership findLocallyConfirmedLeadership() {
        Leadership leadership = currentLeadership.get();
        return leadership != null && leadership.isConfirmedBy(localReport.get()) ? leadership : null;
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
            leadership
                    .awaitConfirmation(TermReport.requestReports(
                            transport, leadership.listFollowers(), RaftNodeOptions.ELECTION_TIMEOUT_MILLIS))
                    .thenAccept(outcome::complete);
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
