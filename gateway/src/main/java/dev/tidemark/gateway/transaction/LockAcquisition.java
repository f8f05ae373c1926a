package dev.tidemark.gateway.transaction;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.math.LongMath;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.ReadSet;
import dev.tidemark.commit.protocol.LockRequest;
import dev.tidemark.commit.protocol.RowLock;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.statement.LockingClauses;
import dev.tidemark.gateway.statement.ReadPosition;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.ddl.PendingTables;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.statement.LockPlan;
import dev.tidemark.sql.syntax.LockingClause;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Locks the rows of one statement that is answered before its commit. It finds them at the snapshot, asks the sequencer for their locks,
 * and starts over at a later snapshot if one of them has changed. One thread runs it, once.
 */
final class LockAcquisition {
    /** SKIP LOCKED sends this many candidates more than its LIMIT needs, so that concurrent claims normally take one request each. */
    private static final long INITIAL_SPARE_COUNT = 32;

    private static final int SPARE_GROWTH_FACTOR = 4;
    private static final int MAX_PASS_COUNT = 1_000;

    private static final SqlError ROW_CHANGED = SqlError.of(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access: a row to lock has changed, and an open cursor or DDL prevents a later snapshot")
            .withHint("Retry the transaction.");

    private final TransactionSnapshot snapshot;
    private final SnapshotQueries queries;
    private final Claims claims;
    private final TransactionLocks locks;
    private final Statement statement;
    private final LockingClauses clauses;

    /** By {@link LockPlan#parameterIndex}. */
    private final SetMultimap<Integer, Long> skippedIds = LinkedHashMultimap.create();

    private final Set<RowLock> grantedLocks = new HashSet<>();

    /** The granted locks whose rows the snapshot shows as they were at the grant, or later. */
    private final Set<RowLock> currentLocks = new HashSet<>();

    private StatementContext context;
    private boolean isSnapshotCurrent;
    private long spareCount;
    private boolean mayReadSpareRows = true;

    /** The rows that the last pass has locked, for each plan. */
    private final List<LockCandidates> lockedRows = new ArrayList<>();

    /** {@code isSnapshotCurrent} is whether the transaction takes its snapshot during this statement. */
    LockAcquisition(
            TransactionSnapshot snapshot,
            SnapshotQueries queries,
            Claims claims,
            TransactionLocks locks,
            Statement statement,
            boolean isSnapshotCurrent) {
        this.snapshot = snapshot;
        this.queries = queries;
        this.claims = claims;
        this.locks = locks;
        this.statement = statement;
        this.isSnapshotCurrent = isSnapshotCurrent;
        clauses = Objects.requireNonNull(statement.locking());
        context = statement.context();
        spareCount = INITIAL_SPARE_COUNT;
    }

    /** Returns the statement to run at the snapshot, which omits the skipped rows. After an exception, it holds no new lock. */
    Statement lockRows() {
        // An older snapshot lacks committed rows, which must not count as skipped.
        if (clauses.skipsRows() && !isSnapshotCurrent && statement.readPosition() == null) {
            snapshot.openAnsweredEvaluator();
            isSnapshotCurrent = snapshot.tryAdvanceSnapshot();
        }
        try {
            for (int passCount = 0; passCount < MAX_PASS_COUNT; passCount++) {
                StepEvaluator evaluator = snapshot.openAnsweredEvaluator();
                if (tryLockRows(evaluator)) {
                    Statement locked = statement.withLocking(context, null);
                    if (clauses.skipsRows() && isSnapshotCurrent) {
                        claims.addClaim(locked, clauses, lockedRows);
                    }
                    return locked;
                }
            }
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access: the rows to lock changed in each of " + MAX_PASS_COUNT + " attempts");
        } finally {
            locks.releaseTentativeLocksExcept(Set.of());
        }
    }

    /** Returns false if the candidates must be read again. */
    private boolean tryLockRows(StepEvaluator evaluator) {
        Catalog catalog = evaluator.getLiveTransaction().getCatalog();
        boolean isWrite = statement.planner().apply(catalog).getTargetTable() != null;
        List<LockingClauses.Plan> plans = clauses.planner().apply(catalog);
        if (!tryLockOriginals(evaluator, plans)) {
            return false;
        }
        lockedRows.clear();
        for (int index = 0; index < plans.size(); index++) {
            LockCandidates rows = tryLockPlan(evaluator, plans.get(index), index, lockedRows);
            if (rows == null) {
                return false;
            }
            lockedRows.add(rows);
        }
        for (LockCandidates rows : lockedRows) {
            // FOR KEY SHARE permits the updates that FOR NO KEY UPDATE announces.
            rows.createReads(catalog, lock -> locks.confirmLock(lock) && lock.mode() != LockingClause.Mode.KEY_SHARE)
                    .forEach(evaluator.getLiveTransaction()::requireRowsUnchanged);
        }
        // The commit evaluates a write again, which must then select no other rows than these.
        for (int index = 0; isWrite && index < plans.size(); index++) {
            validateCandidates(evaluator, index);
        }
        return true;
    }

    /**
     * Other sessions lock the rows of a table that this transaction has rewritten under the original's id and key. A rewrite may change
     * any key, so this locks all rows of the original. Returns false if the snapshot has moved.
     */
    private boolean tryLockOriginals(StepEvaluator evaluator, List<LockingClauses.Plan> plans) {
        long timestamp = evaluator.getLiveTransaction().getTimestamp();
        for (LockingClauses.Plan plan : plans) {
            for (LockPlan.Target target : plan.lock().targets()) {
                int originalId = findOriginalId(evaluator.getLiveTransaction(), target.tableId());
                if (originalId == target.tableId() || locks.hasLockedTable(originalId, timestamp)) {
                    continue;
                }
                LockCandidates rows = LockCandidates.readTable(
                        evaluator,
                        new LockRequest.Target(
                                originalId,
                                LockingClause.Mode.UPDATE,
                                target.waitPolicy() == LockingClause.WaitPolicy.NOWAIT
                                        ? LockingClause.WaitPolicy.NOWAIT
                                        : LockingClause.WaitPolicy.WAIT));
                boolean isCurrent = requestLocks(evaluator, rows, Long.MAX_VALUE, new HashSet<>(), List.of());
                rows.listLocks().forEach(locks::confirmLock);
                currentLocks.addAll(grantedLocks);
                if (!isCurrent) {
                    return false;
                }
                locks.recordLockedTable(originalId, timestamp);
            }
        }
        return true;
    }

    /** Returns the id of the table that the statements of {@code liveTransaction} have rewritten into {@code tableId}, or else that id. */
    private static int findOriginalId(LiveTransaction liveTransaction, int tableId) {
        int originalId = tableId;
        if (liveTransaction.getCatalog().getTable(tableId).kind() != TableKind.BASE) {
            for (LiveStatement write : liveTransaction.getStatements().reversed()) {
                if (write.getTargetTable() instanceof TableDefinition table
                        && table.id() == originalId
                        && PendingTables.findReplacedId(table) instanceof Integer replacedId) {
                    originalId = replacedId;
                }
            }
        }
        return originalId;
    }

    /** Returns the locked rows of {@code plan}, or null if the candidates of the statement must be read again. */
    private @Nullable LockCandidates tryLockPlan(
            StepEvaluator evaluator, LockingClauses.Plan plan, int planIndex, List<LockCandidates> earlierRows) {
        LockPlan lock = plan.lock();
        long rowCount = lock.evaluateRowCount(context);
        LockCandidates candidates = readCandidates(evaluator, plan, planIndex, rowCount);
        Set<Long> skipped = skippedIds.get(lock.parameterIndex());
        int oldSkippedCount = skipped.size();
        LockCandidates firstRows = candidates.selectRows(skipped, rowCount);
        if (currentLocks.containsAll(firstRows.listLocks())) {
            return firstRows;
        }
        Set<RowLock> retainedLocks = new HashSet<>(candidates.listLocks());
        earlierRows.forEach(rows -> retainedLocks.addAll(rows.listLocks()));
        grantedLocks.retainAll(retainedLocks);
        currentLocks.retainAll(retainedLocks);
        boolean isCurrent =
                requestLocks(evaluator, candidates, rowCount, skipped, locks.listTentativeLocksExcept(retainedLocks));
        context = lock.bindParameters(context, skipped, rowCount);
        currentLocks.addAll(grantedLocks);
        LockCandidates rows = candidates.selectRows(skipped, rowCount);
        if (rows.isTruncated()) {
            spareCount = Math.min(spareCount * SPARE_GROWTH_FACTOR, LockRequest.MAX_LOCKS_PER_OWNER / 2);
        }
        boolean isComplete = !rows.isTruncated()
                && !(lock.isCorrelated() && skipped.size() > oldSkippedCount)
                && grantedLocks.containsAll(rows.listLocks());
        return isCurrent && isComplete ? rows : null;
    }

    private LockCandidates readCandidates(
            StepEvaluator evaluator, LockingClauses.Plan plan, int planIndex, long rowCount) {
        LockPlan lock = plan.lock();
        Set<Long> skipped = skippedIds.get(lock.parameterIndex());
        boolean readsSpareRows =
                mayReadSpareRows && rowCount > 0 && lock.hasWaitPolicy(LockingClause.WaitPolicy.SKIP_LOCKED);
        long maxCount = LongMath.saturatedAdd(rowCount, readsSpareRows ? spareCount : 0);
        context = lock.bindParameters(context, skipped, rowCount);
        try {
            return LockCandidates.read(
                    evaluator,
                    snapshot.findReadIndex(statement),
                    plan,
                    lock.bindParameters(context, skipped, maxCount),
                    maxCount);
        } catch (SqlException e) {
            if (e.getState().isDataError() && readsSpareRows) {
                // The error may be that of a row that the statement does not need.
                mayReadSpareRows = false;
                return readCandidates(evaluator, plan, planIndex, rowCount);
            }
            if (e.getState().isDataError()) {
                validateCandidates(evaluator, planIndex);
            }
            throw e;
        }
    }

    /** Returns false if a row has changed, and the snapshot has moved past all grants so far. */
    private boolean requestLocks(
            StepEvaluator evaluator,
            LockCandidates candidates,
            long rowCount,
            Set<Long> skipped,
            List<RowLock> releasedLocks) {
        LiveTransaction liveTransaction = evaluator.getLiveTransaction();
        Set<RowLock> changedLocks = new HashSet<>();
        long remainingCount = rowCount;
        long grantTimestamp = 0;
        for (List<LockCandidates.Candidate> rows : candidates.listBatches()) {
            if (remainingCount == 0) {
                break;
            }
            TransactionLocks.Batch batch = new TransactionLocks.Batch(
                    candidates.targets(),
                    rows,
                    (int) Math.min(remainingCount, rows.size()),
                    liveTransaction.getTimestamp(),
                    isSnapshotCurrent,
                    clauses.timeoutMillis());
            SequencerResponse.LocksGranted granted =
                    locks.acquireLocks(batch, grantTimestamp == 0 ? releasedLocks : List.of());
            grantTimestamp = granted.timestamp();
            skipped.addAll(granted.skippedIds());
            remainingCount -= rows.subList(0, granted.candidateCount()).stream()
                    .filter(row -> !row.isSkipped(candidates.targets(), granted.skippedIds()))
                    .count();
            for (RowLock lock : TransactionLocks.listGrantedLocks(batch, granted)) {
                grantedLocks.add(lock);
                if (granted.changedIds().contains(lock.id()) && !currentLocks.contains(lock)) {
                    changedLocks.add(lock);
                }
            }
        }
        if (changedLocks.isEmpty()) {
            return true;
        }
        if (snapshot.tryAdvanceSnapshot()) {
            isSnapshotCurrent = true;
            return false;
        }
        // The sequencer also reports the rows of a snapshot that is older than its tail.
        for (ReadSet reads : candidates.createReads(liveTransaction.getCatalog(), changedLocks::contains)) {
            if (reads.hasChanges(evaluator.getSource(), liveTransaction.getTimestamp(), grantTimestamp)) {
                throw ROW_CHANGED.toException();
            }
        }
        return true;
    }

    /** Runs the plan at {@code planIndex} as a query of the transaction, so that the commit validates its rows or its error. */
    private void validateCandidates(StepEvaluator evaluator, int planIndex) {
        Statement query = new Statement(
                catalog -> clauses.planner().apply(catalog).get(planIndex).candidates(), context, null);
        queries.executeQuery(
                        statement.readPosition() instanceof ReadPosition position
                                ? query.withReadPosition(position)
                                : query,
                        evaluator.getCancellation())
                .drain(_ -> {});
    }
}
