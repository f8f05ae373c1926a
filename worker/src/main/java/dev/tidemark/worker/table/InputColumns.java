package dev.tidemark.worker.table;

import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.Row;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The columns of a table on which an index or an accumulation depends. */
final class InputColumns {
    private final BitSet columns;

    InputColumns(BitSet columns) {
        this.columns = columns;
    }

    /** Returns {@code change} with rows in which only these columns are valid, or null if it changes none of them. */
    @Nullable
    RowChange decodeChange(RowChange change) {
        Row oldRow = change.oldRow() == null ? null : change.oldRow().decodeColumns(columns);
        Row newRow = change.newRow() == null ? null : change.newRow().decodeColumns(columns);
        return oldRow != null && newRow != null && haveEqualValues(oldRow, newRow)
                ? null
                : new RowChange(change.key(), oldRow, newRow);
    }

    /** Only types whose {@code equals} compares the representation count as equal. */
    private boolean haveEqualValues(Row left, Row right) {
        for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
            Object value = left.get(column);
            boolean isPlain =
                    value == null || value instanceof Long || value instanceof String || value instanceof Boolean;
            if (!isPlain || !Objects.equals(value, right.get(column))) {
                return false;
            }
        }
        return true;
    }
}
