package dev.tidemark.sql.function;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.value.ExactSum;
import org.jspecify.annotations.Nullable;

/** Sums ranges of an array of doubles exactly, and rounds each sum once. A range costs its distance from the previous one. */
final class FrameSums {
    private final @Nullable Object[] values;
    private final ExactSum sum = new ExactSum();
    private long valueCount;
    private int start;
    private int end;

    FrameSums(@Nullable Object[] values) {
        this.values = values;
    }

    /** Returns the sum from {@code startIndex} up to, but without, {@code endIndex}, or null if all those values are NULL. */
    @Nullable
    Double sumRange(int startIndex, int endIndex) {
        addRange(end, endIndex);
        addRange(startIndex, start);
        start = startIndex;
        end = endIndex;
        if (valueCount == 0) {
            return null;
        }
        try {
            return sum.countNegativeZeros() == valueCount ? -0.0 : sum.toDouble();
        } catch (ArithmeticException _) {
            throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
        }
    }

    /** Subtracts the values between the two indexes if {@code toIndex} is the lesser. */
    private void addRange(int fromIndex, int toIndex) {
        int diff = Integer.signum(toIndex - fromIndex);
        for (int index = Math.min(fromIndex, toIndex); index < Math.max(fromIndex, toIndex); index++) {
            if (values[index] != null) {
                sum.add(values[index], diff);
                valueCount += diff;
            }
        }
    }
}
