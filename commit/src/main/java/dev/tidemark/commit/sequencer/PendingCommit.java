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
 */
record PendingCommit(
        CommitRequest request,
        CompletableFuture<SequencerResponse> recipient,
        long sequence,
        List<Effect> deferredEffects) {
    /** Deferred commits run before transactions that may want the next reservation, and those run oldest first. */
    static final Comparator<PendingCommit> RESUME_ORDER = Comparator.<PendingCommit>comparingLong(pending ->
                    pending.request.reservation() == null ? Long.MIN_VALUE : pending.request.arrivalTimestamp())
            .thenComparingLong(PendingCommit::sequence);

    PendingCommit withDeferredEffects(List<Effect> effects) {
        return new PendingCommit(request, recipient, sequence, effects);
    }
}
