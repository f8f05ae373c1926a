package dev.tidemark.dataflow.source;

import dev.tidemark.core.Row;
import dev.tidemark.core.Values;
import dev.tidemark.sql.plan.SortKey;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Compares rows by a list of {@link SortKey}s. Any thread may use it. */
public final class RowOrder implements Comparator<Row> {
    private final SortKey[] keys;

    public RowOrder(List<SortKey> keys) {
        this.keys = keys.toArray(SortKey[]::new);
    }

    @Override
    public int compare(Row left, Row right) {
        for (SortKey key : keys) {
            Object leftValue = left.get(key.column());
            Object rightValue = right.get(key.column());
            int comparison = Values.compare(leftValue, rightValue);
            if (comparison != 0) {
                boolean reversed = leftValue == null || rightValue == null ? key.nullsFirst() : key.descending();
                return reversed ? -Integer.signum(comparison) : comparison;
            }
        }
        return 0;
    }

    /** Compares two non-null values in SQL order, and equal ones, such as {@code 1.0} and {@code 1.00}, by their encoding. */
    public static int compareRepresentations(Object left, Object right) {
        if (left instanceof Long number) {
            return Long.compare(number, (Long) right);
        }
        int comparison = Values.compare(left, right);
        return comparison != 0 || left.equals(right)
                ? comparison
                : Arrays.compareUnsigned(
                        Row.of(left).getEncoded(), Row.of(right).getEncoded());
    }
}
