package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.CommitRequest.Boundary;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Commits a list of steps in as few rounds as possible. A <em>unit</em> is the steps up to a commit point. A round holds
 * either several units that together fit one commit request, or one unit of any size. One thread runs it, once.
 */
final class CommitSequence {
    private static final int MAX_RESTART_COUNT = 16;

    /** How long the results of a batch that was cancelled or refused may delay its error. */
    private static final long REPEAT_TIMEOUT_MILLIS = 500;

    private final Services services;
    private final TransactionState state;
    private final List<Step> steps;
    private final List<StatementResult> results = new ArrayList<>();
    private final List<Long> timestamps = new ArrayList<>();
    private int committedCount;
    private int restartCount;

    /** The last of {@code steps} must end a transaction and be a commit point. */
    CommitSequence(Services services, TransactionState state, List<Step> steps) {
        this.services = services;
        this.state = state;
        this.steps = steps;
    }

    /** Commits the steps. {@code started} already holds the leading ones, or a snapshot that the client has read at. */
    CommitReport run(@Nullable Workspace started) {
        if (!state.awaitsDdl()) {
            return runRounds(started);
        }
        TransactionId id = Objects.requireNonNull(steps.getLast().transactionId());
        state.setWritesBeforeDdl(
                new WritesBeforeDdl(services, state, Objects.requireNonNull(started), id, () -> runRounds(started)));
        return new CommitReport(
                List.of(), 0, List.of(), null, 0, state.getProgress().statistics());
    }

    private CommitReport runRounds(@Nullable Workspace started) {
        RoundResult result = runRound(started);
        while (true) {
            results.addAll(result.results());
            timestamps.addAll(result.timestamps());
            committedCount += result.committedStatementCount();
            if (result.error() != null || committedCount == steps.size()) {
                return new CommitReport(
                        results,
                        committedCount,
                        timestamps,
                        result.error(),
                        result.errorTimestamp(),
                        state.getProgress().statistics());
            }
            try {
                result = runRound(null);
            } catch (SqlException e) {
                // The earlier rounds have committed, which an exception would hide.
                result = createFailedResult(e.getError(), List.of());
            }
        }
    }

    private RoundResult runRound(@Nullable Workspace started) {
        int unitEnd = findUnitEnd();
        int endIndex = started != null ? unitEnd : findRoundEnd(unitEnd);
        ClusterSnapshot clusterSnapshot =
                services.getDelayedSnapshot(state.getOptions().lastCommitTimestamp());
        OverlapCheck.OverlapException overlap = null;
        while (true) {
            boolean isSingleUnit = endIndex == unitEnd;
            Workspace workspace =
                    started != null ? started : new Workspace(services, state, clusterSnapshot, !isSingleUnit);
            LiveTransaction live = workspace.getLive();
            try (workspace) {
                if (overlap != null) {
                    OverlapCheck.OverlapException awaited = overlap;
                    overlap = null;
                    workspace.awaitOlderWrites(awaited);
                } else if (started == null && endIndex == committedCount + 1 && !hasInput(committedCount, endIndex)) {
                    workspace.enableOverlapCheck();
                }
                steps.subList(committedCount + live.getStatements().size(), endIndex)
                        .forEach(step -> workspace.add(step.statement()));
                return commitWorkspace(workspace, endIndex, started != null);
            } catch (OverlapCheck.OverlapException e) {
                overlap = e;
                clusterSnapshot = services.snapshots().getSnapshot();
            } catch (TooLargeException e) {
                endIndex = findShorterRoundEnd(unitEnd, endIndex, live.getSucceededCount());
            } catch (Workspace.PlanChangedException e) {
                if (!mayRestart(started, endIndex)) {
                    return createFailedResult(e.toError(), List.of());
                }
                clusterSnapshot = services.snapshots().getSnapshot();
            } catch (SqlException e) {
                if (e.getState() == SqlState.STATEMENT_COMPLETION_UNKNOWN && committedCount == 0) {
                    throw e;
                }
                if (e.getState() == SqlState.UNDEFINED_TABLE) {
                    // Planning errors are results, so this is a worker that has already dropped a table of the plan.
                    if (!mayRestart(started, endIndex)) {
                        return createFailedResult(new Workspace.PlanChangedException().toError(), List.of());
                    }
                    clusterSnapshot = services.snapshots().refreshSnapshot(state.getCancellation());
                } else if (e.getState() == SqlState.SNAPSHOT_TOO_OLD && mayRestart(started, endIndex)) {
                    clusterSnapshot = services.snapshots().getSnapshot();
                } else if (isSingleUnit || !isSpecificToStatement(e)) {
                    return started == null && isSingleUnit && hasFailedStatement(live)
                            ? answerStatementsBefore(live, e.getError())
                            : createFailedResult(e.getError(), List.of());
                } else {
                    endIndex = findShorterRoundEnd(unitEnd, endIndex, live.getSucceededCount());
                }
            }
        }
    }

    /** {@code isStarted} is whether the workspace has read at a snapshot that includes every acknowledged transaction. */
    private RoundResult commitWorkspace(Workspace workspace, int endIndex, boolean isStarted) {
        List<Boundary> boundaries = listBoundaries(endIndex);
        if (!isStarted && callsSleep(workspace.getLive())) {
            // The sequencer does not sleep for the rows that it folds in, so those must all be concurrent writes.
            workspace.moveTo(services.snapshots().refreshSnapshot(state.getCancellation()));
        }
        try {
            return new CommitRound(services, state, workspace, boundaries, null).run();
        } catch (Workspace.PlanChangedException e) {
            // The conflicting DDL may be that of another submission of this request.
            if (state.awaitsDdl()
                    && new RecordedOutcomes(services, state, workspace, boundaries, null).replayAfterFailure()
                            instanceof RoundResult recorded) {
                return recorded;
            }
            throw e;
        } catch (SqlException e) {
            // The digest of a failed COPY would wait for data that the client may not send.
            RoundResult recorded = isSpecificToStatement(e) && !workspace.hasUnreadInput()
                    ? new RecordedOutcomes(services, state, workspace, boundaries, null).replayAfterFailure()
                    : null;
            if (recorded != null) {
                return recorded;
            }
            // After a conflict, the results would belong to another state than those that the client has received.
            if (isStarted
                    && hasFailedStatement(workspace.getLive())
                    && e.getState() != SqlState.SERIALIZATION_FAILURE
                    && e.getState() != SqlState.UNDEFINED_TABLE
                    && e.getState() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                return createFailedResult(e.getError(), Results.takeSucceeded(workspace.getLive()));
            }
            throw e;
        }
    }

    private static boolean callsSleep(LiveTransaction live) {
        for (LiveStatement statement : live.getStatements()) {
            if (statement.getPlan() instanceof ExecutablePlan plan && plan.callsSleep() && plan.readsTables()) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasFailedStatement(LiveTransaction live) {
        return live.getSucceededCount() < live.getStatements().size();
    }

    /**
     * Returns the results of the statements before the one that aborted the evaluation of {@code failed} with {@code error}.
     * They were evaluated at a timestamp that may be stale, so they run again at the latest. If that is not possible, the
     * error replaces the first result that depends on it.
     */
    private RoundResult answerStatementsBefore(LiveTransaction failed, SqlError error) {
        List<LiveStatement> succeeded = failed.getStatements().subList(0, failed.getSucceededCount());
        List<StatementResult> constantResults = succeeded.stream()
                .takeWhile(statement -> !statement.readsTables() && !statement.returnsRows())
                .map(statement -> new StatementResult(statement.getRowCount(), UpdateCursor.of(List.of())))
                .toList();
        int failedIndex = committedCount + succeeded.size();
        if (constantResults.size() == succeeded.size()
                || hasInput(committedCount, failedIndex)
                || error.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
            return createFailedResult(error, constantResults);
        }
        // Costly calls poll the current memory context, and the session's stays cancelled.
        try (MemoryContext memory = services.resources().openSeparateContext(state::getCancellation)) {
            RoundResult repeated =
                    memory.<@Nullable RoundResult, RuntimeException>call(() -> tryRepeatBefore(failedIndex, error));
            return repeated == null ? createFailedResult(error, constantResults) : repeated;
        }
    }

    private @Nullable RoundResult tryRepeatBefore(int failedIndex, SqlError error) {
        Cancellation original = state.getCancellation();
        if (original.isCancelled() || error.state().isRetryable()) {
            Cancellation limited = new Cancellation();
            services.platform().runInBackground(() -> {
                services.platform().sleep(TimeUnit.MILLISECONDS.toNanos(REPEAT_TIMEOUT_MILLIS), new Cancellation());
                limited.cancel(error);
            });
            state.setCancellation(limited);
        }
        try (Workspace workspace =
                new Workspace(services, state, services.snapshots().refreshSnapshot(state.getCancellation()), false)) {
            steps.subList(committedCount, failedIndex).forEach(step -> workspace.add(step.statement()));
            LiveTransaction live = workspace.getLive();
            live.evaluateStatements();
            live.checkStagedKeys();
            return createFailedResult(error, Results.takeSucceeded(live));
        } catch (SqlException _) {
            return null;
        } finally {
            state.setCancellation(original);
        }
    }

    /** Returns whether the units before the one that caused {@code error} could still commit. */
    private boolean isSpecificToStatement(SqlException error) {
        SqlState sqlState = error.getState();
        return !state.getCancellation().isCancelled()
                && !sqlState.isRetryable()
                && sqlState != SqlState.STATEMENT_COMPLETION_UNKNOWN;
    }

    /** Returns whether the round can be evaluated again: the client has seen none of it, and no input has been consumed. */
    private boolean mayRestart(@Nullable Workspace started, int endIndex) {
        return started == null && !hasInput(committedCount, endIndex) && ++restartCount <= MAX_RESTART_COUNT;
    }

    private int findUnitEnd() {
        int index = committedCount;
        while (!steps.get(index).commitPoint()) {
            index++;
        }
        return index + 1;
    }

    /** Returns the end of the longest round. Streamed input can be read only once, so its unit needs a round of its own. */
    private int findRoundEnd(int unitEnd) {
        int endIndex = unitEnd;
        for (int index = committedCount;
                index < steps.size() && steps.get(index).statement().input() == null;
                index++) {
            endIndex = steps.get(index).commitPoint() ? index + 1 : endIndex;
        }
        return endIndex;
    }

    /** Returns the end of the units that were evaluated, or of half the round if that is unknown; at least one unit. */
    private int findShorterRoundEnd(int unitEnd, int endIndex, int succeededCount) {
        int statementCount = endIndex - committedCount;
        int shorterEnd = committedCount
                + (succeededCount > 0 && succeededCount < statementCount ? succeededCount : statementCount / 2);
        while (shorterEnd > unitEnd && !steps.get(shorterEnd - 1).commitPoint()) {
            shorterEnd--;
        }
        return Math.max(unitEnd, shorterEnd);
    }

    private boolean hasInput(int startIndex, int endIndex) {
        return steps.subList(startIndex, endIndex).stream()
                .anyMatch(step -> step.statement().input() != null);
    }

    private List<Boundary> listBoundaries(int endIndex) {
        List<Boundary> boundaries = new ArrayList<>();
        for (int index = committedCount; index < endIndex; index++) {
            Step step = steps.get(index);
            if (step.transactionId() != null) {
                boundaries.add(new Boundary(index + 1 - committedCount, step.transactionId(), step.commitPoint()));
            }
        }
        return boundaries;
    }

    private static RoundResult createFailedResult(SqlError error, List<StatementResult> results) {
        return new RoundResult(results, 0, List.of(), error, 0);
    }
}
