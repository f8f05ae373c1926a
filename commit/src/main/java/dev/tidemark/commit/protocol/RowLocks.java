package dev.tidemark.commit.protocol;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import java.util.List;

/**
 * What the locking reads of a transaction returned. It commits only if no other transaction that locked one of these rows has
 * committed since {@code snapshotTimestamp}.
 *
 * @param rowIds the {@link ChangeCursor#combineIdentity} of each row. A collision of hashes costs only a 40001.
 * @param tableIds the tables of which every row is locked
 */
public record RowLocks(long snapshotTimestamp, List<Long> rowIds, List<Integer> tableIds) {
    /** A transaction that locks more rows locks their whole tables instead. */
    public static final int MAX_ROW_COUNT = 16_384;

    public static final SqlError CONFLICT = SqlError.of(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access: a concurrent transaction may have locked a row that this transaction locked")
            .withHint("Retry the transaction.");

    public static int getTableId(long rowId) {
        return (int) (rowId >> Integer.SIZE);
    }
}
