package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.protocol.RecentWrites.TableWrite;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** The hashes of the primary keys that one entry changes, by table. One thread at a time uses it. */
final class WrittenKeys {
    /** With more keys, the whole table counts as changed. */
    static final int MAX_TABLE_KEY_COUNT = 4096;

    private final Int2ObjectMap<ByteWriter> hashesByTableId = new Int2ObjectOpenHashMap<>(4);

    void addKey(int tableId, int keyHash) {
        ByteWriter hashes = hashesByTableId.get(tableId);
        if (hashes == null) {
            hashes = new ByteWriter(64);
            hashesByTableId.put(tableId, hashes);
        }
        if (!hasTooManyKeys(hashes)) {
            TableWrite.writeKeyHash(hashes, keyHash);
        }
    }

    /** Returns the writes of the entry that ends at {@code timestamp}, and starts those of the next one. */
    List<TableWrite> takeWrites(long timestamp) {
        List<TableWrite> writes = new ArrayList<>(hashesByTableId.size());
        hashesByTableId.forEach((tableId, hashes) -> writes.add(
                new TableWrite(tableId, timestamp, hasTooManyKeys(hashes) ? null : Bytes.wrap(hashes.toByteArray()))));
        hashesByTableId.clear();
        return writes;
    }

    private static boolean hasTooManyKeys(ByteWriter hashes) {
        return hashes.getLength() > Short.BYTES * MAX_TABLE_KEY_COUNT;
    }
}
