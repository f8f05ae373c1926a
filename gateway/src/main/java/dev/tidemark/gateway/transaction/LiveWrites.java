package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.ReceivedResult;
import dev.tidemark.commit.outcome.OutcomeSignature.UndoneWrite;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.statement.CatalogChange;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.PendingTransaction;
import dev.tidemark.gateway.statement.Results;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.sql.catalog.Catalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates the writes of a transaction at its snapshot, and commits them. */
final class LiveWrites implements Writes, Transaction.DdlCommit {
    private final TransactionState state;
    private final TransactionSnapshot snapshot;
    private final Claims claims;
    private final StepList steps;

    /** Whether the commit may find a duplicate key that already was one at the snapshot. */
    private boolean hasUncheckedKeys;

    /** Stays set if the write fails or is undone: the client still expects a commit timestamp. */
    private boolean hasAttemptedWrite;

    LiveWrites(TransactionState state, TransactionSnapshot snapshot, Claims claims) {
        this.claims = claims;
        this.state = state;
        this.snapshot = snapshot;
        steps = snapshot.getSteps();
    }

    @Override
    public int getWriteCount() {
        return steps.getWriteCount();
    }

    private StepEvaluator openEvaluator(WriteOptions options) {
        StepEvaluator evaluator = snapshot.openEvaluator();
        if (options.mode() == WriteOptions.Mode.SPLIT_PIPELINE) {
            evaluator.getLiveTransaction().enableSpilling();
        }
        return evaluator;
    }

    @Override
    public void prefetchKeys(List<Statement> statements, WriteOptions options) {
        openEvaluator(options);
        snapshot.openAnsweredEvaluator().prefetchStatements(statements);
    }

    @Override
    public boolean tryEvaluateLastStatements(List<Statement> statements, WriteOptions options) {
        if (statements.stream().anyMatch(statement -> statement.input() != null)) {
            return false;
        }
        try {
            state.getAdmission().admitEvaluation(statements);
            return evaluateLastStatements(statements, options);
        } finally {
            state.getAdmission().releasePermit();
        }
    }

    private boolean evaluateLastStatements(List<Statement> statements, WriteOptions options) {
        claims.validatePartialClaims(statements);
        prefetchKeys(statements, options);
        return snapshot.tryEvaluatePending(evaluator -> {
            LiveTransaction liveTransaction = evaluator.getLiveTransaction();
            for (int index = steps.getAnsweredCount(), endIndex = index + statements.size();
                    index < endIndex && liveTransaction.getError() == null;
                    index++) {
                // Checking the keys of a stage removes the later steps.
                if (index == steps.getSize()) {
                    evaluator.addStep(new Step.Pending(statements.get(index - steps.getAnsweredCount())));
                }
                liveTransaction.evaluateRemovably();
                hasUncheckedKeys |= liveTransaction.getError() == null && !evaluator.checkStagedKeys(index);
            }
            // The commit would report this violation as the error of the last statement, but it belongs to COMMIT.
            if (liveTransaction.getError() == null
                    && liveTransaction.findDeferredViolation() instanceof SqlError violation) {
                throw violation.toException();
            }
        });
    }

    @Override
    public StatementResult bufferWrite(Statement statement, WriteOptions options) {
        hasAttemptedWrite = true;
        try {
            state.getAdmission().admitEvaluation(List.of(statement));
            StepEvaluator evaluator = openEvaluator(options);
            int index = steps.getAnsweredCount();
            boolean areKeysChecked = snapshot.evaluateNext(statement, () -> evaluateWrite(evaluator, index));
            hasUncheckedKeys |= !areKeysChecked;
            state.getAdmission().recordEvaluation(evaluator.getLiveTransaction());
            LiveStatement write = evaluator.getLiveTransaction().getStatements().get(index);
            if (write.readsTables() || (options.mode() == WriteOptions.Mode.ATOMIC && areKeysChecked)) {
                write.markReceived();
            }
            steps.answerWrite(write.getRowCount());
            return Results.copyResult(write, evaluator.getLiveTransaction().isStaged());
        } catch (SqlException e) {
            // The digest of a COPY receives the rest of its data, which follows an invalid row but not a CopyFail.
            boolean isReplayable = statement.input() == null
                    ? !e.getState().isRetryable()
                    : e.getState().isDataError();
            if (options.requestId() != null
                    && isReplayable
                    && !state.getCancellation().isCancelled()) {
                steps.recordFailedWrite(statement, e.getError());
            }
            throw e;
        } finally {
            state.getAdmission().releasePermit();
        }
    }

    /** Returns whether the keys of the write at {@code index} are checked. */
    private boolean evaluateWrite(StepEvaluator evaluator, int index) {
        LiveTransaction liveTransaction = evaluator.getLiveTransaction();
        LiveStatement write = liveTransaction.getStatements().get(index);
        Statement statement = steps.getStatement(index);
        if (write.getPlan() instanceof ExecutablePlan plan) {
            state.checkPlan(statement, plan, liveTransaction.getCatalog());
        }
        if (!statement.hidesRowCount()) {
            write.enableDigest();
        }
        try {
            liveTransaction.evaluateUpTo(index + 1);
        } catch (SqlException e) {
            if (e.getState().isDataError()) {
                checkErrorHolds(write, liveTransaction.getCatalog());
            }
            throw e;
        }
        if (liveTransaction.getError() == null) {
            state.getLimits().memory().checkRetention();
        }
        boolean areKeysChecked = evaluator.checkStagedKeys(index);
        if (liveTransaction.getError() instanceof SqlError error
                && (write.getFixedError() == null || error.state().isDataError())) {
            checkErrorHolds(write, liveTransaction.getCatalog());
        }
        return areKeysChecked;
    }

    /** Throws 40001 if the error of {@code write}, which is planned with {@code catalog}, may not hold under the snapshot's definitions. */
    private void checkErrorHolds(LiveStatement write, Catalog catalog) {
        if (write.getPlan() instanceof ExecutablePlan plan
                && state.findDefinitionChanges(catalog) instanceof DefinitionChanges changes) {
            changes.checkWriteError(plan);
        }
    }

    @Override
    public void rollBackTo(int writeCount) {
        snapshot.rollBackTo(writeCount);
    }

    @Override
    public List<UndoneWrite> undoAllWrites() {
        return steps.undoWrites(0);
    }

    @Override
    public CommitReport commit(List<PendingTransaction> transactions, List<UndoneWrite> unorderedWrites) {
        PendingTransaction first = transactions.getFirst();
        boolean hasEffect = transactions.size() > 1
                || !first.statements().isEmpty()
                || first.id() instanceof TransactionId.Request
                || hasAttemptedWrite
                || state.findCatalogBuilder() != null
                || !(state.findLocks() instanceof TransactionLocks locks)
                || locks.holdsLock();
        if (hasEffect) {
            return commitSteps(transactions, unorderedWrites);
        }
        // Its locking clauses have found no row, so it is serializable at its snapshot, like any block that only reads.
        snapshot.throwIfFailed();
        try {
            CommitReport report = commitSteps(transactions, unorderedWrites);
            return report.error() != null && report.error().state() == SqlState.SERIALIZATION_FAILURE
                    ? CommitReport.EMPTY
                    : report;
        } catch (SqlException e) {
            if (e.getState() != SqlState.SERIALIZATION_FAILURE) {
                throw e;
            }
            return CommitReport.EMPTY;
        }
    }

    private CommitReport commitSteps(List<PendingTransaction> transactions, List<UndoneWrite> unorderedWrites) {
        PendingTransaction first = transactions.getFirst();
        snapshot.checkMayCommit();
        claims.validatePartialClaims(first.statements());
        // A block whose writes all failed needs an outcome, so that a resubmission of its chain takes the same path.
        if (steps.getAnsweredCount() == 0
                && first.statements().isEmpty()
                && first.id() instanceof TransactionId.Session
                && state.findLocks() == null) {
            return CommitReport.EMPTY;
        }
        boolean hasSucceededAtSnapshot =
                snapshot.getPhase() == TransactionSnapshot.Phase.EVALUATED && !hasUncheckedKeys;
        StepEvaluator evaluator = snapshot.takeEvaluator();
        CommitReport report = steps.removeValidatedResults(
                new PipelineCommit(state, transactions, unorderedWrites).commitTransactions(evaluator));
        if (state.findCatalogBuilder() != null) {
            state.getCluster().snapshots().tryRefresh();
        }
        if (hasSucceededAtSnapshot && report.errorTimestamp() != 0) {
            // Only a concurrent write can have caused the error, and no savepoint is left to handle it.
            report.results().forEach(result -> result.rows().close());
            throw ReceivedResult.CONFLICT.toException();
        }
        if (report.error() != null && report.timestamps().isEmpty() && first.id() instanceof TransactionId.Request) {
            steps.recordFailedCommit(first.statements(), report.results(), report.error());
        }
        return report;
    }

    @Override
    public @Nullable CommitReport commitWithDdl(
            TransactionId id, List<UndoneWrite> unorderedWrites, CatalogChange change, Cancellation cancellation) {
        state.setCancellation(cancellation);
        snapshot.checkMayCommit();
        claims.validatePartialClaims(List.of());
        steps.setUnorderedWrites(unorderedWrites);
        CommitReport report = CatalogCommit.commitAfterWrites(state, snapshot.awaitDdl(), id, change);
        if (report == null) {
            return null;
        }
        snapshot.close();
        return steps.removeValidatedResults(report);
    }
}
