package dev.tidemark.gateway.coordinator;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeSignature;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes a transaction whose results are sent before its commit safe to resubmit. If its request id has committed, each write
 * returns its recorded result, queries see the committed state, and the commit writes nothing.
 */
final class ResubmittableTransaction implements Transaction {
    private final Services services;
    private final TransactionState state;
    private final SentResults sent;
    private final ClusterTransaction delegate;

    /** The id that had no outcome at the snapshot. */
    private TransactionId.@Nullable Request checkedId;

    /** Present once the transaction has turned out to repeat a committed one. {@link #delegate} then only runs queries. */
    private @Nullable OutcomeReplay replay;

    private int replayedCount;
    private boolean hasLaterStatement;
    private @Nullable TransactionId bufferedId;

    ResubmittableTransaction(Services services, TransactionOptions options) {
        this.services = services;
        delegate = new ClusterTransaction(services, options);
        state = delegate.getState();
        sent = state.getSentResults();
    }

    @Override
    public UpdateCursor executeQuery(Statement statement, Cancellation cancellation) {
        return delegate.executeQuery(statement, cancellation);
    }

    @Override
    public ReadPosition.RetainedSource retainSource(Cancellation cancellation) {
        return delegate.retainSource(cancellation);
    }

    @Override
    public boolean tryEvaluateLastStatements(
            List<Statement> statements, TransactionId.@Nullable Request requestId, Cancellation cancellation) {
        updateReplay(requestId, cancellation);
        return replay == null && delegate.tryEvaluateLastStatements(statements, requestId, cancellation);
    }

    @Override
    public void prefetchKeys(List<Statement> statements, Cancellation cancellation) {
        if (replay == null) {
            delegate.prefetchKeys(statements, cancellation);
        }
    }

    @Override
    public StatementResult bufferWrite(
            Statement statement, TransactionId.@Nullable Request requestId, Cancellation cancellation) {
        updateReplay(requestId, cancellation);
        if (replay != null) {
            StatementResult result = replayStatement(replay, statement, false, cancellation);
            replayedCount++;
            return result;
        }
        try {
            StatementResult result = delegate.bufferWrite(statement, requestId, cancellation);
            sent.addWrite(statement, result.rowCount());
            return result;
        } catch (SqlException e) {
            if (requestId != null && isReplayable(statement, e.getState()) && !cancellation.isCancelled()) {
                sent.addFailedWrite(statement, e.getError());
            }
            throw e;
        }
    }

    private void updateReplay(TransactionId.@Nullable Request requestId, Cancellation cancellation) {
        dropReplayOfUndoneId(requestId);
        if (replay == null
                && requestId != null
                && !requestId.equals(checkedId)
                && sent.getWrites().isEmpty()) {
            // At the snapshot, the writes either are replayed or meet no row of another submission.
            replay = findReplay(requestId, delegate.takeSnapshot(cancellation), cancellation);
        }
    }

    /** ROLLBACK TO SAVEPOINT may have undone the assignment of an id, together with all writes that were replayed under it. */
    private void dropReplayOfUndoneId(@Nullable TransactionId id) {
        if (replay != null && replayedCount == 0 && !replay.getOutcome().id().equals(id)) {
            replay = null;
            checkedId = null;
        }
    }

    /** The digest of a COPY receives the rest of its data, which follows an invalid row but not a CopyFail. */
    private static boolean isReplayable(Statement failed, SqlState errorState) {
        return failed.input() == null ? !errorState.isRetryable() : errorState.isDataError();
    }

    /** Returns a replay if {@code statements} got {@code error} because they repeat a block that failed in the pipeline of its COMMIT. */
    private @Nullable OutcomeReplay findReplayOfFailure(
            TransactionId.Request id, List<Statement> statements, SqlError error, Cancellation cancellation) {
        if (error.state() != SqlState.REQUEST_COMMITTED_WITH_OTHER_STATEMENTS
                || !sent.getWrites().isEmpty()) {
            return null;
        }
        OutcomeReplay found = findReplay(id, services.snapshots().refreshSnapshot(cancellation), cancellation);
        return found != null && found.expectsFailure(statements) ? found : null;
    }

    private @Nullable OutcomeReplay findReplay(
            TransactionId.Request id, ClusterSnapshot clusterSnapshot, Cancellation cancellation) {
        Outcome outcome = new ClusterOutcomeStore(services).findCommitted(id, clusterSnapshot, cancellation);
        checkedId = id;
        if (outcome == null) {
            return null;
        }
        OutcomeReplay found = new OutcomeReplay(outcome, clusterSnapshot.outcomeHorizon());
        found.expectEarlierWrites(sent.countWritesOfEarlierBlocks());
        return found;
    }

    /** {@code isAborting} is whether the batch is evaluated only to be rolled back, by a last statement that fails to plan. */
    private StatementResult replayStatement(
            OutcomeReplay current, Statement statement, boolean isAborting, Cancellation cancellation) {
        LiveStatement planned;
        try {
            planned = LiveStatement.create(statement.planner().apply(getCatalog()), statement.context(), null);
        } catch (SqlException e) {
            if (isAborting) {
                throw e;
            }
            planned = LiveStatement.createFailed(e.getError());
        }
        StatementResult result = current.answerStatement(statement, planned, hasLaterStatement);
        return result != null
                ? result
                : RepeatedQuery.createResult(services, state.getOptions(), statement, cancellation);
    }

    @Override
    public void recordPlanningError(
            SqlError error, Function<Catalog, ?> planner, boolean mayRetain, Cancellation cancellation) {
        delegate.recordPlanningError(error, planner, mayRetain, cancellation);
    }

    @Override
    public boolean retainsStatement(Function<Catalog, ?> planner) {
        return delegate.retainsStatement(planner);
    }

    @Override
    public void setHasLaterStatement(boolean value) {
        hasLaterStatement = value;
    }

    @Override
    public void enableAtomicMode() {
        delegate.enableAtomicMode();
    }

    @Override
    public void expectDdl() {
        delegate.expectDdl();
    }

    @Override
    public Statement lockRows(Statement statement, Cancellation cancellation) {
        return delegate.lockRows(statement, cancellation);
    }

    @Override
    public void releaseLocks() {
        delegate.releaseLocks();
    }

    @Override
    public void endBufferedTransaction(TransactionId id) {
        if (replay == null) {
            sent.endTransaction(id);
            delegate.endBufferedTransaction(id);
        }
        bufferedId = id;
    }

    @Override
    public void rollBackTo(int bufferedWriteCount) {
        if (replay == null) {
            sent.rollBackTo(bufferedWriteCount);
            delegate.rollBackTo(bufferedWriteCount);
        } else {
            replay.rollBackTo(bufferedWriteCount);
            replayedCount = bufferedWriteCount;
        }
    }

    @Override
    public List<OutcomeSignature.UndoneWrite> undoAllWrites() {
        return replay == null ? sent.undoAllWrites() : replay.getAnsweredEarlierWrites();
    }

    @Override
    public void setUnorderedWrites(List<OutcomeSignature.UndoneWrite> writes) {
        sent.setUnorderedWrites(writes);
    }

    @Override
    public CommitReport commit(List<Step> steps, TransactionId lastId, Cancellation cancellation) {
        hasLaterStatement = false;
        int endIndex = bufferedId != null ? 0 : findTransactionEnd(steps);
        TransactionId id = bufferedId != null
                ? bufferedId
                : endIndex == steps.size() ? lastId : steps.get(endIndex - 1).transactionId();
        List<Statement> statements = Lists.transform(steps.subList(0, endIndex), Step::statement);
        dropReplayOfUndoneId(id);
        if (replay == null) {
            sent.endTransaction(Objects.requireNonNull(id));
            if (steps.isEmpty()
                    && id instanceof TransactionId.Request
                    && sent.getWrites().isEmpty()) {
                // A block whose writes all failed needs an outcome too, so that a resubmission of its chain takes the
                // same path.
                delegate.requireCommit(cancellation);
            }
            CommitReport report = delegate.commit(steps, lastId, cancellation);
            if (report.error() == null
                    || !report.timestamps().isEmpty()
                    || !(id instanceof TransactionId.Request request)) {
                return report;
            }
            replay = findReplayOfFailure(request, statements, report.error(), cancellation);
            if (replay == null) {
                sent.addFailedRound(statements, report.results(), report.error());
                return report;
            }
        } else if (!replay.expectsFailure(statements)) {
            replay.skipEarlierWrites();
        }
        List<StatementResult> results = new ArrayList<>(Collections.nCopies(
                replayedCount, new StatementResult(0, UpdateCursor.of(List.of()), replay.findRowCountError())));
        try {
            for (Statement statement : statements) {
                results.add(replayStatement(replay, statement, id instanceof TransactionId.Session, cancellation));
            }
            replay.checkComplete();
            if (!replay.getOutcome().id().equals(id)) {
                throw new SqlException(
                        SqlState.ACTIVE_SQL_TRANSACTION,
                        "tidemark.request_id was changed after a write had returned the result of its first submission");
            }
        } catch (SqlException e) {
            return new CommitReport(
                    results, 0, List.of(), e.getError(), 0, getProgress().statistics());
        }
        List<Long> timestamps = new ArrayList<>(List.of(replay.getOutcome().timestamp()));
        int replayedStatementCount = results.size();
        CommitReport rest = commitRest(steps.subList(endIndex, steps.size()), lastId, cancellation);
        results.addAll(rest.results());
        timestamps.addAll(rest.timestamps());
        return new CommitReport(
                results,
                replayedStatementCount + rest.committedStatementCount(),
                timestamps,
                rest.error(),
                rest.errorTimestamp(),
                rest.statistics());
    }

    @Override
    public @Nullable WritesBeforeDdl prepareCommitBeforeDdl(TransactionId id, Cancellation cancellation) {
        if (replay == null) {
            state.awaitDdl();
            commit(List.of(), id, cancellation);
        }
        return state.getWritesBeforeDdl();
    }

    /** Commits the later transactions of a split pipeline, each of which is replayed if it has an outcome of its own. */
    private CommitReport commitRest(List<Step> steps, TransactionId lastId, Cancellation cancellation) {
        try (Transaction rest = new ClusterTransaction(services, state.getOptions())) {
            return rest.commit(steps, lastId, cancellation);
        } catch (SqlException e) {
            return new CommitReport(
                    List.of(), 0, List.of(), e.getError(), 0, getProgress().statistics());
        }
    }

    /** Returns how many of {@code steps} belong to the first transaction. */
    private static int findTransactionEnd(List<Step> steps) {
        int index = Iterables.indexOf(steps, step -> step.transactionId() != null);
        return index < 0 ? steps.size() : index + 1;
    }

    private Catalog getCatalog() {
        return services.snapshots().getSnapshot().catalog();
    }

    @Override
    public Progress getProgress() {
        return delegate.getProgress();
    }

    @Override
    public long getReadTimestamp() {
        return delegate.getReadTimestamp();
    }

    @Override
    public void close() {
        if (state.getWritesBeforeDdl() instanceof WritesBeforeDdl waiting) {
            waiting.close();
        }
        delegate.close();
    }
}
