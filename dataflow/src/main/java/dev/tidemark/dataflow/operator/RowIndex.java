package dev.tidemark.dataflow.operator;

import com.google.common.collect.Iterators;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.sort.MergeReader;
import dev.tidemark.dataflow.sort.SpillStore;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one join input by key: in a hash table, and in a {@link SpillStore} once they outgrow their memory. Closing
 * it releases both.
 */
final class RowIndex implements AutoCloseable {
    private static final int BUCKET_BYTES = 160;

    /** What the index keeps of a row. */
    enum Storage {
        /** The row itself, for rows that are probed often. */
        DECODED,
        /** The row itself, which may also be in {@link SortedRows}. */
        SORTED,
        /** Only the encoding, for rows that are rarely needed again. */
        ENCODED,
        /** Only the number of rows, apart from error rows. */
        COUNTED
    }

    private final JoinKeys keys;
    private final Storage storage;
    private final Execution resources;

    /** The account of {@link #buckets}. */
    private final Execution memory;

    /** All rows with known keys. After a spill, only the bucket that was last read from the store. */
    private Map<Bytes, RowBucket> buckets = new HashMap<>();

    private final RowBucket unknownKeyRows = new RowBucket();
    private @Nullable SpillStore spilledRows;
    private long entryCount;

    RowIndex(JoinKeys keys, Storage storage, Execution execution) {
        this.keys = keys;
        this.storage = storage;
        this.resources = execution.createChild(false);
        this.memory = resources.createChild(false);
    }

    void addAll(UpdateCursor updates) {
        resources.admitLargeRows(updates).drain(this::add);
    }

    void add(Update update) {
        Bytes key = keys.encodeKey(update.row());
        if (key != null) {
            add(key, update);
        }
    }

    void add(Bytes key, Update update) {
        if (key.equals(JoinKeys.UNKNOWN_KEY)) {
            entryCount += addEntry(unknownKeyRows, update, resources);
        } else if (spilledRows != null) {
            discardBuckets();
            spilledRows.add(key, isCounted(update.row()) ? Row.EMPTY : update.row(), update.diff());
            entryCount++;
        } else {
            addToHashTable(key, update);
            if (memory.shouldSpill()) {
                spillBuckets();
            }
        }
    }

    private void addToHashTable(Bytes key, Update update) {
        RowBucket bucket = buckets.computeIfAbsent(key, _ -> new RowBucket());
        if (bucket.isEmpty()) {
            memory.reserveBytes(BUCKET_BYTES + key.getLength());
            entryCount++;
        }
        if (isCounted(update.row())) {
            bucket.addUnlisted(update.diff());
        } else {
            entryCount += addEntry(bucket, update, memory);
        }
        if (bucket.isEmpty()) {
            buckets.remove(key);
            memory.reserveBytes(-BUCKET_BYTES - key.getLength());
            entryCount--;
        }
    }

    private boolean isCounted(Row row) {
        return storage == Storage.COUNTED && !keys.isError(row);
    }

    /** Returns the change in the number of entries past the first of {@code bucket}. */
    private int addEntry(RowBucket bucket, Update update, Execution account) {
        Row row = update.row();
        int previousSize = bucket.getEntries().size();
        bucket.add(storage == Storage.ENCODED ? new Update(Row.wrapEncoded(row.getEncoded()), update.diff()) : update);
        int size = bucket.getEntries().size();
        long rowBytes = storage == Storage.ENCODED
                ? 96 + row.getEncoded().length
                : Execution.estimateBytes(row) + (storage == Storage.SORTED ? SortedRows.ENTRY_BYTES : 0);
        account.reserveBytes((size - previousSize) * rowBytes);
        return Math.max(size, 1) - Math.max(previousSize, 1);
    }

    private void spillBuckets() {
        SpillStore store = resources.createStore();
        spilledRows = store;
        // The store needs memory of its own, and the pool may be nearly exhausted.
        memory.close();
        buckets.forEach((key, bucket) -> {
            bucket.getEntries().forEach(entry -> store.add(key, entry.row(), entry.diff()));
            if (bucket.getUnlistedCount() != 0) {
                store.add(key, Row.EMPTY, bucket.getUnlistedCount());
            }
        });
        discardBuckets();
        // Closing the account left the bytes of the buckets in the pool.
        memory.reserveBytes(0);
    }

    private void discardBuckets() {
        if (!buckets.isEmpty()) {
            buckets = Map.of();
            memory.close();
        }
    }

    /** Returns whether the rows are on disk, so that keys should be requested in ascending order. */
    boolean isSpilled() {
        return spilledRows != null;
    }

    /** Returns the rows with {@code key}, which must fit in memory. It has no rows for the unknown key. */
    RowBucket getBucket(Bytes key) {
        RowBucket bucket = buckets.get(key);
        if (bucket != null || spilledRows == null) {
            return bucket == null ? RowBucket.EMPTY : bucket;
        }
        discardBuckets();
        bucket = new RowBucket();
        for (MergeReader rows = spilledRows.findRows(key); rows.moveToNext(); ) {
            Row row = rows.getRow();
            if (isCounted(row)) {
                bucket.addUnlisted(rows.getDiff());
            } else {
                addEntry(bucket, new Update(row, rows.getDiff()), memory);
            }
        }
        buckets = Map.of(key, bucket);
        return bucket;
    }

    /** Returns the error rows of which a key column is unknown. */
    RowBucket getUnknownKeyRows() {
        return unknownKeyRows;
    }

    /** Streams the listed rows with {@code key}, or with any known key if it is null, until the index is used again. */
    Iterator<Update> iterateRows(@Nullable Bytes key) {
        if (spilledRows != null) {
            return spilledRows.findRows(key == null ? Bytes.EMPTY : key).iterateUpdates();
        }
        return key != null
                ? getBucket(key).getEntries().iterator()
                : Iterators.concat(Iterators.transform(
                        buckets.values().iterator(),
                        bucket -> bucket.getEntries().iterator()));
    }

    /** Returns the number of stored rows, where the counted rows of one key are one. After a spill it is an upper bound. */
    long getEntryCount() {
        return entryCount;
    }

    @Override
    public void close() {
        memory.close();
        resources.close();
    }
}
