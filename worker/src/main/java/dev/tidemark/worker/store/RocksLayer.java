package dev.tidemark.worker.store;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Range;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/** The oldest layer of a keyspace, with one version of each key, in a column family of a {@link RocksStore}. */
public record RocksLayer(RocksStore store, long familyId, ColumnFamilyHandle family, long maxTimestamp)
        implements Layer {
    private static final int ESTIMATED_ENTRY_BYTES = 32;
    private static final int EARLIER_KEY_DISTANCE = 32;
    /** After this many ascending look-ups, an iterator is cheaper than a get. */
    private static final int MIN_ITERATED_LOOK_UP_COUNT = 32;

    @Override
    public long getMinTimestamp() {
        return 0;
    }

    @Override
    public long getMaxTimestamp() {
        return maxTimestamp;
    }

    @Override
    public long getByteCount() {
        return getEntryCount() * ESTIMATED_ENTRY_BYTES;
    }

    @Override
    public long getEntryCount() {
        return 1 + RocksStore.call(() -> store.getDatabase().getLongProperty(family, "rocksdb.estimate-num-keys"));
    }

    @Override
    public List<Run> getRuns() {
        return List.of();
    }

    @Override
    public Cursor openCursor(long oldestTimestamp) {
        return new IteratorCursor();
    }

    @Override
    public @Nullable Cursor findVersion(byte[] key, long keyHash, long timestamp, @Nullable Cursor previousCursor) {
        IteratorCursor cursor = previousCursor instanceof IteratorCursor previous ? previous : new IteratorCursor();
        return cursor.lookUpKey(key) ? cursor : null;
    }

    byte @Nullable [] findEarlierKey(byte[] upperKey) {
        try (RocksIterator iterator = store.getDatabase().newIterator(family)) {
            iterator.seekForPrev(upperKey);
            for (int count = 0; count < EARLIER_KEY_DISTANCE && iterator.isValid(); count++) {
                iterator.prev();
            }
            return iterator.isValid() ? iterator.key() : null;
        }
    }

    long estimateKeyCount(byte[] lowerKey, byte[] upperKey) {
        try (Slice lower = new Slice(lowerKey);
                Slice upper = new Slice(upperKey)) {
            long[] sizes = store.getDatabase()
                    .getApproximateSizes(family, List.of(new Range(lower, upper)), SizeApproximationFlag.INCLUDE_FILES);
            return sizes[0] / ESTIMATED_ENTRY_BYTES;
        }
    }

    private final class IteratorCursor extends Cursor {
        private @Nullable RocksIterator iterator;
        private int ascendingCount;
        private boolean isPositioned;

        @Override
        boolean seek(byte[] targetKey, int targetLength, long targetTimestamp) {
            if (iterator == null) {
                iterator = store.openIterator(family);
            }
            iterator.seek(Arrays.copyOf(targetKey, targetLength));
            return loadEntry(iterator) && (compareEntry(targetKey, targetLength, targetTimestamp) >= 0 || next());
        }

        @Override
        public boolean next() {
            Objects.requireNonNull(iterator).next();
            return loadEntry(iterator);
        }

        boolean lookUpKey(byte[] targetKey) {
            ascendingCount = compareKey(targetKey) < 0 ? ascendingCount + 1 : 0;
            if (ascendingCount < MIN_ITERATED_LOOK_UP_COUNT) {
                isPositioned = false;
                key = targetKey.clone();
                keyLength = key.length;
                setValue(RocksStore.call(() -> store.getDatabase().get(family, targetKey)));
                return !isTombstone();
            }
            for (int count = 0; isPositioned && count < MAX_SEQUENTIAL_SKIPS; count++) {
                if (next() && compareKey(targetKey) >= 0) {
                    return compareKey(targetKey) == 0;
                }
            }
            return seekVersion(targetKey, Long.MAX_VALUE);
        }

        private boolean loadEntry(RocksIterator source) {
            isPositioned = source.isValid();
            if (isPositioned) {
                key = Keys.ensureCapacity(key, 1);
                while ((keyLength = source.key(key)) > key.length) {
                    key = Keys.ensureCapacity(key, keyLength);
                }
                value = Keys.ensureCapacity(value, 1);
                while ((valueLength = source.value(value)) > value.length) {
                    value = Keys.ensureCapacity(value, valueLength);
                }
            }
            return isPositioned;
        }
    }
}
