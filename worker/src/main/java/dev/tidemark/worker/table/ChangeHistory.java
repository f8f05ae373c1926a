package dev.tidemark.worker.table;

import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DiffList;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.KeyspaceOptions;
import dev.tidemark.worker.store.Layer;
import dev.tidemark.worker.store.ValueKind;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a table in timestamp order, so that a catch-up costs what changed and not what is stored.
 *
 * <p>A <em>position</em> is a timestamp followed by a primary key, and is the same on every replica. A small transaction
 * is stored under its positions. A staged one shares the delta runs of the table's rows, which are ordered by primary key,
 * so it is not copied.
 */
public record ChangeHistory(Keyspace keyspace) {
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
     */
    public byte @Nullable [] scanChanges(byte[] position, long lastTimestamp, Predicate<Cursor> visitor) {
        return scanLayers(keyspace.getLayers(), position, lastTimestamp, visitor);
    }

    /** Like {@link #scanChanges}, over {@code layers} of a history. */
    static byte @Nullable [] scanLayers(
            List<Layer> layers, byte[] position, long lastTimestamp, Predicate<Cursor> visitor) {
        long firstTimestamp = ByteBuffer.wrap(position).getLong();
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
        return (long) count;
    }

    void appendChange(byte[] primaryKey, long timestamp, byte[] diffList) {
        keyspace.put(encodePosition(timestamp, primaryKey), timestamp, diffList);
    }
}
