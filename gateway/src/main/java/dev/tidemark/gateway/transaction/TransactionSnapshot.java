package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.ReceivedResult;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.cluster.ClusterSnapshot;
import dev.tidemark.gateway.statement.PlanChangedException;
import dev.tidemark.gateway.statement.ReadPosition;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.catalog.Catalog;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a {@link ClusterTransaction}, evaluated at its snapshot. Between two calls, the answered steps have their received results
 * there, or else the transaction has failed. For one thread at a time.
 */
final class TransactionSnapshot implements AutoCloseable {
    private static final SqlError CURSOR_IS_OPEN = SqlError.of(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access: the statement needs a later snapshot, which an open cursor prevents")
            .withHint("Retry the transaction. Take an advisory lock before opening a cursor, or in another session.");

    private final TransactionState state;
    private final StepList steps = new StepList();
    private Phase phase = Phase.OPEN;

    /** Absent before the first statement, and once the commit has it. */
    private @Nullable StepEvaluator evaluator;

    /** Present in {@link Phase#FAILED}. */
    private @Nullable SqlError failure;

    /** Why the earlier queries cannot be validated. The transaction can go on reading, but cannot commit a write. */
    private @Nullable SqlError validationError;

    /** What the transaction can do next. Only {@link #OPEN} leads to another phase, and only {@link #FAILED} back. */
    enum Phase {
        OPEN,
        /** The pending steps have succeeded at the snapshot, and their commit must follow. */
        EVALUATED,
        /** A commit with DDL was attempted, so the steps have left the snapshot. Another commit must follow. */
        AWAITING_DDL,
        /** Only a rollback of all writes can continue the transaction. */
        FAILED
    }

    TransactionSnapshot(TransactionState state) {
        this.state = state;
    }

    StepList getSteps() {
        return steps;
    }

    Phase getPhase() {
        return phase;
    }

    @Nullable
    StepEvaluator findEvaluator() {
        return evaluator;
    }

    void throwIfFailed() {
        if (failure != null) {
            throw failure.toException();
        }
    }

    private SqlException fail(SqlError error) {
        phase = Phase.FAILED;
        failure = error;
        return error.toException();
    }

    private void reopen(StepEvaluator current) {
        evaluator = current;
        phase = Phase.OPEN;
        failure = null;
    }

    /** Returns the evaluator, with the latest known catalog. */
    StepEvaluator openEvaluator() {
        throwIfFailed();
        ClusterSnapshot clusterSnapshot = state.takeSnapshot();
        try {
            if (evaluator instanceof StepEvaluator current
                    && current.getLiveTransaction().getCatalog().version()
                            != clusterSnapshot.catalog().version()) {
                // They are planned again if they run.
                discardChanges(current, current::removePendingSteps);
                throwIfFailed();
            }
            if (evaluator != null) {
                evaluator.moveTo(clusterSnapshot);
                return evaluator;
            }
        } catch (PlanChangedException e) {
            if (steps.getWriteCount() > 0) {
                throw e.toError().toException();
            }
            validationError = e.toError();
            close();
            steps.truncateSteps(0);
        }
        evaluator = new StepEvaluator(state, steps, clusterSnapshot, false);
        return evaluator;
    }

    /** Returns the evaluator, with exactly the answered steps evaluated. */
    StepEvaluator openAnsweredEvaluator() {
        return evaluateAnswered(openEvaluator());
    }

    StepEvaluator evaluateAnswered(StepEvaluator current) {
        current.removePendingSteps();
        current.evaluateStatements();
        if (current.getLiveTransaction().getError() instanceof SqlError error) {
            throw fail(error);
        }
        return current;
    }

    /** Returns the index of the first step that {@code statement} does not see. */
    int findReadIndex(Statement statement) {
        return statement.readPosition() instanceof ReadPosition position
                ? steps.findWriteIndex(position.writeCount())
                : steps.getAnsweredCount();
    }

    /** Makes {@code statement} the next step of the open evaluator, runs {@code evaluation}, and throws the statement's error. */
    <T extends @Nullable Object> T evaluateNext(Statement statement, Supplier<T> evaluation) {
        StepEvaluator current = Objects.requireNonNull(evaluator);
        LiveTransaction liveTransaction = current.getLiveTransaction();
        int index = steps.getAnsweredCount();
        Limits.checkStatementCount(index + 1);
        T result;
        try {
            if (index == steps.getSize() || steps.getStatement(index) != statement) {
                evaluateAnswered(current).addStep(new Step.Pending(statement));
            }
            liveTransaction.evaluateUpTo(index);
            if (liveTransaction.getError() instanceof SqlError error) {
                throw fail(error);
            }
            result = evaluation.get();
        } catch (SqlException e) {
            discardChanges(current, () -> current.truncateSteps(index));
            throw PlanChangedException.convertReadFailure(e);
        }
        SqlError error = liveTransaction.getError();
        if (error == null) {
            return result;
        }
        if (liveTransaction.getSucceededCount() < index) {
            throw fail(error);
        }
        discardChanges(current, () -> current.discardFailedStep(error));
        throw error.toException();
    }

    /** Runs {@code evaluation} of the pending steps. Returns whether all have succeeded, and otherwise removes them. */
    boolean tryEvaluatePending(Consumer<StepEvaluator> evaluation) {
        StepEvaluator current = Objects.requireNonNull(evaluator);
        SqlError error;
        try {
            evaluation.accept(current);
            error = current.getLiveTransaction().getError();
        } catch (SqlException e) {
            error = PlanChangedException.convertReadFailure(e).getError();
        }
        if (error == null) {
            phase = Phase.EVALUATED;
            return true;
        }
        discardChanges(current, current::removePendingSteps);
        if (phase == Phase.FAILED) {
            throw error.toException();
        }
        return false;
    }

    /** See {@link Transaction#recordPlanningError}. */
    void recordPlanningError(SqlError error, Function<Catalog, ?> planner, boolean mayRetain) {
        if (!openEvaluator().addPlanningError(error, planner, mayRetain)) {
            recordOutdatedResult();
        }
    }

    /** Notes that the client receives a result that does not hold under the latest catalog. */
    void recordOutdatedResult() {
        validationError = new PlanChangedException().toError();
    }

    /**
     * Moves the snapshot to the latest timestamp, or returns false if it cannot.
     *
     * @throws SqlException 40001 if an earlier result does not hold there
     */
    boolean tryAdvanceSnapshot() {
        if (state.hasOpenCursor() || validationError != null) {
            return false;
        }
        StepEvaluator current = Objects.requireNonNull(evaluator);
        ClusterSnapshot latest = state.refreshSnapshot();
        // A catch-up that fails cannot be undone, not even by ROLLBACK TO SAVEPOINT.
        evaluator = null;
        var _ = fail(ReceivedResult.CONFLICT);
        boolean hasLaterCatalog = state.findDefinitionChanges(latest.catalog()) != null;
        current.advanceOrClose(latest);
        state.moveSnapshot(latest);
        // Until now, the planners have given the tables their columns at the earlier snapshot.
        if (hasLaterCatalog && !current.hasValidPlans(latest.catalog())) {
            current.close();
            throw fail(new PlanChangedException().toError());
        }
        reopen(current);
        return true;
    }

    /** See {@link Transaction#advanceSnapshot}. */
    void advanceSnapshot() {
        openAnsweredEvaluator();
        if (!tryAdvanceSnapshot()) {
            throw (validationError != null ? validationError : CURSOR_IS_OPEN).toException();
        }
    }

    /** See {@link Transaction#validateLatestPlans}. */
    void validateLatestPlans() {
        if (evaluator != null) {
            StepEvaluator current = openEvaluator();
            checkMayCommit();
            if (!current.hasValidPlans(current.getLiveTransaction().getCatalog())) {
                throw new PlanChangedException().toError().toException();
            }
        }
    }

    void rollBackTo(int writeCount) {
        int startIndex = steps.findWriteIndex(writeCount);
        steps.undoWrites(writeCount);
        if (startIndex < steps.getAnsweredCount() && evaluator instanceof StepEvaluator current) {
            discardChanges(current, () -> {
                throwIfFailed();
                current.removePendingSteps();
                current.addRollback(startIndex);
            });
        }
    }

    /**
     * Runs {@code removal}, which fails if the changes were too large to keep. If no other write remains, a new evaluator then
     * validates the old one's reads instead of its results. Otherwise the transaction has failed.
     */
    private void discardChanges(StepEvaluator current, Runnable removal) {
        try {
            removal.run();
        } catch (SqlException e) {
            var _ = fail(e.getError());
            if (steps.getWriteCount() == 0) {
                reopen(current.closeAndReplace());
            }
        }
    }

    void checkMayCommit() {
        throwIfFailed();
        if (validationError != null) {
            throw validationError.toException();
        }
    }

    /** Passes the evaluator, if any, to the commit, which closes it. */
    @Nullable
    StepEvaluator takeEvaluator() {
        StepEvaluator taken = evaluator != null && phase == Phase.OPEN ? evaluateAnswered(evaluator) : evaluator;
        evaluator = null;
        return taken;
    }

    /** Returns the evaluator for an attempt to commit its writes with DDL. */
    StepEvaluator awaitDdl() {
        StepEvaluator current = Objects.requireNonNull(evaluator);
        if (phase == Phase.OPEN) {
            evaluateAnswered(current);
            phase = Phase.AWAITING_DDL;
        }
        return current;
    }

    @Override
    public void close() {
        if (evaluator != null) {
            evaluator.close();
        }
        evaluator = null;
    }
}
