package dev.tidemark.sql.plan;

import dev.tidemark.core.SqlType;
import dev.tidemark.core.Values;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate.
 *
 * @param function {@code count}, {@code sum}, {@code avg}, {@code min}, {@code max} or another supported name
 * @param arguments none for {@code count(*)}
 * @param order the order in which {@code string_agg} and {@code array_agg} combine their input; empty for other functions
 */
public record AggregateCall(
        String function,
        List<Expression> arguments,
        boolean distinct,
        @Nullable Expression filter,
        SqlType type,
        List<Ordering> order) {
    /** {@code count(*)}. */
    public static final AggregateCall COUNT_ROWS = new AggregateCall("count", List.of(), false, null, SqlType.INT8);

    public AggregateCall(
            String function, List<Expression> arguments, boolean distinct, @Nullable Expression filter, SqlType type) {
        this(function, arguments, distinct, filter, type, List.of());
    }

    /** Returns an aggregate that yields the value of {@code argument} in a group of one row. */
    public static AggregateCall createAnyValue(Expression argument) {
        return new AggregateCall("min", List.of(argument), false, null, argument.type());
    }

    /** Returns whether {@code function} combines its input rows in an order. */
    public static boolean isOrdered(String function) {
        return function.equals("string_agg") || function.equals("array_agg");
    }

    /** Returns whether the result depends on the order of the rows that {@code order} does not separate. */
    public boolean followsInputOrder() {
        return isOrdered(function) && !distinct && !arguments.stream().allMatch(this::isIdenticalInTies);
    }

    /** Rows that need no tie-breaker are stored once with a count, whatever their number. */
    private boolean isIdenticalInTies(Expression argument) {
        boolean isExactSortKey = !argument.type().isArray()
                && !Values.canDiffer(argument.type())
                && order.stream().map(Ordering::key).anyMatch(argument::equals);
        return (isExactSortKey || Expressions.collectColumns(argument).isEmpty()) && !Expressions.isVolatile(argument);
    }

    /** Breaks ties by {@code inputOrder}, so that all calls over the same rows see them in the same order. */
    public AggregateCall withInputOrder(List<Ordering> inputOrder) {
        return followsInputOrder()
                ? new AggregateCall(function, arguments, false, filter, type, appendOrder(order, inputOrder))
                : this;
    }

    /** Returns every expression that is evaluated for an input row. */
    public List<Expression> getOperands() {
        List<Expression> operands = new ArrayList<>(arguments);
        order.forEach(ordering -> operands.add(ordering.key()));
        if (filter != null) {
            operands.add(filter);
        }
        return operands;
    }

    /** One key of an ordering of the input rows. */
    public record Ordering(Expression key, boolean descending, boolean nullsFirst) {}

    public static AggregateCall mapCall(AggregateCall call, UnaryOperator<Expression> mapper) {
        return new AggregateCall(
                call.function(),
                call.arguments().stream().map(mapper).toList(),
                call.distinct(),
                call.filter() == null ? null : mapper.apply(call.filter()),
                call.type(),
                mapOrder(call.order(), mapper));
    }

    public static List<Ordering> mapOrder(List<Ordering> order, UnaryOperator<Expression> mapper) {
        return order.stream()
                .map(ordering ->
                        new Ordering(mapper.apply(ordering.key()), ordering.descending(), ordering.nullsFirst()))
                .toList();
    }

    /** Returns {@code order}, followed by the elements of {@code tieBreakers} whose keys it lacks. */
    public static List<Ordering> appendOrder(List<Ordering> order, List<Ordering> tieBreakers) {
        Set<Expression> keys = new HashSet<>(getSortKeys(order));
        return Stream.concat(order.stream(), tieBreakers.stream().filter(ordering -> keys.add(ordering.key())))
                .toList();
    }

    public static List<Expression> getSortKeys(List<Ordering> order) {
        return order.stream().map(Ordering::key).toList();
    }
}
