package dev.tidemark.sql.binder;

import com.google.common.collect.Comparators;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.RowLockIds;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.logical.Repeatability;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.syntax.LockingClause;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds the locking clauses of one query. They apply to its rows before its LIMIT and OFFSET. */
final class LockingBinder {
    private final BindContext context;
    private final List<LockingClause> clauses;

    LockingBinder(BindContext context, List<LockingClause> clauses) {
        this.context = context;
        this.clauses = clauses;
    }

    /**
     * Notes in the context which rows of {@code query} the clauses cover, and returns the query to run.
     *
     * @param from the FROM clause, if {@code query} is a SELECT
     * @param limiter applies the LIMIT and the OFFSET, and returns its argument if there are none
     */
    BoundQuery bindClauses(BoundQuery query, FromBinder.@Nullable Source from, UnaryOperator<BoundQuery> limiter) {
        if (from != null) {
            checkRelationNames(from);
        }
        List<LockedRows.Target> targets = listScans(from != null ? from.relation() : query.relation()).stream()
                .flatMap(scan -> findTarget(scan).stream())
                .toList();
        int parameterIndex = context.getLockedQueries().getParameterIndex(clauses);
        BoundQuery unskipped = replaceRelation(query, excludeSkippedRows(query.relation(), targets, parameterIndex));
        BoundQuery limited = limiter.apply(unskipped);
        Relation relation = breakTies(limited.relation(), limited != unskipped);
        context.getLockedQueries()
                .put(clauses, new LockedRows(targets, relation, limited != unskipped, parameterIndex));
        return replaceRelation(limited, relation);
    }

    private void checkRelationNames(FromBinder.Source from) {
        for (LockingClause clause : clauses) {
            for (String name : clause.relationNames()) {
                if (from.fields().stream().noneMatch(field -> name.equals(field.relationName()))) {
                    throw new SqlException(
                            SqlState.UNDEFINED_TABLE,
                            "relation \"" + name + "\" in FOR UPDATE clause not found in FROM clause");
                }
                if (context.getLockedQueries().isCommonTableItem(name)) {
                    throw SqlException.createUnsupported("a locking clause that names the WITH query " + name);
                }
            }
        }
    }

    /** Combines the clauses that apply to {@code scan}, if any. */
    private Optional<LockedRows.Target> findTarget(Relation.Scan scan) {
        String name = context.getLockedQueries().findItemName(scan);
        boolean isIndependent = context.getLockedQueries().isInIndependentQuery(scan);

        return clauses.stream()
                .filter(clause -> !isIndependent && (clause.relationNames().isEmpty() || namesItem(clause, name)))
                .map(clause -> new LockedRows.Target(scan, clause.mode(), getEffectivePolicy(clause)))
                .reduce((first, second) -> new LockedRows.Target(
                        scan,
                        Comparators.max(first.mode(), second.mode()),
                        Comparators.max(first.waitPolicy(), second.waitPolicy())));
    }

    private LockingClause.WaitPolicy getEffectivePolicy(LockingClause clause) {
        return clause.waitPolicy() == LockingClause.WaitPolicy.SKIP_LOCKED
                        && !context.getLockedQueries().maySkipRows()
                ? LockingClause.WaitPolicy.WAIT
                : clause.waitPolicy();
    }

    private static boolean namesItem(LockingClause clause, @Nullable String name) {
        return name != null && clause.relationNames().contains(name);
    }

    /** A target without its key columns gets no filter, because the planner refuses its clause. */
    private static Relation excludeSkippedRows(Relation rows, List<LockedRows.Target> targets, int parameterIndex) {
        Expression skippedIds = new Expression.Parameter(parameterIndex, SqlType.INT8.toArrayType());
        List<Expression> predicates = new ArrayList<>();
        for (LockedRows.Target target : targets) {
            if (target.waitPolicy() == LockingClause.WaitPolicy.SKIP_LOCKED
                    && hasColumns(target.scan(), Relations.getOutputIds(rows))) {
                if (Relations.containsNode(rows, node -> isLimitOf(node, target.scan()))) {
                    throw SqlException.createUnsupported(
                            "SKIP LOCKED outside the subquery that has the LIMIT, OFFSET or DISTINCT ON of its rows");
                }
                Expression lockId = RowLockIds.createCall(target.scan().table().id(), target.getKeyColumns());
                predicates.add(
                        new Expression.Not(new Expression.AnyComparison(ComparisonOperator.EQUAL, lockId, skippedIds)));
            }
        }
        return Relations.createFilter(rows, predicates);
    }

    private static boolean isLimitOf(Relation node, Relation.Scan scan) {
        return node instanceof Relation.TopK topK
                && (topK.limit() != null || topK.offset() != null)
                && hasColumns(scan, Relations.getOutputIds(topK));
    }

    private static BoundQuery replaceRelation(BoundQuery query, Relation relation) {
        return new BoundQuery(relation, query.names(), query.outputs(), query.order(), query.origins());
    }

    /**
     * The locked rows are found by a plan of their own, whose LIMITs must keep the same rows as those of the statement.
     *
     * @param isOwnLimit whether {@code relation} is the LIMIT of the locking query, whose rows with equal keys have the same locks
     */
    private Relation breakTies(Relation relation, boolean isOwnLimit) {
        Relation mapped = Relations.mapInputs(relation, input -> breakTies(input, false));
        if (!(mapped instanceof Relation.TopK topK)) {
            return mapped;
        }
        BitSet inputIds = Relations.getOutputIds(topK.input());
        List<Relation.Scan> scans = listScans(topK.input());
        if (!isOwnLimit && !scans.stream().allMatch(scan -> hasColumns(scan, inputIds))) {
            return Repeatability.breakAllTies(context.getPlanning(), topK);
        }
        List<Expression.Column> keys = scans.stream()
                .filter(scan -> hasColumns(scan, inputIds))
                .flatMap(scan -> scan.getColumns(scan.table().primaryKey()).stream())
                .toList();
        return new Relation.TopK(
                topK.input(),
                topK.groupColumns(),
                Repeatability.breakTies(topK.order(), keys),
                topK.limit(),
                topK.offset());
    }

    /** Returns the scans of {@code relation}, except those that it only tests for a match. */
    private static List<Relation.Scan> listScans(Relation relation) {
        if (relation instanceof Relation.Scan scan) {
            return List.of(scan);
        }
        if (relation instanceof Relation.Join join
                && (join.kind() == Plan.JoinKind.SEMI || join.kind() == Plan.JoinKind.ANTI)) {
            return listScans(join.left());
        }
        List<Relation.Scan> scans = new ArrayList<>();
        Relations.getInputs(relation).forEach(input -> scans.addAll(listScans(input)));
        return scans;
    }

    private static boolean hasColumns(Relation.Scan scan, BitSet ids) {
        return scan.columns().stream().allMatch(column -> ids.get(column.index()));
    }
}
