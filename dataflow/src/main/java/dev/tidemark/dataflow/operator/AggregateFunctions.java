package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.source.ExactSum;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.sql.function.Aggregates;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.SortKey;
import dev.tidemark.sql.value.Intervals;
import dev.tidemark.sql.value.Numerics;
import dev.tidemark.sql.value.ValueMeter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ObjLongConsumer;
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
    static @Nullable Object finishCollection(AggregateCall call, ValueMultiset values) {
        return ValueMeter.<AggregateCall, ValueMultiset, @Nullable Object>evaluate(
                AggregateFunctions::collectValues, call, values);
    }

    private static @Nullable Object collectValues(AggregateCall call, ValueMultiset values) {
        List<Row> inputs = new ArrayList<>();
        ObjLongConsumer<Object> collector = (value, count) -> {
            if (count + inputs.size() > Limits.MAX_ROW_BYTES) {
                throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, call.function() + " has too many input rows");
            }
            inputs.addAll(Collections.nCopies((int) count, (Row) value));
        };
        if (call.distinct()) {
            values.forEachDistinct(collector);
        } else {
            values.forEach(collector);
        }
        List<SortKey> order = new ArrayList<>();
        for (AggregateCall.Ordering ordering : call.order()) {
            order.add(
                    new SortKey(call.arguments().size() + order.size(), ordering.descending(), ordering.nullsFirst()));
        }
        inputs.sort(new RowOrder(order));
        return Aggregates.collectValues(call.function(), inputs);
    }

    private static double roundToFloat(double value) {
        if (Double.isFinite(value) && Float.isInfinite((float) value)) {
            throw new ArithmeticException("sum of reals overflows");
        }
        return (float) value;
    }
}
