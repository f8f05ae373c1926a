package dev.tidemark.dataflow.source;

import com.google.common.base.Verify;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.Update;
import dev.tidemark.sql.value.ExactSum;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The totals of one group of an {@link Accumulator}. */
final class AccumulatedGroup {
    private static final Object[] NO_VALUES = {};
    private static final TopValues[] NO_SUMMARIES = {};

    private final ExactSum count = new ExactSum();
    private final ExactSum[] sums;
    private final @Nullable Object[] least;
    private final @Nullable Object[] greatest;

    /** These take the place of {@link #least} and {@link #greatest} if the read has a summary. */
    private final TopValues[] summaries;

    private final int capacity;

    AccumulatedGroup(int sumCount, int extremeCount, ReadSpec.@Nullable Summary summary) {
        sums = new ExactSum[sumCount];
        Arrays.setAll(sums, _ -> new ExactSum());
        least = extremeCount == 0 || summary != null ? NO_VALUES : new Object[extremeCount];
        greatest = least.length == 0 ? NO_VALUES : new Object[extremeCount];
        summaries = summary == null ? NO_SUMMARIES : new TopValues[extremeCount];
        capacity = summary == null ? 0 : summary.capacity();
        if (summary != null) {
            Arrays.setAll(
                    summaries,
                    index -> summary.rowOrder().isEmpty()
                            ? new TopValues(summary.areGreatest().get(index))
                            : new TopValues(TopValues.createRowOrder(summary.rowOrder())));
        }
    }

    void add(@Nullable Object[] summands, @Nullable Object[] extremeValues, long diff) {
        count.addInteger(diff);
        for (int index = 0; index < sums.length; index++) {
            sums[index].add(summands[index], diff);
        }
        for (int index = 0; index < summaries.length; index++) {
            if (extremeValues[index] instanceof Object value) {
                summaries[index].addValue(value, diff, capacity);
            }
        }
        for (int index = 0; index < least.length; index++) {
            Verify.verify(diff > 0, "retraction from an accumulation of extremes");
            Object value = extremeValues[index];
            if (value != null) {
                least[index] = least[index] instanceof Object old && RowOrder.compareRepresentations(old, value) <= 0
                        ? old
                        : value;
                greatest[index] =
                        greatest[index] instanceof Object old && RowOrder.compareRepresentations(old, value) >= 0
                                ? old
                                : value;
            }
        }
    }

    long estimateSummaryBytes() {
        long byteCount = 0;
        for (TopValues summary : summaries) {
            byteCount += summary.estimateHeapBytes();
        }
        return byteCount;
    }

    void addError(SqlError error, long diff) {
        count.addError(error, diff);
    }

    /** Adds the additive rows of the group: one input row with the least values, if they differ, and the rest with the greatest. */
    void appendRows(Object[] key, List<Update> output) {
        if (!Arrays.equals(least, greatest)) {
            @Nullable Object[] values = createRow(key, least);
            Arrays.fill(values, key.length + least.length, values.length, 0L);
            values[key.length + least.length] = 1L;
            output.add(new Update(Row.of(values), 1));
            count.addInteger(-1);
        }
        @Nullable Object[] extremeValues = summaries.length == 0 ? greatest : new Object[summaries.length];
        boolean zero = count.isZero();
        for (int index = 0; index < summaries.length; index++) {
            extremeValues[index] = summaries[index].toRow();
            zero &= extremeValues[index] == null;
        }
        @Nullable Object[] values = createRow(key, extremeValues);
        int countIndex = key.length + extremeValues.length;
        values[countIndex] = count.toValue();
        for (int index = 0; index < sums.length; index++) {
            values[countIndex + 1 + index] = sums[index].toValue();
            zero &= sums[index].isZero();
        }
        if (!zero) {
            output.add(new Update(Row.of(values), 1));
        }
    }

    private @Nullable Object[] createRow(Object[] key, @Nullable Object[] extremeValues) {
        @Nullable
        Object[] values =
                Arrays.copyOf(key, key.length + extremeValues.length + 1 + sums.length + Math.min(1, summaries.length));
        // A row with summaries ends with their number of copies. In any other, the caller overwrites this.
        values[values.length - 1] = 1L;
        System.arraycopy(extremeValues, 0, values, key.length, extremeValues.length);
        return values;
    }
}
