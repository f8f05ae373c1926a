package dev.tidemark.commit.format;

import com.google.common.hash.Hashing;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stands for a chunk that retracts rows which every replica of a partition already has. Its meaning involves no SQL expression, only
 * the stored encodings of keys and rows, and must never change:
 *
 * <ol>
 *   <li>Take the partition's rows at {@code timestamp} whose {@link KeyCodec} key of {@code keyColumns} is within {@code keys}.
 *   <li>Number them from 0 in the order of that key, and omit those whose bit is set in {@code skippedRows}.
 *   <li>Pad or cut each to {@code columnCount} columns, and append it with {@link LogFormat#writeUpdate} and a diff of -1.
 * </ol>
 *
 * @param keyColumns the primary key, after the columns of an index if the rows were found through one
 * @param primaryKeys bounds of the primary keys of the rows of step 1, for a replica that lacks that index
 * @param rowCount the number of rows of step 1
 * @param skippedRows a {@link BitSet}
 * @param byteCount the length of the chunk
 * @param checksum the FarmHash Fingerprint64 of the chunk
 */
public record RowReference(
        long timestamp,
        List<Integer> keyColumns,
        KeyBounds keys,
        KeyBounds primaryKeys,
        int rowCount,
        Bytes skippedRows,
        int columnCount,
        int byteCount,
        long checksum) {
    /**
     * Returns the chunk, or null if it differs from the one that this reference was computed from.
     *
     * @param rows the rows of step 1, in order and with {@link #columnCount} columns
     */
    public @Nullable Bytes deriveChunk(Iterator<Row> rows) {
        BitSet skipped = BitSet.valueOf(skippedRows.getArray());
        ByteWriter writer = new ByteWriter(byteCount);
        for (int index = 0; index < rowCount && rows.hasNext(); index++) {
            Row row = rows.next();
            if (!skipped.get(index)) {
                LogFormat.writeUpdate(writer, row, -1);
            }
        }
        Bytes chunk = Bytes.wrap(writer.toByteArray());
        return chunk.getLength() == byteCount && computeChecksum(chunk) == checksum ? chunk : null;
    }

    public static long computeChecksum(Bytes chunk) {
        return Hashing.farmHashFingerprint64().hashBytes(chunk.getArray()).asLong();
    }
}
