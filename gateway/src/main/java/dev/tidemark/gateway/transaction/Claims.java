package dev.tidemark.gateway.transaction;

import com.google.common.collect.Iterables;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.ReceivedResult;
import dev.tidemark.commit.protocol.RowLock;
import dev.tidemark.core.SqlException;
import dev.tidemark.gateway.statement.LockingClauses;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.RowLockIds;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.statement.LockPlan;
import dev.tidemark.sql.syntax.LockingClause;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Decides what the commit validates of the queries with SKIP LOCKED of one transaction. Such a <em>claim</em> runs at a snapshot from during
 * the query, so a row that a later commit adds to its candidates counts as skipped. For the transaction's thread only.
 *
 * <p>The returned rows are always validated. A claim below its LIMIT also says that no further row exists. Any write can depend on that,
 * so that is validated too unless the transaction writes nothing.
 */
final class Claims {
    /** Each further claim below its LIMIT is validated whole. */
    private static final int MAX_PARTIAL_COUNT = 1_000;

    private final TransactionState state;
    private final TransactionSnapshot snapshot;
    private final SnapshotQueries queries;
    private final List<PartialClaim> partialClaims = new ArrayList<>(0);

    /** A claim below its LIMIT. {@code readIndex} is that of the first step that it does not see. */
    private record PartialClaim(
            Function<Catalog, LockingClauses.Plan> planner,
            StatementContext context,
            int readIndex,
            LockCandidates rows) {}

    Claims(TransactionState state, TransactionSnapshot snapshot, SnapshotQueries queries) {
        this.state = state;
        this.snapshot = snapshot;
        this.queries = queries;
    }

    /**
     * Exempts {@code query}, which runs next, from the validation of its whole result if that of its rows can replace it.
     *
     * @param lockedRows the rows of each plan of {@code clauses}
     */
    void addClaim(Statement query, LockingClauses clauses, List<LockCandidates> lockedRows) {
        LiveTransaction liveTransaction = snapshot.openAnsweredEvaluator().getLiveTransaction();
        List<LockingClauses.Plan> plans = clauses.planner().apply(liveTransaction.getCatalog());
        int planIndex = IntStream.range(0, plans.size())
                .filter(index -> plans.get(index).claim() != null)
                .findFirst()
                .orElse(0);
        Function<Catalog, LockingClauses.Plan> planner =
                catalog -> clauses.planner().apply(catalog).get(planIndex);
        LockPlan lock = plans.get(planIndex).lock();
        LockCandidates rows = lockedRows.get(planIndex);
        boolean isPartial = rows.candidates().size() < lock.evaluateRowCount(query.context());
        if (isPartial
                && (partialClaims.size() == MAX_PARTIAL_COUNT
                        || !queries.tryRetainClaim(query, plans.get(planIndex)))) {
            return;
        }
        int readIndex = snapshot.findReadIndex(query);
        if (plans.size() > 1 || !dependsOnlyOnLockedRows(lock, liveTransaction)) {
            if (lock.claim() == null
                    || rows.candidates().stream().anyMatch(row -> row.lockIds().contains(RowLockIds.NONE))) {
                return;
            }
            StatementContext context = lock.bindKeys(
                    query.context(),
                    rows.candidates().stream()
                            .map(LockCandidates.Candidate::values)
                            .toList(),
                    rows.listLocks().stream().map(RowLock::id).distinct().toList());
            queries.validateQuery(
                    new Statement(
                            catalog -> Objects.requireNonNull(
                                    planner.apply(catalog).claim()),
                            context,
                            null),
                    readIndex);
        }
        queries.markClaim(query);
        if (isPartial) {
            partialClaims.add(new PartialClaim(planner, query.context(), readIndex, rows));
        }
    }

    /** Returns whether the rows of {@code lock}, which the commit requires unchanged, determine the result of its query. */
    private static boolean dependsOnlyOnLockedRows(LockPlan lock, LiveTransaction liveTransaction) {
        LockPlan.Target target = lock.targets().getFirst();
        // An earlier write of the table may give its rows other values at the commit.
        return lock.targets().size() == 1
                && target.mode() != LockingClause.Mode.KEY_SHARE
                && lock.claim() != null
                && lock.claim().hasOnlyLockedScan()
                && liveTransaction.getStatements().stream()
                        .map(LiveStatement::getPlan)
                        .filter(Objects::nonNull)
                        .flatMap(plan -> plan.listWrittenTables().stream())
                        .noneMatch(table -> table.id() == target.tableId());
    }

    /**
     * Precedes the commit, which also runs {@code pendingStatements}. If the transaction writes, makes it validate the claims below their LIMIT.
     *
     * @throws SqlException 40001 if the snapshot has moved since such a claim, and has other rows for it
     */
    void validatePartialClaims(Iterable<Statement> pendingStatements) {
        if (partialClaims.isEmpty() || snapshot.getPhase() != TransactionSnapshot.Phase.OPEN) {
            return;
        }
        if (snapshot.getSteps().getWriteCount() > 0
                || state.findCatalogBuilder() != null
                || Iterables.any(
                        pendingStatements, statement -> !statement.digest().isQuery())) {
            StepEvaluator evaluator = snapshot.openAnsweredEvaluator();
            partialClaims.forEach(claim -> validateCandidates(evaluator, claim));
        }
    }

    private void validateCandidates(StepEvaluator evaluator, PartialClaim claim) {
        // A failure of a large write can have replaced the steps.
        int readIndex = Math.min(claim.readIndex(), snapshot.getSteps().getAnsweredCount());
        LockingClauses.Plan plan =
                claim.planner().apply(evaluator.getLiveTransaction().getCatalog());
        LockCandidates current = LockCandidates.read(evaluator, readIndex, plan, claim.context(), Long.MAX_VALUE);
        if (!Set.copyOf(current.listLocks()).equals(Set.copyOf(claim.rows().listLocks()))) {
            throw ReceivedResult.CONFLICT.toException();
        }
        queries.validateQuery(
                new Statement(catalog -> claim.planner().apply(catalog).candidates(), claim.context(), null),
                readIndex);
    }
}
