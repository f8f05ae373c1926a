package dev.tidemark.gateway.transaction;

import com.google.common.collect.Lists;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.PlanDigest;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.cluster.StateLimits;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.CommitRequest.Boundary;
import dev.tidemark.commit.protocol.QueueHead;
import dev.tidemark.commit.protocol.ReservationId;
import dev.tidemark.commit.protocol.RowLocks;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.gateway.cluster.ClusterClient;
import dev.tidemark.gateway.cluster.ClusterSnapshot;
import dev.tidemark.gateway.outcome.OutcomeReader;
import dev.tidemark.gateway.read.QueueHeadReader;
import dev.tidemark.gateway.stage.Stage;
import dev.tidemark.gateway.statement.CatalogChange;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.CommittedResults;
import dev.tidemark.gateway.statement.PlanChangedException;
import dev.tidemark.gateway.statement.Progress;
import dev.tidemark.gateway.statement.Results;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The optimistic loop: evaluate the statements at one timestamp, ask the sequencer to append them, and after a mismatch
 * catch up from the new updates and ask again. One thread runs it, once.
 */
final class CommitRound {
    /** A large transaction makes its first attempt once a catch-up takes less than this, or is no faster than the last. */
    private static final long CAUGHT_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** It also does so after a catch-up of at most this many updates that have no fan-out, because the next would take as long. */
    private static final int CAUGHT_UP_UPDATE_COUNT = 256;

    private static final int MAX_INITIAL_CATCH_UP_COUNT = 8;

    /** A stage with few updates to catch up on waits for an older one up to this many times in a row. */
    private static final int MAX_CONSECUTIVE_WAIT_COUNT = 8;

    /** The tail is unlikely to reach further back than this. */
    private static final long MAX_EARLY_ATTEMPT_AGE_MICROS = TimeUnit.SECONDS.toMicros(10);

    private static final int MAX_UNSTAGED_MISMATCH_COUNT = 1;
    private static final int MAX_MISMATCH_COUNT = 1_000;

    private final TransactionServices services;
    private final ClusterClient cluster;
    private final TransactionState state;
    private final StepEvaluator evaluator;
    private final LiveTransaction liveTransaction;
    private final List<Boundary> boundaries;
    private final RecordedOutcomes outcomes;
    private final ReservationPolicy reservations;
    private final JoinedRowLease lease;
    private final RequiredLocks requiredLocks;
    private final long startNanos;
    private @Nullable CatalogChange catalogChange;
    private boolean hasCaughtUp;
    private boolean hasAttempted;
    private long catchUpStartNanos;

    /** The number of updates that the transaction had read before the last catch-up. */
    private long earlierChangeCount;

    private int mismatchCount;
    private boolean holdsReservation;

    CommitRound(
            TransactionState state,
            StepEvaluator evaluator,
            List<Boundary> boundaries,
            @Nullable CatalogChange catalogChange) {
        services = state.getServices();
        cluster = state.getCluster();
        this.state = state;
        this.evaluator = evaluator;
        this.boundaries = boundaries;
        this.catalogChange = catalogChange;
        outcomes = new RecordedOutcomes(
                state, evaluator, boundaries, catalogChange == null ? null : catalogChange.signature());
        liveTransaction = evaluator.getLiveTransaction();
        long ownerId = cluster.platform().generateRandom();
        reservations = new ReservationPolicy(ownerId);
        lease = new JoinedRowLease(state, evaluator, ownerId);
        requiredLocks = new RequiredLocks(state, evaluator);
        startNanos = cluster.platform().getNanos();
        catchUpStartNanos = startNanos;
    }

    /**
     * Runs until the round has a result. Even without an error, that may cover only the first transactions; the rest need another round.
     *
     * @throws SqlException 40003 if the outcome is unknown; any other exception means that nothing was written
     */
    CommitReport run() {
        long catalogVersion = liveTransaction.getCatalog().version();
        try (lease) {
            return evaluateAndCommit();
        } catch (SqlException e) {
            // A worker can apply the DROP of a table that the DDL step uses before this gateway has that catalog.
            if (catalogChange != null
                    && e.getState() == SqlState.UNDEFINED_TABLE
                    && refreshSnapshot().catalog().version() != catalogVersion) {
                throw new PlanChangedException();
            }
            throw e;
        } finally {
            state.getAdmission().releasePermit();
        }
    }

    private CommitReport evaluateAndCommit() {
        state.setPhase(Progress.Phase.READING);
        liveTransaction.markTransactionEnds(() -> Lists.transform(boundaries, Boundary::endIndex));
        liveTransaction.markComplete();
        // A round with more transactions than these two stays small.
        if (boundaries.size() == 2) {
            liveTransaction.markSecondTransaction(boundaries.getFirst().endIndex());
        }
        if (mayScan()) {
            CommitReport recorded = outcomes.replayIfRecorded(outcomes.startRead());
            if (recorded != null) {
                return recorded;
            }
        }
        while (true) {
            OutcomeReader recordedOutcomes = outcomes.startRead();
            liveTransaction.prefetchReads();
            // The outcomes are read while the statements are evaluated, which saves nearly every write a round trip.
            liveTransaction.evaluateStatements();
            state.getAdmission().recordEvaluation(liveTransaction);
            CommitReport result = outcomes.replayIfRecorded(recordedOutcomes);
            result = result != null || liveTransaction.isSmall() ? result : prepareLargeTransaction();
            result = result == null ? attemptCommit() : result;
            if (result != null) {
                return result;
            }
        }
    }

    /** Returns whether evaluating may take much longer than reading the outcomes first. Streamed input must be read anyway. */
    private boolean mayScan() {
        return hasScan() && !evaluator.hasUnreadInput();
    }

    private boolean hasScan() {
        boolean scans = false;
        for (LiveStatement statement : liveTransaction.getStatements()) {
            ExecutablePlan plan = statement.getPlan();
            scans |= plan != null && !plan.getDataflow().isIndexed();
        }
        return scans;
    }

    /**
     * Brings a transaction that the sequencer cannot evaluate close to the end of the log. Returns a result if it fails
     * there: a failure at a timestamp from after its arrival is as valid as a read, and needs no place in the log.
     */
    private @Nullable CommitReport prepareLargeTransaction() {
        state.getAdmission().admitCatchUp(evaluator);
        if (RequestBuilder.isLinear(liveTransaction) || needsStageRank()) {
            liveTransaction.startStaging();
        }
        if (prepareEarlyAttempt()) {
            return null;
        }
        // A failure in the catch-up after an attempt is final: that pass has left the later statements behind.
        hasCaughtUp |= hasAttempted && liveTransaction.getError() != null;
        long checkedTimestamp = liveTransaction.getTimestamp();
        if (hasCaughtUp && liveTransaction.isStaged()) {
            evaluator.openStage().prepareCommit(true);
            liveTransaction.checkStagedKeys();
        }
        long previousDurationNanos = Long.MAX_VALUE;
        for (int count = 1; !hasCaughtUp; count++) {
            if (liveTransaction.isStaged()) {
                evaluator.openStage().prepareCommit(false);
            }
            state.setPhase(Progress.Phase.CATCHING_UP);
            catchUpToLatestSnapshot();
            liveTransaction.evaluateStatements();
            liveTransaction.checkStagedKeys();
            long durationNanos = cluster.platform().getNanos() - catchUpStartNanos;
            hasCaughtUp = liveTransaction.getError() != null
                    || durationNanos < CAUGHT_UP_NANOS
                    || wasCatchUpShort()
                    || findLeasableFanOut(durationNanos) != null
                    || durationNanos >= previousDurationNanos
                    || count == MAX_INITIAL_CATCH_UP_COUNT;
            previousDurationNanos = durationNanos;
        }
        CommitReport recorded = liveTransaction.getTimestamp() == checkedTimestamp
                ? null
                : outcomes.replayIfRecorded(outcomes.startRead());
        if (recorded != null || liveTransaction.getError() == null) {
            return recorded;
        }
        return new CommitReport(
                Results.takeSucceeded(liveTransaction),
                List.of(),
                liveTransaction.getError(),
                liveTransaction.getTimestamp());
    }

    /** Only a stage can reserve its reads against younger stages, so a transaction with large reads and few changes opens one too. */
    private boolean needsStageRank() {
        return mismatchCount > MAX_UNSTAGED_MISMATCH_COUNT
                && boundaries.size() == 1
                && !changesCatalog()
                && liveTransaction.getError() == null;
    }

    /**
     * Returns true if the first attempt should precede any catch-up. A batch that reads by key rarely has a conflict, which the sequencer
     * rules out from the hashes alone, whereas a catch-up has the workers look up every key again.
     */
    private boolean prepareEarlyAttempt() {
        long timestamp = liveTransaction.getTimestamp();
        if (hasCaughtUp
                || hasAttempted
                || liveTransaction.getError() != null
                || changesCatalog()
                || !liveTransaction.getCatalog().hasReached(ClusterVersion.V0_6)
                || state.getLatestSnapshot().timestamp() - timestamp > MAX_EARLY_ATTEMPT_AGE_MICROS
                || liveTransaction.getStatements().stream().noneMatch(LiveStatement::readsTables)
                || hasScan()) {
            return false;
        }
        if (!liveTransaction.isStaged()) {
            return true;
        }
        evaluator.openStage().prepareCommit(false);
        return evaluator.validateStage(timestamp) == null;
    }

    /** Returns the result, or null after catching up for another attempt. */
    private @Nullable CommitReport attemptCommit() {
        hasAttempted = true;
        RowLocks locks = requiredLocks.describeLocks();
        boolean mayFold = state.findCatalogBuilder() == null;
        QueueHead head = requiredLocks.listsRows() || !mayFold
                ? null
                : QueueHeadReader.describeHead(liveTransaction, state.getSource(), holdsReservation);
        CommitRequest.ReservationRequest reservation = chooseReservation(head != null);
        // Refills help only a transaction that can be folded, so they back off exponentially. Their reads would prolong
        // a reservation.
        Map<ReadSpec, QueueHead.Refill> refills =
                mayFold && head == null && !holdsReservation && Integer.bitCount(mismatchCount) == 1
                        ? QueueHeadReader.readRefills(liveTransaction, state.getSource())
                        : Map.of();
        long buildStartNanos = cluster.platform().getNanos();
        while (true) {
            Catalog newCatalog = buildNewCatalog();
            List<PublishedTable> writtenTables = liveTransaction.getError() == null
                    ? liveTransaction.stageStatementChanges(newCatalog, evaluator::replanStatement)
                    : List.of();
            if (newCatalog != null && liveTransaction.getError() == null) {
                StateLimits.checkCatalog(liveTransaction.getCatalog(), newCatalog, writtenTables);
            }
            CommitRequest request = RequestBuilder.build(
                    evaluator,
                    state.getArrivalTimestamp(),
                    outcomes.signBoundaries(),
                    newCatalog,
                    writtenTables,
                    mayFold,
                    reservations.addCatalogTimeout(
                            reservation, cluster.platform().getNanos() - startNanos),
                    head,
                    refills,
                    locks,
                    this::needsUpload);
            state.setPhase(Progress.Phase.COMMITTING);
            state.countAttempt();
            long sendNanos = cluster.platform().getNanos();
            switch (cluster.sequencer().sendOnce(request, state.getCancellation())) {
                case SequencerResponse.Committed committed -> {
                    requiredLocks.recordCommit();
                    return CommittedResults.computeResult(() -> createResult(committed));
                }
                case SequencerResponse.Mismatch mismatch ->
                    catchUp(mismatch, cluster.platform().getNanos() - sendNanos);
                case SequencerResponse.Deferred(ReservationId reservationId) -> awaitReservation(reservationId);
                case SequencerResponse.LockUnavailable _ -> awaitLocks();
                case SequencerResponse.CatalogMismatch _ -> {
                    long responseNanos = cluster.platform().getNanos();
                    reservations.recordCatalogMismatch(responseNanos - buildStartNanos);
                    buildStartNanos = responseNanos;
                    // The request keeps its read timestamp, because further DDL could arrive during every catch-up.
                    evaluator.moveTo(refreshSnapshot().withTimestamp(liveTransaction.getTimestamp()));
                    // A new catalog version also announces the markers of purged outcomes.
                    if (outcomes.replayIfRecorded(outcomes.startRead()) instanceof CommitReport recorded) {
                        return recorded;
                    }
                    head = liveTransaction.findOnlyHint() == null ? null : head;
                    refills = Map.of();
                    continue;
                }
                case SequencerResponse.Refused(SqlError error) -> throw error.toException();
                case SequencerResponse.Indeterminate _ -> {
                    CommitReport result = outcomes.resolveAttempt();
                    if (result != null) {
                        return result;
                    }
                    evaluator.moveTo(refreshSnapshot());
                }
                case SequencerResponse.Done _,
                        SequencerResponse.OlderClaims _,
                        SequencerResponse.LocksGranted _,
                        SequencerResponse.FencedSessions _ ->
                    throw new IllegalStateException(
                            "the response to a commit request belongs to another kind of request");
            }
            return null;
        }
    }

    private @Nullable Catalog buildNewCatalog() {
        if (state.findCatalogBuilder() instanceof UnaryOperator<Catalog> builder) {
            return builder.apply(liveTransaction.getCatalog());
        }
        return catalogChange == null ? null : catalogChange.catalog();
    }

    private boolean changesCatalog() {
        return catalogChange != null || state.findCatalogBuilder() != null;
    }

    /** A mismatch may mean that the sequencer lacks the plan, and a large transaction should not risk one. */
    private boolean needsUpload(PlanDigest digest) {
        return services.sentPlans().add(digest) || mismatchCount > 0 || !liveTransaction.isSmall();
    }

    /** A small transaction is normally folded, so it reserves only after a second mismatch, or to refill a queue head. */
    private CommitRequest.@Nullable ReservationRequest chooseReservation(boolean readsQueueHead) {
        if (!hasCaughtUp && !liveTransaction.isSmall()) {
            // Nothing tells yet how long its catch-up takes.
            return reservations.createEmptyRequest();
        }
        boolean expectsFolding = liveTransaction.isSmall() || RequestBuilder.isLinear(liveTransaction);
        return expectsFolding && mismatchCount == 0 && !readsQueueHead
                ? null
                : reservations.createRequest(
                        cluster.platform().getNanos() - catchUpStartNanos, liveTransaction.isSmall());
    }

    private void catchUp(SequencerResponse.Mismatch mismatch, long callNanos) {
        state.setPhase(Progress.Phase.CATCHING_UP);
        reservations.recordMismatch(mismatch, callNanos);
        holdsReservation = mismatch.reserved();
        if (holdsReservation) {
            state.countReservation();
        }
        countMismatch();
        cluster.snapshots()
                .observeCommit(
                        mismatch.timestamp(), liveTransaction.getCatalog().version());
        long catchUpNanos = cluster.platform().getNanos() - catchUpStartNanos - callNanos;
        if (findLeasableFanOut(catchUpNanos) instanceof JoinFanOut fanOut
                && lease.reviseLease(fanOut, mismatch.timestamp(), catchUpNanos)) {
            catchUpToLatestSnapshot();
        } else if (mismatch.retryDelayMicros() == 0) {
            startCatchUp();
            evaluator.moveTo(mismatch.timestamp());
        } else {
            cluster.platform()
                    .sleep(TimeUnit.MICROSECONDS.toNanos(mismatch.retryDelayMicros()), state.getCancellation());
            catchUpToLatestSnapshot();
        }
    }

    private void countMismatch() {
        if (++mismatchCount > MAX_MISMATCH_COUNT || reservations.isExhausted()) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access: the statement did not catch up with concurrent writes in "
                            + mismatchCount + " attempts");
        }
    }

    private void awaitLocks() {
        holdsReservation = false;
        lease.releaseRows();
        countMismatch();
        state.getAdmission().releasePermit();
        requiredLocks.awaitLocks();
        state.setPhase(Progress.Phase.CATCHING_UP);
        catchUpToLatestSnapshot();
    }

    /**
     * Returns the fan-out of the last catch-up, or null if it may cause no lease. DDL delays no write, so it takes none. Skipped matches cost
     * no time, so they count only once the catch-ups have stopped converging.
     */
    private @Nullable JoinFanOut findLeasableFanOut(long catchUpNanos) {
        boolean mayLeaseRows = !changesCatalog()
                && state.getOptions().leaseWaitRunner() != null
                && !liveTransaction.isSmall()
                && !ReservationPolicy.fitsReservation(catchUpNanos);
        return mayLeaseRows ? evaluator.findFanOut(reservations.isHalfExhausted()) : null;
    }

    /** Each wait takes about a second at most, so that a transaction with many updates stays close to the end of the log. */
    private void awaitReservation(ReservationId reservationId) {
        holdsReservation = false;
        lease.releaseRows();
        long ownStageId =
                reservationId.kind() == ReservationId.Kind.STAGE_READS && evaluator.getStage() instanceof Stage stage
                        ? stage.getId()
                        : 0;
        // Stages that wait for each other would pile up without their permits.
        if (ownStageId == 0) {
            state.getAdmission().releasePermit();
        }
        Consumer<Runnable> runner =
                Objects.requireNonNullElse(state.getOptions().leaseWaitRunner(), Runnable::run);
        int maxWaitCount = ownStageId != 0 && wasCatchUpShort() ? MAX_CONSECUTIVE_WAIT_COUNT : 1;
        runner.accept(() -> {
            boolean isHeld = true;
            for (int count = 0; isHeld && count < maxWaitCount; count++) {
                isHeld = cluster.sequencer().awaitReservation(reservationId, ownStageId, state.getCancellation());
            }
        });
        state.getAdmission().admitCatchUp(evaluator);
        state.setPhase(Progress.Phase.CATCHING_UP);
        catchUpToLatestSnapshot();
    }

    /** Returns whether the duration of the last catch-up did not depend on its updates. */
    private boolean wasCatchUpShort() {
        return state.getSource().getChangeCount() - earlierChangeCount <= CAUGHT_UP_UPDATE_COUNT
                && (RequestBuilder.isLinear(liveTransaction) || evaluator.findFanOut(false) == null);
    }

    private void startCatchUp() {
        catchUpStartNanos = cluster.platform().getNanos();
        earlierChangeCount = state.getSource().getChangeCount();
    }

    private void catchUpToLatestSnapshot() {
        startCatchUp();
        evaluator.moveTo(refreshSnapshot());
    }

    private CommitReport createResult(SequencerResponse.Committed committed) {
        SequencerResponse.Folded folded = committed.folded();
        List<StatementResult> results = new ArrayList<>();
        if (folded == null) {
            results = Results.takeSucceeded(liveTransaction);
        } else {
            state.countFoldedUpdates(folded.updateCount());
            for (Bytes encoded : folded.outputs()) {
                StatementOutput output = StatementOutput.decode(encoded);
                LiveStatement statement = liveTransaction.getStatements().get(results.size());
                results.add(
                        liveTransaction.isStaged()
                                ? Results.takeResult(statement, output)
                                : Results.create(statement, output));
            }
        }
        if (liveTransaction.isStaged()) {
            services.snapshotDelay().recordStagedCommit(committed.lastTimestamp());
        }
        evaluator.markStageCommitted();
        if (liveTransaction.isSmall() && mismatchCount == 0) {
            services.stages()
                    .throttle()
                    .recordSmallCommit(catchUpStartNanos, cluster.platform().getNanos());
        }
        if (!changesCatalog()) {
            cluster.snapshots()
                    .observeCommit(
                            committed.lastTimestamp(),
                            liveTransaction.getCatalog().version());
        }
        SqlError error = folded == null ? liveTransaction.getError() : folded.error();
        return new CommitReport(results, committed.timestamps(), error, error == null ? 0 : committed.lastTimestamp());
    }

    /** Returns the latest snapshot, and rebases the round's own change onto its catalog. */
    private ClusterSnapshot refreshSnapshot() {
        ClusterSnapshot clusterSnapshot = cluster.snapshots().refreshSnapshot(state.getCancellation());
        if (catalogChange != null) {
            catalogChange = catalogChange.rebaseOnto(clusterSnapshot.catalog()).orElseThrow(PlanChangedException::new);
        }
        return clusterSnapshot;
    }
}
