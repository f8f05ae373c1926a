package dev.tidemark.worker.read;

import dev.tidemark.core.Row;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DiffList;
import dev.tidemark.worker.table.ChangeHistory;
import dev.tidemark.worker.table.StoredTable;
import org.jspecify.annotations.Nullable;

/** Reads changes from the {@link ChangeHistory} of a table, at a cost that follows their number. Not thread-safe. */
record HistoryReader(StoredTable table, Page page, long afterTimestamp) {
    /** Continues at {@code token}, and returns the next token, or null if the partition is finished. */
    @Nullable
    PageToken read(@Nullable PageToken token) {
        byte[] start = token == null
                ? ChangeHistory.encodePosition(afterTimestamp + 1, new byte[0])
                : token.position().getArray();
        byte[] position =
                table.getHistory().scanChanges(start, page.getRequest().timestamp(), this::visitChange);
        return position == null ? null : PageToken.of(table.getHistoryId(), position);
    }

    private boolean visitChange(Cursor change) {
        if (!page.tryVisit()) {
            return false;
        }
        long timestamp = change.getTimestamp();
        if (table.isAdditive()) {
            // The log has only the difference, but a reader expects the old sum retracted and the new sum inserted.
            byte[] primaryKey = ChangeHistory.getPrimaryKey(change);
            addRow(table.getKeyspace().openSnapshot(timestamp - 1).get(primaryKey), -1, timestamp);
            addRow(table.getKeyspace().openSnapshot(timestamp).get(primaryKey), 1, timestamp);
        } else {
            DiffList.forEach(change.readValue(), (encoded, diff) -> addRow(encoded, diff, timestamp));
        }
        return true;
    }

    private void addRow(byte @Nullable [] encoded, long diff, long timestamp) {
        if (encoded != null) {
            Row row = table.decodeRow(encoded);
            if (page.selectsRow(row, true)) {
                page.addRow(table, row, diff, timestamp);
            }
        }
    }
}
