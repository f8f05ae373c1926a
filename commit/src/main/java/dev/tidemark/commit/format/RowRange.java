package dev.tidemark.commit.format;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.dataflow.source.KeyCondition;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows whose {@link KeyCodec} key of {@code columns} is at least {@code lower} and less than {@code upper}. Its meaning involves no
 * SQL expression, only the stored encoding of keys, and must never change.
 */
public record RowRange(List<Integer> columns, Bytes lower, Bytes upper) {
    /** Indexes store more of each key, so comparing a stored key with a bound gives the same result as comparing the whole one. */
    public static final int MAX_BOUND_BYTES = 1000;

    /** Returns the rows that satisfy {@code condition}, or null unless they are one range with short bounds. */
    public static @Nullable RowRange fromCondition(KeyCondition condition) {
        RowRange range = switch (condition) {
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

    public KeyCondition toCondition() {
        return new KeyCondition.Range(columns, lower, upper);
    }

    /** Returns whether the rows are adjacent in the order of {@code keyColumns}. */
    public boolean isContiguousIn(List<Integer> keyColumns) {
        return Collections.indexOfSubList(keyColumns, columns) == 0;
    }

    /** Returns true only if every row of {@code other} is in this range. */
    public boolean encloses(RowRange other) {
        return columns.equals(other.columns) && lower.compareTo(other.lower) <= 0 && upper.compareTo(other.upper) >= 0;
    }

    private static RowRange ofPrefix(List<Integer> columns, Bytes prefix) {
        return new RowRange(columns, prefix, KeyCodec.getPrefixEnd(prefix));
    }
}
