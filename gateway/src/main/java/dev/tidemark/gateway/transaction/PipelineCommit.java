package dev.tidemark.gateway.transaction;

import com.google.common.collect.Iterables;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.outcome.OutcomeSignature.UndoneWrite;
import dev.tidemark.commit.protocol.CommitRequest.Boundary;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.ClusterSnapshot;
import dev.tidemark.gateway.cluster.Platform;
import dev.tidemark.gateway.stage.OverlapCheck;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.PendingTransaction;
import dev.tidemark.gateway.statement.PlanChangedException;
import dev.tidemark.gateway.statement.Progress;
import dev.tidemark.gateway.statement.Results;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Commits transactions in as few rounds as possible. A <em>unit</em> is the transactions up to a commit point. A round holds
 * either several units that together fit one commit request, or one unit of any size. One thread runs it, once.
 */
final class PipelineCommit {
    private static final int MAX_RESTART_COUNT = 16;

    /** How long the results of a batch that was cancelled or refused may delay its error. */
    private static final long REPEAT_TIMEOUT_MILLIS = 500;

    private final TransactionState state;
    private final List<PendingTransaction> transactions;
    private final List<UndoneWrite> unorderedWrites;

    /** The number of transactions that have committed. */
    private int committedCount;

    private int restartCount;

    /** See {@link ClusterExecution#commit}. */
    PipelineCommit(TransactionState state, List<PendingTransaction> transactions, List<UndoneWrite> unorderedWrites) {
        this.state = state;
        this.transactions = transactions;
        this.unorderedWrites = unorderedWrites;
    }

    /** Takes ownership of {@code atSnapshot}, which holds what the first transaction has evaluated at a snapshot. */
    CommitReport commitTransactions(@Nullable StepEvaluator atSnapshot) {
        try {
            return commitRest(runRound(atSnapshot));
        } finally {
            state.setPhase(Progress.Phase.IDLE);
        }
    }

    /** Commits the transactions after those of {@code earlier}, unless that has an error, and returns the report of all. */
    CommitReport commitRest(CommitReport earlier) {
        CommitReport report = earlier;
        while (report.error() == null && report.timestamps().size() < transactions.size()) {
            committedCount = report.timestamps().size();
            try {
                report = report.append(runRound(null));
            } catch (SqlException e) {
                // The earlier rounds have committed, which an exception would hide.
                report = report.append(CommitReport.createFailed(e.getError(), List.of()));
            }
        }
        return report.withStatistics(state.getProgress().statistics());
    }

    private CommitReport runRound(@Nullable StepEvaluator atSnapshot) {
        int unitEnd = findUnitEnd();
        int endIndex = atSnapshot != null ? unitEnd : findRoundEnd(unitEnd);
        try {
            if (atSnapshot == null) {
                state.getAdmission().admitEvaluation(listStatements(endIndex));
            }
            return runAdmittedRound(atSnapshot, unitEnd, endIndex);
        } finally {
            state.getAdmission().releasePermit();
        }
    }

    private CommitReport runAdmittedRound(@Nullable StepEvaluator atSnapshot, int unitEnd, int maxEndIndex) {
        int endIndex = maxEndIndex;
        ClusterSnapshot clusterSnapshot = state.getServices()
                .getDelayedSnapshot(
                        state.getOptions().lastCommitTimestamp(), atSnapshot == null && isSinglePointAccess());
        OverlapCheck.OverlapException overlap = null;
        while (true) {
            boolean isSingleUnit = endIndex == unitEnd;
            List<Statement> statements = listStatements(endIndex);
            // The client has seen none of the round, and no input is consumed.
            boolean isRepeatable = atSnapshot == null && !hasInput(statements);
            StepEvaluator evaluator = atSnapshot != null
                    ? atSnapshot
                    : new StepEvaluator(state, new StepList(), clusterSnapshot, !isSingleUnit);
            LiveTransaction liveTransaction = evaluator.getLiveTransaction();
            try (evaluator) {
                if (overlap != null) {
                    OverlapCheck.OverlapException awaited = overlap;
                    overlap = null;
                    state.getAdmission().releasePermit();
                    evaluator.awaitOlderWrites(awaited);
                    if (state.getAdmission().admitEvaluation(statements)) {
                        evaluator.moveTo(state.refreshSnapshot());
                    }
                } else if (isRepeatable && statements.size() == 1) {
                    evaluator.enableOverlapCheck();
                }
                return commitEvaluator(evaluator, statements, endIndex, atSnapshot != null);
            } catch (OverlapCheck.OverlapException e) {
                overlap = e;
                clusterSnapshot = state.getLatestSnapshot();
            } catch (TooLargeException e) {
                endIndex = findShorterRoundEnd(unitEnd, statements.size(), liveTransaction.getSucceededCount());
            } catch (PlanChangedException e) {
                if (!mayRestart(isRepeatable)) {
                    return CommitReport.createFailed(e.toError(), List.of());
                }
                clusterSnapshot = state.getLatestSnapshot();
            } catch (SqlException e) {
                if (e.getState() == SqlState.STATEMENT_COMPLETION_UNKNOWN && committedCount == 0) {
                    throw e;
                }
                if (e.getState() == SqlState.UNDEFINED_TABLE || e.getError().equals(WorkerProtocol.SOURCE_DROPPED)) {
                    if (!mayRestart(isRepeatable)) {
                        return CommitReport.createFailed(
                                PlanChangedException.convertReadFailure(e).getError(), List.of());
                    }
                    clusterSnapshot = state.refreshSnapshot();
                } else if (e.getState() == SqlState.SNAPSHOT_TOO_OLD && mayRestart(isRepeatable)) {
                    clusterSnapshot = state.getLatestSnapshot();
                } else if (isSingleUnit || !isSpecificToStatement(e)) {
                    return atSnapshot == null && isSingleUnit && hasFailedStatement(liveTransaction)
                            ? answerStatementsBefore(
                                    liveTransaction,
                                    statements.subList(0, liveTransaction.getSucceededCount()),
                                    e.getError())
                            : CommitReport.createFailed(e.getError(), List.of());
                } else {
                    endIndex = findShorterRoundEnd(unitEnd, statements.size(), liveTransaction.getSucceededCount());
                }
            }
        }
    }

    /** {@code isAtSnapshot} is whether the evaluator has read at a snapshot that includes every acknowledged transaction. */
    private CommitReport commitEvaluator(
            StepEvaluator evaluator, List<Statement> statements, int endIndex, boolean isAtSnapshot) {
        LiveTransaction liveTransaction = evaluator.getLiveTransaction();
        StepList steps = evaluator.getSteps();
        List<Boundary> boundaries = listBoundaries(steps.getAnsweredCount(), endIndex);
        steps.setUnorderedWrites(committedCount == 0 ? unorderedWrites : List.of());
        try {
            if (isAtSnapshot) {
                evaluator.moveTo(state.getLatestSnapshot().withTimestamp(liveTransaction.getTimestamp()));
            }
            statements
                    .subList(steps.getSize() - steps.getAnsweredCount(), statements.size())
                    .forEach(statement -> evaluator.addStep(new Step.Pending(statement)));
            if (!isAtSnapshot && callsSleep(liveTransaction)) {
                // The sequencer does not sleep for the rows that it folds in, so those must all be concurrent writes.
                evaluator.moveTo(state.refreshSnapshot());
            }
            return new CommitRound(state, evaluator, boundaries, null).run();
        } catch (PlanChangedException e) {
            // The conflicting DDL may be that of another submission of this request.
            if (isAtSnapshot
                    && steps.getSize() == boundaries.getLast().endIndex()
                    && new RecordedOutcomes(state, evaluator, boundaries, null).replayAfterFailure()
                            instanceof CommitReport recorded) {
                return recorded;
            }
            throw e;
        } catch (SqlException e) {
            // The digest of a failed COPY would wait for data that the client may not send.
            if (isSpecificToStatement(e)
                    && !evaluator.hasUnreadInput()
                    && new RecordedOutcomes(state, evaluator, boundaries, null).replayAfterFailure()
                            instanceof CommitReport recorded) {
                return recorded;
            }
            // After a conflict, the results would belong to another state than those that the client has received.
            if (isAtSnapshot
                    && hasFailedStatement(liveTransaction)
                    && e.getState() != SqlState.SERIALIZATION_FAILURE
                    && e.getState() != SqlState.UNDEFINED_TABLE
                    && e.getState() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                return CommitReport.createFailed(e.getError(), takeCheckedResults(evaluator));
            }
            throw e;
        }
    }

    /** Returns the results at the snapshot up to the first pending statement that might not pass the checks of an answered one. */
    private List<StatementResult> takeCheckedResults(StepEvaluator evaluator) {
        LiveTransaction liveTransaction = evaluator.getLiveTransaction();
        boolean hasLaterCatalog = state.findDefinitionChanges(liveTransaction.getCatalog()) != null;
        List<StatementResult> results = new ArrayList<>();
        for (LiveStatement statement :
                liveTransaction.getStatements().subList(0, liveTransaction.getSucceededCount())) {
            if (results.size() >= evaluator.getSteps().getAnsweredCount()
                    && (hasLaterCatalog || hasUncheckedKeys(liveTransaction, statement))) {
                break;
            }
            results.add(Results.takeResult(statement, null));
        }
        return results;
    }

    private static boolean hasUncheckedKeys(LiveTransaction liveTransaction, LiveStatement statement) {
        return liveTransaction.isStaged() && statement.insertsKeys() && !liveTransaction.hasProbedKeys(statement);
    }

    /** Returns whether all there is to commit is one statement that reads only by primary key. A pipeline amortizes its wait. */
    private boolean isSinglePointAccess() {
        List<Statement> statements = transactions.getFirst().statements();
        try {
            return transactions.size() == 1
                    && statements.size() == 1
                    && statements
                            .getFirst()
                            .planner()
                            .apply(state.getLatestSnapshot().catalog())
                            .isPointAccess();
        } catch (SqlException _) {
            // The evaluation reports the error.
            return false;
        }
    }

    private static boolean callsSleep(LiveTransaction liveTransaction) {
        for (LiveStatement statement : liveTransaction.getStatements()) {
            if (statement.getPlan() instanceof ExecutablePlan plan && plan.callsSleep() && plan.readsTables()) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasFailedStatement(LiveTransaction liveTransaction) {
        return liveTransaction.getSucceededCount()
                < liveTransaction.getStatements().size();
    }

    /**
     * Returns the results of the statements that {@code succeeded} before one aborted the evaluation of {@code failed} with {@code error}.
     * They were evaluated at a timestamp that may be stale, so they run again at the latest. If that is not possible, the
     * error replaces the first result that depends on it.
     */
    private CommitReport answerStatementsBefore(LiveTransaction failed, List<Statement> succeeded, SqlError error) {
        List<StatementResult> results = failed.getStatements().subList(0, succeeded.size()).stream()
                .takeWhile(statement ->
                        !statement.readsTables() && !statement.returnsRows() && !hasUncheckedKeys(failed, statement))
                .map(statement -> new StatementResult(statement.getRowCount(), UpdateCursor.of(List.of())))
                .toList();
        // A key that was absent at a stale timestamp may be a duplicate at the latest.
        if ((results.size() == succeeded.size()
                        && failed.getStatements().stream().limit(results.size()).noneMatch(LiveStatement::insertsKeys))
                || hasInput(succeeded)
                || error.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
            return CommitReport.createFailed(error, results);
        }
        // Costly calls poll the current memory context, and the session's stays cancelled.
        try (MemoryContext memory = state.getServices().resources().openSeparateContext(state::getCancellation)) {
            return CommitReport.createFailed(
                    error,
                    memory.<List<StatementResult>, RuntimeException>call(
                            () -> repeatStatements(succeeded, error).orElse(results)));
        }
    }

    private Optional<List<StatementResult>> repeatStatements(List<Statement> statements, SqlError error) {
        Cancellation original = state.getCancellation();
        if (original.isCancelled() || error.state().isRetryable()) {
            Cancellation limited = new Cancellation();
            Platform platform = state.getCluster().platform();
            platform.runInBackground(() -> {
                platform.sleep(TimeUnit.MILLISECONDS.toNanos(REPEAT_TIMEOUT_MILLIS), new Cancellation());
                limited.cancel(error);
            });
            state.setCancellation(limited);
        }
        try (StepEvaluator evaluator = new StepEvaluator(state, new StepList(), state.refreshSnapshot(), false)) {
            statements.forEach(statement -> evaluator.addStep(new Step.Pending(statement)));
            LiveTransaction liveTransaction = evaluator.getLiveTransaction();
            liveTransaction.evaluateStatements();
            liveTransaction.checkStagedKeys();
            return Optional.of(Results.takeSucceeded(liveTransaction));
        } catch (SqlException _) {
            return Optional.empty();
        } finally {
            state.setCancellation(original);
        }
    }

    /** Returns whether the units before the one that caused {@code error} could still commit. */
    private boolean isSpecificToStatement(SqlException error) {
        return !state.getCancellation().isCancelled()
                && !error.getState().isRetryable()
                && error.getState() != SqlState.STATEMENT_COMPLETION_UNKNOWN;
    }

    private boolean mayRestart(boolean isRepeatable) {
        return isRepeatable && ++restartCount <= MAX_RESTART_COUNT;
    }

    private int findUnitEnd() {
        int index = committedCount;
        while (!transactions.get(index).isCommitPoint()) {
            index++;
        }
        return index + 1;
    }

    /** Returns the end of the longest round. Streamed input can be read only once, so its unit needs a round of its own. */
    private int findRoundEnd(int unitEnd) {
        int endIndex = unitEnd;
        for (int index = committedCount;
                index < transactions.size() && !hasInput(transactions.get(index).statements());
                index++) {
            endIndex = transactions.get(index).isCommitPoint() ? index + 1 : endIndex;
        }
        return endIndex;
    }

    /** Returns the end of the units that were evaluated, or of half the round if that is unknown; at least one unit. */
    private int findShorterRoundEnd(int unitEnd, int statementCount, int succeededCount) {
        int remainingCount =
                succeededCount > 0 && succeededCount < statementCount ? succeededCount : statementCount / 2;
        int endIndex = unitEnd;
        for (int index = committedCount; index < transactions.size(); index++) {
            remainingCount -= transactions.get(index).statements().size();
            endIndex = remainingCount >= 0 && transactions.get(index).isCommitPoint() ? index + 1 : endIndex;
        }
        return endIndex;
    }

    private static boolean hasInput(List<Statement> statements) {
        return Iterables.any(statements, statement -> statement.input() != null);
    }

    private List<Statement> listStatements(int endIndex) {
        List<Statement> statements = new ArrayList<>();
        transactions
                .subList(committedCount, endIndex)
                .forEach(transaction -> statements.addAll(transaction.statements()));
        return statements;
    }

    private List<Boundary> listBoundaries(int answeredCount, int endIndex) {
        List<Boundary> boundaries = new ArrayList<>();
        int stepCount = answeredCount;
        for (PendingTransaction transaction : transactions.subList(committedCount, endIndex)) {
            stepCount += transaction.statements().size();
            boundaries.add(new Boundary(stepCount, transaction.id(), transaction.isCommitPoint()));
        }
        return boundaries;
    }
}
