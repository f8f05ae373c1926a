package dev.tidemark.sql.plan;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rewrites the min and max of table columns into look-ups of each group's first row, which an index on the
 * group columns and that column answers in logarithmic time. Additive rows would need every distinct value, and
 * each read would have to pass over them all.
 */
public final class ExtremeLookups {
    private ExtremeLookups() {}

    /** Returns whether {@code call}, an aggregate over the output of {@code input}, is the min or max of a source column. */
    private static boolean isColumnExtreme(AggregateCall call, LinearPlan input) {
        return (call.function().equals("min") || call.function().equals("max"))
                && call.filter() == null
                && Expressions.findColumn(input.substituteAll(call.arguments()).getFirst()) >= 0;
    }

    /** Returns the calls of {@code aggregate} that look-ups can replace. */
    public static List<AggregateCall> listExtremes(Plan.Aggregate aggregate) {
        LinearPlan input = LinearPlan.collapse(aggregate.input());
        boolean groupsByColumns = input.source() instanceof Plan.Scan
                && input.substituteAll(aggregate.keys()).stream().allMatch(key -> Expressions.findColumn(key) >= 0);
        return aggregate.aggregates().stream()
                .filter(call -> groupsByColumns && isColumnExtreme(call, input))
                .distinct()
                .toList();
    }

    /**
     * Returns the plan of {@code aggregate} in which each of its {@link #listExtremes} is a left join to a top-k.
     *
     * @param groupPlanner plans the aggregate that has the remaining calls
     */
    public static Plan replaceExtremes(Plan.Aggregate aggregate, Function<Plan.Aggregate, Plan> groupPlanner) {
        List<AggregateCall> extremes = listExtremes(aggregate);
        List<AggregateCall> calls = new ArrayList<>(aggregate.aggregates());
        calls.removeAll(extremes);
        int groupWidth = aggregate.keys().size();
        Plan result = groupWidth == 0 && calls.isEmpty()
                ? new Plan.Values(List.of(List.of()), List.of())
                : groupPlanner.apply(new Plan.Aggregate(aggregate.input(), aggregate.keys(), List.copyOf(calls)));
        Map<AggregateCall, Integer> positions = new HashMap<>();
        calls.forEach(call -> positions.put(call, groupWidth + calls.indexOf(call)));
        for (AggregateCall call : extremes) {
            result = joinFirstRows(result, aggregate, call);
            positions.put(call, result.types().size() - 1);
        }
        List<Expression> outputs =
                new ArrayList<>(LinearPlan.createColumns(aggregate.types()).subList(0, groupWidth));
        aggregate
                .aggregates()
                .forEach(call ->
                        outputs.add(new Expression.Column(Objects.requireNonNull(positions.get(call)), call.type())));
        return new Plan.Project(result, outputs);
    }

    /** Adds the columns of {@link #createFirstRowPlan} to {@code groups}, which starts with the keys of {@code aggregate}. */
    static Plan joinFirstRows(Plan groups, Plan.Aggregate aggregate, AggregateCall call) {
        List<Plan.JoinKey> keys = IntStream.range(0, aggregate.keys().size())
                .mapToObj(column -> new Plan.JoinKey(column, column, true))
                .toList();
        return new Plan.Join(Plan.JoinKind.LEFT, groups, createFirstRowPlan(aggregate, call), keys, null);
    }

    /** Returns the plan of the group keys and the value of {@code call}, for the groups in which it is not NULL. */
    private static Plan createFirstRowPlan(Plan.Aggregate aggregate, AggregateCall call) {
        Expression value = call.arguments().getFirst();
        LinearPlan rows =
                LinearPlan.collapse(aggregate.input()).addFilter(new Expression.Not(new Expression.IsNull(value)));
        int groupWidth = aggregate.keys().size();
        boolean greatest = call.function().equals("max");
        return new Plan.TopK(
                new Plan.Project(
                        rows.getFilteredSource(),
                        rows.substituteAll(Stream.concat(aggregate.keys().stream(), Stream.of(value))
                                .toList())),
                IntStream.range(0, groupWidth).boxed().toList(),
                List.of(new SortKey(groupWidth, greatest, greatest)),
                new Expression.Constant(1L, SqlType.INT8),
                null);
    }
}
