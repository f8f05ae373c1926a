package dev.tidemark.commit.sequencer;

import com.google.common.base.Verify;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.ReservationId;
import dev.tidemark.commit.protocol.SequencerResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One row of the {@link ReservationTable}. Not thread-safe. */
final class Reservation {
    /** The holders that delay small commits come first, so that they finish. Otherwise the older comes first. */
    static final Comparator<Rank> RANK_ORDER = Comparator.comparing(Rank::delaysOnlyLargeCommits)
            .thenComparingLong(Rank::age)
            .thenComparingLong(Rank::ownerId);

    private final ReservationId id;
    private final long age;
    private final ReservationScope scope;
    private final long grantMicros;
    private final List<PendingCommit> deferredCommits = new ArrayList<>(0);
    private final List<CompletableFuture<SequencerResponse>> awaitingGateways = new ArrayList<>(0);
    private long deadlineMicros;

    /** The priority of a holder. {@code age} is a timestamp from before its transaction started. */
    record Rank(boolean delaysOnlyLargeCommits, long age, long ownerId) {}

    Reservation(ReservationId id, long age, ReservationScope scope, long grantMicros, long timeoutMicros) {
        this.id = id;
        this.age = age;
        this.scope = scope;
        this.grantMicros = grantMicros;
        deadlineMicros = grantMicros + timeoutMicros;
    }

    ReservationId getId() {
        return id;
    }

    long getAge() {
        return age;
    }

    Rank getRank() {
        return new Rank(
                id.kind() != ReservationId.Kind.READS && id.kind() != ReservationId.Kind.KEYS, age, id.ownerId());
    }

    ReservationScope getScope() {
        return scope;
    }

    /** Returns whether it ends within {@link CommitRequest.ReservationRequest#MAX_TIMEOUT_MICROS}, so that commits wait for it in the sequencer. */
    boolean isShort() {
        return (id.kind() == ReservationId.Kind.READS || id.kind() == ReservationId.Kind.CATALOG)
                && deadlineMicros - grantMicros <= CommitRequest.ReservationRequest.MAX_TIMEOUT_MICROS;
    }

    long getGrantMicros() {
        return grantMicros;
    }

    long getDeadlineMicros() {
        return deadlineMicros;
    }

    /** Only a later deadline may be set, because the table remembers the earliest. */
    void extendDeadline(long newDeadlineMicros) {
        Verify.verify(!isShort(), "%s cannot be renewed", id);
        deadlineMicros = Math.max(deadlineMicros, newDeadlineMicros);
    }

    List<PendingCommit> getDeferredCommits() {
        return deferredCommits;
    }

    /** Returns the recipients of the requests that wait for its end. */
    List<CompletableFuture<SequencerResponse>> getAwaitingGateways() {
        return awaitingGateways;
    }
}
