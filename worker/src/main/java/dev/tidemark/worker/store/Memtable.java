package dev.tidemark.worker.store;

import dev.tidemark.core.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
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

    /** The cache lines of more keys would evict each other. */
    private static final int MAX_PREFETCHED_KEY_COUNT = 2048;

    /** Bounds {@link #scratchSum}, which no budget counts. */
    private static final int MAX_SCRATCH_ROW_BYTES = 512;

    private final VersionBuffer versions;
    private final KeySkipList orderedKeys;
    private final @Nullable VersionHashTable hashTable;
    private final @Nullable PrefixTable prefixTable;
    private volatile boolean hasPrefixScans;

    // Only the writer uses these.
    private final Cursor previousValue = new SingleEntryCursor();
    private final ByteWriter scratchSum = new ByteWriter(0);
    private long writeKeyHash;

    /** Keeps the compiler from removing the loads of {@link #prefetchKeys}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchedSum;

    private volatile long minTimestamp = Long.MAX_VALUE;
    // A reader learns from a volatile timestamp that the versions it needs are complete, which also publishes these.
    private long maxTimestamp;
    private int entryCount;
    private volatile boolean isOrderedByTime = true;

    Memtable(boolean hasHashTable) {
        this(hasHashTable, false, 0);
    }

    private Memtable(boolean hasHashTable, boolean hasPrefixTable, int expectedKeyCount) {
        prefixTable = hasPrefixTable ? new PrefixTable() : null;
        versions = new VersionBuffer();
        orderedKeys = new KeySkipList(versions);
        hashTable = hasHashTable ? new VersionHashTable(versions, expectedKeyCount) : null;
    }

    static Memtable createForPrefixScans() {
        return new Memtable(false, true, 0);
    }

    /**
     * Returns an empty memtable whose hash table has half of this one's size, so that it rarely grows and does not start full. It indexes
     * its prefixes if this one was scanned by prefix.
     */
    Memtable createSuccessor() {
        return new Memtable(hashTable != null, hasPrefixScans, versions.getKeyCount() / 2);
    }

    /** See {@link Keyspace#prefetchKeys}. */
    void prefetchKeys(List<byte[]> keys) {
        if (hashTable != null && keys.size() > 1) {
            long[] keyHashes = new long[Math.min(keys.size(), MAX_PREFETCHED_KEY_COUNT)];
            for (int index = 0; index < keyHashes.length; index++) {
                byte[] key = keys.get(index);
                keyHashes[index] = Keys.getHash(key, key.length);
            }
            prefetchedSum = hashTable.prefetchVersions(keyHashes);
        }
    }

    /** Adds the newest version of {@code key}; a null {@code value} is a tombstone. Returns the previous version, or {@link VersionBuffer#NONE}. */
    int put(byte[] key, long timestamp, byte @Nullable [] value) {
        return value == null
                ? put(key, key.length, timestamp, Cursor.NO_BYTES, Cursor.TOMBSTONE)
                : put(key, key.length, timestamp, value, value.length);
    }

    /** The same for the first bytes of two arrays. */
    int put(byte[] key, int keyLength, long timestamp, byte[] value, int valueLength) {
        int previous = findWritePosition(key, keyLength);
        appendVersion(key, keyLength, timestamp, value, valueLength, previous);
        return previous;
    }

    /** Adds the version of {@code key} that is the sum of its previous version, if any, and {@code additiveRow}. */
    void add(byte[] key, long timestamp, byte[] additiveRow, ValueKind.Additive kind) {
        int previous = findWritePosition(key, key.length);
        byte[] sum = additiveRow;
        if (previous != VersionBuffer.NONE) {
            versions.loadValue(previous, previousValue);
            if (!previousValue.isTombstone()
                    && previousValue.valueLength <= MAX_SCRATCH_ROW_BYTES
                    && IntegerSums.tryAdd(
                            previousValue.value,
                            previousValue.valueOffset,
                            previousValue.valueLength,
                            additiveRow,
                            kind.keyWidth(),
                            scratchSum)) {
                int length = scratchSum.getLength() == 0 ? Cursor.TOMBSTONE : scratchSum.getLength();
                appendVersion(key, key.length, timestamp, scratchSum.getArray(), length, previous);
                return;
            }
            sum = kind.addDeltas(previousValue.copyValue(), additiveRow);
        }
        appendVersion(
                key,
                key.length,
                timestamp,
                sum == null ? Cursor.NO_BYTES : sum,
                sum == null ? Cursor.TOMBSTONE : sum.length,
                previous);
    }

    /** Returns the newest version of the key, or {@link VersionBuffer#NONE}. {@link #appendVersion} of that key may follow. */
    private int findWritePosition(byte[] key, int keyLength) {
        if (hashTable == null) {
            return orderedKeys.findPosition(key, keyLength);
        }
        writeKeyHash = Keys.getHash(key, keyLength);
        return hashTable.findVersion(key, keyLength, writeKeyHash);
    }

    private void appendVersion(byte[] key, int keyLength, long timestamp, byte[] value, int valueLength, int previous) {
        if (timestamp < maxTimestamp) {
            isOrderedByTime = false;
        }
        int version = versions.appendVersion(key, keyLength, timestamp, value, valueLength, previous);
        if (hashTable != null) {
            hashTable.replaceVersion(writeKeyHash, previous, version);
        } else if (previous == VersionBuffer.NONE) {
            orderedKeys.insertKey(version);
        }
        if (prefixTable != null && previous == VersionBuffer.NONE) {
            prefixTable.addKey(key, keyLength, versions.getKeyCount() - 1);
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
                + (hashTable == null ? 0 : hashTable.getByteCount())
                + (prefixTable == null ? 0 : prefixTable.getByteCount());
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
    public boolean mightContainPrefix(ScanPrefix prefix) {
        return prefixTable == null || prefixTable.findLastKeyIndex(prefix) != PrefixTable.NONE;
    }

    /** Returns a cursor over at least the keys with {@code prefix}. */
    Cursor openPrefixCursor(ScanPrefix prefix) {
        if (!(listShortChain(findChainEnd(prefix)) instanceof int[] newestVersions)) {
            return openOrderedCursor();
        }
        IntArrays.mergeSort(newestVersions, versions::compareKeys);
        return new ChainCursor(newestVersions);
    }

    /** Returns the argument of {@link #listShortChain} for {@code prefix}. */
    int findChainEnd(ScanPrefix prefix) {
        return prefixTable == null ? PrefixTable.NONE : prefixTable.findLastKeyIndex(prefix);
    }

    /** Returns the newest versions of at least the keys with one prefix, or null if they are many or the prefixes are not indexed. */
    int @Nullable [] listShortChain(int chainEnd) {
        if (prefixTable == null) {
            return null;
        }
        int keyIndex = chainEnd;
        if (keyIndex == PrefixTable.NONE) {
            return IntArrays.EMPTY_ARRAY;
        }
        int length = prefixTable.getChainLength(keyIndex);
        if (length > PrefixTable.MAX_SHORT_CHAIN_LENGTH) {
            return null;
        }
        int[] newestVersions = new int[length];
        for (int index = length - 1; index >= 0; index--) {
            newestVersions[index] = versions.getNewestVersion(keyIndex);
            keyIndex = prefixTable.getPreviousKeyIndex(keyIndex);
        }
        return newestVersions;
    }

    /** Replaces each of {@code newestVersions} by the one that is visible at {@code timestamp}, in a loop whose cache misses overlap. */
    void selectVisibleVersions(int[] newestVersions, long timestamp) {
        for (int index = 0; index < newestVersions.length; index++) {
            newestVersions[index] = versions.findVisibleVersion(newestVersions[index], timestamp);
        }
    }

    /** Loads the value of {@code version}, and returns the length of its key, which directly precedes the value in its array. */
    int loadValueAfterKey(int version, Cursor cursor) {
        versions.loadValue(version, cursor);
        return versions.getKeyLength(version);
    }

    void loadVersion(int version, Cursor cursor) {
        versions.loadVersion(version, cursor);
    }

    /** Makes the successor index its prefixes. Any thread may call it. */
    void recordPrefixScan() {
        if (!hasPrefixScans) {
            hasPrefixScans = true;
        }
    }

    int getKeyCount() {
        return versions.getKeyCount();
    }

    @Override
    public @Nullable Cursor findVersion(byte[] key, long keyHash, long timestamp, @Nullable Cursor previousCursor) {
        if (hashTable == null) {
            Cursor cursor = previousCursor != null ? previousCursor : new OrderedCursor();
            return cursor.seekVersion(key, timestamp) ? cursor : null;
        }
        int version = versions.findVisibleVersion(hashTable.findVersion(key, key.length, keyHash), timestamp);
        if (version == VersionBuffer.NONE) {
            return null;
        }
        Cursor cursor = previousCursor != null ? previousCursor : new OrderedCursor();
        versions.loadVersion(version, cursor);
        return cursor;
    }

    /** Returns an estimate of the number of keys that the next cursor has to sort. */
    int getUnorderedKeyCount(boolean hasPrefix) {
        boolean readsChain = hasPrefix && prefixTable != null && !prefixTable.hasLongChain();
        return hashTable == null || readsChain ? 0 : orderedKeys.getMissingKeyCount();
    }

    /** Returns a key some dozens of keys before {@code upperKey}, or null if few keys precede it. */
    byte @Nullable [] findEarlierKey(byte[] upperKey) {
        OrderedCursor cursor = openOrderedCursor();
        return cursor.moveToNode(orderedKeys.findEarlierNode(upperKey)) ? cursor.copyKey() : null;
    }

    long estimateKeyCount(byte[] lowerKey, byte[] upperKey) {
        openOrderedCursor();
        return orderedKeys.estimateKeyCount(lowerKey, upperKey);
    }

    /** Does the same as {@link Snapshot#findFirstInsertion} for this layer. It gives up past a few insertions. */
    byte[] findFirstInsertion(long afterTimestamp, byte[] lowerKey, byte[] upperKey) {
        OrderedCursor cursor = new OrderedCursor();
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

    private OrderedCursor openOrderedCursor() {
        OrderedCursor cursor = new OrderedCursor();
        if (hashTable != null) {
            orderedKeys.insertMissingKeys(cursor);
        }
        return cursor;
    }

    /** Visits all versions of the keys that a subclass lists. */
    private abstract class VersionCursor extends Cursor {
        private int version;

        /** Moves to the newest version of the first key that is at least the target. */
        abstract boolean seekKey(byte[] targetKey, int targetLength);

        @Override
        abstract boolean nextKey();

        @Override
        final boolean seek(byte[] targetKey, int targetLength, long targetTimestamp) {
            return seekKey(targetKey, targetLength)
                    && (compareEntry(targetKey, targetLength, targetTimestamp) >= 0
                            || moveToVersion(versions.findVisibleVersion(version, targetTimestamp))
                            || nextKey());
        }

        @Override
        public final boolean next() {
            int previous = versions.getPreviousVersion(version);
            if (previous == VersionBuffer.NONE) {
                return nextKey();
            }
            version = previous;
            versions.loadValue(version, this);
            return true;
        }

        final boolean moveToVersion(int newVersion) {
            if (newVersion == VersionBuffer.NONE) {
                return false;
            }
            version = newVersion;
            versions.loadVersion(version, this);
            return true;
        }
    }

    private final class OrderedCursor extends VersionCursor {
        private int node;

        @Override
        boolean seekKey(byte[] targetKey, int targetLength) {
            return moveToNode(orderedKeys.findNode(targetKey, targetLength));
        }

        @Override
        boolean nextKey() {
            return moveToNode(orderedKeys.getNextNode(node));
        }

        private boolean moveToNode(int newNode) {
            node = newNode;
            return node != KeySkipList.NONE && moveToVersion(orderedKeys.getNewestVersion(node));
        }
    }

    private final class ChainCursor extends VersionCursor {
        /** One for each key, in the order of the keys. */
        private final int[] newestVersions;

        private int position;

        ChainCursor(int[] newestVersions) {
            this.newestVersions = newestVersions;
        }

        @Override
        boolean seekKey(byte[] targetKey, int targetLength) {
            position = 0;
            while (position < newestVersions.length
                    && versions.compareKey(newestVersions[position], targetKey, targetLength) < 0) {
                position++;
            }
            return position < newestVersions.length && moveToVersion(newestVersions[position]);
        }

        @Override
        boolean nextKey() {
            return ++position < newestVersions.length && moveToVersion(newestVersions[position]);
        }
    }
}
