package dev.tidemark.sql.physical;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.optimizer.RowLimits;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Rewrites of single plan nodes into equivalent plans that the operators execute better, or at all. */
final class PlanRewrites {
    private PlanRewrites() {}

    /** A full join is the left join plus the right rows without a match. Both evaluate both inputs, and must see the same rows. */
    static Plan expandFullJoin(Plan.Join fullJoin) {
        Plan.Join join = (Plan.Join) Plans.mapInputs(fullJoin, PlanRewrites::makeRepeatable);
        List<Expression> padded = new ArrayList<>();
        join.left().types().forEach(type -> padded.add(new Expression.Constant(null, type)));
        padded.addAll(LinearPlan.createColumns(join.right().types()));
        return new Plan.Union(List.of(
                new Plan.Join(Plan.JoinKind.LEFT, join.left(), join.right(), join.keys(), join.residual()),
                new Plan.Project(swapInputs(join, Plan.JoinKind.ANTI), padded)));
    }

    /** Orders each LIMIT that would take the rows that arrive first. Constant rows always arrive in the same order. */
    private static Plan makeRepeatable(Plan plan) {
        if (PlanAnalysis.isConstant(plan) || plan instanceof Plan.ViewScan) {
            return plan;
        }
        Plan mapped = Plans.mapInputs(plan, PlanRewrites::makeRepeatable);
        if (!(mapped instanceof Plan.TopK topK) || !Plans.dependsOnArrivalOrder(topK)) {
            return mapped;
        }
        return new Plan.TopK(
                topK.input(),
                List.of(),
                SortKey.appendColumns(List.of(), PlanAnalysis.listColumns(topK)),
                topK.limit(),
                topK.offset());
    }

    /** Returns an inner join with the same output, whose right input is evaluated first. */
    static Plan commuteInnerJoin(Plan.Join join) {
        List<Expression> columns = LinearPlan.createColumns(join.types()).stream()
                .map(column -> swapColumns(column, join))
                .toList();
        return new Plan.Project(swapInputs(join, Plan.JoinKind.INNER), columns);
    }

    private static Plan swapInputs(Plan.Join join, Plan.JoinKind kind) {
        List<Plan.JoinKey> keys = join.keys().stream()
                .map(key -> new Plan.JoinKey(key.rightColumn(), key.leftColumn(), key.nullsMatch()))
                .toList();
        Expression residual = join.residual() == null ? null : swapColumns(join.residual(), join);
        return new Plan.Join(kind, join.right(), join.left(), keys, residual);
    }

    private static Expression swapColumns(Expression expression, Plan.Join join) {
        int leftWidth = join.left().types().size();
        int rightWidth = join.right().types().size();
        return Expressions.remapColumns(
                expression, column -> column < leftWidth ? column + rightWidth : column - leftWidth);
    }

    /**
     * Moves a top-k below the projections of a scan, where replicas can evaluate it. Returns null if it is there already,
     * or groups or sorts by a computed column.
     */
    static @Nullable Plan pushTopKToScan(Plan.TopK topK) {
        LinearPlan input = LinearPlan.collapse(topK.input());
        UnaryOperator<Integer> toSource =
                column -> Expressions.findColumn(input.outputs().get(column));
        List<Integer> groupColumns = topK.groupColumns().stream().map(toSource).toList();
        List<SortKey> varyingOrder = topK.order().stream()
                .filter(key -> !(input.outputs().get(key.column()) instanceof Expression.Constant))
                .toList();
        List<SortKey> order = (varyingOrder.isEmpty() ? topK.order() : varyingOrder)
                .stream()
                        .map(key -> new SortKey(toSource.apply(key.column()), key.descending(), key.nullsFirst()))
                        .toList();
        if (topK.input() instanceof Plan.Scan
                || groupColumns.contains(-1)
                || order.stream().anyMatch(key -> key.column() < 0)) {
            return null;
        }
        if (!(input.source() instanceof Plan.Scan)) {
            return pushTopKIntoUnion(topK, input, order);
        }
        return new Plan.Project(
                new Plan.TopK(input.getFilteredSource(), groupColumns, order, topK.limit(), topK.offset()),
                input.outputs());
    }

    /** The first rows of a union of scans, such as those of an OR, are among the first rows of each scan. */
    private static @Nullable Plan pushTopKIntoUnion(Plan.TopK topK, LinearPlan input, List<SortKey> sourceOrder) {
        if (!(input.source() instanceof Plan.Union union)
                || !input.conjuncts().isEmpty()
                || !topK.groupColumns().isEmpty()
                || !(topK.limit() instanceof Expression limit)
                || sourceOrder.isEmpty()
                || !union.inputs().stream()
                        .allMatch(branch -> LinearPlan.collapse(branch).source() instanceof Plan.Scan)) {
            return null;
        }
        Plan firstRows = Plans.mapInputs(
                union,
                branch ->
                        new Plan.TopK(branch, List.of(), sourceOrder, RowLimits.addOffset(limit, topK.offset()), null));
        return Plans.mapInputs(topK, _ -> new Plan.Project(firstRows, input.outputs()));
    }

    /**
     * Replaces each counter over the rows of a table with an integer primary key by that key, which is just as unique.
     * The plan then needs no state for it, and stays linear.
     */
    static Plan replaceOrdinals(Plan plan, Catalog catalog) {
        if (!Plans.containsNode(plan, Plan.Ordinal.class::isInstance)) {
            return plan;
        }
        Plan rewritten = Plans.mapInputs(plan, input -> replaceOrdinals(input, catalog));
        if (!(rewritten instanceof Plan.Ordinal ordinal) || ordinal.sequenceId() != null) {
            return rewritten;
        }
        LinearPlan input = LinearPlan.collapse(ordinal.input());
        List<Integer> key = input.source() instanceof Plan.Scan scan
                ? catalog.getTable(scan.tableId()).primaryKey()
                : List.of();
        if (key.size() != 1
                || !List.of(SqlType.INT4, SqlType.INT8)
                        .contains(input.source().types().get(key.getFirst()))) {
            return rewritten;
        }
        List<Expression> outputs = new ArrayList<>(input.outputs());
        outputs.add(new Expression.Column(key.getFirst(), SqlType.INT8));
        return new Plan.Project(input.getFilteredSource(), outputs);
    }
}
