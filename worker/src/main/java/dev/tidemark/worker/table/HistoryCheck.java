package dev.tidemark.worker.table;

import dev.tidemark.worker.store.RetainedLayers;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;

/** Compares the retained changes of one table with the rows that they replaced. One thread at a time uses it. */
public final class HistoryCheck {
    private final StoredTable table;
    private final RetainedLayers rows;
    private final RetainedLayers history;

    /** Apply thread only. {@link #findInvalidChange} must follow once, and releases the layers. */
    public HistoryCheck(StoredTable table) {
        this.table = table;
        rows = Objects.requireNonNull(table.getKeyspace().retainLayers());
        history = Objects.requireNonNull(table.getHistory().keyspace().retainLayers());
    }

    /** Returns the timestamp of the first invalid change in {@code (since, lastTimestamp]}. */
    public OptionalLong findInvalidChange(long since, long lastTimestamp) {
        AtomicLong timestamp = new AtomicLong();
        try (rows;
                history) {
            byte[] invalidPosition = ChangeHistory.scanLayers(
                    history.layers(), ChangeHistory.encodePosition(since + 1, new byte[0]), lastTimestamp, change -> {
                        rows.directory().checkOpen();
                        timestamp.set(change.getTimestamp());
                        byte[] storedRow =
                                rows.openSnapshot(change.getTimestamp() - 1).get(ChangeHistory.getPrimaryKey(change));
                        return table.isValidChange(change.readValue(), storedRow);
                    });
            return invalidPosition == null ? OptionalLong.empty() : OptionalLong.of(timestamp.get());
        }
    }
}
