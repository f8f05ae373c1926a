package dev.tidemark.sql.statement;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.binder.BoundQuery;
import dev.tidemark.sql.binder.LockedRows;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.RowLockIds;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.StatementPlan;
import dev.tidemark.sql.syntax.LockingClause;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans the locking clauses of a bound statement, and refuses those whose rows are not rows of tables. */
final class LockPlanner {
    private final Relation statement;
    private final Function<BoundQuery, StatementPlan.Query> queryPlanner;

    /** {@code statement} is the relation of the whole statement. */
    LockPlanner(Relation statement, Function<BoundQuery, StatementPlan.Query> queryPlanner) {
        this.statement = statement;
        this.queryPlanner = queryPlanner;
    }

    List<LockPlan> planLocks(List<LockedRows> queries) {
        return queries.stream()
                .filter(locked -> !locked.targets().isEmpty())
                .map(this::planLock)
                .toList();
    }

    /** Returns {@code locks}, those of the SELECT {@code query}, with a {@link LockPlan.Claim} if exactly one of them skips rows. */
    List<LockPlan> addClaim(List<LockPlan> locks, BoundQuery query) {
        List<LockPlan> skipping = locks.stream()
                .filter(lock -> lock.hasWaitPolicy(LockingClause.WaitPolicy.SKIP_LOCKED))
                .toList();
        if (skipping.size() != 1) {
            return locks;
        }
        LockPlan lock = skipping.getFirst();
        int keyParameterIndex =
                locks.stream().mapToInt(LockPlan::parameterIndex).max().orElseThrow() + LockedRows.PARAMETER_COUNT;
        Relation restricted = Relations.mapExpressions(
                statement,
                expression -> Expressions.rewrite(expression, node -> restrictToKeys(node, lock, keyParameterIndex)));
        LockPlan.Claim claim = new LockPlan.Claim(
                queryPlanner.apply(
                        new BoundQuery(restricted, query.names(), query.outputs(), query.order(), query.origins())),
                keyParameterIndex,
                hasOnlyLockedScan(lock));
        return locks.stream()
                .map(other -> other.equals(lock) ? lock.withClaim(claim) : other)
                .toList();
    }

    /** The statement lacks the scan and the condition of {@code lock} if they are in an unused WITH query. */
    private boolean hasOnlyLockedScan(LockPlan lock) {
        List<Relation> nodes = new ArrayList<>();
        Relations.visitNodes(statement, nodes::add);
        return nodes.stream().filter(Relation.Scan.class::isInstance).count() == 1
                && nodes.stream()
                        .flatMap(node -> Relations.listOwnExpressions(node).stream())
                        .anyMatch(expression -> findLockId(expression, lock) != null);
    }

    /** If {@code node} is the condition with which {@code lock} omits the skipped rows of a table, returns the lock id that it tests. */
    private static Expression.@Nullable Call findLockId(Expression node, LockPlan lock) {
        return node instanceof Expression.Not(Expression.AnyComparison comparison)
                        && comparison.left() instanceof Expression.Call lockId
                        && comparison.array() instanceof Expression.Parameter skippedIds
                        && skippedIds.index() == lock.parameterIndex()
                        && RowLockIds.isCall(lockId)
                ? lockId
                : null;
    }

    /** If {@link #findLockId} accepts {@code node}, adds a condition that selects the locked keys of its table. */
    private static Expression restrictToKeys(Expression node, LockPlan lock, int keyParameterIndex) {
        if (!(findLockId(node, lock) instanceof Expression.Call lockId)) {
            return node;
        }
        // The targets of a table that is joined with itself have the same values in their parameters.
        LockPlan.Target target = lock.targets().stream()
                .filter(other -> lockId.arguments().getFirst() instanceof Expression.Constant tableId
                        && Long.valueOf(other.tableId()).equals(tableId.value()))
                .findFirst()
                .orElse(null);
        if (target == null) {
            return node;
        }
        List<Expression> conditions = new ArrayList<>(List.of(node));
        // These only select the access path: the columns of several keys can combine to another key.
        for (int index = 0; index < lockId.arguments().size() - 1; index++) {
            Expression key = lockId.arguments().get(index + 1);
            if (!key.type().isArray()) {
                conditions.add(createMembership(
                        key, keyParameterIndex + target.keyColumns().get(index)));
            }
        }
        conditions.add(
                createMembership(lockId, keyParameterIndex + lock.candidates().outputWidth()));
        return Expressions.combineConjuncts(conditions);
    }

    private static Expression createMembership(Expression value, int arrayParameterIndex) {
        return new Expression.AnyComparison(
                ComparisonOperator.EQUAL,
                value,
                new Expression.Parameter(arrayParameterIndex, value.type().toArrayType()));
    }

    private LockPlan planLock(LockedRows locked) {
        if (!locked.hasKeys(locked.relation())
                || locked.targets().stream()
                        .anyMatch(target -> target.scan().table().kind() != TableKind.BASE)) {
            throw SqlError.of(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "a locking clause is not allowed with aggregates, GROUP BY, DISTINCT, window functions, set operations"
                                    + " or the stored rows of a materialized view")
                    .withHint(
                            "Move the clause to a subquery that returns rows of tables, or name those tables after OF.")
                    .toException();
        }
        List<Expression> keys = new ArrayList<>();
        List<LockPlan.Target> targets = new ArrayList<>();
        for (LockedRows.Target target : locked.targets()) {
            int startIndex = keys.size();
            keys.addAll(target.getKeyColumns());
            targets.add(new LockPlan.Target(
                    target.scan().table().id(),
                    IntStream.range(startIndex, keys.size()).boxed().toList(),
                    target.mode(),
                    target.waitPolicy()));
        }
        if (Relations.isCorrelated(locked.relation())) {
            StatementPlan.Query rows = planKeys(locked.findDecorrelatedRows(statement), keys, List.of());
            return new LockPlan(targets, rows, null, null, true, locked.parameterIndex());
        }
        if (!locked.isLimited()) {
            return new LockPlan(
                    targets, planKeys(locked.relation(), keys, List.of()), null, null, false, locked.parameterIndex());
        }
        Relation.TopK topK = (Relation.TopK) locked.relation();
        StatementPlan.Query rows = topK.limit() == null
                ? planKeys(topK.input(), keys, List.of())
                : planKeys(
                        new Relation.TopK(topK.input(), List.of(), topK.order(), locked.getCandidateCount(), null),
                        keys,
                        topK.order());
        return new LockPlan(targets, rows, topK.limit(), topK.offset(), false, locked.parameterIndex());
    }

    private StatementPlan.Query planKeys(Relation rows, List<Expression> keys, List<AggregateCall.Ordering> order) {
        return queryPlanner.apply(new BoundQuery(rows, List.of(), keys, order, List.of()));
    }
}
