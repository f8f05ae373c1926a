package dev.tidemark.commit.change;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;

/**
 * One update to a stored table.
 *
 * @param isNewKey whether the row's key is inserted by the statement, and must therefore be checked for uniqueness
 */
public record TableUpdate(int tableId, Bytes key, Row row, long diff, boolean isNewKey) {
    TableUpdate withDiff(long newDiff) {
        return new TableUpdate(tableId, key, row, newDiff, isNewKey);
    }
}
