package dev.tidemark.worker.table;

import dev.tidemark.core.ByteWriter;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DiffList;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.KeyspaceOptions;
import dev.tidemark.worker.store.Layer;
import dev.tidemark.worker.store.RangeDeletion;
import dev.tidemark.worker.store.SingleEntryCursor;
import dev.tidemark.worker.store.ValueKind;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a table in timestamp order, so that a catch-up costs what changed and not what is stored.
 *
 * <p>A <em>position</em> is a timestamp followed by a primary key, and is the same on every replica. A small transaction
 * is stored under its positions. A staged one shares the delta runs of the table's rows, which are ordered by primary key,
 * so it is not copied. A range deletion is not stored at all: its changes are the rows in its range just before it.
 */
public record ChangeHistory(Keyspace keyspace, StoredTable table) {
    static KeyspaceOptions createOptions(ValueKind deltaKind) {
        return new KeyspaceOptions(deltaKind, false, KeyspaceOptions.Retention.TIME_ORDERED);
    }

    public static byte[] encodePosition(long timestamp, byte[] primaryKey) {
        return ByteBuffer.allocate(Long.BYTES + primaryKey.length)
                .putLong(timestamp)
                .put(primaryKey)
                .array();
    }

    public static byte[] getPrimaryKey(Cursor change) {
        return change.copyKeySuffix(change.getKeyLength() - Long.BYTES);
    }

    /**
     * Visits the changes from {@code position} to {@code lastTimestamp}, and returns the position of the first one for which
     * {@code visitor} returns false. The value of a change is a {@link DiffList} of rows, except in an accumulation table.
     * The list is empty for the keys that it passes over within a range deletion.
     */
    public byte @Nullable [] scanChanges(byte[] position, long lastTimestamp, Predicate<Cursor> visitor) {
        return scanChanges(keyspace.getLayers(), position, lastTimestamp, visitor);
    }

    /** Returns whether a scan of the changes in {@code (afterTimestamp, lastTimestamp]} may sort many keys before it visits one. */
    public boolean hasRangeDeletion(long afterTimestamp, long lastTimestamp) {
        return !listDeletions(afterTimestamp, lastTimestamp).isEmpty();
    }

    /** Returns whether the table has a change in {@code (afterTimestamp, lastTimestamp]}. */
    public boolean hasChanges(long afterTimestamp, long lastTimestamp) {
        return hasRangeDeletion(afterTimestamp, lastTimestamp)
                || scanChanges(encodePosition(afterTimestamp + 1, new byte[0]), lastTimestamp, _ -> false) != null;
    }

    /** As {@link #scanChanges(byte[], long, Predicate)}, over {@code layers} of this history. */
    byte @Nullable [] scanChanges(List<Layer> layers, byte[] position, long lastTimestamp, Predicate<Cursor> visitor) {
        byte[] start = position;
        for (RangeDeletion deletion : listDeletions(getTimestamp(position) - 1, lastTimestamp)) {
            long timestamp = deletion.timestamp();
            byte[] stop = scanLayers(layers, start, timestamp - 1, visitor);
            if (stop == null) {
                byte[] firstKey = getTimestamp(start) == timestamp
                        ? Arrays.copyOfRange(start, Long.BYTES, start.length)
                        : new byte[0];
                stop = scanDeletion(deletion, firstKey, visitor);
            }
            if (stop != null) {
                return stop;
            }
            start = encodePosition(timestamp + 1, new byte[0]);
        }
        return scanLayers(layers, start, lastTimestamp, visitor);
    }

    private byte @Nullable [] scanDeletion(RangeDeletion deletion, byte[] firstKey, Predicate<Cursor> visitor) {
        long timestamp = deletion.timestamp();
        ByteWriter diffList = new ByteWriter(128);
        SingleEntryCursor change = new SingleEntryCursor();
        try (RangeRows rows = new RangeRows(table, deletion, timestamp - 1)) {
            byte[] stopKey = rows.scanRows(firstKey, (key, row) -> {
                diffList.reset();
                if (row != null) {
                    DiffList.write(diffList, row, -1);
                }
                change.setEntry(encodePosition(timestamp, key), timestamp, diffList);
                return visitor.test(change);
            });
            return stopKey == null ? null : encodePosition(timestamp, stopKey);
        }
    }

    private List<RangeDeletion> listDeletions(long afterTimestamp, long lastTimestamp) {
        return table.getKeyspace().getDeletions().listBetween(afterTimestamp, lastTimestamp);
    }

    private static long getTimestamp(byte[] position) {
        return ByteBuffer.wrap(position).getLong();
    }

    /** Like {@link #scanChanges}, over {@code layers} of a history, and without the range deletions. */
    static byte @Nullable [] scanLayers(
            List<Layer> layers, byte[] position, long lastTimestamp, Predicate<Cursor> visitor) {
        long firstTimestamp = getTimestamp(position);
        for (Layer layer : layers.reversed()) {
            if (layer.getMaxTimestamp() < firstTimestamp || layer.getMinTimestamp() > lastTimestamp) {
                continue;
            }
            Cursor cursor = layer.openCursor(0);
            for (boolean found = cursor.seek(position);
                    found && cursor.getTimestamp() <= lastTimestamp;
                    found = cursor.next()) {
                if (!visitor.test(cursor)) {
                    return cursor.copyKey();
                }
            }
        }
        return null;
    }

    /** Estimates the number of changes in {@code (afterTimestamp, lastTimestamp]}, assuming a steady rate in each layer. */
    public long estimateChangeCount(long afterTimestamp, long lastTimestamp) {
        double count = 0;
        for (Layer layer : keyspace.getLayers()) {
            long start = layer.getMinTimestamp() - 1;
            long end = layer.getMaxTimestamp();
            long overlap = Math.min(end, lastTimestamp) - Math.max(start, afterTimestamp);
            if (overlap > 0) {
                count += (double) layer.getEntryCount() * overlap / (end - start);
            }
        }
        for (RangeDeletion deletion : listDeletions(afterTimestamp, lastTimestamp)) {
            count += deletion.rowCount();
        }
        return (long) count;
    }

    void appendChange(byte[] primaryKey, long timestamp, ByteWriter diffList, ByteWriter scratch) {
        scratch.reset();
        scratch.writeFixedLong(timestamp);
        scratch.writeRaw(primaryKey, 0, primaryKey.length);
        keyspace.put(scratch, timestamp, diffList);
    }
}
