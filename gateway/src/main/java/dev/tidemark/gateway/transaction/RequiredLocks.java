package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.protocol.AdvisoryLockHolder;
import dev.tidemark.commit.protocol.RowLock;
import dev.tidemark.commit.protocol.RowLocks;
import dev.tidemark.gateway.statement.LockingClauses;
import dev.tidemark.gateway.statement.LockingSession;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.expression.StatementContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The locking clauses of the statements that are evaluated at the commit timestamp, as in autocommit. Their transaction ends at that
 * timestamp, so their locks only have to be available there. While their tables have no lock, that costs nothing. The thread of one
 * {@link CommitRound} uses it.
 */
final class RequiredLocks {
    private final TransactionState state;
    private final StepEvaluator evaluator;

    /** The rows of the last attempt, if it listed them. */
    private List<Rows> lastRows = List.of();

    /** Whether the sequencer has reported a lock in one of the tables. */
    private boolean listsRows;

    private record Rows(LockCandidates candidates, long timeoutMillis) {}

    RequiredLocks(TransactionState state, StepEvaluator evaluator) {
        this.state = state;
        this.evaluator = evaluator;
    }

    /** Returns whether the sequencer may not fold the next attempt. */
    boolean listsRows() {
        return listsRows;
    }

    /** Returns what the next attempt says about locks, if anything. */
    @Nullable
    RowLocks describeLocks() {
        RowLocks rowLocks = describeRowLocks();
        if (!(state.getOptions().session() instanceof LockingSession session
                && session.findHolder() instanceof AdvisoryLockHolder holder)) {
            return rowLocks;
        }
        return rowLocks == null
                ? new RowLocks(0, null, null, holder)
                : new RowLocks(rowLocks.ownerId(), rowLocks.held(), rowLocks.required(), holder);
    }

    private @Nullable RowLocks describeRowLocks() {
        LiveTransaction liveTransaction = evaluator.getLiveTransaction();
        Set<Integer> tableIds = new TreeSet<>();
        List<Rows> rows = new ArrayList<>(0);
        for (int index = 0;
                index < liveTransaction.getStatements().size() && index <= liveTransaction.getSucceededCount();
                index++) {
            Statement statement = evaluator.getSteps().getStatement(index);
            if (statement.locking() instanceof LockingClauses clauses
                    && liveTransaction.getStatements().get(index).getPlan() != null) {
                for (LockingClauses.Plan plan : clauses.planner().apply(liveTransaction.getCatalog())) {
                    plan.lock().targets().forEach(target -> tableIds.add(target.tableId()));
                    // A statement that fails has no effect, but a fold may make it succeed.
                    if (listsRows && index < liveTransaction.getSucceededCount()) {
                        long rowCount = plan.lock().evaluateRowCount(statement.context());
                        StatementContext context = plan.lock().bindParameters(statement.context(), List.of(), rowCount);
                        rows.add(new Rows(
                                LockCandidates.read(evaluator, index, plan, context, rowCount),
                                clauses.timeoutMillis()));
                    }
                }
            }
        }
        if (tableIds.isEmpty()) {
            return state.findLocks() instanceof TransactionLocks locks ? locks.describeLocks(null) : null;
        }
        List<RowLock> requiredLocks = null;
        if (listsRows) {
            lastRows = rows;
            requiredLocks = rows.stream()
                    .flatMap(planRows -> planRows.candidates().listLocks().stream())
                    .toList();
            state.getLocks().releaseTentativeLocksExcept(Set.copyOf(requiredLocks));
        }
        return state.getLocks().describeLocks(new RowLocks.Required(List.copyOf(tableIds), requiredLocks));
    }

    /**
     * Handles a {@link SequencerResponse.LockUnavailable}, after which the caller catches up. It waits for the rows of the last attempt,
     * and keeps their locks, because the next waiter would otherwise take them before the next attempt.
     */
    void awaitLocks() {
        listsRows = true;
        for (Rows rows : lastRows) {
            for (List<LockCandidates.Candidate> batch : rows.candidates().listBatches()) {
                state.getLocks()
                        .acquireLocks(
                                new TransactionLocks.Batch(
                                        rows.candidates().targets(),
                                        batch,
                                        batch.size(),
                                        evaluator.getLiveTransaction().getTimestamp(),
                                        false,
                                        rows.timeoutMillis()),
                                List.of());
            }
        }
    }

    /** Notes that the sequencer has ordered the last attempt. */
    void recordCommit() {
        if (state.findLocks() instanceof TransactionLocks locks) {
            locks.recordEndOfLease();
        }
    }
}
