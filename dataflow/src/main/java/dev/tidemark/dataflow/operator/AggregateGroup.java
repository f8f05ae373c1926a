package dev.tidemark.dataflow.operator;

import com.google.common.base.Verify;
import com.google.common.math.LongMath;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.TopValues;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.AggregateLayout;
import dev.tidemark.sql.value.ExactSum;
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
     * @param summaryCapacity that of {@link ReduceNode}
     */
    record Shape(
            AggregateLayout layout,
            int keyWidth,
            List<ValueUsage> usages,
            boolean insertOnly,
            int summaryCapacity,
            SpilledValues.SharedStore valueStore) {}

    private static final int COUNT_INDEX = 0;
    private static final ValueMultiset[] NO_VALUES = {};
    private static final TopValues[] NO_SUMMARIES = {};

    private final Shape shape;

    /** An operator keeps millions of groups, and the garbage collector pays for each object. So the key is not kept as a row. */
    private final byte[] encodedKey;

    /** The row count and then the sums, as far as they are integers that fit. */
    private final long[] totals;

    /** What {@link #totals} cannot hold, at the same indexes. */
    private @Nullable ExactSum @Nullable [] remainders;

    private final @Nullable ValueMultiset[] values;

    /** One for each value key, if the additive rows have summaries of those. */
    private final TopValues[] summaries;

    AggregateGroup(Shape shape, Row key) {
        this.shape = shape;
        encodedKey = key.getEncoded();
        totals = new long[1 + shape.layout().sums().size()];
        int groupWidth = shape.layout().groupWidth();
        summaries = shape.summaryCapacity() == 0 ? NO_SUMMARIES : new TopValues[shape.keyWidth() - groupWidth];
        Arrays.setAll(
                summaries,
                index -> new TopValues(shape.usages().get(groupWidth + index).needsGreatest()));
        ValueMultiset[] multisets = NO_VALUES;
        for (int index = 0; index < shape.usages().size() - summaries.length; index++) {
            ValueUsage usage = shape.usages().get(index);
            if (usage.needsAnyValue()) {
                multisets =
                        multisets.length == 0 ? new ValueMultiset[shape.usages().size()] : multisets;
                multisets[index] = usage.needsCollection()
                        ? new CollectedValues(usage, groupWidth == 0 ? null : shape.valueStore())
                        : new ResidentValues(shape.valueStore(), usage, shape.insertOnly());
            }
        }
        values = multisets;
    }

    void add(Row additiveRow, long diff, Execution memory) {
        long previousCount = getLong(COUNT_INDEX);
        for (int index = 0; index < totals.length; index++) {
            addToTotal(index, additiveRow.get(shape.keyWidth() + index), diff);
        }
        long rowCount = getLong(COUNT_INDEX) - previousCount;
        for (int index = 0; index < values.length; index++) {
            ValueMultiset multiset = values[index];
            Object value = additiveRow.get(index);
            if (multiset != null && value != null && rowCount != 0) {
                values[index] = multiset.add(value, rowCount, memory);
            }
        }
        for (int index = 0; index < summaries.length; index++) {
            // An additive row without summaries lacks this column, and so fails the statement instead of being ignored.
            long copyCount = additiveRow.getLong(shape.keyWidth() + totals.length);
            if (additiveRow.get(shape.layout().groupWidth() + index) instanceof Row summary) {
                SummarizedScans.addSummary(
                        summaries[index], summary, diff * copyCount, shape.summaryCapacity(), memory);
            }
        }
    }

    private void addToTotal(int index, @Nullable Object value, long diff) {
        if (value instanceof Long amount) {
            long product = LongMath.saturatedMultiply(amount, diff);
            long sum = LongMath.saturatedAdd(totals[index], product);
            if (!isSaturated(product) && !isSaturated(sum)) {
                totals[index] = sum;
                return;
            }
        }
        if (value != null) {
            @Nullable ExactSum[] sums = remainders == null ? new ExactSum[totals.length] : remainders;
            remainders = sums;
            ExactSum remainder = sums[index] instanceof ExactSum existing ? existing : new ExactSum();
            sums[index] = remainder;
            remainder.add(value, diff);
        }
    }

    private static boolean isSaturated(long number) {
        return number == Long.MAX_VALUE || number == Long.MIN_VALUE;
    }

    /** Returns a total, which the caller must not change. */
    private ExactSum getTotal(int index) {
        ExactSum remainder = remainders == null ? null : remainders[index];
        ExactSum total = remainder == null ? new ExactSum() : remainder;
        total.addInteger(totals[index]);
        totals[index] = remainder == null ? totals[index] : 0;
        return total;
    }

    private long getLong(int index) {
        return remainders == null ? totals[index] : getTotal(index).toLong();
    }

    boolean isEmpty() {
        return getTotal(COUNT_INDEX).isZero();
    }

    /** Returns the output row, if the group has one, and the errors that were accumulated into it. */
    List<Update> computeOutput() {
        long rowCount = getLong(COUNT_INDEX);
        Verify.verify(rowCount >= 0, "group has %s rows", rowCount);
        Row key = Row.wrapEncoded(encodedKey);
        List<Update> output = new ArrayList<>(1);
        if (remainders != null) {
            getTotal(COUNT_INDEX)
                    .forEachError(
                            (error, errorCount) -> output.add(new Update(createErrorRow(key, error), errorCount)));
        }
        if (rowCount > 0 || key.getWidth() == 0) {
            output.add(new Update(restoreAndComputeRow(key), 1));
        }
        return output;
    }

    private Row restoreAndComputeRow(Row key) {
        for (int index = 0; index < values.length; index++) {
            if (values[index] instanceof CollectedValues spilled && spilled.isSpilled()) {
                try (Execution memory = shape.valueStore().createMemory()) {
                    values[index] = spilled.restoreRecords(memory);
                    return restoreAndComputeRow(key);
                } finally {
                    values[index] = spilled;
                }
            }
        }
        return computeRow(key);
    }

    private Row computeRow(Row key) {
        List<AggregateLayout.Output> outputs = shape.layout().outputs();
        @Nullable Object[] row = new Object[outputs.size()];
        for (int index = 0; index < row.length; index++) {
            try {
                row[index] = computeValue(key, outputs.get(index));
            } catch (SqlException e) {
                e.throwIfAbort();
                if (isStoreFailure(outputs.get(index), e)) {
                    throw e;
                }
                return createErrorRow(key, e.getError());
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
    private Row createErrorRow(Row key, SqlError error) {
        int[] columns = new int[shape.layout().outputs().size()];
        Arrays.setAll(columns, index -> index < key.getWidth() && isKeyKnown(key, index) ? index : -1);
        return ErrorRows.project(key, columns, error);
    }

    private boolean isKeyKnown(Row key, int index) {
        return key.get(index) != null
                || Expressions.findColumn(shape.layout().keys().get(index)) >= 0;
    }

    private @Nullable Object computeValue(Row key, AggregateLayout.Output output) {
        return switch (output) {
            case AggregateLayout.GroupKey(int keyIndex) -> key.get(keyIndex);
            case AggregateLayout.RowCount _ -> getLong(COUNT_INDEX);
            case AggregateLayout.Count(int sumIndex) -> getLong(1 + sumIndex);
            case AggregateLayout.Sum(AggregateCall call, int sumIndex, int countIndex) ->
                AggregateFunctions.finishSum(call, getTotal(1 + sumIndex), getLong(1 + countIndex));
            case AggregateLayout.Extreme(int keyIndex, boolean greatest) -> findExtreme(keyIndex, greatest);
            case AggregateLayout.Distinct(AggregateCall call, int keyIndex) ->
                AggregateFunctions.finishDistinct(call, getValues(keyIndex));
            case AggregateLayout.Collect(AggregateCall call, int keyIndex) ->
                AggregateFunctions.finishCollection(call, (CollectedValues) getValues(keyIndex));
        };
    }

    private @Nullable Object findExtreme(int keyIndex, boolean greatest) {
        if (summaries.length == 0 || keyIndex < shape.layout().groupWidth()) {
            return getValues(keyIndex).findExtreme(greatest);
        }
        TopValues summary = summaries[keyIndex - shape.layout().groupWidth()];
        if (!summary.isExtremeKnown()) {
            throw new FallbackNode.FallbackException("all known values of a group were retracted");
        }
        return summary.findExtreme();
    }

    private ValueMultiset getValues(int keyIndex) {
        return Objects.requireNonNull(values[keyIndex]);
    }
}
