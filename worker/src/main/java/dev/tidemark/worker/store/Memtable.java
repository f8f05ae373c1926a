package dev.tidemark.worker.store;

import dev.tidemark.core.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The recent versions of a keyspace: an insert-only skip list of keys, each with a chain of versions, newest first. It
 * lives in primitive arrays, so the garbage collector has no pointers to trace. One thread writes, and any thread reads
 * without locks.
 *
 * <p>A search of the skip list misses the processor's caches a dozen times, so whole keys are found through a hash table
 * and ascending keys are appended without a search.
 */
public final class Memtable implements Layer {
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int MAX_HEIGHT = 12;
    /** One key in 64 is linked at this level. */
    private static final int EARLIER_KEY_LEVEL = 3;
    /** The mean number of versions that a skip link passes. */
    private static final int VERSION_SKIP_DISTANCE = 32;

    // A node or a version is an index into the array of words. A location is an offset and a length in the data array.
    private static final int KEY_PREFIX = 0;
    private static final int KEY_LOCATION = 1;
    private static final int NEWEST_VERSION = 2;
    private static final int LINKS = 3;

    private static final int TIMESTAMP = 0;
    private static final int VALUE_LOCATION = 1;
    /** A version some way back in the high half, and the previous version in the low half. */
    private static final int OLDER_VERSIONS = 2;

    private static final int VERSION_WORDS = 3;

    /** The head node. No link leads to it, so it also marks the end of a level or of a chain of versions. */
    private static final int NONE = 0;

    private final ByteWriter dataWriter = new ByteWriter(0);
    private final int[] predecessors = new int[MAX_HEIGHT];
    private final int[] lastNodes = new int[MAX_HEIGHT];
    private final @Nullable NodeHashTable hashTable;
    // Both arrays are replaced by larger copies. An older copy holds all that was written before a reader loaded it.
    private volatile long[] words = new long[LINKS + MAX_HEIGHT];
    private volatile byte[] data = Cursor.NO_BYTES;
    private int wordCount = LINKS + MAX_HEIGHT;
    private volatile int height = 1;
    private volatile int entryCount;
    private volatile long minTimestamp = Long.MAX_VALUE;
    private volatile long maxTimestamp;

    Memtable(boolean hasHashTable) {
        hashTable = hasHashTable ? new NodeHashTable() : null;
    }

    /** Adds the newest version of {@code key}; a null {@code value} is a tombstone. */
    void put(byte[] key, long timestamp, byte @Nullable [] value) {
        long keyHash = hashTable == null ? 0 : Keys.getHash(key, key.length);
        long prefix = Keys.getPrefix(key, 0, key.length);
        int node = NONE;
        if (entryCount == 0 || compareNode(words, lastNodes[0], prefix, key, key.length) < 0) {
            System.arraycopy(lastNodes, 0, predecessors, 0, MAX_HEIGHT);
        } else {
            node = hashTable == null ? NONE : findHashedNode(hashTable, key, keyHash);
            node = node == NONE ? findEqualNode(key, predecessors) : node;
        }
        if (node == NONE) {
            insertNode(key, keyHash, timestamp, value);
        } else {
            int version = addVersion((int) words[node + NEWEST_VERSION], timestamp, value);
            WORDS.setRelease(words, node + NEWEST_VERSION, (long) version);
        }
        if (timestamp < minTimestamp) {
            minTimestamp = timestamp;
        }
        if (timestamp > maxTimestamp) {
            maxTimestamp = timestamp;
        }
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
        return (long) words.length * Long.BYTES + data.length + (hashTable == null ? 0 : hashTable.getByteCount());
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
        return new NodeCursor();
    }

    @Override
    public @Nullable Cursor findVersion(byte[] key, long keyHash, long timestamp, @Nullable Cursor previousCursor) {
        int node = hashTable == null ? findEqualNode(key, null) : findHashedNode(hashTable, key, keyHash);
        if (node == NONE) {
            return null;
        }
        NodeCursor cursor = previousCursor instanceof NodeCursor reusable ? reusable : new NodeCursor();
        cursor.array = words;
        return cursor.moveToNode(node) && cursor.moveToVersion(timestamp) ? cursor : null;
    }

    /** Returns a key some dozens of keys before {@code upperKey}, or null if few keys precede it. */
    byte @Nullable [] findEarlierKey(byte[] upperKey) {
        NodeCursor cursor = new NodeCursor();
        int[] path = new int[MAX_HEIGHT];
        findNode(cursor.array, upperKey, upperKey.length, path);
        return cursor.moveToNode(path[EARLIER_KEY_LEVEL]) ? cursor.copyKey() : null;
    }

    private void insertNode(byte[] key, long keyHash, long timestamp, byte @Nullable [] value) {
        int randomBits = ThreadLocalRandom.current().nextInt();
        int nodeHeight = Math.min(MAX_HEIGHT, 1 + Integer.numberOfTrailingZeros(randomBits) / 2);
        long keyLocation = appendData(key);
        int node = allocateWords(LINKS + nodeHeight);
        int version = addVersion(NONE, timestamp, value);
        long[] array = words;
        array[node + KEY_PREFIX] = Keys.getPrefix(key, 0, key.length);
        array[node + KEY_LOCATION] = keyLocation;
        array[node + NEWEST_VERSION] = version;
        for (int level = 0; level < nodeHeight; level++) {
            int link = predecessors[level] + LINKS + level;
            array[node + LINKS + level] = array[link];
            if (array[link] == NONE) {
                lastNodes[level] = node;
            }
            WORDS.setRelease(array, link, (long) node);
        }
        if (nodeHeight > height) {
            height = nodeHeight;
        }
        if (hashTable != null) {
            hashTable.add(keyHash, node);
        }
    }

    private int addVersion(int previous, long timestamp, byte @Nullable [] value) {
        long valueLocation = value == null ? pack(0, Cursor.TOMBSTONE) : appendData(value);
        int version = allocateWords(VERSION_WORDS);
        long[] array = words;
        boolean startsSkip = previous == NONE || ThreadLocalRandom.current().nextInt(VERSION_SKIP_DISTANCE) == 0;
        array[version + TIMESTAMP] = timestamp;
        array[version + VALUE_LOCATION] = valueLocation;
        array[version + OLDER_VERSIONS] =
                pack(startsSkip ? previous : getHigh(array[previous + OLDER_VERSIONS]), previous);
        return version;
    }

    private long appendData(byte[] bytes) {
        long location = pack(dataWriter.getLength(), bytes.length);
        dataWriter.writeRaw(bytes, 0, bytes.length);
        if (data != dataWriter.getArray()) {
            data = dataWriter.getArray();
        }
        return location;
    }

    private int allocateWords(int count) {
        int start = wordCount;
        wordCount += count;
        if (wordCount > words.length) {
            words = Arrays.copyOf(words, 2 * words.length);
        }
        return start;
    }

    private int findHashedNode(NodeHashTable table, byte[] key, long keyHash) {
        return table.find(keyHash, node -> holdsKey(words, node, key, key.length));
    }

    private int findEqualNode(byte[] key, int @Nullable [] path) {
        long[] array = words;
        int node = findNode(array, key, key.length, path);
        return node != NONE && holdsKey(array, node, key, key.length) ? node : NONE;
    }

    /** Returns the first node at or after {@code key}, and stores its predecessor at each level in {@code path}. */
    private int findNode(long[] array, byte[] key, int keyLength, int @Nullable [] path) {
        long prefix = Keys.getPrefix(key, 0, keyLength);
        int node = NONE;
        int successor = NONE;
        for (int level = height - 1; level >= 0; level--) {
            successor = readLink(array, node + LINKS + level);
            while (successor != NONE && compareNode(array, successor, prefix, key, keyLength) < 0) {
                node = successor;
                successor = readLink(array, node + LINKS + level);
            }
            if (path != null) {
                path[level] = node;
            }
        }
        return successor;
    }

    private boolean holdsKey(long[] array, int node, byte[] key, int keyLength) {
        return compareNode(array, node, Keys.getPrefix(key, 0, keyLength), key, keyLength) == 0;
    }

    private int compareNode(long[] array, int node, long prefix, byte[] key, int keyLength) {
        int comparison = Long.compareUnsigned(array[node + KEY_PREFIX], prefix);
        if (comparison != 0) {
            return comparison;
        }
        int offset = getHigh(array[node + KEY_LOCATION]);
        int length = (int) array[node + KEY_LOCATION];
        return length <= Long.BYTES || keyLength <= Long.BYTES
                ? length - keyLength
                : Arrays.compareUnsigned(data, offset + Long.BYTES, offset + length, key, Long.BYTES, keyLength);
    }

    private static int readLink(long[] array, int index) {
        return (int) (long) WORDS.getAcquire(array, index);
    }

    private static long pack(int high, int low) {
        return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
    }

    private static int getHigh(long word) {
        return (int) (word >>> Integer.SIZE);
    }

    private final class NodeCursor extends Cursor {
        private long[] array = words;
        private int node;
        private int version;

        @Override
        boolean seek(byte[] targetKey, int targetLength, long targetTimestamp) {
            array = words;
            int found = findNode(array, targetKey, targetLength, null);
            return moveToNode(found)
                    && (!holdsKey(array, found, targetKey, targetLength)
                            || moveToVersion(targetTimestamp)
                            || nextKey());
        }

        @Override
        public boolean next() {
            return loadVersion((int) array[version + OLDER_VERSIONS]) || nextKey();
        }

        @Override
        boolean nextKey() {
            return moveToNode(readLink(array, node + LINKS));
        }

        private boolean moveToNode(int newNode) {
            if (newNode == NONE) {
                return false;
            }
            node = newNode;
            keyLength = (int) array[node + KEY_LOCATION];
            key = Keys.ensureCapacity(key, keyLength);
            System.arraycopy(data, getHigh(array[node + KEY_LOCATION]), key, 0, keyLength);
            return loadVersion(readLink(array, node + NEWEST_VERSION));
        }

        /** Moves back to the version of the current key that is visible at {@code targetTimestamp}, if there is one. */
        private boolean moveToVersion(long targetTimestamp) {
            int candidate = version;
            while (candidate != NONE && array[candidate + TIMESTAMP] > targetTimestamp) {
                long older = array[candidate + OLDER_VERSIONS];
                int distant = getHigh(older);
                candidate = distant != NONE && array[distant + TIMESTAMP] > targetTimestamp ? distant : (int) older;
            }
            return loadVersion(candidate);
        }

        private boolean loadVersion(int newVersion) {
            if (newVersion == NONE) {
                return false;
            }
            version = newVersion;
            timestamp = array[version + TIMESTAMP];
            value = data;
            valueOffset = getHigh(array[version + VALUE_LOCATION]);
            valueLength = (int) array[version + VALUE_LOCATION];
            return true;
        }
    }
}
