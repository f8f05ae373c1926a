package dev.tidemark.dataflow.source;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.KeyCodec;
import java.util.List;
import java.util.Set;

/**
 * A condition on the {@link dev.tidemark.core.codec.KeyCodec} key of some columns. It names columns and not an index: a
 * replica uses the primary key or an index that starts with those columns if it has one, and otherwise scans.
 */
public sealed interface KeyCondition {
    KeyCondition ALL = new All();

    record All() implements KeyCondition {}

    /** The key is one of {@code keys}. */
    record Equal(List<Integer> columns, Set<Bytes> keys) implements KeyCondition {}

    /** The key is at least {@code lower} and less than {@code upper}. */
    record Range(List<Integer> columns, Bytes lower, Bytes upper) implements KeyCondition {}

    default List<Integer> getColumns() {
        return switch (this) {
            case All _ -> List.of();
            case Equal equal -> equal.columns();
            case Range range -> range.columns();
        };
    }

    /** Returns the same condition for rows that hold its columns at other positions. */
    default KeyCondition withColumns(List<Integer> columns) {
        return switch (this) {
            case All _ -> this;
            case Equal equal -> new Equal(columns, equal.keys());
            case Range range -> new Range(columns, range.lower(), range.upper());
        };
    }

    default boolean matches(Row row) {
        return switch (this) {
            case All _ -> true;
            case Equal equal -> equal.keys().contains(KeyCodec.encodeColumns(row, equal.columns()));
            case Range range -> {
                Bytes key = KeyCodec.encodeColumns(row, range.columns());
                yield key.compareTo(range.lower()) >= 0 && key.compareTo(range.upper()) < 0;
            }
        };
    }
}
