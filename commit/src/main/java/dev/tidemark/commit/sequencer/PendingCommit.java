package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.Effect;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A commit request that has no response yet.
 *
 * @param sequence increases in the order of arrival at the sequencer
 * @param deferredEffects the effects for which it was last deferred, or none before that
 * @param awaitsReservation whether it could not be folded, and waits only for a reservation of its own
 * @param handOverCount 0, or the number of consecutive hand-overs by which it has got its reservation
 */
record PendingCommit(
        CommitRequest request,
        CompletableFuture<SequencerResponse> recipient,
        long sequence,
        List<Effect> deferredEffects,
        boolean awaitsReservation,
        int handOverCount) {
    /** After the successors of a holder, deferred commits run before transactions that may want the next reservation, and those run oldest first. */
    static final Comparator<PendingCommit> RESUME_ORDER = Comparator.<PendingCommit>comparingInt(
                    pending -> -pending.handOverCount)
            .thenComparingLong(pending ->
                    pending.request.reservation() == null ? Long.MIN_VALUE : pending.request.arrivalTimestamp())
            .thenComparingLong(PendingCommit::sequence);

    PendingCommit(CommitRequest request, CompletableFuture<SequencerResponse> recipient, long sequence) {
        this(request, recipient, sequence, List.of(), false, 0);
    }

    PendingCommit withDeferredEffects(List<Effect> effects) {
        return new PendingCommit(request, recipient, sequence, effects, awaitsReservation, 0);
    }

    PendingCommit withAwaitedReservation() {
        return new PendingCommit(request, recipient, sequence, deferredEffects, true, 0);
    }

    PendingCommit withHandOverCount(int count) {
        return new PendingCommit(request, recipient, sequence, deferredEffects, true, count);
    }
}
