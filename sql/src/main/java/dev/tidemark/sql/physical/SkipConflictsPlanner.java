package dev.tidemark.sql.physical;

import dev.tidemark.core.Row;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.KeyConflicts;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans {@link KeyConflicts#SKIP_FUNCTION} and the aggregate that collects its array as one operator, which needs no array. */
final class SkipConflictsPlanner {
    private SkipConflictsPlanner() {}

    /** Returns null for another function, and for the rows of a VALUES list, which are in memory anyway. */
    static @Nullable PhysicalPlan tryPlan(Plan.FlatMap flatMap, PhysicalPlanner planner) {
        if (!flatMap.function().equals(KeyConflicts.SKIP_FUNCTION)
                || flatMap.withOrdinality()
                || !(flatMap.arguments().getLast() instanceof Expression.Constant constant
                        && constant.value() instanceof Row keys)
                || !(flatMap.input() instanceof Plan.Aggregate aggregate)
                || !(aggregate.aggregates().getFirst().arguments().getFirst() instanceof Expression.Tuple tuple)
                || isValuesList(aggregate.input())) {
            return null;
        }
        AggregateCall call = aggregate.aggregates().getFirst();
        List<Expression> fields = Expressions.getChildren(tuple);
        List<Expression> columns = new ArrayList<>(fields);
        List<SortKey> order = new ArrayList<>();
        for (AggregateCall.Ordering ordering : call.order()) {
            order.add(new SortKey(columns.size(), ordering.descending(), ordering.nullsFirst()));
            columns.add(ordering.key());
        }
        Plan rows = new Plan.Project(aggregate.input(), columns);
        List<Expression> outputs = new ArrayList<>(List.of(new Expression.Constant(null, call.type())));
        outputs.addAll(LinearPlan.createColumns(rows.types()).subList(0, fields.size()));
        return new PhysicalPlan.Project(
                new PhysicalPlan.SkipConflicts(planner.planLoad(rows, List.of()), order, keys, columns.size()),
                outputs,
                columns.size());
    }

    private static boolean isValuesList(Plan plan) {
        return switch (plan) {
            case Plan.Values _ -> true;
            case Plan.Join join -> join.kind() == Plan.JoinKind.ANTI && isValuesList(join.left());
            case Plan.Project _, Plan.Ordinal _ ->
                isValuesList(Plans.getInputs(plan).getFirst());
            default -> false;
        };
    }
}
