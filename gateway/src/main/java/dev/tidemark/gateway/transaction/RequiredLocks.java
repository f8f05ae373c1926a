package dev.tidemark.gateway.transaction;

import com.google.common.collect.Sets;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.protocol.AdvisoryLockHolder;
import dev.tidemark.commit.protocol.LockRequest;
import dev.tidemark.commit.protocol.RowLock;
import dev.tidemark.commit.protocol.RowLocks;
import dev.tidemark.core.SqlException;
import dev.tidemark.gateway.statement.LockingClauses;
import dev.tidemark.gateway.statement.LockingSession;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.syntax.LockingClause;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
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
    /** After this many waits, each of which ended with other first rows, a clause with a LIMIT also locks later rows. */
    private static final int MAX_PLAIN_WAIT_COUNT = 1;

    private static final int INITIAL_SPARE_COUNT = 32;
    private static final int MAX_SPARE_COUNT = 1_024;

    private final TransactionState state;
    private final StepEvaluator evaluator;

    /** The rows of the last attempt, if it listed them. */
    private List<Rows> lastRows = List.of();

    /** Whether the sequencer has reported a lock in one of the tables. */
    private boolean listsRows;

    private int waitCount;

    /** The locks of rows that follow the required ones. Other claims skip them, so they become the first rows in turn. */
    private Set<RowLock> spareLocks = Set.of();

    /** {@code extended} has the same first rows as {@code candidates} and further ones, or is absent. */
    private record Rows(LockCandidates candidates, @Nullable LockCandidates extended, long timeoutMillis) {}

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
                        LockCandidates candidates = readCandidates(index, plan, rowCount);
                        rows.add(new Rows(
                                candidates,
                                candidates.isTruncated() ? readExtendedCandidates(index, plan, rowCount) : null,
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
            state.getLocks().releaseTentativeLocksExcept(Sets.union(Set.copyOf(requiredLocks), spareLocks));
        }
        return state.getLocks().describeLocks(new RowLocks.Required(List.copyOf(tableIds), requiredLocks));
    }

    private LockCandidates readCandidates(int statementIndex, LockingClauses.Plan plan, long maxCount) {
        StatementContext context = plan.lock()
                .bindParameters(
                        evaluator.getSteps().getStatement(statementIndex).context(), List.of(), maxCount);
        return LockCandidates.read(evaluator, statementIndex, plan, context, maxCount);
    }

    /** Returns null unless other claims keep taking the first {@code rowCount} rows of {@code plan}. */
    private @Nullable LockCandidates readExtendedCandidates(
            int statementIndex, LockingClauses.Plan plan, long rowCount) {
        if (waitCount < MAX_PLAIN_WAIT_COUNT || rowCount == 0 || rowCount > MAX_SPARE_COUNT) {
            return null;
        }
        long spareCount = Math.min(MAX_SPARE_COUNT, (INITIAL_SPARE_COUNT + rowCount) * waitCount * waitCount);
        try {
            return readCandidates(statementIndex, plan, rowCount + spareCount);
        } catch (SqlException e) {
            // The error may be that of a row that the statement does not need.
            if (e.getState().isDataError()) {
                return null;
            }
            throw e;
        }
    }

    /**
     * Handles a {@link SequencerResponse.LockUnavailable}, after which the caller catches up. It waits for the rows of the last attempt,
     * and keeps their locks, because the next waiter would otherwise take them before the next attempt.
     */
    void awaitLocks() {
        listsRows = true;
        waitCount += lastRows.isEmpty() ? 0 : 1;
        lockSpareRows();
        try {
            lockRequiredRows();
        } catch (SqlException e) {
            if (!e.getError().equals(LockRequest.DEADLOCK) || (spareLocks.isEmpty() && holdsConfirmedLock())) {
                throw e;
            }
            // No result depends on the tentative locks, and the cycle may end without them.
            spareLocks = Set.of();
            waitCount = 0;
            state.getLocks().releaseTentativeLocksExcept(Set.of());
        }
    }

    private boolean holdsConfirmedLock() {
        return (state.getLocks().describeLocks(null) instanceof RowLocks locks && locks.held() != null)
                || (state.getOptions().session() instanceof LockingSession session && session.findHolder() != null);
    }

    /** Locks as many of the first available rows as each clause needs. Those that it has locked before count as available. */
    private void lockSpareRows() {
        Set<RowLock> grantedLocks = new HashSet<>();
        for (Rows rows : lastRows) {
            if (rows.extended() instanceof LockCandidates extended) {
                TransactionLocks.Batch batch = new TransactionLocks.Batch(
                        extended.targets().stream()
                                .map(target -> new LockRequest.Target(
                                        target.tableId(), target.mode(), LockingClause.WaitPolicy.SKIP_LOCKED))
                                .toList(),
                        extended.candidates().stream()
                                .filter(row -> Collections.disjoint(grantedLocks, row.listLocks(extended.targets())))
                                .toList(),
                        rows.candidates().candidates().size(),
                        evaluator.getLiveTransaction().getTimestamp(),
                        true,
                        0);
                grantedLocks.addAll(TransactionLocks.listGrantedLocks(
                        batch, state.getLocks().acquireLocks(batch, List.of())));
            }
        }
        spareLocks = grantedLocks;
    }

    private void lockRequiredRows() {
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
