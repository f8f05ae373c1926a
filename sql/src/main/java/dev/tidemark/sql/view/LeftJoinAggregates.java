package dev.tidemark.sql.view;

import com.google.common.collect.Iterables;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites an aggregate over a left join into the groups of the left table, left-joined to the aggregate over the inner join. It
 * applies if every aggregate ignores the rows that match nothing. Both parts are then cheap to maintain and to read by key,
 * while the changes of a left join need all matches of each changed key.
 */
final class LeftJoinAggregates {
    private static final Set<String> NULL_IGNORING_FUNCTIONS =
            Set.of("count", "sum", "avg", "min", "max", "bool_and", "bool_or");

    private LeftJoinAggregates() {}

    /** Returns the rewritten plan, whose two aggregates {@code planner} has planned, or null if {@code aggregate} has another shape. */
    static @Nullable Plan split(Plan.Aggregate aggregate, Function<Plan.Aggregate, Plan> planner) {
        LinearPlan input = LinearPlan.collapse(aggregate.input());
        if (!(input.source() instanceof Plan.Join join) || !canSplit(aggregate, input, join)) {
            return null;
        }
        List<Expression> keys = input.substituteAll(aggregate.keys());
        Plan left = addFilter(join.left(), input.conjuncts());
        Plan innerJoin = new Plan.Join(Plan.JoinKind.INNER, join.left(), join.right(), join.keys(), join.residual());
        Plan matchedRows = new Plan.Project(addFilter(innerJoin, input.conjuncts()), input.outputs());
        int groupWidth = keys.size();
        Plan groups = new Plan.Join(
                Plan.JoinKind.LEFT,
                planner.apply(new Plan.Aggregate(left, keys, List.of())),
                planner.apply(new Plan.Aggregate(matchedRows, aggregate.keys(), aggregate.aggregates())),
                IntStream.range(0, groupWidth)
                        .mapToObj(column -> new Plan.JoinKey(column, column, true))
                        .toList(),
                null);
        List<Expression> columns = LinearPlan.createColumns(groups.types());
        List<Expression> outputs = new ArrayList<>(columns.subList(0, groupWidth));
        for (AggregateCall call : aggregate.aggregates()) {
            Expression value = columns.get(groupWidth + outputs.size());
            outputs.add(
                    call.function().equals("count")
                            ? new Expression.Coalesce(
                                    List.of(value, new Expression.Constant(0L, call.type())), call.type())
                            : value);
        }
        return new Plan.Project(groups, outputs);
    }

    private static Plan addFilter(Plan plan, List<Expression> conjuncts) {
        return conjuncts.isEmpty() ? plan : new Plan.Filter(plan, Expressions.combineConjuncts(conjuncts));
    }

    private static boolean canSplit(Plan.Aggregate aggregate, LinearPlan input, Plan.Join join) {
        if (join.kind() != Plan.JoinKind.LEFT
                || aggregate.keys().isEmpty()
                || aggregate.aggregates().isEmpty()) {
            return false;
        }
        int leftWidth = join.left().types().size();
        LinearPlan left = LinearPlan.collapse(join.left());
        List<Expression> unmatchedRow = new ArrayList<>(LinearPlan.createColumns(join.types()));
        unmatchedRow
                .subList(leftWidth, unmatchedRow.size())
                .replaceAll(column -> new Expression.Constant(null, column.type()));
        return left.source() instanceof Plan.Scan
                && !Iterables.any(
                        Iterables.concat(left.conjuncts(), left.outputs(), input.conjuncts()), LinearPlan::canFail)
                && input.conjuncts().stream()
                        .allMatch(
                                conjunct -> Expressions.collectColumns(conjunct).length() <= leftWidth)
                && input.substituteAll(aggregate.keys()).stream()
                        .map(Expressions::findColumn)
                        .allMatch(column -> column >= 0
                                && column < leftWidth
                                && Expressions.findColumn(left.outputs().get(column)) >= 0)
                && aggregate.aggregates().stream()
                        .map(call -> AggregateCall.mapCall(
                                call,
                                operand -> Expressions.substituteColumns(
                                        Expressions.substituteColumns(operand, input.outputs()), unmatchedRow)))
                        .allMatch(LeftJoinAggregates::ignoresRow);
    }

    /** {@code call} has NULL in place of the right columns. */
    private static boolean ignoresRow(AggregateCall call) {
        return NULL_IGNORING_FUNCTIONS.contains(call.function())
                && !call.arguments().isEmpty()
                && ConstantFolder.foldConstants(call.arguments().getFirst()) instanceof Expression.Constant constant
                && constant.value() == null
                && (call.filter() == null || !LinearPlan.canFail(ConstantFolder.foldConstants(call.filter())));
    }
}
