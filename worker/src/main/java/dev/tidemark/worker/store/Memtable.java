package dev.tidemark.worker.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The recent versions of a keyspace. They live in primitive arrays, so the garbage collector has no pointers to trace. One
 * thread writes, and any thread reads.
 *
 * <p>A search of the skip list misses the processor's caches a dozen times. A memtable with a hash table therefore leaves
 * its keys unordered until a cursor needs them, which for most tables is only when it is flushed.
 */
public final class Memtable implements Layer {
    private static final int MAX_EXAMINED_INSERTION_COUNT = 1024;

    private final VersionBuffer versions;
    private final KeySkipList orderedKeys;
    private final @Nullable VersionHashTable hashTable;
    private volatile long minTimestamp = Long.MAX_VALUE;
    // A reader learns from a volatile timestamp that the versions it needs are complete, which also publishes these.
    private long maxTimestamp;
    private int entryCount;
    private volatile boolean isOrderedByTime = true;

    Memtable(boolean hasHashTable) {
        this(hasHashTable, 0, 0);
    }

    private Memtable(boolean hasHashTable, int expectedByteCount, int expectedKeyCount) {
        versions = new VersionBuffer(expectedByteCount);
        orderedKeys = new KeySkipList(versions);
        hashTable = hasHashTable ? new VersionHashTable(versions, expectedKeyCount) : null;
    }

    /** Returns an empty memtable with half of this one's size, so that it rarely copies its arrays and does not start full. */
    Memtable createSuccessor() {
        return new Memtable(hashTable != null, versions.getByteCount() / 2, versions.getKeyCount() / 2);
    }

    /** Adds the newest version of {@code key}; a null {@code value} is a tombstone. */
    void put(byte[] key, long timestamp, byte @Nullable [] value) {
        if (timestamp < maxTimestamp) {
            isOrderedByTime = false;
        }
        if (hashTable != null) {
            long keyHash = Keys.getHash(key, key.length);
            int previous = hashTable.findVersion(key, keyHash);
            hashTable.replaceVersion(keyHash, previous, versions.appendVersion(key, timestamp, value, previous));
        } else {
            int previous = orderedKeys.findPosition(key, key.length);
            int version = versions.appendVersion(key, timestamp, value, previous);
            if (previous == VersionBuffer.NONE) {
                orderedKeys.insertKey(version);
            }
        }
        if (timestamp < minTimestamp) {
            minTimestamp = timestamp;
        }
        maxTimestamp = Math.max(maxTimestamp, timestamp);
        entryCount++;
    }

    @Override
    public long getMinTimestamp() {
        return minTimestamp;
    }

    @Override
    public long getMaxTimestamp() {
        return maxTimestamp;
    }

    @Override
    public long getByteCount() {
        return versions.getHeapBytes()
                + orderedKeys.getByteCount()
                + (hashTable == null ? 0 : hashTable.getByteCount());
    }

    @Override
    public long getUnwrittenBytes() {
        return versions.getByteCount();
    }

    @Override
    public long getEntryCount() {
        return entryCount;
    }

    @Override
    public List<Run> getRuns() {
        return List.of();
    }

    @Override
    public Cursor openCursor(long oldestTimestamp) {
        return openOrderedCursor();
    }

    @Override
    public @Nullable Cursor findVersion(byte[] key, long keyHash, long timestamp, @Nullable Cursor previousCursor) {
        if (hashTable == null) {
            Cursor cursor = previousCursor != null ? previousCursor : new VersionCursor();
            return cursor.seekVersion(key, timestamp) ? cursor : null;
        }
        int version = versions.findVisibleVersion(hashTable.findVersion(key, keyHash), timestamp);
        if (version == VersionBuffer.NONE) {
            return null;
        }
        Cursor cursor = previousCursor != null ? previousCursor : new VersionCursor();
        versions.loadVersion(version, cursor);
        return cursor;
    }

    /** Returns an estimate of the number of keys that the next cursor has to sort. */
    int getUnorderedKeyCount() {
        return hashTable == null ? 0 : orderedKeys.getMissingKeyCount();
    }

    /** Returns a key some dozens of keys before {@code upperKey}, or null if few keys precede it. */
    byte @Nullable [] findEarlierKey(byte[] upperKey) {
        VersionCursor cursor = openOrderedCursor();
        return cursor.moveToNode(orderedKeys.findEarlierNode(upperKey)) ? cursor.copyKey() : null;
    }

    long estimateKeyCount(byte[] lowerKey, byte[] upperKey) {
        openOrderedCursor();
        return orderedKeys.estimateKeyCount(lowerKey, upperKey);
    }

    /** Does the same as {@link Snapshot#findFirstInsertion} for this layer. It gives up past a few insertions. */
    byte[] findFirstInsertion(long afterTimestamp, byte[] lowerKey, byte[] upperKey) {
        VersionCursor cursor = new VersionCursor();
        byte[] firstKey = upperKey;
        int version = versions.getLastInsertion();
        for (int count = 0; version != VersionBuffer.NONE; version = versions.getPreviousInsertion(version)) {
            versions.loadVersion(version, cursor);
            if (cursor.timestamp <= afterTimestamp) {
                break;
            }
            if (++count > MAX_EXAMINED_INSERTION_COUNT) {
                return lowerKey;
            }
            if (cursor.compareKey(firstKey) < 0 && cursor.compareKey(lowerKey) >= 0) {
                firstKey = cursor.copyKey();
            }
        }
        return isOrderedByTime ? firstKey : lowerKey;
    }

    private VersionCursor openOrderedCursor() {
        VersionCursor cursor = new VersionCursor();
        if (hashTable != null) {
            orderedKeys.insertMissingKeys(cursor);
        }
        return cursor;
    }

    private final class VersionCursor extends Cursor {
        private int node;
        private int version;

        @Override
        boolean seek(byte[] targetKey, int targetLength, long targetTimestamp) {
            return moveToNode(orderedKeys.findNode(targetKey, targetLength))
                    && (compareEntry(targetKey, targetLength, targetTimestamp) >= 0
                            || moveToVersion(versions.findVisibleVersion(version, targetTimestamp))
                            || nextKey());
        }

        @Override
        public boolean next() {
            return moveToVersion(versions.getPreviousVersion(version)) || nextKey();
        }

        @Override
        boolean nextKey() {
            return moveToNode(orderedKeys.getNextNode(node));
        }

        private boolean moveToNode(int newNode) {
            node = newNode;
            return node != KeySkipList.NONE && moveToVersion(orderedKeys.getNewestVersion(node));
        }

        private boolean moveToVersion(int newVersion) {
            if (newVersion == VersionBuffer.NONE) {
                return false;
            }
            version = newVersion;
            versions.loadVersion(version, this);
            return true;
        }
    }
}
