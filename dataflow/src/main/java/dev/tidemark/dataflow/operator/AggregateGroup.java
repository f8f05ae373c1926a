package dev.tidemark.dataflow.operator;

import com.google.common.base.Verify;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.ExactSum;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.AggregateLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The state of one group of an aggregation: the sum of its additive rows, and the multisets of its value keys. */
final class AggregateGroup {
    /**
     * What all groups of one operator share.
     *
     * @param usages one for each key of {@code layout}
     * @param insertOnly whether all retractions precede all insertions
     */
    record Shape(
            AggregateLayout layout,
            int keyWidth,
            List<ValueUsage> usages,
            boolean insertOnly,
            SpilledValues.SharedStore valueStore) {}

    private final Shape shape;
    private final Row key;
    private final ExactSum count = new ExactSum();
    private final ExactSum[] sums;
    private final @Nullable ValueMultiset[] values;

    AggregateGroup(Shape shape, Row key) {
        this.shape = shape;
        this.key = key;
        sums = new ExactSum[shape.layout().sums().size()];
        Arrays.setAll(sums, _ -> new ExactSum());
        values = new ValueMultiset[shape.usages().size()];
        for (int index = 0; index < values.length; index++) {
            ValueUsage usage = shape.usages().get(index);
            values[index] =
                    usage.needsAnyValue() ? new ResidentValues(shape.valueStore(), usage, shape.insertOnly()) : null;
        }
    }

    void add(Row additiveRow, long diff, Execution memory) {
        long previousCount = count.toLong();
        count.add(additiveRow.get(shape.keyWidth()), diff);
        long rowCount = count.toLong() - previousCount;
        for (int index = 0; index < sums.length; index++) {
            sums[index].add(additiveRow.get(shape.keyWidth() + 1 + index), diff);
        }
        for (int index = 0; index < values.length; index++) {
            ValueMultiset multiset = values[index];
            Object value = additiveRow.get(index);
            if (multiset != null && value != null && rowCount != 0) {
                values[index] = multiset.add(value, rowCount, memory);
            }
        }
    }

    boolean isEmpty() {
        return count.isZero();
    }

    /** Returns the output row, if the group has one, and the errors that were accumulated into it. */
    List<Update> computeOutput() {
        Verify.verify(count.toLong() >= 0, "group has %s rows", count.toLong());
        List<Update> output = new ArrayList<>(1);
        count.forEachError((error, errorCount) -> output.add(new Update(createErrorRow(error), errorCount)));
        if (count.toLong() > 0 || key.getWidth() == 0) {
            output.add(new Update(computeRow(), 1));
        }
        return output;
    }

    private Row computeRow() {
        List<AggregateLayout.Output> outputs = shape.layout().outputs();
        @Nullable Object[] row = new Object[outputs.size()];
        for (int index = 0; index < row.length; index++) {
            try {
                row[index] = computeValue(outputs.get(index));
            } catch (SqlException e) {
                e.throwIfAbort();
                if (isStoreFailure(outputs.get(index), e)) {
                    throw e;
                }
                return createErrorRow(e.getError());
            }
        }
        return Row.of(row);
    }

    /** A failure to read spilled values ends the statement. Unlike an evaluation error, it is not part of the result. */
    private static boolean isStoreFailure(AggregateLayout.Output output, SqlException failure) {
        return (output instanceof AggregateLayout.Extreme || output instanceof AggregateLayout.Distinct)
                && failure.getState() != SqlState.NUMERIC_VALUE_OUT_OF_RANGE;
    }

    /** An accumulation replaces a key that fails by NULL, so a computed key that is NULL may be unknown. */
    private Row createErrorRow(SqlError error) {
        int[] columns = new int[shape.layout().outputs().size()];
        Arrays.setAll(columns, index -> index < key.getWidth() && isKeyKnown(index) ? index : -1);
        return ErrorRows.project(key, columns, error);
    }

    private boolean isKeyKnown(int index) {
        return key.get(index) != null
                || Expressions.findColumn(shape.layout().keys().get(index)) >= 0;
    }

    private @Nullable Object computeValue(AggregateLayout.Output output) {
        return switch (output) {
            case AggregateLayout.GroupKey(int keyIndex) -> key.get(keyIndex);
            case AggregateLayout.RowCount _ -> count.toLong();
            case AggregateLayout.Count(int sumIndex) -> sums[sumIndex].toLong();
            case AggregateLayout.Sum(AggregateCall call, int sumIndex, int countIndex) ->
                AggregateFunctions.finishSum(call, sums[sumIndex], sums[countIndex].toLong());
            case AggregateLayout.Extreme(int keyIndex, boolean greatest) ->
                getValues(keyIndex).findExtreme(greatest);
            case AggregateLayout.Distinct(AggregateCall call, int keyIndex) ->
                AggregateFunctions.finishDistinct(call, getValues(keyIndex));
            case AggregateLayout.Collect(AggregateCall call, int keyIndex) ->
                AggregateFunctions.finishCollection(call, getValues(keyIndex));
        };
    }

    private ValueMultiset getValues(int keyIndex) {
        return Objects.requireNonNull(values[keyIndex]);
    }
}
