package dev.tidemark.worker.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The versions of a {@link Memtable}, in the order of their arrival. A version is the offset of a record that holds its key
 * and its value, so reading one misses the processor's caches once. Keys are numbered in the order of their first version.
 * One thread writes, and any thread reads without locks.
 */
final class VersionBuffer {
    /** Ends a chain of versions. No record starts at this offset. */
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

    private final int expectedByteCount;
    // Both arrays are replaced by larger copies. An older copy holds all that was written before a reader loaded it.
    private volatile byte[] records = Cursor.NO_BYTES;
    private volatile int[] newestVersions = new int[1];

    private int byteCount = NONE + 1;
    private int keyCount;

    /** The newest version that is no tombstone. Each such version links to the previous one, whatever its key. */
    private final AtomicInteger lastInsertion = new AtomicInteger(NONE);

    /** The first version allocates {@code expectedByteCount} bytes. */
    VersionBuffer(int expectedByteCount) {
        this.expectedByteCount = expectedByteCount;
    }

    /** Adds the version that follows {@code previous}, which is {@link #NONE} for a new key. A null value is a tombstone. */
    int appendVersion(byte[] key, long timestamp, byte @Nullable [] value, int previous) {
        int version = allocateRecord(KEY + key.length + (value == null ? 0 : value.length));
        byte[] array = records;
        int keyIndex = previous == NONE ? allocateKeyIndex() : getField(array, previous, KEY_INDEX);
        boolean startsSkip = previous == NONE || ThreadLocalRandom.current().nextInt(VERSION_SKIP_DISTANCE) == 0;
        LONGS.set(array, version + TIMESTAMP, timestamp);
        INTS.set(array, version + PREVIOUS_VERSION, previous);
        INTS.set(array, version + DISTANT_VERSION, startsSkip ? previous : getField(array, previous, DISTANT_VERSION));
        INTS.set(array, version + KEY_INDEX, keyIndex);
        INTS.set(array, version + KEY_LENGTH, key.length);
        INTS.set(array, version + VALUE_LENGTH, value == null ? Cursor.TOMBSTONE : value.length);
        System.arraycopy(key, 0, array, version + KEY, key.length);
        if (value != null) {
            System.arraycopy(value, 0, array, version + KEY + key.length, value.length);
            INTS.set(array, version + PREVIOUS_INSERTION, lastInsertion.getPlain());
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
        return getField(records, version, PREVIOUS_INSERTION);
    }

    int getKeyIndex(int version) {
        return getField(records, version, KEY_INDEX);
    }

    int getPreviousVersion(int version) {
        return getField(records, version, PREVIOUS_VERSION);
    }

    /** Returns the newest version at or before {@code timestamp} in the chain that starts at {@code newest}, or {@link #NONE}. */
    int findVisibleVersion(int newest, long timestamp) {
        byte[] array = records;
        int version = newest;
        while (version != NONE && getTimestamp(array, version) > timestamp) {
            int distant = getField(array, version, DISTANT_VERSION);
            boolean skips = distant != NONE && getTimestamp(array, distant) > timestamp;
            version = skips ? distant : getField(array, version, PREVIOUS_VERSION);
        }
        return version;
    }

    /** Loads the start of the record of {@code version}, which may span two cache lines. */
    int prefetchVersion(int version) {
        byte[] array = records;
        return array[version] + array[Math.min(version + KEY + Long.BYTES, array.length - 1)];
    }

    long getKeyPrefix(int version) {
        byte[] array = records;
        return Keys.getPrefix(array, version + KEY, getField(array, version, KEY_LENGTH));
    }

    int compareKey(int version, byte[] key, int keyLength) {
        byte[] array = records;
        return Keys.compare(array, version + KEY, getField(array, version, KEY_LENGTH), key, 0, keyLength);
    }

    int compareKeys(int leftVersion, int rightVersion) {
        byte[] array = records;
        return Keys.compare(
                array,
                leftVersion + KEY,
                getField(array, leftVersion, KEY_LENGTH),
                array,
                rightVersion + KEY,
                getField(array, rightVersion, KEY_LENGTH));
    }

    /** Makes {@code version} the current entry of {@code cursor}. */
    void loadVersion(int version, Cursor cursor) {
        byte[] array = records;
        int keyLength = getField(array, version, KEY_LENGTH);
        cursor.key = Keys.ensureCapacity(cursor.key, keyLength);
        System.arraycopy(array, version + KEY, cursor.key, 0, keyLength);
        cursor.keyLength = keyLength;
        cursor.timestamp = getTimestamp(array, version);
        cursor.value = array;
        cursor.valueOffset = version + KEY + keyLength;
        cursor.valueLength = getField(array, version, VALUE_LENGTH);
    }

    /** Returns the bytes in use. For threads other than the writer it is an estimate, as is {@link #getKeyCount}. */
    int getByteCount() {
        return byteCount;
    }

    long getHeapBytes() {
        return records.length + (long) newestVersions.length * Integer.BYTES;
    }

    int getKeyCount() {
        return keyCount;
    }

    private int allocateRecord(int length) {
        int offset = byteCount;
        byteCount = Math.addExact(offset, length);
        if (byteCount > records.length) {
            records = Arrays.copyOf(records, Math.max(byteCount, Math.max(expectedByteCount, 2 * records.length)));
        }
        return offset;
    }

    private int allocateKeyIndex() {
        if (keyCount == newestVersions.length) {
            newestVersions = Arrays.copyOf(newestVersions, 2 * keyCount);
        }
        return keyCount++;
    }

    private static int getField(byte[] array, int version, int field) {
        return (int) INTS.get(array, version + field);
    }

    private static long getTimestamp(byte[] array, int version) {
        return (long) LONGS.get(array, version + TIMESTAMP);
    }
}
