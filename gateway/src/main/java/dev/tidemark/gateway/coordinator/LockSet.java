package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.RowLocks;
import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Collects the rows that the locking reads of a transaction return. Not thread-safe. */
final class LockSet {
    private final Set<Long> rowIds = new HashSet<>();
    private final Set<Integer> tableIds = new HashSet<>();
    private final Set<Integer> untracedTableIds = new HashSet<>();

    /** Adds {@code row}, unless it is the padding of an outer join. */
    void addRow(TableDefinition table, Row row) {
        if (tableIds.contains(table.id()) || row.get(table.primaryKey().getFirst()) == null) {
            return;
        }
        rowIds.add(ChangeCursor.combineIdentity(
                table.id(), table.encodePrimaryKey(row).hashCode()));
        if (rowIds.size() > RowLocks.MAX_ROW_COUNT) {
            addTable(table.id());
        }
    }

    /** Adds a table whose locked rows no query returns, so that no result validates them. */
    void addUntracedTable(int tableId) {
        untracedTableIds.add(tableId);
        addTable(tableId);
    }

    Set<Integer> getUntracedTableIds() {
        return untracedTableIds;
    }

    private void addTable(int tableId) {
        if (tableIds.add(tableId)) {
            rowIds.removeIf(rowId -> RowLocks.getTableId(rowId) == tableId);
        }
    }

    boolean isEmpty() {
        return rowIds.isEmpty() && tableIds.isEmpty();
    }

    RowLocks toRowLocks(long snapshotTimestamp) {
        return new RowLocks(snapshotTimestamp, List.copyOf(rowIds), List.copyOf(tableIds));
    }
}
