package dev.tidemark.commit.format;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.KeyCondition;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows whose {@link KeyCodec} key of {@code columns} is at least {@code lower} and less than {@code upper}, and that pass all
 * {@code filters}. Its meaning involves no SQL expression, only the stored encoding of keys, and must never change.
 */
public record RowRange(List<Integer> columns, Bytes lower, Bytes upper, List<ColumnFilter> filters) {
    /** Indexes store more of each key, so comparing a stored key with a bound gives the same result as comparing the whole one. */
    public static final int MAX_BOUND_BYTES = 1000;

    /** Passes a row if an odd number of {@code bounds}, which ascend and come in pairs, are at most the key of its value in {@code column}. */
    public record ColumnFilter(int column, List<Bytes> bounds) {
        /** Tests the key in the first {@code length} bytes of {@code key}. */
        public boolean passesKey(byte[] key, int length) {
            int count = 0;
            while (count < bounds.size()
                    && Arrays.compareUnsigned(
                                    bounds.get(count).getArray(),
                                    0,
                                    bounds.get(count).getLength(),
                                    key,
                                    0,
                                    length)
                            <= 0) {
                count++;
            }
            return count % 2 == 1;
        }

        /** A moving cutoff gives filters of one interval, each of which encloses the previous one. */
        private boolean enclosesFilter(ColumnFilter other) {
            return equals(other)
                    || (column == other.column
                            && bounds.size() == 2
                            && other.bounds.size() >= 2
                            && bounds.getFirst().compareTo(other.bounds.getFirst()) <= 0
                            && bounds.getLast().compareTo(other.bounds.getLast()) >= 0);
        }
    }

    public RowRange(List<Integer> columns, Bytes lower, Bytes upper) {
        this(columns, lower, upper, List.of());
    }

    /** Returns the rows that satisfy {@code condition}, or null unless they are one range with short bounds. */
    public static @Nullable RowRange fromCondition(KeyCondition condition) {
        RowRange range = switch (condition) {
            case KeyCondition.Computed _, KeyCondition.Hashed _ -> null;
            case KeyCondition.All _ -> ofPrefix(List.of(), Bytes.EMPTY);
            case KeyCondition.Range(List<Integer> columns, Bytes lower, Bytes upper) ->
                new RowRange(columns, lower, upper);
            case KeyCondition.Equal(List<Integer> columns, Set<Bytes> keys) ->
                keys.size() == 1 ? ofPrefix(columns, keys.iterator().next()) : null;
        };
        return range == null || Math.max(range.lower.getLength(), range.upper.getLength()) > MAX_BOUND_BYTES
                ? null
                : range;
    }

    public RowRange withFilters(List<ColumnFilter> newFilters) {
        return new RowRange(columns, lower, upper, newFilters);
    }

    /** Returns {@link #columns}, and then the column of each filter. */
    public List<Integer> listTestedColumns() {
        return Stream.concat(columns.stream(), filters.stream().map(ColumnFilter::column))
                .toList();
    }

    public boolean containsRow(Row row) {
        return new KeyCondition.Range(columns, lower, upper).matches(row)
                && filters.stream().allMatch(filter -> {
                    Bytes key = KeyCodec.encode(row.get(filter.column()));
                    return filter.passesKey(key.getArray(), key.getLength());
                });
    }

    /** Returns whether {@link #lower} and {@link #upper} are bounds in the order of {@code keyColumns}. */
    public boolean hasBoundsIn(List<Integer> keyColumns) {
        return Collections.indexOfSubList(keyColumns, columns) == 0;
    }

    /** Returns true only if every row of {@code other} is in this range. */
    public boolean encloses(RowRange other) {
        return columns.equals(other.columns)
                && lower.compareTo(other.lower) <= 0
                && upper.compareTo(other.upper) >= 0
                && filters.stream()
                        .allMatch(filter ->
                                other.filters.stream().anyMatch(otherFilter -> filter.enclosesFilter(otherFilter)));
    }

    private static RowRange ofPrefix(List<Integer> columns, Bytes prefix) {
        return new RowRange(columns, prefix, KeyCodec.getPrefixEnd(prefix));
    }
}
