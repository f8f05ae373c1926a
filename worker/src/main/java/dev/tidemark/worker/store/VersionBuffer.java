package dev.tidemark.worker.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The versions of a {@link Memtable}, in the order of their arrival. A version is the chunk and the offset of a record that holds its key
 * and its value, so reading one misses the processor's caches once. Records are never copied, which would stall the apply thread for milliseconds.
 * Keys are numbered in the order of their first version.
 * One thread writes, and any thread reads without locks.
 */
final class VersionBuffer {
    /** Ends a chain of versions. No record has this address. */
    static final int NONE = 0;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final VarHandle VERSIONS = MethodHandles.arrayElementVarHandle(int[].class);
    /** The mean number of versions that the link to a distant version passes. */
    private static final int VERSION_SKIP_DISTANCE = 32;

    // The offsets of the fields of a record. The value follows the key.
    private static final int TIMESTAMP = 0;
    private static final int PREVIOUS_VERSION = 8;
    private static final int DISTANT_VERSION = 12;
    private static final int KEY_INDEX = 16;
    private static final int KEY_LENGTH = 20;
    private static final int VALUE_LENGTH = 24;
    private static final int PREVIOUS_INSERTION = 28;
    private static final int KEY = 32;

    private static final int OFFSET_BITS = 17;
    private static final int MIN_CHUNK_BYTES = 256;

    /** Only a chunk with a single record is larger. */
    private static final int MAX_CHUNK_BYTES = 1 << OFFSET_BITS;

    // Both arrays are replaced by larger copies. An older copy holds all that was written before a reader loaded it.
    // The first chunk is empty.
    private volatile byte[][] chunks = {Cursor.NO_BYTES};
    private volatile int[] newestVersions = new int[1];

    private int chunkIndex;
    private int chunkOffset;
    private long chunkBytes;
    private int byteCount;
    private int keyCount;

    /** The newest version that is no tombstone. Each such version links to the previous one, whatever its key. */
    private final AtomicInteger lastInsertion = new AtomicInteger(NONE);

    /** Adds the version that follows {@code previous}, which is {@link #NONE} for a new key. {@code valueLength} may be {@link Cursor#TOMBSTONE}. */
    int appendVersion(byte[] key, int keyLength, long timestamp, byte[] value, int valueLength, int previous) {
        int version = allocateRecord(KEY + keyLength + Math.max(0, valueLength));
        byte[] array = getChunk(version);
        int offset = getOffset(version);
        int keyIndex = previous == NONE ? allocateKeyIndex() : getKeyIndex(previous);
        boolean startsSkip = previous == NONE || ThreadLocalRandom.current().nextInt(VERSION_SKIP_DISTANCE) == 0;
        LONGS.set(array, offset + TIMESTAMP, timestamp);
        INTS.set(array, offset + PREVIOUS_VERSION, previous);
        INTS.set(array, offset + DISTANT_VERSION, startsSkip ? previous : getField(previous, DISTANT_VERSION));
        INTS.set(array, offset + KEY_INDEX, keyIndex);
        INTS.set(array, offset + KEY_LENGTH, keyLength);
        INTS.set(array, offset + VALUE_LENGTH, valueLength);
        System.arraycopy(key, 0, array, offset + KEY, keyLength);
        if (valueLength != Cursor.TOMBSTONE) {
            System.arraycopy(value, 0, array, offset + KEY + keyLength, valueLength);
            INTS.set(array, offset + PREVIOUS_INSERTION, lastInsertion.getPlain());
            lastInsertion.setRelease(version);
        }
        VERSIONS.setRelease(newestVersions, keyIndex, version);
        return version;
    }

    /** Returns the newest version of the key with {@code keyIndex}, or {@link #NONE} if there are fewer keys. */
    int getNewestVersion(int keyIndex) {
        int[] array = newestVersions;
        return keyIndex < array.length ? (int) VERSIONS.getAcquire(array, keyIndex) : NONE;
    }

    int getLastInsertion() {
        return lastInsertion.getAcquire();
    }

    int getPreviousInsertion(int version) {
        return getField(version, PREVIOUS_INSERTION);
    }

    int getKeyLength(int version) {
        return getField(version, KEY_LENGTH);
    }

    int getKeyIndex(int version) {
        return getField(version, KEY_INDEX);
    }

    int getPreviousVersion(int version) {
        return getField(version, PREVIOUS_VERSION);
    }

    /** Returns the newest version at or before {@code timestamp} in the chain that starts at {@code newest}, or {@link #NONE}. */
    int findVisibleVersion(int newest, long timestamp) {
        int version = newest;
        while (version != NONE && getTimestamp(version) > timestamp) {
            int distant = getField(version, DISTANT_VERSION);
            boolean skips = distant != NONE && getTimestamp(distant) > timestamp;
            version = skips ? distant : getField(version, PREVIOUS_VERSION);
        }
        return version;
    }

    /** Loads the start of the record of {@code version}, which may span two cache lines. */
    int prefetchVersion(int version) {
        byte[] array = getChunk(version);
        int offset = getOffset(version);
        return array[offset] + array[Math.min(offset + KEY + Long.BYTES, array.length - 1)];
    }

    long getKeyPrefix(int version) {
        return Keys.getPrefix(getChunk(version), getOffset(version) + KEY, getField(version, KEY_LENGTH));
    }

    int compareKey(int version, byte[] key, int keyLength) {
        return compareKey(version, key, 0, keyLength);
    }

    int compareKeys(int leftVersion, int rightVersion) {
        return compareKey(
                leftVersion, getChunk(rightVersion), getOffset(rightVersion) + KEY, getField(rightVersion, KEY_LENGTH));
    }

    /** Makes {@code version} the current entry of {@code cursor}. */
    void loadVersion(int version, Cursor cursor) {
        byte[] array = getChunk(version);
        int offset = getOffset(version);
        int keyLength = (int) INTS.get(array, offset + KEY_LENGTH);
        cursor.key = Keys.ensureCapacity(cursor.key, keyLength);
        System.arraycopy(array, offset + KEY, cursor.key, 0, keyLength);
        cursor.keyLength = keyLength;
        loadValue(version, cursor);
    }

    /** Like {@link #loadVersion}, but leaves the key of {@code cursor} as it is. */
    void loadValue(int version, Cursor cursor) {
        byte[] array = getChunk(version);
        int offset = getOffset(version);
        cursor.timestamp = (long) LONGS.get(array, offset + TIMESTAMP);
        cursor.value = array;
        cursor.valueOffset = offset + KEY + (int) INTS.get(array, offset + KEY_LENGTH);
        cursor.valueLength = (int) INTS.get(array, offset + VALUE_LENGTH);
    }

    /** Returns the bytes in use. For threads other than the writer it is an estimate, as is {@link #getKeyCount}. */
    int getByteCount() {
        return byteCount;
    }

    long getHeapBytes() {
        return chunkBytes + (long) newestVersions.length * Integer.BYTES;
    }

    int getKeyCount() {
        return keyCount;
    }

    private int compareKey(int version, byte[] key, int keyOffset, int keyLength) {
        byte[] array = getChunk(version);
        int offset = getOffset(version);
        return Keys.compare(array, offset + KEY, (int) INTS.get(array, offset + KEY_LENGTH), key, keyOffset, keyLength);
    }

    private int allocateRecord(int length) {
        if (length > chunks[chunkIndex].length - chunkOffset) {
            byte[] chunk = new byte[Math.max(length, Math.clamp(chunkBytes, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES))];
            if (++chunkIndex == chunks.length) {
                chunks = Arrays.copyOf(chunks, 2 * chunkIndex);
            }
            // Readers learn of a version only after it is complete, which also publishes its chunk.
            chunks[chunkIndex] = chunk;
            chunkOffset = 0;
            chunkBytes += chunk.length;
        }
        int version = Math.multiplyExact(chunkIndex, MAX_CHUNK_BYTES) + chunkOffset;
        chunkOffset += length;
        byteCount = Math.addExact(byteCount, length);
        return version;
    }

    private int allocateKeyIndex() {
        if (keyCount == newestVersions.length) {
            newestVersions = Arrays.copyOf(newestVersions, 2 * keyCount);
        }
        return keyCount++;
    }

    private byte[] getChunk(int version) {
        return chunks[version >>> OFFSET_BITS];
    }

    private static int getOffset(int version) {
        return version & (MAX_CHUNK_BYTES - 1);
    }

    private int getField(int version, int field) {
        return (int) INTS.get(getChunk(version), getOffset(version) + field);
    }

    private long getTimestamp(int version) {
        return (long) LONGS.get(getChunk(version), getOffset(version) + TIMESTAMP);
    }
}
