package dev.tidemark.commit.sequencer;

import com.google.common.base.Verify;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.ReservationId;
import dev.tidemark.commit.protocol.ReservationId.Kind;
import dev.tidemark.commit.protocol.SequencerResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All reservations, each with an owner, an age, a scope and a deadline, and the requests that wait for them. A commit yields to a
 * reservation that covers it, unless its own transaction holds one of a higher {@link Reservation.Rank}. Not thread-safe.
 */
final class ReservationTable {
    /** A gateway that waits for a reservation gets a response at least this often. */
    static final long MAX_AWAIT_MICROS = 1_000_000;

    private static final List<Kind> DEFERRING_KINDS = List.of(Kind.KEYS, Kind.STAGE_READS, Kind.READS, Kind.CATALOG);

    private final Map<Kind, Map<Long, Reservation>> reservationsByKind = new EnumMap<>(Kind.class);
    private final NavigableMap<Long, Reservation> stagesByAge = new TreeMap<>();
    private final Multiset<Integer> reservedTableIds = HashMultiset.create();

    /** The commits whose reservation has ended. */
    private final Queue<PendingCommit> resumableCommits = new PriorityQueue<>(PendingCommit.RESUME_ORDER);

    private final Queue<EndedWait> endedWaits = new ArrayDeque<>();
    private int count;
    private long minDeadlineMicros = Long.MAX_VALUE;
    private long awaitDeadlineMicros = Long.MAX_VALUE;

    /** A gateway's wait that needs its response. */
    record EndedWait(CompletableFuture<SequencerResponse> recipient, boolean isStillHeld) {}

    ReservationTable() {
        Arrays.stream(Kind.values()).forEach(kind -> reservationsByKind.put(kind, new LinkedHashMap<>()));
        reservationsByKind.put(Kind.STAGE_READS, stagesByAge);
    }

    boolean isEmpty() {
        return count == 0;
    }

    Collection<Reservation> listReservations(Kind kind) {
        return getReservations(kind).values();
    }

    @Nullable
    Reservation findReservation(Kind kind, long ownerId) {
        return getReservations(kind).get(ownerId);
    }

    /** Returns the reservation of {@code kind} that the transaction of {@code request} holds, if any. */
    @Nullable
    Reservation findOwnReservation(Kind kind, CommitRequest request) {
        return switch (kind) {
            case KEYS, READS, CATALOG ->
                request.reservation() == null
                        ? null
                        : findReservation(kind, request.reservation().ownerId());
            case STAGE_READS, CLAIM, COMMITTED_CLAIM ->
                request.stage() == null
                        ? null
                        : findReservation(kind, request.stage().stageId());
        };
    }

    /** Adds {@code reservation}. It takes over the waiting gateways of a long one with the same id. */
    void putReservation(Reservation reservation) {
        Reservation previous = getReservations(reservation.getId().kind())
                .put(reservation.getId().ownerId(), reservation);
        count++;
        reservedTableIds.addAll(reservation.getScope().getTableIds());
        minDeadlineMicros = Math.min(minDeadlineMicros, reservation.getDeadlineMicros());
        if (previous != null) {
            reservation.getAwaitingGateways().addAll(previous.getAwaitingGateways());
            previous.getAwaitingGateways().clear();
            resumeWaiters(previous);
        }
    }

    /** Ends {@code reservation}, and makes its waiters resumable. */
    void removeReservation(Reservation reservation) {
        Verify.verify(
                getReservations(reservation.getId().kind())
                        .remove(reservation.getId().ownerId(), reservation),
                "%s is not held",
                reservation.getId());
        resumeWaiters(reservation);
    }

    /** Returns the reservations whose deadline has passed, which the caller must remove, and ends the waits that have timed out. */
    List<Reservation> listExpiredReservations(long nowMicros) {
        if (nowMicros >= awaitDeadlineMicros) {
            awaitDeadlineMicros = Long.MAX_VALUE;
            streamReservations().forEach(reservation -> endWaits(reservation, true));
        }
        if (nowMicros < minDeadlineMicros) {
            return List.of();
        }
        minDeadlineMicros = streamReservations()
                .mapToLong(Reservation::getDeadlineMicros)
                .filter(deadlineMicros -> deadlineMicros > nowMicros)
                .min()
                .orElse(Long.MAX_VALUE);
        return streamReservations()
                .filter(reservation -> reservation.getDeadlineMicros() <= nowMicros)
                .toList();
    }

    /** Returns a reservation to which a commit of {@code changes} must yield, if any. */
    @Nullable
    Reservation findBlocker(ProposedChanges changes) {
        CommitRequest request = changes.getRequest();
        // This is all that an ordinary commit of other tables costs.
        if (request.stage() == null
                && request.newCatalog() == null
                && request.reads().head() == null
                && (reservedTableIds.isEmpty()
                        || !changes.containsChange(change -> reservedTableIds.contains(change.getTableId())))) {
            return null;
        }
        Reservation.Rank ownRank = findRank(request);
        for (Kind kind : DEFERRING_KINDS) {
            if (findBlocker(kind, changes, ownRank) instanceof Reservation blocker) {
                return blocker;
            }
        }
        return null;
    }

    /** Returns the reservation of an older stage to which a commit of {@code changes} must yield, if any. */
    @Nullable
    Reservation findBlockingStage(ProposedChanges changes) {
        return findBlocker(Kind.STAGE_READS, changes, findRank(changes.getRequest()));
    }

    /** Of several stages it returns the youngest, so that each commit resumes only its successor, and not all of them. */
    private @Nullable Reservation findBlocker(Kind kind, ProposedChanges changes, Reservation.@Nullable Rank ownRank) {
        Reservation own = findOwnReservation(kind, changes.getRequest());
        Collection<Reservation> candidates =
                kind == Kind.STAGE_READS ? stagesByAge.descendingMap().values() : listReservations(kind);
        for (Reservation reservation : candidates) {
            if (reservation != own
                    && (ownRank == null || Reservation.RANK_ORDER.compare(reservation.getRank(), ownRank) < 0)
                    && reservation.getScope().covers(changes)) {
                return reservation;
            }
        }
        return null;
    }

    /** Makes {@code recipient} wait until the reservation {@code id} ends, or for {@link #MAX_AWAIT_MICROS} at most. */
    void awaitReservation(ReservationId id, CompletableFuture<SequencerResponse> recipient, long nowMicros) {
        if (findReservation(id.kind(), id.ownerId()) instanceof Reservation reservation) {
            reservation.getAwaitingGateways().add(recipient);
            awaitDeadlineMicros = Math.min(awaitDeadlineMicros, nowMicros + MAX_AWAIT_MICROS);
        } else {
            endedWaits.add(new EndedWait(recipient, false));
        }
    }

    @Nullable
    EndedWait pollEndedWait() {
        return endedWaits.poll();
    }

    Queue<PendingCommit> getResumableCommits() {
        return resumableCommits;
    }

    /** Returns the recipients of all waiting requests. */
    List<CompletableFuture<SequencerResponse>> listRecipients() {
        List<CompletableFuture<SequencerResponse>> recipients = new ArrayList<>();
        resumableCommits.forEach(commit -> recipients.add(commit.recipient()));
        endedWaits.forEach(wait -> recipients.add(wait.recipient()));
        streamReservations().forEach(reservation -> {
            reservation.getDeferredCommits().forEach(commit -> recipients.add(commit.recipient()));
            recipients.addAll(reservation.getAwaitingGateways());
        });
        return recipients;
    }

    /** Returns the highest rank among the reservations of {@code request}. A stage has that of its id even before it has one, and so has DDL that asks for one. */
    private Reservation.@Nullable Rank findRank(CommitRequest request) {
        Stream<Reservation.Rank> stageRank = request.stage() instanceof CommitRequest.StageCommit stage
                ? Stream.of(new Reservation.Rank(true, stage.stageId(), stage.stageId()))
                : Stream.empty();
        Stream<Reservation.Rank> heldRanks = DEFERRING_KINDS.stream()
                .map(kind -> findOwnReservation(kind, request))
                .filter(Objects::nonNull)
                .map(Reservation::getRank);
        Stream<Reservation.Rank> ddlRank = request.newCatalog() != null
                        && request.reservation() instanceof CommitRequest.ReservationRequest terms
                        && terms.catalogTimeoutMicros() > 0
                ? Stream.of(new Reservation.Rank(true, request.arrivalTimestamp(), terms.ownerId()))
                : Stream.empty();
        return Streams.concat(stageRank, ddlRank, heldRanks)
                .min(Reservation.RANK_ORDER)
                .orElse(null);
    }

    private void resumeWaiters(Reservation ended) {
        count--;
        ended.getScope().getTableIds().forEach(reservedTableIds::remove);
        resumableCommits.addAll(ended.getDeferredCommits());
        endWaits(ended, false);
    }

    private void endWaits(Reservation reservation, boolean isStillHeld) {
        reservation.getAwaitingGateways().forEach(recipient -> endedWaits.add(new EndedWait(recipient, isStillHeld)));
        reservation.getAwaitingGateways().clear();
    }

    private Stream<Reservation> streamReservations() {
        return reservationsByKind.values().stream().flatMap(reservations -> reservations.values().stream());
    }

    private Map<Long, Reservation> getReservations(Kind kind) {
        return Objects.requireNonNull(reservationsByKind.get(kind));
    }
}
