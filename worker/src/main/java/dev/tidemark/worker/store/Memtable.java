package dev.tidemark.worker.store;

import dev.tidemark.core.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The recent versions of a keyspace: an insert-only skip list in two primitive arrays, so that the garbage collector has
 * no pointers to trace. One thread writes, and any thread reads without locks.
 */
public final class Memtable implements Layer {
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int MAX_HEIGHT = 12;
    /** One node in 64 is linked at this level. */
    private static final int EARLIER_KEY_LEVEL = 3;

    // A node is an index into the array of words; these are the offsets of its fields.
    private static final int KEY_PREFIX = 0;
    private static final int TIMESTAMP = 1;
    /** The offset of the key in the data array in the high half, and its length in the low half. The value follows it. */
    private static final int KEY_LOCATION = 2;

    private static final int VALUE_LENGTH = 3;
    private static final int LINKS = 4;
    /** The head node. No link leads to it, so it also marks the end of a level. */
    private static final int HEAD = 0;

    private final ByteWriter dataWriter = new ByteWriter(0);
    private final int[] predecessors = new int[MAX_HEIGHT];
    private final int[] lastNodes = new int[MAX_HEIGHT];
    // Both arrays are replaced by larger copies. An older copy holds all that was written before a reader loaded it.
    private volatile long[] words = new long[LINKS + MAX_HEIGHT];
    private volatile byte[] data = Cursor.NO_BYTES;
    private int wordCount = LINKS + MAX_HEIGHT;
    private volatile int height = 1;
    private volatile int entryCount;
    private volatile long minTimestamp = Long.MAX_VALUE;
    private volatile long maxTimestamp;

    /** Adds a version of {@code key}; a null {@code value} is a tombstone. It precedes versions with equal timestamps. */
    public void put(byte[] key, long timestamp, byte @Nullable [] value) {
        long prefix = Keys.getPrefix(key, key.length);
        boolean isLast = entryCount == 0 || compareNode(words, lastNodes[0], prefix, key, key.length, timestamp) < 0;
        if (isLast) {
            System.arraycopy(lastNodes, 0, predecessors, 0, MAX_HEIGHT);
        } else {
            findNode(words, key, key.length, timestamp, predecessors);
        }
        int randomBits = ThreadLocalRandom.current().nextInt();
        int nodeHeight = Math.min(MAX_HEIGHT, 1 + Integer.numberOfTrailingZeros(randomBits) / 2);
        int node = allocateNode(nodeHeight, prefix, key, timestamp, value);
        linkNode(node, nodeHeight);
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
        return (long) words.length * Long.BYTES + data.length;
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
    public Cursor openCursor() {
        return new NodeCursor();
    }

    @Override
    public Cursor openCursorForKey(byte[] key, long keyHash, @Nullable Cursor previousCursor) {
        return previousCursor != null ? previousCursor : openCursor();
    }

    /** Returns a key some dozens of entries before {@code upperKey}, or null if few entries precede that key. */
    byte @Nullable [] findEarlierKey(byte[] upperKey) {
        NodeCursor cursor = new NodeCursor();
        int[] path = new int[MAX_HEIGHT];
        findNode(cursor.array, upperKey, upperKey.length, Long.MAX_VALUE, path);
        cursor.node = path[EARLIER_KEY_LEVEL];
        return cursor.loadEntry() ? cursor.copyKey() : null;
    }

    private int allocateNode(int nodeHeight, long prefix, byte[] key, long timestamp, byte @Nullable [] value) {
        long keyOffset = dataWriter.getLength();
        dataWriter.writeRaw(key, 0, key.length);
        if (value != null) {
            dataWriter.writeRaw(value, 0, value.length);
        }
        if (data != dataWriter.getArray()) {
            data = dataWriter.getArray();
        }
        int node = wordCount;
        wordCount += LINKS + nodeHeight;
        if (wordCount > words.length) {
            words = Arrays.copyOf(words, 2 * words.length);
        }
        long[] array = words;
        array[node + KEY_PREFIX] = prefix;
        array[node + TIMESTAMP] = timestamp;
        array[node + KEY_LOCATION] = keyOffset << Integer.SIZE | key.length;
        array[node + VALUE_LENGTH] = value == null ? Cursor.TOMBSTONE : value.length;
        return node;
    }

    private void linkNode(int node, int nodeHeight) {
        long[] array = words;
        for (int level = 0; level < nodeHeight; level++) {
            int link = predecessors[level] + LINKS + level;
            array[node + LINKS + level] = array[link];
            if (array[link] == HEAD) {
                lastNodes[level] = node;
            }
            WORDS.setRelease(array, link, (long) node);
        }
        if (nodeHeight > height) {
            height = nodeHeight;
        }
    }

    /** Returns the first node at or after the target, and stores its predecessor at each level in {@code path}. */
    private int findNode(long[] array, byte[] key, int keyLength, long timestamp, int @Nullable [] path) {
        long prefix = Keys.getPrefix(key, keyLength);
        int node = HEAD;
        int successor = HEAD;
        for (int level = height - 1; level >= 0; level--) {
            successor = getSuccessor(array, node, level);
            while (successor != HEAD && compareNode(array, successor, prefix, key, keyLength, timestamp) < 0) {
                node = successor;
                successor = getSuccessor(array, node, level);
            }
            if (path != null) {
                path[level] = node;
            }
        }
        return successor;
    }

    private int compareNode(long[] array, int node, long prefix, byte[] key, int keyLength, long timestamp) {
        int comparison = Long.compareUnsigned(array[node + KEY_PREFIX], prefix);
        if (comparison != 0) {
            return comparison;
        }
        long location = array[node + KEY_LOCATION];
        int offset = (int) (location >>> Integer.SIZE);
        int length = (int) location;
        comparison = length <= Long.BYTES || keyLength <= Long.BYTES
                ? length - keyLength
                : Arrays.compareUnsigned(data, offset + Long.BYTES, offset + length, key, Long.BYTES, keyLength);
        return comparison != 0 ? comparison : Long.compare(timestamp, array[node + TIMESTAMP]);
    }

    private static int getSuccessor(long[] array, int node, int level) {
        return (int) (long) WORDS.getAcquire(array, node + LINKS + level);
    }

    private final class NodeCursor extends Cursor {
        private long[] array = words;
        private int node;

        @Override
        boolean seek(byte[] targetKey, int targetLength, long targetTimestamp) {
            array = words;
            node = findNode(array, targetKey, targetLength, targetTimestamp, null);
            return loadEntry();
        }

        @Override
        public boolean next() {
            node = getSuccessor(array, node, 0);
            return loadEntry();
        }

        private boolean loadEntry() {
            if (node == HEAD) {
                return false;
            }
            long location = array[node + KEY_LOCATION];
            int offset = (int) (location >>> Integer.SIZE);
            keyLength = (int) location;
            key = Keys.ensureCapacity(key, keyLength);
            value = data;
            System.arraycopy(value, offset, key, 0, keyLength);
            timestamp = array[node + TIMESTAMP];
            valueOffset = offset + keyLength;
            valueLength = (int) array[node + VALUE_LENGTH];
            return true;
        }
    }
}
