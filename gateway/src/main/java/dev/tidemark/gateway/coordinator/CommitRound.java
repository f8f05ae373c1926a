package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.PlanDigest;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.CommitRequest.Boundary;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The optimistic loop: evaluate the statements at one timestamp, ask the sequencer to append them, and after a mismatch
 * catch up from the new updates and ask again. One thread runs it, once.
 */
final class CommitRound {
    /** A large transaction makes its first attempt once a catch-up takes less than this, or is no faster than the last. */
    private static final long CAUGHT_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final int MAX_INITIAL_CATCH_UP_COUNT = 8;

    private static final int MAX_MISMATCH_COUNT = 1_000;

    private final Services services;
    private final TransactionState state;
    private final Workspace workspace;
    private final LiveTransaction live;
    private final List<Boundary> boundaries;
    private final @Nullable Catalog newCatalog;
    private final ReservationPolicy reservations;
    private boolean hasCaughtUp;
    private long catchUpStartNanos;
    private int mismatchCount;

    CommitRound(
            Services services,
            TransactionState state,
            Workspace workspace,
            List<Boundary> boundaries,
            @Nullable Catalog newCatalog) {
        this.services = services;
        this.state = state;
        this.workspace = workspace;
        this.boundaries = boundaries;
        this.newCatalog = newCatalog;
        live = workspace.getLive();
        reservations = new ReservationPolicy(services.platform().generateRandom());
        catchUpStartNanos = services.platform().getNanos();
    }

    /**
     * Runs until the round has a result.
     *
     * @throws SqlException 40003 if the outcome is unknown; any other exception means that nothing was written
     */
    RoundResult run() {
        state.setPhase(Progress.Phase.READING);
        live.markComplete();
        if (workspace.getResubmissionError() != null || mayScan()) {
            RoundResult recorded = replayIfRecorded(openRequestOutcomes());
            if (recorded != null) {
                return recorded;
            }
            if (workspace.getResubmissionError() != null) {
                throw workspace.getResubmissionError().toException();
            }
        }
        while (true) {
            OutcomeReader recordedOutcomes = openRequestOutcomes();
            live.prefetchReads();
            // The outcomes are read while the statements are evaluated, which saves nearly every write a round trip.
            live.evaluateStatements();
            RoundResult result = replayIfRecorded(recordedOutcomes);
            result = result != null || live.isSmall() ? result : prepareLargeTransaction();
            result = result == null ? attemptCommit() : result;
            if (result != null) {
                return result;
            }
        }
    }

    /** Returns whether evaluating may take much longer than reading the outcomes first. Streamed input must be read anyway. */
    private boolean mayScan() {
        boolean scans = false;
        for (LiveStatement statement : live.getStatements()) {
            ExecutablePlan plan = statement.getPlan();
            scans |= plan != null && !plan.getDataflow().isIndexed();
        }
        return scans && !workspace.hasUnreadInput();
    }

    /**
     * Brings a transaction that the sequencer cannot evaluate close to the end of the log. Returns a result if it fails
     * there: a failure at a timestamp from after its arrival is as valid as a read, and needs no place in the log.
     */
    private @Nullable RoundResult prepareLargeTransaction() {
        if (RequestBuilder.isLinear(live)) {
            live.startStaging();
        }
        long checkedTimestamp = live.getTimestamp();
        if (hasCaughtUp && live.isStaged()) {
            workspace.openStage().prepareCommit();
            live.checkStagedKeys();
        }
        long previousDurationNanos = Long.MAX_VALUE;
        for (int count = 1; !hasCaughtUp; count++) {
            if (live.isStaged()) {
                workspace.openStage().prepareCommit();
            }
            state.setPhase(Progress.Phase.CATCHING_UP);
            catchUpToLatestView();
            live.evaluateStatements();
            live.checkStagedKeys();
            long durationNanos = services.platform().getNanos() - catchUpStartNanos;
            hasCaughtUp = live.getError() != null
                    || durationNanos < CAUGHT_UP_NANOS
                    || durationNanos >= previousDurationNanos
                    || count == MAX_INITIAL_CATCH_UP_COUNT;
            previousDurationNanos = durationNanos;
        }
        RoundResult recorded = live.getTimestamp() == checkedTimestamp ? null : replayIfRecorded(openRequestOutcomes());
        if (recorded != null || live.getError() == null) {
            return recorded;
        }
        return new RoundResult(Results.takeSucceeded(live), 0, List.of(), live.getError(), live.getTimestamp());
    }

    /** Returns the result, or null after catching up for another attempt. */
    private @Nullable RoundResult attemptCommit() {
        CommitRequest request = RequestBuilder.build(
                workspace, state.getArrivalTimestamp(), boundaries, newCatalog, chooseReservation(), this::needsUpload);
        state.setPhase(Progress.Phase.COMMITTING);
        state.countAttempt();
        switch (services.sequencer().sendOnce(request, state.getCancellation())) {
            case SequencerResponse.Committed committed -> {
                return createResult(committed);
            }
            case SequencerResponse.Mismatch mismatch -> catchUp(mismatch);
            case SequencerResponse.CatalogMismatch _ -> catchUpToLatestView();
            case SequencerResponse.Refused(SqlError error) -> throw error.toException();
            case SequencerResponse.Indeterminate _ -> {
                return resolveOutcome();
            }
            case SequencerResponse.Done done -> throw new IllegalStateException("unexpected response " + done);
        }
        return null;
    }

    /** A mismatch may mean that the sequencer lacks the plan, and a large transaction should not risk one. */
    private boolean needsUpload(PlanDigest digest) {
        return services.sentPlans().add(digest) || mismatchCount > 0 || !live.isSmall();
    }

    /** A small transaction is normally folded, so it reserves only after a second mismatch. */
    private CommitRequest.@Nullable ReservationRequest chooseReservation() {
        boolean expectsFolding = live.isSmall() || RequestBuilder.isLinear(live);
        return expectsFolding && mismatchCount == 0
                ? null
                : reservations.createRequest(services.platform().getNanos() - catchUpStartNanos);
    }

    private void catchUp(SequencerResponse.Mismatch mismatch) {
        state.setPhase(Progress.Phase.CATCHING_UP);
        reservations.recordMismatch(mismatch);
        if (mismatch.reserved()) {
            state.countReservation();
        }
        if (++mismatchCount > MAX_MISMATCH_COUNT || reservations.isExhausted()) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access: the statement did not catch up with concurrent writes in "
                            + mismatchCount + " attempts");
        }
        services.views().observeCommit(mismatch.timestamp(), live.getCatalog().version());
        if (mismatch.retryDelayMicros() == 0) {
            catchUpStartNanos = services.platform().getNanos();
            workspace.moveTo(mismatch.timestamp());
        } else {
            services.platform()
                    .sleep(TimeUnit.MICROSECONDS.toNanos(mismatch.retryDelayMicros()), state.getCancellation());
            catchUpToLatestView();
        }
    }

    private void catchUpToLatestView() {
        catchUpStartNanos = services.platform().getNanos();
        workspace.moveTo(refreshView());
    }

    /**
     * Finds out whether an unanswered attempt committed. The barrier first ensures that it cannot commit later, so a
     * negative answer is final and the next attempt starts clean.
     */
    private @Nullable RoundResult resolveOutcome() {
        List<TransactionId> ids = boundaries.stream().map(Boundary::id).toList();
        Map<TransactionId, Outcome> outcomes;
        try {
            long timestamp = services.sequencer()
                    .sendRequest(new SequencerRequest.Barrier(ids), state.getCancellation())
                    .timestamp();
            outcomes = OutcomeReader.open(state.getSource(), ids, timestamp).awaitOutcomes();
            if (outcomes.isEmpty()
                    && services.views().refreshView(state.getCancellation()).outcomesSince() > live.getTimestamp()) {
                throw new SqlException(SqlState.SNAPSHOT_TOO_OLD, "its outcome is no longer retained");
            }
        } catch (SqlException e) {
            throw SqlError.of(
                            SqlState.STATEMENT_COMPLETION_UNKNOWN,
                            "the transaction may or may not have committed: " + e.getMessage())
                    .withHint(
                            "Look it up with tidemark.outcome() or tidemark.session_outcomes(), or send it again with the same request id.")
                    .toException();
        }
        if (!outcomes.isEmpty()) {
            return RecordedOutcomes.replayOutcomes(workspace, boundaries, outcomes);
        }
        workspace.moveTo(refreshView());
        return null;
    }

    private RoundResult createResult(SequencerResponse.Committed committed) {
        SequencerResponse.Folded folded = committed.folded();
        List<StatementResult> results = new ArrayList<>();
        if (folded == null) {
            results = Results.takeSucceeded(live);
        } else {
            state.countFoldedUpdates(folded.updateCount());
            for (Bytes encoded : folded.outputs()) {
                StatementOutput output = StatementOutput.decode(encoded);
                LiveStatement statement = live.getStatements().get(results.size());
                results.add(
                        live.isStaged() ? Results.takeResult(statement, output) : Results.create(statement, output));
            }
        }
        if (live.isStaged()) {
            services.settling().recordStagedCommit(committed.lastTimestamp());
        }
        workspace.markStageCommitted();
        if (live.isSmall() && mismatchCount == 0) {
            services.throttle()
                    .recordSmallCommit(catchUpStartNanos, services.platform().getNanos());
        }
        if (newCatalog == null) {
            services.views()
                    .observeCommit(committed.lastTimestamp(), live.getCatalog().version());
        }
        SqlError error = folded == null ? live.getError() : folded.error();
        int committedStatementCount = committed.timestamps().isEmpty()
                ? 0
                : boundaries.get(committed.timestamps().size() - 1).endIndex();
        return new RoundResult(
                results,
                committedStatementCount,
                committed.timestamps(),
                error,
                error == null ? 0 : committed.lastTimestamp());
    }

    private ClusterView refreshView() {
        ClusterView view = services.views().refreshView(state.getCancellation());
        if (newCatalog != null && view.catalog().version() + 1 != newCatalog.version()) {
            throw new Workspace.PlanChangedException();
        }
        return view;
    }

    /** Session ids need no read: they are new, and {@link #resolveOutcome} accounts for every unanswered attempt. */
    private OutcomeReader openRequestOutcomes() {
        List<TransactionId> ids = new ArrayList<>();
        for (Boundary boundary : boundaries) {
            if (boundary.id() instanceof TransactionId.Request) {
                ids.add(boundary.id());
            }
        }
        return OutcomeReader.open(state.getSource(), ids, live.getTimestamp());
    }

    private @Nullable RoundResult replayIfRecorded(OutcomeReader reader) {
        Map<TransactionId, Outcome> outcomes = reader.awaitOutcomes();
        return outcomes.isEmpty() ? null : RecordedOutcomes.replayOutcomes(workspace, boundaries, outcomes);
    }
}
