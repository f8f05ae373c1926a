package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeErrors;
import dev.tidemark.commit.outcome.OutcomeSignature.UndoneWrite;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.ClusterSnapshot;
import dev.tidemark.gateway.outcome.OutcomeReplay;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.PendingTransaction;
import dev.tidemark.gateway.statement.PlanChangedException;
import dev.tidemark.gateway.statement.Progress;
import dev.tidemark.gateway.statement.ReadPosition;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.sql.catalog.Catalog;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Transaction} on the cluster. Its first statement under a request id selects whether the statements run, or repeat a submission
 * that has committed under that id.
 */
public final class ClusterTransaction implements Transaction {
    private final TransactionState state;
    private final TransactionSnapshot snapshot;
    private final SnapshotQueries queries;
    private final Claims claims;
    private final LiveWrites liveWrites;
    private Writes writes;

    /** That of the last selection. */
    private WriteOptions.Mode mode = WriteOptions.Mode.SPLIT_PIPELINE;

    /** The id for which {@link #writes} was selected. */
    private TransactionId.@Nullable Request selectedId;

    /** The last snapshot at which {@link #selectedId} was looked up, or 0 if that preceded the snapshot. */
    private long selectionTimestamp;

    /** Whether the client has received the result of a statement that ran under {@link #selectedId}, even if it failed or was undone. */
    private boolean hasAnsweredLiveStatement;

    /** Whether a query has run before {@link #selectedId} was set, and may have seen the commit of that id. */
    private boolean hasQueryBeforeId;

    /** Whether there was no snapshot before the last {@link #lookUpResubmission}, which precedes each query under an id. */
    private boolean hasLookUpTakenSnapshot;

    public ClusterTransaction(TransactionState state) {
        this.state = state;
        snapshot = new TransactionSnapshot(state);
        queries = new SnapshotQueries(state, snapshot);
        claims = new Claims(state, snapshot, queries);
        liveWrites = new LiveWrites(state, snapshot, claims);
        writes = liveWrites;
    }

    private Writes selectWrites(WriteOptions options, Cancellation cancellation) {
        return selectWrites(options, true, cancellation);
    }

    /** The id can change only while there is no write, as when ROLLBACK TO SAVEPOINT has undone its assignment. */
    private Writes selectWrites(WriteOptions options, boolean needsSnapshot, Cancellation cancellation) {
        state.setCancellation(cancellation);
        mode = options.mode();
        if (isSelectedForOtherId(options.requestId())) {
            writes = liveWrites;
            selectedId = null;
            hasAnsweredLiveStatement = false;
            hasQueryBeforeId = snapshot.getSteps().hasQuery();
            if (options.requestId() instanceof TransactionId.Request id) {
                selectByOutcome(id, needsSnapshot, options.unorderedWrites());
                selectedId = id;
            }
        } else if (findIdOfEarlierSnapshot(needsSnapshot) instanceof TransactionId.Request id) {
            selectByOutcome(id, needsSnapshot, options.unorderedWrites());
        }
        return writes;
    }

    /** At the snapshot, the statements either are replayed or meet no row of another submission. */
    private void selectByOutcome(TransactionId.Request id, boolean needsSnapshot, List<UndoneWrite> unorderedWrites) {
        snapshot.throwIfFailed();
        ClusterSnapshot current =
                needsSnapshot || getReadTimestamp() != 0 ? state.takeSnapshot() : state.refreshSnapshot();
        if (findReplay(id, current, unorderedWrites) instanceof ReplayedWrites replayed) {
            if (hasAnsweredLiveStatement) {
                throw OutcomeErrors.CONCURRENT_SUBMISSION.toException();
            }
            writes = replayed;
        }
        selectionTimestamp = getReadTimestamp();
    }

    /** Returns the id of the live writes if its look-up precedes the snapshot, as after a lock has moved that, and otherwise null. */
    private TransactionId.@Nullable Request findIdOfEarlierSnapshot(boolean needsSnapshot) {
        boolean isOutdated = selectionTimestamp != getReadTimestamp() || (needsSnapshot && selectionTimestamp == 0);
        return writes == liveWrites && isOutdated ? selectedId : null;
    }

    private boolean isSelectedForOtherId(@Nullable TransactionId id) {
        return writes.getWriteCount() == 0 && !Objects.equals(id, selectedId);
    }

    private @Nullable ReplayedWrites findReplay(
            TransactionId.Request id, ClusterSnapshot clusterSnapshot, List<UndoneWrite> unorderedWrites) {
        Outcome outcome = state.getServices().outcomes().findCommitted(id, clusterSnapshot, state.getCancellation());
        if (outcome == null) {
            return null;
        }
        OutcomeReplay replay = new OutcomeReplay(outcome, clusterSnapshot.outcomeHorizon());
        replay.expectEarlierWrites(
                unorderedWrites.stream().filter(UndoneWrite::isOfEarlierBlock).count());
        return new ReplayedWrites(state, replay, mode, hasQueryBeforeId);
    }

    @Override
    public UpdateCursor executeQuery(Statement statement, Cancellation cancellation) {
        // The query would see the rows of both submissions.
        if (hasAnsweredLiveStatement && findIdOfEarlierSnapshot(false) instanceof TransactionId.Request id) {
            state.setCancellation(cancellation);
            selectByOutcome(id, false, List.of());
        }
        return queries.executeQuery(statement, cancellation);
    }

    @Override
    public ReadPosition.RetainedSource retainSource(Cancellation cancellation) {
        state.setCancellation(cancellation);
        return queries.retainSource();
    }

    @Override
    public Statement lockRows(Statement statement, @Nullable WriteOptions options, Cancellation cancellation) {
        state.setCancellation(cancellation);
        boolean takesSnapshot = getReadTimestamp() == 0 || (options == null && hasLookUpTakenSnapshot);
        // A write that returns its recorded result selects no rows.
        return options != null && selectWrites(options, cancellation) != liveWrites
                ? statement
                : new LockAcquisition(snapshot, queries, claims, state.getLocks(), statement, takesSnapshot).lockRows();
    }

    @Override
    public void advanceSnapshot(Cancellation cancellation) {
        state.setCancellation(cancellation);
        if (getReadTimestamp() != 0 && writes == liveWrites) {
            snapshot.advanceSnapshot();
        }
    }

    @Override
    public void releaseLocks() {
        state.releaseLocks();
    }

    @Override
    public void recordPlanningError(
            SqlError error, Function<Catalog, ?> planner, boolean mayRetain, Cancellation cancellation) {
        state.setCancellation(cancellation);
        snapshot.recordPlanningError(error, planner, mayRetain);
    }

    @Override
    public boolean retainsStatement(Function<Catalog, ?> planner) {
        return snapshot.findEvaluator() instanceof StepEvaluator evaluator && evaluator.retainsStatement(planner);
    }

    @Override
    public void prefetchKeys(List<Statement> statements, WriteOptions options, Cancellation cancellation) {
        state.setCancellation(cancellation);
        writes.prefetchKeys(statements, options);
    }

    @Override
    public boolean tryEvaluateLastStatements(
            List<Statement> statements, WriteOptions options, Cancellation cancellation) {
        return selectWrites(options, cancellation).tryEvaluateLastStatements(statements, options);
    }

    @Override
    public StatementResult bufferWrite(Statement statement, WriteOptions options, Cancellation cancellation) {
        Writes selected = selectWrites(options, cancellation);
        hasAnsweredLiveStatement |= selected == liveWrites;
        return selected.bufferWrite(statement, options);
    }

    @Override
    public @Nullable Resubmission lookUpResubmission(
            WriteOptions options, boolean needsSnapshot, Cancellation cancellation) {
        hasLookUpTakenSnapshot = getReadTimestamp() == 0;
        return selectWrites(options, needsSnapshot, cancellation) instanceof Resubmission found ? found : null;
    }

    @Override
    public @Nullable Resubmission findKnownResubmission() {
        return writes instanceof Resubmission known ? known : null;
    }

    @Override
    public void recordLiveResult(long seed, int submitterHash, boolean isFromSnapshot) {
        hasAnsweredLiveStatement = true;
        hasLookUpTakenSnapshot = false;
        if (!isFromSnapshot) {
            snapshot.getSteps().recordQuery(seed, submitterHash);
        }
    }

    @Override
    public void setCatalogBuilder(UnaryOperator<Catalog> builder) {
        state.setCatalogBuilder(builder);
    }

    @Override
    public @Nullable Catalog findSnapshotCatalog() {
        return state.findSnapshotCatalog();
    }

    @Override
    public void validatePlans() {
        if (writes == liveWrites
                && snapshot.findEvaluator() instanceof StepEvaluator evaluator
                && !evaluator.hasValidPlans(evaluator.getLiveTransaction().getCatalog())) {
            throw new PlanChangedException().toError().toException();
        }
    }

    @Override
    public void validateLatestPlans(Cancellation cancellation) {
        state.setCancellation(cancellation);
        if (writes == liveWrites) {
            snapshot.validateLatestPlans();
        }
    }

    @Override
    public void rollBackTo(int writeCount) {
        writes.rollBackTo(writeCount);
    }

    @Override
    public List<UndoneWrite> undoAllWrites() {
        return writes.undoAllWrites();
    }

    @Override
    public @Nullable DdlCommit findDdlCommit() {
        return writes instanceof DdlCommit commit ? commit : null;
    }

    /** Statements that arrive with their commit need no selection, because its rounds read their outcomes. */
    @Override
    public CommitReport commit(
            List<PendingTransaction> transactions, List<UndoneWrite> unorderedWrites, Cancellation cancellation) {
        state.setCancellation(cancellation);
        PendingTransaction first = transactions.getFirst();
        writes = isSelectedForOtherId(first.id()) ? liveWrites : writes;
        CommitReport report = writes.commit(transactions, unorderedWrites);
        // They may differ from the outcome because they repeat a block that failed in the pipeline of its COMMIT.
        if (writes == liveWrites
                && writes.getWriteCount() == 0
                && report.timestamps().isEmpty()
                && report.error() instanceof SqlError error
                && error.state() == SqlState.REQUEST_COMMITTED_WITH_OTHER_STATEMENTS
                && first.id() instanceof TransactionId.Request id
                && findReplay(id, state.refreshSnapshot(), unorderedWrites) instanceof ReplayedWrites replayed
                && replayed.expectsFailure(first.statements())) {
            writes = replayed;
            return replayed.commit(transactions, unorderedWrites);
        }
        return report;
    }

    @Override
    public long getErrorTimestamp() {
        return state.hasLaterCatalog() ? 0 : getReadTimestamp();
    }

    @Override
    public Progress getProgress() {
        return state.getProgress();
    }

    @Override
    public long getReadTimestamp() {
        return state.getReadTimestamp();
    }

    @Override
    public void close() {
        snapshot.close();
        state.close();
    }
}
