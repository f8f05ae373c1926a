package dev.tidemark.worker.table;

import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DeltaLayer;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.KeyspaceOptions;
import dev.tidemark.worker.store.Layer;
import dev.tidemark.worker.store.ValueKind;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a table in timestamp order, so that a catch-up costs what changed and not what is stored.
 *
 * <p>A <em>position</em> is a timestamp followed by a primary key, and is the same on every replica. A small transaction
 * is stored under its positions. A staged one shares the delta runs of the table's rows, which are ordered by primary key.
 */
public record ChangeHistory(Keyspace keyspace) {
    /** Receives the changes of one key at one timestamp. */
    @FunctionalInterface
    public interface Visitor {
        /**
         * Visits a change, or returns false to stop before it.
         *
         * @param change its value is a {@link DiffList} of rows, except in an accumulation table
         */
        boolean visit(long timestamp, Cursor change, int primaryKeyLength);
    }

    static KeyspaceOptions createOptions(ValueKind deltaKind) {
        return new KeyspaceOptions(deltaKind, false, KeyspaceOptions.Retention.RECENT_LAYERS);
    }

    public static byte[] encodePosition(long timestamp, byte[] primaryKey) {
        return ByteBuffer.allocate(Long.BYTES + primaryKey.length)
                .putLong(timestamp)
                .put(primaryKey)
                .array();
    }

    /** Visits the changes from {@code position} to {@code lastTimestamp}. Returns the position at which it stopped early. */
    public byte @Nullable [] scan(byte[] position, long lastTimestamp, Visitor visitor) {
        long firstTimestamp = ByteBuffer.wrap(position).getLong();
        for (Layer layer : keyspace.getLayers().reversed()) {
            if (layer.getMaxTimestamp() < firstTimestamp || layer.getMinTimestamp() > lastTimestamp) {
                continue;
            }
            Cursor cursor = layer instanceof DeltaLayer stage ? stage.openDeltaCursor() : layer.openCursor(0);
            int timestampLength = layer instanceof DeltaLayer ? 0 : Long.BYTES;
            boolean found = cursor.seek(getSeekKey(layer, position, firstTimestamp));
            for (; found && cursor.getTimestamp() <= lastTimestamp; found = cursor.next()) {
                int primaryKeyLength = cursor.getKeyLength() - timestampLength;
                if (!visitor.visit(cursor.getTimestamp(), cursor, primaryKeyLength)) {
                    return encodePosition(cursor.getTimestamp(), cursor.copyKeySuffix(primaryKeyLength));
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

    void append(byte[] primaryKey, long timestamp, byte[] diffList) {
        keyspace.put(encodePosition(timestamp, primaryKey), timestamp, diffList);
    }

    private static byte[] getSeekKey(Layer layer, byte[] position, long firstTimestamp) {
        if (!(layer instanceof DeltaLayer stage)) {
            return position;
        }
        int start = stage.timestamp() == firstTimestamp ? Long.BYTES : position.length;
        return Arrays.copyOfRange(position, start, position.length);
    }
}
