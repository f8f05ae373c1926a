package dev.tidemark.commit.sequencer;

import static dev.tidemark.commit.protocol.CommitRequest.ReservationRequest.MAX_TIMEOUT_MICROS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tidemark.commit.change.Effect;
import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.commit.protocol.QueueHead;
import dev.tidemark.dataflow.operator.OrderedPrefix;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The read sets that are protected for one catch-up round trip. They only delay commits, so no result depends on them.
 *
 * <p>The holder of a reservation yields only to older holders, so the oldest always makes progress. A reservation is
 * <em>wide</em> on a table if it covers more than a list of keys. A token bucket per table limits the wide ones
 * that defer a commit to 5% of the time, with a burst of 200 ms. Another one per order of a table does so for the long
 * reservations of queue heads that defer new first rows, as {@code ORDER BY id DESC LIMIT 1} defers every insert.
 */
final class Reservations {
    private static final int MAX_ACTIVE_COUNT = 64;
    /** The time in which the bucket of a table regains one microsecond of wide reservations. */
    private static final int WIDE_REFILL_MICROS = 20;

    private static final long WIDE_BURST_MICROS = 200_000;
    /** Deferred commits wait through at most this many further reservations for which they are passed over. */
    private static final int MAX_HAND_OVER_COUNT = 2;

    private static final long RETRY_DELAY_MICROS = 5_000;

    /** A bucket can stay empty for 10 s, and an attempt without a reservation often succeeds long before that. */
    private static final long MAX_RETRY_DELAY_MICROS = 100_000;

    /** The first waiter keeps its position for its retry delay, this long, and the timeout that it asks for, which covers its catch-up. */
    private static final long WAITER_GRACE_MICROS = 100_000;

    /** Bounds that timeout, and so the time for which a cancelled waiter blocks the others. */
    private static final long MAX_WAITER_CATCH_UP_MICROS = 3_000_000;

    private static final int MAX_TIMED_OUT_OWNER_COUNT = 256;

    /** Up to this duration, the reservation of a queue head is as unlimited as one of keys. */
    private static final long MAX_UNLIMITED_HEAD_MICROS = 50_000;

    private record HeadOrder(int tableId, List<SortKey> order) {}

    private final Map<HeadOrder, WideReservationLimiter> headLimiters = new HashMap<>();
    private final Map<Long, Reservation> active = new LinkedHashMap<>();
    private final Map<Integer, WideReservationLimiter> wideLimiters = new HashMap<>();
    private final Multiset<Integer> reservedTableIds = HashMultiset.create();
    private final Queue<PendingCommit> resumable = new PriorityQueue<>(PendingCommit.RESUME_ORDER);

    /** By owner id, the read timestamp of its last reservation that timed out. It queues from then on, so it cannot take them all. */
    private final LinkedHashMap<Long, Long> timedOutReadTimestamps = new LinkedHashMap<>();

    boolean isEmpty() {
        return active.isEmpty();
    }

    boolean isHeldBy(CommitRequest request) {
        return request.reservation() != null
                && active.containsKey(request.reservation().ownerId());
    }

    /** Returns whether a reservation may cover one of {@code effects}, without decoding them. */
    boolean mayCover(CommitRequest request, List<EncodedEffect> effects) {
        if (active.isEmpty() || request.stage() != null) {
            return !active.isEmpty();
        }
        for (EncodedEffect effect : effects) {
            for (ChangeCursor changes = new ChangeCursor(effect.changes()); changes.advance(); ) {
                if (reservedTableIds.contains(changes.getTableId())) {
                    return true;
                }
            }
        }
        return false;
    }

    /**
     * Queues {@code commit} behind a reservation of another transaction, and returns whether there is one: it covers one of
     * {@code effects} or a table of the request's stage, or its holder is refilling the request's queue head.
     */
    boolean tryDefer(PendingCommit commit, List<Effect> effects) {
        CommitRequest request = commit.request();
        Reservation own = request.reservation() == null
                ? null
                : active.get(request.reservation().ownerId());
        for (Reservation reservation : active.values()) {
            boolean hasPriority = own == null || Reservation.AGE_ORDER.compare(reservation, own) < 0;
            if (hasPriority && reservation.covers(request, effects)) {
                reservation.waiters.add(commit.withDeferredEffects(effects));
                return true;
            }
        }
        return false;
    }

    /** Queues {@code commit} with those whose reservation has ended. */
    void addResumable(PendingCommit commit) {
        resumable.add(commit);
    }

    boolean hasResumable() {
        return !resumable.isEmpty();
    }

    /** Returns the next commit whose reservation has ended, if any. */
    @Nullable
    PendingCommit pollResumable() {
        return resumable.poll();
    }

    List<PendingCommit> listWaiters() {
        List<PendingCommit> waiters = new ArrayList<>(resumable);
        active.values().forEach(reservation -> waiters.addAll(reservation.waiters));
        return waiters;
    }

    /** Grants the reservation that {@code commit} asks for and returns 0, or returns how many microseconds to wait first. */
    long tryGrant(PendingCommit commit, long nowMicros) {
        if (active.size() >= MAX_ACTIVE_COUNT) {
            return RETRY_DELAY_MICROS;
        }
        Reservation reservation = new Reservation(commit, nowMicros, timedOutReadTimestamps);
        List<WideReservationLimiter> limiters = new ArrayList<>();
        reservation.wideTableIds.forEach(tableId -> limiters.add(getWideLimiter(tableId)));
        headLimiters.values().removeIf(limiter -> limiter.isIdle(nowMicros));
        if (headLimiters.get(reservation.headOrder) instanceof WideReservationLimiter limiter) {
            limiters.add(limiter);
        }
        long delayMicros = 0;
        for (WideReservationLimiter limiter : limiters) {
            delayMicros = Math.max(delayMicros, limiter.getDelayMicros(reservation, nowMicros));
        }
        if (delayMicros > 0) {
            for (WideReservationLimiter limiter : limiters) {
                limiter.addWaiter(reservation, nowMicros, delayMicros);
            }
        } else {
            active.put(reservation.ownerId, reservation);
            reservedTableIds.addAll(reservation.selectorsByTable.keySet());
            limiters.forEach(WideReservationLimiter::start);
        }
        return delayMicros;
    }

    /**
     * Chooses the successors of the holder {@code request}, which has committed: waiters that get a reservation before the deferred
     * commits resume.
     *
     * <p>Concurrent claims of the same rows all have changes when they arrive, but after the first has committed the others have none,
     * and can catch up together. Statements that all keep their changes must instead run one by one. One successor shows which is
     * the case: if a holder commits no change, every waiter succeeds it.
     */
    void handOverReservation(CommitRequest request, boolean hasChanges) {
        Reservation reservation = Objects.requireNonNull(
                active.get(Objects.requireNonNull(request.reservation()).ownerId()));
        int count = hasChanges ? reservation.handOverCount + 1 : MAX_HAND_OVER_COUNT;
        if (!reservation.wideTableIds.isEmpty()
                || request.stage() != null
                || reservation.handOverCount == MAX_HAND_OVER_COUNT
                || (hasChanges && reservation.handOverCount > 0)) {
            return;
        }
        List<PendingCommit> successors = reservation.waiters.stream()
                .filter(waiter ->
                        waiter.awaitsReservation() && waiter.request().stage() == null && !isHeldBy(waiter.request()))
                .sorted(PendingCommit.RESUME_ORDER)
                .limit(hasChanges ? 1 : Math.max(1, MAX_ACTIVE_COUNT - active.size()))
                .toList();
        Set<Long> sequences = successors.stream().map(PendingCommit::sequence).collect(Collectors.toSet());
        reservation.waiters.removeIf(waiter -> sequences.contains(waiter.sequence()));
        successors.forEach(waiter -> resumable.add(waiter.withHandOverCount(count)));
    }

    /** Ends the reservation of {@code request}, and returns whether it had one. */
    boolean releaseReservation(CommitRequest request, long nowMicros) {
        Reservation reservation = request.reservation() == null
                ? null
                : active.remove(request.reservation().ownerId());
        if (reservation != null) {
            finish(reservation, nowMicros);
        }
        return reservation != null;
    }

    /** Stops keeping a reservation for {@code ownerId}, which no longer waits for one. */
    void removeWaiter(long ownerId) {
        wideLimiters.values().forEach(limiter -> limiter.removeWaiter(ownerId));
        headLimiters.values().forEach(limiter -> limiter.removeWaiter(ownerId));
    }

    /** Ends the reservations that have timed out. */
    void expireReservations(long nowMicros) {
        List<Reservation> expired = active.values().stream()
                .filter(reservation -> reservation.expiryMicros <= nowMicros)
                .toList();
        for (Reservation reservation : expired) {
            active.remove(reservation.ownerId);
            finish(reservation, nowMicros);
            timedOutReadTimestamps.putLast(reservation.ownerId, reservation.readTimestamp);
            if (timedOutReadTimestamps.size() > MAX_TIMED_OUT_OWNER_COUNT) {
                timedOutReadTimestamps.pollFirstEntry();
            }
        }
    }

    private void finish(Reservation reservation, long nowMicros) {
        long usedMicros =
                reservation.waiters.isEmpty() ? 0 : Math.min(nowMicros - reservation.grantMicros, MAX_TIMEOUT_MICROS);
        resumable.addAll(reservation.waiters);
        reservation.selectorsByTable.keySet().forEach(reservedTableIds::remove);
        reservation.wideTableIds.forEach(
                tableId -> getWideLimiter(tableId).finish(reservation.grantMicros, usedMicros));
        if (reservation.headOrder instanceof HeadOrder order) {
            if (usedMicros > MAX_UNLIMITED_HEAD_MICROS && reservation.defersNewRow(order.tableId())) {
                headLimiters
                        .computeIfAbsent(order, _ -> new WideReservationLimiter())
                        .finish(reservation.grantMicros, usedMicros);
            } else if (headLimiters.get(order) instanceof WideReservationLimiter limiter) {
                limiter.finish(reservation.grantMicros, 0);
            }
        }
    }

    private WideReservationLimiter getWideLimiter(int tableId) {
        return wideLimiters.computeIfAbsent(tableId, _ -> new WideReservationLimiter());
    }

    /** Spaces the wide reservations of one table, and keeps the next one for the oldest transaction that has asked. */
    private static final class WideReservationLimiter {
        private boolean inUse;
        /** When the token bucket stops being empty. */
        private long availableMicros = Long.MIN_VALUE;

        private @Nullable Reservation oldestWaiter;
        private long waiterExpiryMicros;

        long getDelayMicros(Reservation candidate, long nowMicros) {
            if (nowMicros < availableMicros) {
                return Math.min(availableMicros - nowMicros, MAX_RETRY_DELAY_MICROS);
            }
            if (findOlderWaiter(candidate, nowMicros) instanceof Reservation older) {
                return older.catchUpMicros > MAX_RETRY_DELAY_MICROS ? MAX_RETRY_DELAY_MICROS : RETRY_DELAY_MICROS;
            }
            return inUse ? RETRY_DELAY_MICROS : 0;
        }

        /** Notes that {@code candidate} waits for {@code delayMicros}. It keeps its position here while it waits for another table. */
        void addWaiter(Reservation candidate, long nowMicros, long delayMicros) {
            if (findOlderWaiter(candidate, nowMicros) == null
                    && (isOldestWaiter(candidate.ownerId) || getDelayMicros(candidate, nowMicros) > 0)) {
                oldestWaiter = candidate;
                waiterExpiryMicros = nowMicros + delayMicros + WAITER_GRACE_MICROS + candidate.catchUpMicros;
            }
        }

        void removeWaiter(long ownerId) {
            oldestWaiter = isOldestWaiter(ownerId) ? null : oldestWaiter;
        }

        private boolean isOldestWaiter(long ownerId) {
            return oldestWaiter != null && oldestWaiter.ownerId == ownerId;
        }

        private @Nullable Reservation findOlderWaiter(Reservation candidate, long nowMicros) {
            return oldestWaiter != null
                            && nowMicros < waiterExpiryMicros
                            && Reservation.QUEUE_ORDER.compare(oldestWaiter, candidate) < 0
                    ? oldestWaiter
                    : null;
        }

        /** Returns whether it is unused and its bucket is full, as in a new one. */
        boolean isIdle(long nowMicros) {
            return !inUse && availableMicros <= nowMicros - WIDE_REFILL_MICROS * WIDE_BURST_MICROS;
        }

        void start() {
            inUse = true;
            oldestWaiter = null;
        }

        void finish(long grantMicros, long usedMicros) {
            inUse = false;
            availableMicros = Math.max(availableMicros, grantMicros - WIDE_REFILL_MICROS * WIDE_BURST_MICROS)
                    + WIDE_REFILL_MICROS * usedMicros;
        }
    }

    private static final class Reservation {
        private static final Comparator<Reservation> AGE_ORDER = Comparator.<Reservation>comparingLong(
                        reservation -> reservation.arrivalTimestamp)
                .thenComparingLong(reservation -> reservation.ownerId);

        private static final Comparator<Reservation> QUEUE_ORDER = Comparator.<Reservation>comparingLong(
                        reservation -> reservation.queueTimestamp)
                .thenComparing(AGE_ORDER);

        private final long ownerId;
        private final long arrivalTimestamp;
        private final long queueTimestamp;
        private final long readTimestamp;
        private final long catchUpMicros;
        private final long grantMicros;
        private final long expiryMicros;
        private final int handOverCount;
        private final Map<Integer, ReservedReads> selectorsByTable = new HashMap<>();
        private final Set<Integer> wideTableIds = new TreeSet<>();
        private final List<PendingCommit> waiters = new ArrayList<>(0);
        private final @Nullable ReadSpec headHint;

        /** Present if the only range that it covers in a table is a queue head. */
        private @Nullable HeadOrder headOrder;

        Reservation(PendingCommit commit, long nowMicros, Map<Long, Long> timedOutReadTimestamps) {
            CommitRequest request = commit.request();
            CommitRequest.ReservationRequest terms = Objects.requireNonNull(request.reservation());
            handOverCount = commit.handOverCount();
            ownerId = terms.ownerId();
            arrivalTimestamp = request.arrivalTimestamp();
            queueTimestamp = timedOutReadTimestamps.getOrDefault(ownerId, arrivalTimestamp);
            readTimestamp = request.readTimestamp();
            catchUpMicros = Math.min(terms.timeoutMicros(), MAX_WAITER_CATCH_UP_MICROS);
            grantMicros = nowMicros;
            headHint = request.reads().head() == null
                    ? null
                    : request.reads().head().hint();
            expiryMicros = nowMicros + Math.min(terms.timeoutMicros(), MAX_TIMEOUT_MICROS);
            request.reads().listDependencies().stream()
                    .collect(Collectors.groupingBy(ReadSpec::tableId))
                    .forEach((tableId, specs) -> addReads(tableId, specs, request));
        }

        private void addReads(int tableId, List<ReadSpec> specs, CommitRequest request) {
            ReservedReads reads = ReservedReads.compileReads(specs);
            selectorsByTable.put(tableId, reads);
            if (reads.coversWholeTable()
                    || specs.stream()
                            .anyMatch(spec ->
                                    !(spec.condition() instanceof KeyCondition.Equal) && !isQueueHead(spec, request))) {
                wideTableIds.add(tableId);
            } else if (headHint != null
                    && specs.stream().anyMatch(spec -> !(spec.condition() instanceof KeyCondition.Equal))) {
                headOrder = new HeadOrder(
                        tableId, OrderedPrefix.getReduction(headHint).order());
            }
        }

        /** Returns whether a waiter that reads no queue head adds a row to the reserved ones of {@code tableId}. */
        boolean defersNewRow(int tableId) {
            ReservedReads selector = Objects.requireNonNull(selectorsByTable.get(tableId));
            return waiters.stream()
                    .filter(waiter -> waiter.request().reads().head() == null)
                    .flatMap(waiter -> waiter.deferredEffects().stream())
                    .flatMap(effect -> effect.changes().stream())
                    .filter(changes -> changes.tableId() == tableId)
                    .flatMap(changes -> changes.changes().stream())
                    .anyMatch(change -> change.newRow() != null
                            && selector.coversRow(change.newRow())
                            && (change.oldRow() == null || !selector.coversRow(change.oldRow())));
        }

        /** The prefix that a claim has read is a range of a few rows, unless it is the whole selection. */
        private static boolean isQueueHead(ReadSpec spec, CommitRequest request) {
            QueueHead head = request.reads().head();
            return head != null
                    && head.prefix().equals(spec)
                    && !Objects.equals(spec.filter(), head.hint().filter());
        }

        boolean covers(CommitRequest request, List<Effect> effects) {
            CommitRequest.StageCommit stage = request.stage();
            if (stage != null) {
                return !Collections.disjoint(stage.keyBounds().keySet(), selectorsByTable.keySet());
            }
            QueueHead head = request.reads().head();
            if (head != null && !head.isReserved() && head.hint().equals(headHint)) {
                return true;
            }
            return effects.stream().flatMap(effect -> effect.changes().stream()).anyMatch(this::covers);
        }

        private boolean covers(TableChanges changes) {
            ReservedReads selector = selectorsByTable.get(changes.tableId());
            return selector != null
                    && changes.changes().stream()
                            .anyMatch(change -> (change.oldRow() != null && selector.coversRow(change.oldRow()))
                                    || (change.newRow() != null && selector.coversRow(change.newRow())));
        }
    }
}
