package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.CommitRequest.ReservationRequest;
import dev.tidemark.commit.protocol.ReservationId;
import dev.tidemark.commit.protocol.ReservationId.Kind;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which commits wait, and which transactions get reservations. No result depends on its decisions. Not thread-safe.
 *
 * <p>Its invariant has two parts. <em>The oldest commits</em>: nothing that a holder has reserved changes before its next attempt, except
 * by a holder of a higher {@link Reservation.Rank}. <em>Every wait is bounded</em>: a commit waits here for 1 s at most, and a request
 * that needs a reservation itself for 2.5 s. A commit that a long reservation covers waits on its gateway instead, so it holds nothing here.
 */
final class CommitScheduler {
    /** The reservations of a stage end if it sends neither an attempt nor a chunk for this long. */
    static final long STAGE_IDLE_TIMEOUT_MICROS = 3_000_000;

    /** Nothing is granted while a commit has waited this long, so it waits for at most one timeout more. */
    private static final long MAX_COMMIT_WAIT_MICROS = ReservationRequest.MAX_TIMEOUT_MICROS;

    /** Any other request is not deferred again after this long, which keeps its wait below the timeout of a call. */
    private static final long MAX_REQUEST_WAIT_MICROS = 2_000_000;

    /** Deferred commits wait through at most this many further reservations for which they are passed over. */
    private static final int MAX_HAND_OVER_COUNT = 2;

    /** These bound the work of checking a commit, and the memory of the scopes. A further {@link Kind#KEYS} starts at a later renewal. */
    private static final int MAX_SHORT_COUNT = 64;

    private static final int MAX_KEYS_COUNT = 16;
    private static final int MAX_CLAIM_COUNT = 256;

    /** A stage that must wait longer than this for a range lets younger stages commit meanwhile. */
    private static final long MAX_STAGE_DELAY_MICROS = 25_000;

    private final ReservationTable table = new ReservationTable();
    private final RangeLimiter ranges = new RangeLimiter();
    private final Tail tail;
    private final EntryWriter entryWriter;
    private final SequencerClock clock;
    private final SequencerMetrics metrics;

    CommitScheduler(Tail tail, EntryWriter entryWriter, SequencerClock clock, SequencerMetrics metrics) {
        this.tail = tail;
        this.entryWriter = entryWriter;
        this.clock = clock;
        this.metrics = metrics;
    }

    /** Returns false if {@code pending} should be folded. Otherwise it waits or has its response, and folding it would be in vain. */
    boolean trySchedule(PendingCommit pending, boolean isResumed) {
        if (pending.handOverCount() > 0) {
            grantReads(pending);
            return true;
        }
        if (tryDefer(pending, pending.deferredChanges())) {
            return true;
        }
        if (pending.awaitsReservation()) {
            handleMismatch(pending, isResumed);
        }
        return pending.awaitsReservation();
    }

    /** Returns false if {@code changes} may commit now. Otherwise {@code pending} waits, here or on its gateway. */
    boolean tryDefer(PendingCommit pending, ProposedChanges changes) {
        Reservation blocker = table.isEmpty() ? null : table.findBlocker(changes);
        if (blocker == null) {
            return false;
        }
        metrics.deferrals().increment();
        if (!blocker.isShort()) {
            sendResponse(pending, new SequencerResponse.Deferred(blocker.getId()));
        } else if (!pending.isReadyToCommit()
                && clock.getMonotonicMicros() - pending.arrivalMicros() > MAX_REQUEST_WAIT_MICROS) {
            sendResponse(pending, createMismatch(false, RangeLimiter.MIN_RETRY_DELAY_MICROS));
        } else {
            blocker.getDeferredCommits().add(pending.withDeferredChanges(changes));
        }
        return true;
    }

    /** Answers {@code pending}, which cannot be folded, with a reservation if it asks for one, or queues it for one. */
    void handleMismatch(PendingCommit pending, boolean isResumed) {
        CommitRequest request = pending.request();
        if (findUnreservedResponse(request) instanceof SequencerResponse response) {
            // The commit of an older stage would make the catch-up useless.
            sendResponse(
                    pending,
                    response instanceof SequencerResponse.Mismatch
                                    && request.stage() != null
                                    && table.findBlockingStage(ProposedChanges.ofUnfolded(request))
                                            instanceof Reservation blocker
                            ? new SequencerResponse.Deferred(blocker.getId())
                            : response);
            return;
        }

        // The commits that the previous reservation deferred go first, or consecutive reservations could starve them.
        if (releaseReservation(Kind.READS, request) || (!isResumed && hasResumableCommits())) {
            metrics.deferrals().increment();
            table.getResumableCommits().add(pending);
        } else if (!tryDefer(pending, ProposedChanges.ofUnfolded(request))) {
            grantReads(pending);
        }
    }

    /**
     * Chooses the successors of {@code request}, if it has committed under a reservation: waiters that get one before the deferred commits
     * resume.
     *
     * <p>Concurrent claims of the same rows all have changes when they arrive, but after the first has committed the others have none, and
     * can catch up together. Statements that all keep their changes must instead run one by one. One successor shows which is the case: if
     * a holder commits no change, every waiter succeeds it.
     */
    void chooseSuccessors(CommitRequest request, FoldEvaluator.Result result) {
        if (!(table.findOwnReservation(Kind.READS, request) instanceof Reservation reservation)) {
            return;
        }
        ReadScope scope = (ReadScope) reservation.getScope();
        boolean hasChanges = result.hasChanges();
        if (scope.coversWholeTable()
                || request.stage() != null
                || scope.getHandOverCount() == MAX_HAND_OVER_COUNT
                || (hasChanges && scope.getHandOverCount() > 0)
                || hasStarvingCommit()) {
            return;
        }
        List<PendingCommit> successors = reservation.getDeferredCommits().stream()
                .filter(waiter ->
                        waiter.awaitsReservation() && waiter.request().stage() == null && !holdsReads(waiter.request()))
                .sorted(PendingCommit.RESUME_ORDER)
                .limit(
                        hasChanges
                                ? 1
                                : Math.max(
                                        1,
                                        MAX_SHORT_COUNT
                                                - table.listReservations(Kind.READS)
                                                        .size()))
                .toList();
        Set<Long> sequences = successors.stream().map(PendingCommit::sequence).collect(Collectors.toSet());
        reservation.getDeferredCommits().removeIf(waiter -> sequences.contains(waiter.sequence()));
        int count = hasChanges ? scope.getHandOverCount() + 1 : MAX_HAND_OVER_COUNT;
        successors.forEach(waiter -> table.getResumableCommits().add(waiter.withHandOverCount(count)));
    }

    /** Sends {@code response}, and ends or starts the reservations of the transaction according to it. */
    void sendResponse(PendingCommit pending, SequencerResponse response) {
        CommitRequest request = pending.request();
        if (response instanceof SequencerResponse.CatalogMismatch) {
            // The transaction sends its request again without catching up, so it keeps what it holds.
            grantCatalog(request);
            if (request.stage() instanceof CommitRequest.StageCommit stage) {
                renewStage(stage.stageId());
            }
        } else {
            if (request.reservation() instanceof ReservationRequest terms) {
                updateOwnerReservations(request, terms.ownerId(), response);
            }
            if (request.stage() instanceof CommitRequest.StageCommit stage) {
                updateStageReservations(request, stage.stageId(), response);
            }
        }
        entryWriter.sendAfterCommit(pending.recipient(), response);
    }

    SequencerResponse createMismatch(boolean isReserved, long retryDelayMicros) {
        metrics.mismatches().increment();
        return new SequencerResponse.Mismatch(entryWriter.takeTimestamp(), isReserved, retryDelayMicros);
    }

    /** Starts, renews or ends the {@link Kind#KEYS} reservation of the owner of {@code request}. */
    void leaseRows(SequencerRequest.LeaseRows request) {
        Reservation previous = table.findReservation(Kind.KEYS, request.ownerId());
        if (request.keysByTableId().isEmpty()) {
            endReservation(previous);
        } else if (previous != null || table.listReservations(Kind.KEYS).size() < MAX_KEYS_COUNT) {
            putReservation(
                    new ReservationId(Kind.KEYS, request.ownerId()),
                    request.arrivalTimestamp(),
                    new ReservationScope.Keys(request.keysByTableId()),
                    SequencerRequest.LeaseRows.TIMEOUT_MICROS);
        }
    }

    /** Records the claim of {@code request}, and returns the earlier ones that concern it. */
    SequencerResponse claimRows(SequencerRequest.ClaimRows request) {
        List<ReservationScope.Claim> claims = Stream.of(Kind.CLAIM, Kind.COMMITTED_CLAIM)
                .flatMap(kind -> table.listReservations(kind).stream())
                .map(reservation -> (ReservationScope.Claim) reservation.getScope())
                .toList();
        if (claims.size() < MAX_CLAIM_COUNT) {
            putStageReservation(Kind.CLAIM, request.stageId(), new ReservationScope.Claim(request, Long.MAX_VALUE));
        }
        return new SequencerResponse.OlderClaims(claims.stream()
                .filter(claim -> claim.concerns(request))
                .map(ReservationScope.Claim::request)
                .toList());
    }

    void awaitReservation(SequencerRequest.AwaitReservation request, CompletableFuture<SequencerResponse> recipient) {
        renewStage(request.stageId());
        table.awaitReservation(request.reservation(), recipient, clock.getMonotonicMicros());
    }

    /** Notes that the transaction of {@code stageId} is still active. */
    void renewStage(long stageId) {
        for (Kind kind : List.of(Kind.STAGE_READS, Kind.CLAIM)) {
            if (table.findReservation(kind, stageId) instanceof Reservation reservation) {
                reservation.extendDeadline(clock.getMonotonicMicros() + STAGE_IDLE_TIMEOUT_MICROS);
            }
        }
    }

    void removeStage(long stageId) {
        endReservation(table.findReservation(Kind.STAGE_READS, stageId));
        endReservation(table.findReservation(Kind.CLAIM, stageId));
    }

    void expireReservations(long nowMicros) {
        for (Reservation expired : table.listExpiredReservations(nowMicros)) {
            endReservation(expired);
            if (expired.getScope() instanceof ReadScope scope) {
                ranges.recordTimeout(expired.getId().ownerId(), scope.getReadTimestamp());
            }
        }
    }

    /** Answers the gateways whose wait has ended. That can end the current entry, so no commit may be without its response. */
    void answerEndedWaits() {
        while (table.pollEndedWait() instanceof ReservationTable.EndedWait wait) {
            entryWriter.sendAfterCommit(
                    wait.recipient(),
                    new SequencerResponse.Done(entryWriter.takeTimestamp(), wait.isStillHeld() ? 1 : 0));
        }
    }

    /** Returns whether other commits may be waiting for {@code request}. */
    boolean holdsReads(CommitRequest request) {
        return table.findOwnReservation(Kind.READS, request) != null;
    }

    boolean hasShortReservations() {
        return !table.listReservations(Kind.READS).isEmpty()
                || !table.listReservations(Kind.CATALOG).isEmpty();
    }

    boolean hasResumableCommits() {
        return !table.getResumableCommits().isEmpty();
    }

    PendingCommit takeResumableCommit() {
        return table.getResumableCommits().remove();
    }

    List<CompletableFuture<SequencerResponse>> listRecipients() {
        return table.listRecipients();
    }

    /** Returns the response to a request that cannot be folded if it gets no reservation, and otherwise null. */
    private @Nullable SequencerResponse findUnreservedResponse(CommitRequest request) {
        ReservationRequest terms = request.reservation();
        if (terms == null || terms.timeoutMicros() == 0) {
            return createMismatch(false, 0);
        }
        Catalog catalog = entryWriter.getState().catalog();
        List<ReadSpec> reads = request.listDependencies();
        if (!reads.stream().allMatch(spec -> catalog.tables().containsKey(spec.tableId()))) {
            return new SequencerResponse.Refused(SqlError.of(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access: a table that the transaction read was dropped"));
        }
        // The next catch-up is long if it includes changes that the tail does not hold, such as those of a staged
        // commit.
        boolean isFarBehind = reads.stream()
                .anyMatch(spec -> tail.lacksChanges(spec, catalog.getTable(spec.tableId()), request.readTimestamp()));
        return isFarBehind && !terms.evenIfFarBehind() ? createMismatch(false, 0) : null;
    }

    private void grantReads(PendingCommit pending) {
        CommitRequest request = pending.request();
        ReservationRequest terms = Objects.requireNonNull(request.reservation());
        long delayMicros = RangeLimiter.MIN_RETRY_DELAY_MICROS;
        if (mayGrant(Kind.READS, request)) {
            Reservation reservation = new Reservation(
                    new ReservationId(Kind.READS, terms.ownerId()),
                    request.arrivalTimestamp(),
                    new ReadScope(pending),
                    clock.getMonotonicMicros(),
                    Math.min(terms.timeoutMicros(), ReservationRequest.MAX_TIMEOUT_MICROS));
            delayMicros = ranges.tryAdmit(reservation, terms.timeoutMicros(), entryWriter.getLastTimestamp());
            if (delayMicros == 0) {
                table.putReservation(reservation);
                metrics.reservations().increment();
            }
        }
        sendResponse(pending, createMismatch(delayMicros == 0, delayMicros));
    }

    private void grantCatalog(CommitRequest request) {
        if (request.reservation() instanceof ReservationRequest terms
                && terms.catalogTimeoutMicros() > 0
                && mayGrant(Kind.CATALOG, request)) {
            putReservation(
                    new ReservationId(Kind.CATALOG, terms.ownerId()),
                    request.arrivalTimestamp(),
                    new ReservationScope.CatalogVersion(),
                    Math.min(terms.catalogTimeoutMicros(), ReservationRequest.MAX_CATALOG_TIMEOUT_MICROS));
        }
    }

    private boolean mayGrant(Kind kind, CommitRequest request) {
        return table.listReservations(kind).size() < MAX_SHORT_COUNT
                && table.findOwnReservation(kind, request) == null
                && !hasStarvingCommit();
    }

    /** Returns whether a further reservation could defer a commit beyond its bound. Overlapping ones would defer it for ever. */
    private boolean hasStarvingCommit() {
        long maxArrivalMicros = clock.getMonotonicMicros() - MAX_COMMIT_WAIT_MICROS;
        return Stream.of(Kind.READS, Kind.CATALOG)
                .flatMap(kind -> table.listReservations(kind).stream())
                .flatMap(reservation -> reservation.getDeferredCommits().stream())
                .anyMatch(commit -> commit.arrivalMicros() <= maxArrivalMicros && commit.isReadyToCommit());
    }

    private void updateOwnerReservations(CommitRequest request, long ownerId, SequencerResponse response) {
        if (!(response instanceof SequencerResponse.Mismatch mismatch && mismatch.reserved())) {
            releaseReservation(Kind.READS, request);
        }
        if (!(response instanceof SequencerResponse.Mismatch)) {
            releaseReservation(Kind.CATALOG, request);
            ranges.removeWaiter(ownerId);
        }
    }

    /** A stage that will try again soon reserves its reads against younger stages, which could otherwise win every race against it. */
    private void updateStageReservations(CommitRequest request, long stageId, SequencerResponse response) {
        switch (response) {
            case SequencerResponse.Mismatch mismatch
            when mismatch.retryDelayMicros() <= MAX_STAGE_DELAY_MICROS -> reserveStageReads(request, stageId);
            case SequencerResponse.Deferred(ReservationId blocker)
            when blocker.kind() == Kind.STAGE_READS -> reserveStageReads(request, stageId);
            case SequencerResponse.Mismatch _, SequencerResponse.Deferred _ -> {
                releaseReservation(Kind.STAGE_READS, request);
                renewStage(stageId);
            }
            default -> {
                if (response instanceof SequencerResponse.Committed committed
                        && table.findReservation(Kind.CLAIM, stageId) instanceof Reservation reservation
                        && reservation.getScope() instanceof ReservationScope.Claim claim) {
                    putStageReservation(
                            Kind.COMMITTED_CLAIM,
                            stageId,
                            new ReservationScope.Claim(claim.request(), committed.lastTimestamp()));
                }
                removeStage(stageId);
            }
        }
    }

    private void reserveStageReads(CommitRequest request, long stageId) {
        putStageReservation(
                Kind.STAGE_READS, stageId, ReservationScope.StageReads.fromReads(request.listDependencies()));
        renewStage(stageId);
    }

    /** The id of a stage is the timestamp at which it was opened, and so its age. */
    private void putStageReservation(Kind kind, long stageId, ReservationScope scope) {
        putReservation(new ReservationId(kind, stageId), stageId, scope, STAGE_IDLE_TIMEOUT_MICROS);
    }

    private void putReservation(ReservationId id, long age, ReservationScope scope, long timeoutMicros) {
        table.putReservation(new Reservation(id, age, scope, clock.getMonotonicMicros(), timeoutMicros));
    }

    /** Returns whether {@code request} held a reservation of {@code kind}. */
    private boolean releaseReservation(Kind kind, CommitRequest request) {
        Reservation reservation = table.findOwnReservation(kind, request);
        endReservation(reservation);
        return reservation != null;
    }

    private void endReservation(@Nullable Reservation reservation) {
        if (reservation == null) {
            return;
        }
        table.removeReservation(reservation);
        if (reservation.getScope() instanceof ReadScope) {
            ranges.recordEnd(reservation, clock.getMonotonicMicros());
        }
    }
}
