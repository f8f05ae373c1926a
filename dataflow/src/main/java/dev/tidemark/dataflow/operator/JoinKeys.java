package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The key columns of one join input.
 *
 * @param nullsMatch for each column, whether NULL equals NULL
 */
record JoinKeys(List<Integer> columns, List<Boolean> nullsMatch, int rowWidth) {
    /** The key of error rows of which a key column is unknown. It is not the encoding of any values. */
    static final Bytes UNKNOWN_KEY = KeyCodec.getPrefixEnd(Bytes.EMPTY);

    boolean isError(Row row) {
        return ErrorRows.isError(row, rowWidth);
    }

    /** Returns the key of {@code row}, or null if the row can match nothing. */
    @Nullable
    Bytes encodeKey(Row row) {
        for (int index = 0; index < columns.size(); index++) {
            if (row.get(columns.get(index)) == null && !nullsMatch.get(index)) {
                return null;
            }
        }
        if (isError(row) && columns.stream().anyMatch(column -> ErrorRows.UNKNOWN.equals(row.get(column)))) {
            return UNKNOWN_KEY;
        }
        return KeyCodec.encodeColumns(row, columns);
    }

    /** Returns the values of the keys at {@code positions}. */
    Row extractValues(Row row, List<Integer> positions) {
        @Nullable Object[] values = new Object[positions.size()];
        Arrays.setAll(values, index -> row.get(columns.get(positions.get(index))));
        return Row.of(values);
    }
}
