package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.ReceivedResult;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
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
    private final TransactionState state;
    private final StepList steps = new StepList();
    private Phase phase = Phase.OPEN;

    /** Absent before the first statement, and once the commit has it. */
    private @Nullable Workspace workspace;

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
    Workspace findWorkspace() {
        return workspace;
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

    private void reopen(Workspace current) {
        workspace = current;
        phase = Phase.OPEN;
        failure = null;
    }

    /** Returns the workspace, with the latest known catalog. */
    Workspace openWorkspace() {
        throwIfFailed();
        ClusterSnapshot clusterSnapshot = state.takeSnapshot();
        try {
            if (workspace instanceof Workspace current
                    && current.getLive().getCatalog().version()
                            != clusterSnapshot.catalog().version()) {
                // They are planned again if they run.
                discardChanges(current, current::removePendingSteps);
                throwIfFailed();
            }
            if (workspace != null) {
                workspace.moveTo(clusterSnapshot);
                return workspace;
            }
        } catch (PlanChangedException e) {
            if (steps.getWriteCount() > 0) {
                throw e.toError().toException();
            }
            validationError = e.toError();
            close();
            steps.truncateSteps(0);
        }
        workspace = new Workspace(state, steps, clusterSnapshot, false);
        return workspace;
    }

    /** Returns the workspace, with exactly the answered steps evaluated. */
    Workspace openAnsweredWorkspace() {
        return evaluateAnswered(openWorkspace());
    }

    Workspace evaluateAnswered(Workspace current) {
        current.removePendingSteps();
        current.evaluateStatements();
        if (current.getLive().getError() instanceof SqlError error) {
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

    /** Makes {@code statement} the next step of the open workspace, runs {@code evaluation}, and throws the statement's error. */
    <T extends @Nullable Object> T evaluateNext(Statement statement, Supplier<T> evaluation) {
        Workspace current = Objects.requireNonNull(workspace);
        LiveTransaction live = current.getLive();
        int index = steps.getAnsweredCount();
        Limits.checkStatementCount(index + 1);
        T result;
        try {
            if (index == steps.getSize() || steps.getStatement(index) != statement) {
                evaluateAnswered(current).addStep(new Step.Pending(statement));
            }
            live.evaluateUpTo(index);
            if (live.getError() instanceof SqlError error) {
                throw fail(error);
            }
            result = evaluation.get();
        } catch (SqlException e) {
            discardChanges(current, () -> current.truncateSteps(index));
            throw PlanChangedException.convertReadFailure(e);
        }
        SqlError error = live.getError();
        if (error == null) {
            return result;
        }
        if (live.getSucceededCount() < index) {
            throw fail(error);
        }
        discardChanges(current, () -> current.discardFailedStep(error));
        throw error.toException();
    }

    /** Runs {@code evaluation} of the pending steps. Returns whether all have succeeded, and otherwise removes them. */
    boolean tryEvaluatePending(Consumer<Workspace> evaluation) {
        Workspace current = Objects.requireNonNull(workspace);
        SqlError error;
        try {
            evaluation.accept(current);
            error = current.getLive().getError();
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
        if (!openWorkspace().addPlanningError(error, planner, mayRetain)) {
            validationError = new PlanChangedException().toError();
        }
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
        Workspace current = Objects.requireNonNull(workspace);
        ClusterSnapshot latest = state.refreshSnapshot();
        // A catch-up that fails cannot be undone, not even by ROLLBACK TO SAVEPOINT.
        workspace = null;
        var _ = fail(ReceivedResult.CONFLICT);
        current.advanceOrClose(latest);
        reopen(current);
        state.moveSnapshot(latest.timestamp());
        return true;
    }

    void rollBackTo(int writeCount) {
        int startIndex = steps.findWriteIndex(writeCount);
        steps.undoWrites(writeCount);
        if (startIndex < steps.getAnsweredCount() && workspace instanceof Workspace current) {
            discardChanges(current, () -> {
                throwIfFailed();
                current.removePendingSteps();
                current.addRollback(startIndex);
            });
        }
    }

    /**
     * Runs {@code removal}, which fails if the changes were too large to keep. If no other write remains, a new workspace then
     * validates the old one's reads instead of its results. Otherwise the transaction has failed.
     */
    private void discardChanges(Workspace current, Runnable removal) {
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

    /** Passes the workspace, if any, to the commit, which closes it. */
    @Nullable
    Workspace takeWorkspace() {
        Workspace taken = workspace != null && phase == Phase.OPEN ? evaluateAnswered(workspace) : workspace;
        workspace = null;
        return taken;
    }

    /** Returns the workspace for an attempt to commit its writes with DDL. */
    Workspace awaitDdl() {
        Workspace current = Objects.requireNonNull(workspace);
        if (phase == Phase.OPEN) {
            evaluateAnswered(current);
            phase = Phase.AWAITING_DDL;
        }
        return current;
    }

    @Override
    public void close() {
        if (workspace != null) {
            workspace.close();
        }
        workspace = null;
    }
}
