package dev.tidemark.dataflow.operator;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.SortKey;
import dev.tidemark.sql.view.LinearPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rewrites of single plan nodes into equivalent plans that the operators execute better, or at all. */
final class PlanRewrites {
    private PlanRewrites() {}

    /** A full join is the left join plus the right rows without a match. */
    static Plan expandFullJoin(Plan.Join join) {
        List<Expression> padded = new ArrayList<>();
        join.left().types().forEach(type -> padded.add(new Expression.Constant(null, type)));
        padded.addAll(LinearPlan.createColumns(join.right().types()));
        return new Plan.Union(List.of(
                new Plan.Join(Plan.JoinKind.LEFT, join.left(), join.right(), join.keys(), join.residual()),
                new Plan.Project(swapInputs(join, Plan.JoinKind.ANTI), padded)));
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
     * Moves an ungrouped top-k below the projections of a scan, where replicas can evaluate it. Returns null if it is
     * there already, or sorts by a computed column.
     */
    static @Nullable Plan pushTopKToScan(Plan.TopK topK) {
        if (topK.input() instanceof Plan.Scan || !topK.groupColumns().isEmpty()) {
            return null;
        }
        LinearPlan input = LinearPlan.collapse(topK.input());
        List<SortKey> order = topK.order().stream()
                .map(key -> new SortKey(
                        Expressions.findColumn(input.outputs().get(key.column())), key.descending(), key.nullsFirst()))
                .toList();
        if (!(input.source() instanceof Plan.Scan) || order.stream().anyMatch(key -> key.column() < 0)) {
            return null;
        }
        return new Plan.Project(
                new Plan.TopK(input.getFilteredSource(), List.of(), order, topK.limit(), topK.offset()),
                input.outputs());
    }

    /**
     * Computes each min or max of a column in an ungrouped aggregate over a scan from the first row in that column's
     * order, and joins the results with the other aggregates. Returns null if there is none.
     */
    static @Nullable Plan splitExtremes(Plan.Aggregate aggregate, LinearPlan input) {
        List<AggregateCall> extremes = aggregate.aggregates().stream()
                .filter(call -> isColumnExtreme(call, input))
                .distinct()
                .toList();
        if (!aggregate.keys().isEmpty() || extremes.isEmpty()) {
            return null;
        }
        List<AggregateCall> calls = new ArrayList<>(aggregate.aggregates());
        calls.removeAll(extremes);
        Plan result = calls.isEmpty() ? null : new Plan.Aggregate(aggregate.input(), List.of(), List.copyOf(calls));
        for (AggregateCall call : extremes) {
            Plan extreme = createExtremePlan(call, input);
            result = result == null ? extreme : new Plan.Join(Plan.JoinKind.INNER, result, extreme, List.of(), null);
            calls.add(call);
        }
        return new Plan.Project(
                Objects.requireNonNull(result),
                aggregate.aggregates().stream()
                        .<Expression>map(call -> new Expression.Column(calls.indexOf(call), call.type()))
                        .toList());
    }

    private static boolean isColumnExtreme(AggregateCall call, LinearPlan input) {
        return (call.function().equals("min") || call.function().equals("max"))
                && call.filter() == null
                && Expressions.findColumn(input.substituteAll(call.arguments()).getFirst()) >= 0;
    }

    private static Plan createExtremePlan(AggregateCall call, LinearPlan input) {
        boolean greatest = call.function().equals("max");
        List<Expression> arguments = input.substituteAll(call.arguments());
        Plan firstRow = new Plan.TopK(
                input.addFilter(new Expression.Not(
                                new Expression.IsNull(call.arguments().getFirst())))
                        .getFilteredSource(),
                List.of(),
                List.of(new SortKey(Expressions.findColumn(arguments.getFirst()), greatest, greatest)),
                new Expression.Constant(1L, SqlType.INT8),
                null);
        return new Plan.Aggregate(
                firstRow, List.of(), List.of(new AggregateCall(call.function(), arguments, false, null, call.type())));
    }
}
