package dev.tidemark.worker.store;

import dev.tidemark.core.codec.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over entries in ascending order of key and then descending order of timestamp. The current entry refers to
 * buffers that the next move overwrites, so iteration allocates nothing. Not thread-safe.
 */
public abstract class Cursor {
    /** The value length that marks a deleted key. */
    static final int TOMBSTONE = -1;

    /** A frequently updated key has thousands of versions; past this many, a seek is cheaper than stepping over them. */
    static final int MAX_SEQUENTIAL_SKIPS = 8;

    static final byte[] NO_BYTES = new byte[0];

    byte[] key = NO_BYTES;
    int keyLength;
    long timestamp;
    byte[] value = NO_BYTES;
    int valueOffset;
    int valueLength;

    /** Moves to the first entry at or after the given key and timestamp, and returns false if there is none. */
    abstract boolean seek(byte[] targetKey, int targetLength, long targetTimestamp);

    /** Moves to the first entry whose key is at least {@code lowerKey}, and returns false if there is none. */
    public final boolean seek(byte[] lowerKey) {
        return seek(lowerKey, lowerKey.length, Long.MAX_VALUE);
    }

    /** Moves to the next entry. It may be called only while the previous move returned true. */
    public abstract boolean next();

    /** Moves to the newest version of the next key. */
    boolean nextKey() {
        byte[] skippedKey = copyKey();
        for (int skipCount = 0; skipCount < MAX_SEQUENTIAL_SKIPS; skipCount++) {
            if (!next()) {
                return false;
            }
            if (compareKey(skippedKey) != 0) {
                return true;
            }
        }
        return seek(skippedKey, skippedKey.length, -1);
    }

    /** Moves to the version of {@code targetKey} that is visible at {@code targetTimestamp}, and returns whether it exists. */
    final boolean seekVersion(byte[] targetKey, long targetTimestamp) {
        return seek(targetKey, targetKey.length, targetTimestamp) && compareKey(targetKey) == 0;
    }

    public final byte[] copyKey() {
        return copyKeySuffix(keyLength);
    }

    public final byte[] copyKeySuffix(int length) {
        return Arrays.copyOfRange(key, keyLength - length, keyLength);
    }

    public final int getKeyLength() {
        return keyLength;
    }

    public final int compareKey(byte[] other) {
        return Keys.compare(key, keyLength, other, other.length);
    }

    public final long getTimestamp() {
        return timestamp;
    }

    public final boolean isTombstone() {
        return valueLength == TOMBSTONE;
    }

    /** Returns the value, or null for a tombstone. */
    public final byte @Nullable [] copyValue() {
        return isTombstone() ? null : Arrays.copyOfRange(value, valueOffset, valueOffset + valueLength);
    }

    /** Returns a reader of the value, which must not be a tombstone. It is valid until the next move. */
    public final ByteReader readValue() {
        return new ByteReader(value, valueOffset, valueLength);
    }

    final int compareEntry(byte[] targetKey, int targetLength, long targetTimestamp) {
        int comparison = Keys.compare(key, keyLength, targetKey, targetLength);
        return comparison != 0 ? comparison : Long.compare(targetTimestamp, timestamp);
    }

    final void setEntry(Cursor source) {
        key = source.key;
        keyLength = source.keyLength;
        timestamp = source.timestamp;
        value = source.value;
        valueOffset = source.valueOffset;
        valueLength = source.valueLength;
    }

    final void setKey(KeyBuffer buffer) {
        key = buffer.array;
        keyLength = buffer.length;
    }

    final void setValue(byte @Nullable [] newValue) {
        value = newValue == null ? NO_BYTES : newValue;
        valueOffset = 0;
        valueLength = newValue == null ? TOMBSTONE : newValue.length;
    }
}
