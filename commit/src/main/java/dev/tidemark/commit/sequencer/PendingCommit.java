package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A commit request that has no response yet.
 *
 * @param sequence increases in the order of arrival at the sequencer
 * @param deferredChanges the changes for which it was last deferred, or none before that
 * @param awaitsReservation whether it could not be folded, and waits only for a reservation of its own
 * @param handOverCount 0, or the number of consecutive hand-overs by which it has got its reservation
 */
record PendingCommit(
        CommitRequest request,
        CompletableFuture<SequencerResponse> recipient,
        long sequence,
        long arrivalMicros,
        ProposedChanges deferredChanges,
        boolean awaitsReservation,
        int handOverCount) {
    /** After the successors of a holder, deferred commits run before transactions that may want the next reservation, and those run oldest first. */
    static final Comparator<PendingCommit> RESUME_ORDER = Comparator.<PendingCommit>comparingInt(
                    pending -> -pending.handOverCount)
            .thenComparingLong(
                    pending -> pending.isReadyToCommit() ? Long.MIN_VALUE : pending.request.arrivalTimestamp())
            .thenComparingLong(PendingCommit::sequence);

    PendingCommit(
            CommitRequest request, CompletableFuture<SequencerResponse> recipient, long sequence, long arrivalMicros) {
        this(request, recipient, sequence, arrivalMicros, new ProposedChanges(request, List.of()), false, 0);
    }

    /** Returns whether only a reservation of another transaction is known to keep it from committing. A claim may need a refill. */
    boolean isReadyToCommit() {
        return !awaitsReservation && request.reads().head() == null;
    }

    PendingCommit withDeferredChanges(ProposedChanges changes) {
        return new PendingCommit(request, recipient, sequence, arrivalMicros, changes, awaitsReservation, 0);
    }

    PendingCommit withAwaitedReservation() {
        return new PendingCommit(request, recipient, sequence, arrivalMicros, deferredChanges, true, 0);
    }

    PendingCommit withHandOverCount(int count) {
        return new PendingCommit(request, recipient, sequence, arrivalMicros, deferredChanges, true, count);
    }
}
