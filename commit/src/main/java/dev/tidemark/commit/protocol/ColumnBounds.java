package dev.tidemark.commit.protocol;

import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The bounds of one column in the old and the new rows that a statement changes in one table. A range read outside them skips those changes. */
public record ColumnBounds(int tableId, int column, KeyBounds keys) {
    /** Fewer changes are cheap enough to examine. */
    private static final int MIN_CHANGE_COUNT = 32;

    /** These limit the memory that the tail does not count to a fraction of that of the changes. */
    private static final int MAX_KEY_BYTES = 40;

    private static final int MAX_COLUMN_COUNT = 4;

    /** Returns the bounds of the leading columns of the primary key and the indexes, for each of {@code tables} that has many changes. */
    public static List<ColumnBounds> computeAll(List<TableChanges> tables, Catalog catalog) {
        List<ColumnBounds> bounds = new ArrayList<>(0);
        for (TableChanges table : tables) {
            if (table.changes().size() >= MIN_CHANGE_COUNT && !table.additive()) {
                catalog.getTable(table.tableId()).listKeys().stream()
                        .filter(columns -> !columns.isEmpty())
                        .map(List::getFirst)
                        .distinct()
                        .limit(MAX_COLUMN_COUNT)
                        .map(column -> computeBounds(table, column))
                        .filter(Objects::nonNull)
                        .forEach(bounds::add);
            }
        }
        return bounds;
    }

    /** Returns whether no row within these bounds satisfies {@code condition}. */
    public boolean excludes(KeyCondition condition) {
        return condition instanceof KeyCondition.Range range
                && !range.columns().isEmpty()
                && range.columns().getFirst() == column
                && (range.upper().compareTo(keys.minKey()) <= 0
                        || range.lower().compareTo(KeyCodec.getPrefixEnd(keys.maxKey())) >= 0);
    }

    /** Returns null if a key is longer than {@link #MAX_KEY_BYTES}. */
    private static @Nullable ColumnBounds computeBounds(TableChanges table, int column) {
        KeyBounds keys = null;
        for (RowChange change : table.changes()) {
            for (Row row : new @Nullable Row[] {change.oldRow(), change.newRow()}) {
                if (row != null) {
                    Bytes key = KeyCodec.encode(row.get(column));
                    if (key.getLength() > MAX_KEY_BYTES) {
                        return null;
                    }
                    keys = KeyBounds.extend(keys, key);
                }
            }
        }
        return keys == null ? null : new ColumnBounds(table.tableId(), column, keys);
    }
}
