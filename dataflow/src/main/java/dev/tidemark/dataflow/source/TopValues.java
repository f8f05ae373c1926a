package dev.tidemark.dataflow.source;

import dev.tidemark.core.Row;
import dev.tidemark.sql.plan.SortKey;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The greatest, least or first values of a multiset with signed counts. The count of every value that is more extreme than its <em>bound</em> is
 * exact, and nothing is known of the others. The sum of two summaries has the more extreme of their bounds, so pages of rows and of
 * changes can be added in any order. Not thread-safe.
 */
public final class TopValues {
    private static final int ENTRY_BYTES = 24;

    private static final Comparator<Object> LEAST_FIRST = RowOrder::compareRepresentations;
    private static final Comparator<Object> GREATEST_FIRST =
            (left, right) -> RowOrder.compareRepresentations(right, left);

    /** The more extreme value is the lower one. */
    private final Comparator<Object> order;

    /** From the most extreme one on. No count is 0. */
    private @Nullable Object[] values = new Object[2];

    private long[] counts = new long[2];
    private int size;
    private long entryBytes;

    /** The most extreme value whose count was discarded, or null if none was. */
    private @Nullable Object bound;

    public TopValues(boolean isGreatest) {
        this(isGreatest ? GREATEST_FIRST : LEAST_FIRST);
    }

    public TopValues(Comparator<Object> order) {
        this.order = order;
    }

    /** Returns the total order of rows that starts with {@code keys}. */
    public static Comparator<Object> createRowOrder(List<SortKey> keys) {
        RowOrder rowOrder = new RowOrder(keys);
        return (left, right) -> {
            int comparison = rowOrder.compare((Row) left, (Row) right);
            return comparison != 0
                    ? comparison
                    : Arrays.compareUnsigned(((Row) left).getEncoded(), ((Row) right).getEncoded());
        };
    }

    /** Adds {@code diff} copies of {@code value}, and keeps at most {@code capacity} distinct values. */
    public void addValue(Object value, long diff, int capacity) {
        if (bound != null && order.compare(value, bound) >= 0) {
            return;
        }
        int index = findIndex(value);
        if (index < 0) {
            insertEntry(-index - 1, value, diff);
            truncateValues(capacity);
            return;
        }
        counts[index] += diff;
        if (counts[index] == 0) {
            entryBytes -= estimateEntryBytes(values[index]);
            size--;
            System.arraycopy(values, index + 1, values, index, size - index);
            System.arraycopy(counts, index + 1, counts, index, size - index);
            values[size] = null;
        }
    }

    /** Adds {@code multiplier} times the {@code summary} that {@link #toRow} returned, and keeps at most {@code capacity} distinct values. */
    public void addSummary(Row summary, long multiplier, int capacity) {
        if (summary.get(0) instanceof Object otherBound && (bound == null || order.compare(otherBound, bound) < 0)) {
            int index = findIndex(otherBound);
            discardEntries(index < 0 ? -index - 1 : index, otherBound);
        }
        for (int column = 1; column < summary.getWidth(); column += 2) {
            addValue(
                    Objects.requireNonNull(summary.get(column)),
                    multiplier * (Long) Objects.requireNonNull(summary.get(column + 1)),
                    capacity);
        }
    }

    /** Discards all but the {@code capacity} most extreme values. */
    public void truncateValues(int capacity) {
        if (size > capacity) {
            discardEntries(capacity, Objects.requireNonNull(values[capacity]));
        }
    }

    public int getSize() {
        return size;
    }

    /** Returns whether {@link #findExtreme} is that of the whole multiset, which must have no negative count. */
    public boolean isExtremeKnown() {
        return size > 0 || bound == null;
    }

    public @Nullable Object findExtreme() {
        return values[0];
    }

    /** Returns the value that {@code index} more extreme ones precede. */
    public Object getValue(int index) {
        return Objects.requireNonNull(values[index]);
    }

    public long estimateHeapBytes() {
        return entryBytes + (bound == null ? 0 : Row.estimateValueBytes(bound));
    }

    /** Returns the bound, and then each value and its count; or null if the multiset is known to be empty. */
    @Nullable
    Row toRow() {
        if (size == 0 && bound == null) {
            return null;
        }
        @Nullable Object[] columns = new Object[1 + 2 * size];
        columns[0] = bound;
        for (int index = 0; index < size; index++) {
            columns[1 + 2 * index] = values[index];
            columns[2 + 2 * index] = counts[index];
        }
        return Row.of(columns);
    }

    /** Returns the result that {@link Arrays#binarySearch} would. */
    private int findIndex(Object value) {
        int lower = 0;
        int upper = size - 1;
        // In a column that follows the order of insertion, each value is a new extreme.
        for (int middle = 0; lower <= upper; middle = (lower + upper) >>> 1) {
            int comparison = order.compare(value, Objects.requireNonNull(values[middle]));
            if (comparison == 0) {
                return middle;
            }
            lower = comparison > 0 ? middle + 1 : lower;
            upper = comparison < 0 ? middle - 1 : upper;
        }
        return -lower - 1;
    }

    private void insertEntry(int index, Object value, long count) {
        if (size == values.length) {
            values = Arrays.copyOf(values, 2 * size + 1);
            counts = Arrays.copyOf(counts, values.length);
        }
        System.arraycopy(values, index, values, index + 1, size - index);
        System.arraycopy(counts, index, counts, index + 1, size - index);
        values[index] = value;
        counts[index] = count;
        size++;
        entryBytes += estimateEntryBytes(value);
    }

    private void discardEntries(int startIndex, Object newBound) {
        while (size > startIndex) {
            entryBytes -= estimateEntryBytes(values[--size]);
            values[size] = null;
        }
        bound = newBound;
    }

    private static long estimateEntryBytes(@Nullable Object value) {
        return ENTRY_BYTES + Row.estimateValueBytes(value);
    }
}
