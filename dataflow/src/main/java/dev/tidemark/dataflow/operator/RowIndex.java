package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** The rows of one join input by key. Closing it releases its memory reservation. */
final class RowIndex implements AutoCloseable {
    private static final int BUCKET_BYTES = 160;

    /** What the index keeps of a row. */
    enum Storage {
        /** The row itself, for rows that are probed often. */
        DECODED,
        /** Only the encoding, for rows that are rarely needed again. */
        ENCODED,
        /** Only the number of rows, apart from error rows. */
        COUNTED
    }

    private final JoinKeys keys;
    private final Storage storage;
    private final Execution memory;
    private final Map<Bytes, RowBucket> buckets = new HashMap<>();
    private long entryCount;

    RowIndex(JoinKeys keys, Storage storage, Execution execution) {
        this.keys = keys;
        this.storage = storage;
        this.memory = execution.createChild(false);
    }

    void add(Update update) {
        Bytes key = keys.encodeKey(update.row());
        if (key != null) {
            add(key, update);
        }
    }

    void add(Bytes key, Update update) {
        RowBucket bucket = buckets.get(key);
        if (bucket == null) {
            bucket = new RowBucket();
            buckets.put(key, bucket);
            memory.reserve(BUCKET_BYTES + key.getLength());
            entryCount++;
        }
        if (storage == Storage.COUNTED && !keys.isError(update.row())) {
            bucket.addUnlisted(update.diff());
        } else {
            addEntry(bucket, update);
        }
        if (bucket.isEmpty()) {
            buckets.remove(key);
            memory.reserve(-BUCKET_BYTES - key.getLength());
            entryCount--;
        }
    }

    private void addEntry(RowBucket bucket, Update update) {
        Row row = update.row();
        int previousSize = bucket.getEntries().size();
        bucket.add(storage == Storage.ENCODED ? new Update(Row.wrapEncoded(row.getEncoded()), update.diff()) : update);
        int size = bucket.getEntries().size();
        long rowBytes = storage == Storage.ENCODED ? 96 + row.getEncoded().length : Execution.estimateBytes(row);
        memory.reserve((size - previousSize) * rowBytes);
        entryCount += Math.max(size, 1) - Math.max(previousSize, 1);
    }

    RowBucket getBucket(Bytes key) {
        return buckets.getOrDefault(key, RowBucket.EMPTY);
    }

    Collection<RowBucket> getBuckets() {
        return buckets.values();
    }

    /** Returns the number of stored rows, where the counted rows of one key are one. */
    long getEntryCount() {
        return entryCount;
    }

    @Override
    public void close() {
        memory.close();
    }
}
