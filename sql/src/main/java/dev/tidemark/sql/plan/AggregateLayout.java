package dev.tidemark.sql.plan;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Values;
import dev.tidemark.core.codec.Tag;
import dev.tidemark.sql.expression.Expression;
import java.util.ArrayList;
import java.util.List;

/**
 * The additive form of a {@link Plan.Aggregate}: the {@link Accumulation} from which all its aggregates can be computed.
 *
 * <p>Counts, sums and averages use sums. Every other aggregate needs the multiset of its argument values, so the argument
 * becomes an additional key, called a value key.
 *
 * @param keys the {@code groupWidth} group keys, followed by the value keys
 * @param outputs one for each output column of the aggregate
 */
public record AggregateLayout(int groupWidth, List<Expression> keys, List<Expression> sums, List<Output> outputs) {
    private static final Expression ONE = new Expression.Constant(1L, SqlType.INT8);

    /** How one output column is computed. Indexes refer to {@link #keys} and {@link #sums}. */
    public sealed interface Output {}

    /** A group key. */
    @Tag(0x28E746B1)
    public record GroupKey(int keyIndex) implements Output {}

    /** {@code count(*)}. */
    @Tag(0xC1F65E32)
    public record RowCount() implements Output {}

    /** A count that skips some rows. */
    @Tag(0xB5F85C49)
    public record Count(int sumIndex) implements Output {}

    /** A sum or an average. */
    @Tag(0xF9E3B468)
    public record Sum(AggregateCall call, int sumIndex, int countIndex) implements Output {}

    /** The least or greatest non-null value of a key. */
    @Tag(0x4A6E09F1)
    public record Extreme(int keyIndex, boolean greatest) implements Output {}

    /** A DISTINCT count, sum or average. */
    @Tag(0xA9850952)
    public record Distinct(AggregateCall call, int keyIndex) implements Output {}

    /** {@code string_agg} or {@code array_agg}. The key is a record of the arguments and the ordering keys. */
    @Tag(0x5491A132)
    public record Collect(AggregateCall call, int keyIndex) implements Output {}

    public static AggregateLayout of(Plan.Aggregate aggregate) {
        int groupWidth = aggregate.keys().size();
        AggregateLayout layout = new AggregateLayout(
                groupWidth, new ArrayList<>(aggregate.keys()), new ArrayList<>(), new ArrayList<>());
        for (int index = 0; index < groupWidth; index++) {
            // The least representation keeps the output independent of the order in which 1.0 and 1.00 arrived.
            boolean ambiguous = Values.canDiffer(aggregate.keys().get(index).type());
            layout.outputs.add(ambiguous ? new Extreme(index, false) : new GroupKey(index));
        }
        aggregate.aggregates().forEach(call -> layout.outputs.add(layout.addCall(call)));
        return layout;
    }

    /** Returns the number of value keys if only their least and greatest values are needed, and otherwise 0. */
    public int countExtremeOnlyKeys() {
        boolean needsAllValues =
                outputs.stream().anyMatch(output -> output instanceof Distinct || output instanceof Collect);
        return needsAllValues ? 0 : keys.size() - groupWidth;
    }

    /** Returns an equivalent layout in which each {@link Extreme} of a value key has a key of its own. There must be no other value keys. */
    public AggregateLayout separateExtremes() {
        List<Expression> newKeys = new ArrayList<>(keys.subList(0, groupWidth));
        List<Output> newOutputs = new ArrayList<>();
        for (Output output : outputs) {
            if (output instanceof Extreme(int keyIndex, boolean greatest) && keyIndex >= groupWidth) {
                newOutputs.add(new Extreme(newKeys.size(), greatest));
                newKeys.add(keys.get(keyIndex));
            } else {
                newOutputs.add(output);
            }
        }
        return new AggregateLayout(groupWidth, newKeys, sums, newOutputs);
    }

    private Output addCall(AggregateCall call) {
        Expression argument =
                call.arguments().isEmpty() ? ONE : call.arguments().getFirst();
        Expression value = applyFilter(call, argument);
        return switch (call.function()) {
            case "min", "bool_and" -> new Extreme(findOrAdd(keys, value), false);
            case "max", "bool_or" -> new Extreme(findOrAdd(keys, value), true);
            case "count", "sum", "avg" ->
                call.distinct() ? new Distinct(call, findOrAdd(keys, value)) : addAdditiveCall(call, value);
            case "string_agg", "array_agg" -> {
                List<Expression> fields = new ArrayList<>(call.arguments());
                call.order().forEach(ordering -> fields.add(ordering.key()));
                yield new Collect(
                        call, findOrAdd(keys, applyFilter(call, new Expression.Tuple(fields, SqlType.RECORD))));
            }
            default -> throw SqlException.createUnsupported("aggregate function " + call.function());
        };
    }

    private Output addAdditiveCall(AggregateCall call, Expression value) {
        if (call.arguments().isEmpty() && call.filter() == null) {
            return new RowCount();
        }
        Expression isNull = new Expression.IsNull(value);
        Expression zero = new Expression.Constant(0L, SqlType.INT8);
        int countIndex = findOrAdd(sums, new Expression.Case(List.of(isNull), List.of(zero), ONE));
        return call.function().equals("count")
                ? new Count(countIndex)
                : new Sum(call, findOrAdd(sums, value), countIndex);
    }

    private static Expression applyFilter(AggregateCall call, Expression value) {
        return call.filter() == null
                ? value
                : new Expression.Case(
                        List.of(call.filter()), List.of(value), new Expression.Constant(null, value.type()));
    }

    private static int findOrAdd(List<Expression> expressions, Expression expression) {
        if (!expressions.contains(expression)) {
            expressions.add(expression);
        }
        return expressions.indexOf(expression);
    }
}
