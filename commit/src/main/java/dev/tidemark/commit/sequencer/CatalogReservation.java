package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.CommitRequest.ReservationRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Defers DDL while one transaction sends its request again with the current catalog version. A request that takes longer to build than
 * the interval between DDL statements would otherwise never have that version. No result depends on it.
 */
final class CatalogReservation {
    private final Consumer<PendingCommit> resumeQueue;
    private final List<PendingCommit> waiters = new ArrayList<>();
    private @Nullable Holder holder;

    private record Holder(long ownerId, long arrivalTimestamp, long expiryMicros) {}

    /** {@code resumeQueue} receives the deferred commits when the reservation ends. */
    CatalogReservation(Consumer<PendingCommit> resumeQueue) {
        this.resumeQueue = resumeQueue;
    }

    boolean isHeld() {
        return holder != null;
    }

    List<PendingCommit> listWaiters() {
        return List.copyOf(waiters);
    }

    /** Queues {@code commit} if it changes a catalog that another transaction has reserved, and returns whether it did. */
    boolean tryDefer(PendingCommit commit) {
        return holder != null
                && commit.request().newCatalog() != null
                && !isHeldBy(commit.request())
                && waiters.add(commit);
    }

    /** Grants the reservation to the oldest transaction that asks for it with an outdated catalog, or ends that of {@code request}. */
    void recordResponse(CommitRequest request, SequencerResponse response, long nowMicros) {
        if (response instanceof SequencerResponse.CatalogMismatch) {
            if (request.reservation() instanceof ReservationRequest terms
                    && terms.catalogTimeoutMicros() > 0
                    && (holder == null || request.arrivalTimestamp() < holder.arrivalTimestamp())) {
                long timeoutMicros = Math.min(terms.catalogTimeoutMicros(), ReservationRequest.MAX_TIMEOUT_MICROS);
                holder = new Holder(terms.ownerId(), request.arrivalTimestamp(), nowMicros + timeoutMicros);
            }
        } else if (isHeldBy(request)
                && !(response instanceof SequencerResponse.Mismatch mismatch && mismatch.reserved())) {
            releaseWaiters();
        }
    }

    /** Ends the reservation if it has timed out. */
    void expireReservation(long nowMicros) {
        if (holder != null && holder.expiryMicros() <= nowMicros) {
            releaseWaiters();
        }
    }

    private boolean isHeldBy(CommitRequest request) {
        return holder != null
                && request.reservation() instanceof ReservationRequest terms
                && terms.ownerId() == holder.ownerId();
    }

    private void releaseWaiters() {
        holder = null;
        waiters.forEach(resumeQueue);
        waiters.clear();
    }
}
