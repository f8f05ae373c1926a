package dev.tidemark.sql.optimizer;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.WindowFunctions;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AggregateCall;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Limits the input of a window whose consumer needs only the first rows of each partition.
 *
 * @param window the call of {@link WindowFunctions#FUNCTION}
 * @param keys gives the results of {@code partitions} the ids that {@code window} reads
 * @param partitions collects the rows of each partition in an array
 */
record WindowLimits(Relation.FlatMap window, Relation.Extend keys, Relation.Aggregate partitions) {
    private static final Set<String> PREFIX_FUNCTIONS = Set.of("row_number", "rank", "dense_rank", "first_value");

    /** Returns null unless {@code relation} is a window in which the result of a row depends on no later row. */
    static @Nullable WindowLimits match(Relation relation) {
        if (relation instanceof Relation.FlatMap window
                && window.function().equals(WindowFunctions.FUNCTION)
                && window.input() instanceof Relation.Extend keys
                && keys.input() instanceof Relation.Aggregate partitions
                && partitions.calls().size() == 1
                && partitions.calls().getFirst().arguments().getFirst() instanceof Expression.Tuple) {
            WindowLimits limits = new WindowLimits(window, keys, partitions);
            return IntStream.range(0, limits.countFunctions()).allMatch(limits::readsOnlyEarlierRows) ? limits : null;
        }
        return null;
    }

    /** Returns the window without the rows that a bound on {@code row_number()} among {@code predicates} rejects. */
    Relation.FlatMap limitByRowNumber(List<Expression> predicates) {
        for (Restriction restriction : Restriction.deriveAll(predicates)) {
            Expression count = switch (restriction) {
                case Restriction.OneOf oneOf
                when oneOf.values().size() == 1 -> oneOf.values().getFirst();
                case Restriction.Bound bound
                when !bound.isLower() -> bound.bound().value();
                default -> null;
            };
            if (count != null && isRowNumber(restriction.column())) {
                return limitInput(RowLimits.clampCount(count));
            }
        }
        return window;
    }

    /** Returns the window without the rows after the first {@code limit} in {@code order}, if that is its own order. */
    Relation.FlatMap limitByOrder(List<AggregateCall.Ordering> order, Expression limit) {
        List<AggregateCall.Ordering> windowOrder = getCollector().order();
        List<Expression> passedColumns = getField(0);
        List<AggregateCall.Ordering> inputOrder = AggregateCall.mapOrder(order, key -> {
            int index = window.columns().indexOf(key);
            return index >= 0 && index < passedColumns.size() ? passedColumns.get(index) : key;
        });
        boolean hasWindowOrder = Collections.indexOfSubList(windowOrder, inputOrder) == 0
                || (!order.getFirst().descending()
                        && isRowNumber(order.getFirst().key()));
        return hasWindowOrder && partitions.keys().isEmpty() ? limitInput(limit) : window;
    }

    private Relation.FlatMap limitInput(Expression limit) {
        Relation firstRows = new Relation.TopK(
                partitions.input(), partitions.keys(), getCollector().order(), limit, null);
        Relation input = Relations.mapInputs(keys, _ -> Relations.mapInputs(partitions, _ -> firstRows));
        return new Relation.FlatMap(
                input, window.function(), window.arguments(), window.withOrdinality(), window.columns());
    }

    private boolean isRowNumber(Expression column) {
        int endIndex = window.columns().size() - (window.withOrdinality() ? 1 : 0);
        int index = window.columns().indexOf(column) - (endIndex - countFunctions());
        return index >= 0 && index < countFunctions() && getFunctionName(index).equals("row_number");
    }

    private boolean readsOnlyEarlierRows(int functionIndex) {
        String name = getFunctionName(functionIndex);
        return PREFIX_FUNCTIONS.contains(name)
                || (name.equals("lag")
                        && getField(2 + functionIndex).get(1) instanceof Constant(Long offset, SqlType _)
                        && offset >= 0);
    }

    private int countFunctions() {
        return window.arguments().size() - 1;
    }

    private String getFunctionName(int functionIndex) {
        return String.valueOf(((Constant) window.arguments().get(1 + functionIndex)).value());
    }

    private AggregateCall getCollector() {
        return partitions.calls().getFirst();
    }

    /** Returns one record of {@link WindowFunctions#createElement}. A stored plan may have folded it into a constant. */
    private List<Expression> getField(int index) {
        Expression field =
                Expressions.getChildren(getCollector().arguments().getFirst()).get(index);
        return field instanceof Expression.Tuple tuple
                ? tuple.elements()
                : Collections.nCopies(index == 0 ? 0 : 2, Predicates.NULL);
    }
}
