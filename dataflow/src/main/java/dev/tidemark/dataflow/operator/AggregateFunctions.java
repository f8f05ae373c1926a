package dev.tidemark.dataflow.operator;

import com.google.common.collect.Lists;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.source.RowSorter;
import dev.tidemark.sql.function.Aggregates;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.SortKey;
import dev.tidemark.sql.value.ExactSum;
import dev.tidemark.sql.value.Intervals;
import dev.tidemark.sql.value.Numerics;
import dev.tidemark.sql.value.ValueMeter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The final step of each aggregate function. The methods throw {@link SqlException} for a result that is out of range. */
final class AggregateFunctions {
    private AggregateFunctions() {}

    /** Returns the sum or the average of {@code count} values. */
    static @Nullable Object finishSum(AggregateCall call, ExactSum sum, long count) {
        if (count == 0) {
            return null;
        }
        boolean average = call.function().equals("avg");
        if (!average && sum.countNegativeZeros() == count) {
            return -0.0;
        }
        try {
            return switch (call.type().kind()) {
                case NUMERIC -> average ? Numerics.divide(sum.toDecimal(), BigDecimal.valueOf(count)) : sum.toDecimal();
                case FLOAT8 -> average ? sum.toDouble() / count : sum.toDouble();
                case FLOAT4 -> roundToFloat(average ? sum.toDouble() / count : sum.toDouble());
                case INTERVAL -> average ? Intervals.divide(sum.toInterval(), (double) count) : sum.toInterval();
                default -> sum.toLong();
            };
        } catch (ArithmeticException _) {
            throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, call.type() + " out of range");
        }
    }

    static @Nullable Object finishDistinct(AggregateCall call, ValueMultiset values) {
        if (call.function().equals("count")) {
            return values.getDistinctCount();
        }
        ExactSum sum = new ExactSum();
        values.forEachDistinct(sum::add);
        return finishSum(call, sum, values.getDistinctCount());
    }

    /** Returns {@code string_agg} or {@code array_agg}. Rows that the call's order does not separate sort by their values. */
    static @Nullable Object finishCollection(AggregateCall call, CollectedValues values) {
        return ValueMeter.<AggregateCall, CollectedValues, @Nullable Object>evaluate(
                AggregateFunctions::collectValues, call, values);
    }

    private static @Nullable Object collectValues(AggregateCall call, CollectedValues values) {
        List<SortKey> order = new ArrayList<>();
        for (AggregateCall.Ordering ordering : call.order()) {
            order.add(
                    new SortKey(call.arguments().size() + order.size(), ordering.descending(), ordering.nullsFirst()));
        }
        byte[][] inputs = values.listInputs(call);
        RowSorter.sortRows(inputs, order);
        return Aggregates.collectValues(call.function(), decodeLazily(inputs));
    }

    /** Returns a view that keeps no decoded row but the last, which adjacent copies share. */
    private static List<Row> decodeLazily(byte[][] rows) {
        Row[] last = {Row.EMPTY};
        return Lists.transform(Arrays.asList(rows), encoded -> {
            last[0] = last[0].getEncoded() == encoded ? last[0] : Row.wrapEncoded(encoded);
            return last[0];
        });
    }

    private static double roundToFloat(double value) {
        if (Double.isFinite(value) && Float.isInfinite((float) value)) {
            throw new ArithmeticException("sum of reals overflows");
        }
        return (float) value;
    }
}
