package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.core.SqlException;
import dev.tidemark.gateway.admission.BulkRateLimit;
import dev.tidemark.gateway.admission.LargeWriteQueue;
import dev.tidemark.gateway.statement.ClientInput;
import dev.tidemark.gateway.statement.Progress;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The permit of one transaction in the {@link LargeWriteQueue}. A write that is expected to be large waits for it before its evaluation, and
 * any other large one before it catches up. It is never held while the session waits for its client. For the transaction's thread only.
 */
final class WriteAdmission {
    private final TransactionState state;
    private LargeWriteQueue.@Nullable Permit permit;

    WriteAdmission(TransactionState state) {
        this.state = state;
    }

    /** Takes the permit if {@code statements}, which have not been evaluated, are expected to be large. Returns whether it has waited. */
    boolean admitEvaluation(List<Statement> statements) {
        long inputBytes = 0;
        boolean hasLargePlan = false;
        for (Statement statement : statements) {
            if (statement.input() instanceof ClientInput input && !input.isComplete()) {
                return false;
            }
            inputBytes += statement.digest().getInputBytes();
            hasLargePlan |= findPlan(statement) instanceof ExecutablePlan plan
                    && state.getServices().largePlans().contains(plan);
        }
        return (hasLargePlan || inputBytes >= BulkRateLimit.MIN_BULK_BYTES)
                && acquirePermit(statements.stream().map(this::findPlan), inputBytes);
    }

    /** Takes the permit unless the sequencer could fold the statements of {@code evaluator}. Returns whether it has waited. */
    boolean admitCatchUp(StepEvaluator evaluator) {
        StepList steps = evaluator.getSteps();
        LiveTransaction liveTransaction = evaluator.getLiveTransaction();
        return permit == null
                && !liveTransaction.isSmall()
                && acquirePermit(
                        liveTransaction.getStatements().stream().map(LiveStatement::getPlan),
                        IntStream.range(0, steps.getSize())
                                .mapToLong(index ->
                                        steps.getStatement(index).digest().getInputBytes())
                                .sum());
    }

    /** Remembers whether the only statement of {@code liveTransaction}, which has been evaluated, is large. */
    void recordEvaluation(LiveTransaction liveTransaction) {
        List<LiveStatement> statements = liveTransaction.getStatements();
        if (statements.size() == 1
                && liveTransaction.getSucceededCount() == 1
                && statements.getFirst().getPlan() instanceof ExecutablePlan plan
                && !plan.isPointAccess()) {
            state.getServices()
                    .largePlans()
                    .recordRun(plan, statements.getFirst().getRowCount(), liveTransaction.isSmall());
        }
    }

    /** Has no effect without a permit. The next one is granted in the order of the transaction's arrival. */
    void releasePermit() {
        if (permit != null) {
            permit.close();
            permit = null;
        }
    }

    private boolean acquirePermit(Stream<@Nullable ExecutablePlan> plans, long inputBytes) {
        if (permit != null
                || !(state.getOptions().leaseWaitRunner() instanceof Consumer<Runnable> runner)
                || !(findQueuedTable(plans.filter(Objects::nonNull).toList()) instanceof TableDefinition table)) {
            return false;
        }
        LargeWriteQueue.Permit requested = state.getServices()
                .largeWrites()
                .requestPermit(
                        new LargeWriteQueue.Key(table.id(), LargeWriteQueue.Kind.fromInputBytes(inputBytes)),
                        state.getArrivalTimestamp());
        permit = requested;
        boolean isQueued = !requested.isGranted();
        if (isQueued) {
            runWait(runner, () -> requested.awaitGrant(state.getCancellation()));
        }
        if (state.getServices().workerLag().findDelay() instanceof CompletableFuture<?> delay) {
            runWait(runner, () -> state.getCluster().platform().awaitCompletion(delay, state.getCancellation()));
            return true;
        }
        return isQueued;
    }

    private void runWait(Consumer<Runnable> runner, Runnable wait) {
        Progress.Phase phase = state.getPhase();
        state.setPhase(Progress.Phase.IDLE);
        runner.accept(wait);
        state.setPhase(phase);
    }

    /** Returns the first table that {@code plans} write. Returns null if one of them sleeps, and so leaves the cluster idle. */
    private static @Nullable TableDefinition findQueuedTable(List<ExecutablePlan> plans) {
        return plans.stream().anyMatch(ExecutablePlan::callsSleep)
                ? null
                : plans.stream()
                        .map(ExecutablePlan::getTargetTable)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
    }

    private @Nullable ExecutablePlan findPlan(Statement statement) {
        try {
            return statement.planner().apply(state.getLatestSnapshot().catalog());
        } catch (SqlException _) {
            // The evaluation reports the error.
            return null;
        }
    }
}
