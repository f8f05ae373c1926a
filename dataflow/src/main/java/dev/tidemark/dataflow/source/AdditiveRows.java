package dev.tidemark.dataflow.source;

import dev.tidemark.core.Row;
import dev.tidemark.sql.value.ExactSum;
import org.jspecify.annotations.Nullable;

/**
 * Arithmetic on the additive rows of an {@link Accumulation}: the keys, the count, and the sums.
 *
 * <p>The count and the sums are opaque results of {@link ExactSum#toValue}. The count also carries the evaluation errors
 * of the group's rows, so errors are stored, merged and retracted like any other data.
 */
public final class AdditiveRows {
    private AdditiveRows() {}

    /** Returns the sum of two additive rows with equal keys, or null if that sum is zero and the row is therefore absent. */
    public static @Nullable Row add(Row left, Row right, int keyWidth) {
        @Nullable Object[] result = left.getValues().clone();
        boolean zero = true;
        for (int index = keyWidth; index < result.length; index++) {
            ExactSum sum = new ExactSum();
            sum.add(result[index], 1);
            sum.add(right.get(index), 1);
            result[index] = sum.toValue();
            zero &= sum.isZero();
        }
        return zero ? null : Row.of(result);
    }

    /** Returns the additive row that equals {@code multiplier} copies of {@code row}; -1 negates it. */
    public static Row multiply(Row row, long multiplier, int keyWidth) {
        @Nullable Object[] result = row.getValues().clone();
        for (int index = keyWidth; index < result.length; index++) {
            ExactSum sum = new ExactSum();
            sum.add(result[index], multiplier);
            result[index] = sum.toValue();
        }
        return Row.of(result);
    }

    /** Returns the count of {@code row}, with its errors. */
    public static ExactSum getCount(Row row, int keyWidth) {
        ExactSum count = new ExactSum();
        count.add(row.get(keyWidth), 1);
        return count;
    }
}
