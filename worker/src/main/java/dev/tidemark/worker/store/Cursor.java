package dev.tidemark.worker.store;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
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

    /** The part of a key that {@link #releaseKey} keeps at least. */
    static final int RETAINED_KEY_BYTES = 16 << 10;

    static final byte[] NO_BYTES = new byte[0];

    byte[] key = NO_BYTES;
    int keyLength;
    long timestamp;
    byte[] value = NO_BYTES;
    int valueOffset;
    int valueLength;

    /** If present, it holds the value in place of {@link #value}. A large value stays in its file until it is needed. */
    @Nullable
    LargeBlock mappedBlock;

    /** Moves to the first entry at or after the given key and timestamp, and returns false if there is none. */
    abstract boolean seek(byte[] targetKey, int targetLength, long targetTimestamp);

    /** Moves to the first entry whose key is at least {@code lowerKey}, and returns false if there is none. */
    public final boolean seek(byte[] lowerKey) {
        return seek(lowerKey, lowerKey.length, Long.MAX_VALUE);
    }

    /** Moves to the next entry. It may be called only while the previous move returned true. */
    public abstract boolean next();

    /** May free all but the start of a large key. No other method may be called before {@link #restoreKey}. */
    void releaseKey() {}

    void restoreKey() {}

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

    /** Returns the primary key that the current entry of an index refers to. Its value is the length of that suffix. */
    public final byte[] copyIndexedKey() {
        return copyKeySuffix((int) readValue().readUnsigned());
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
        if (isTombstone()) {
            return null;
        }
        return mappedBlock == null
                ? Arrays.copyOfRange(value, valueOffset, valueOffset + valueLength)
                : copyMappedValue(mappedBlock);
    }

    /** Returns the length of the value, which is negative for a tombstone. */
    public final int getValueLength() {
        return valueLength;
    }

    final void writeValue(ByteWriter writer) {
        if (mappedBlock == null) {
            writer.writeRaw(value, valueOffset, valueLength);
        } else {
            writer.writeRaw(copyMappedValue(mappedBlock), 0, valueLength);
        }
    }

    /** Returns a reader of the value, which must not be a tombstone. It is valid until the next move. */
    public final ByteReader readValue() {
        return mappedBlock == null
                ? new ByteReader(value, valueOffset, valueLength)
                : new ByteReader(copyMappedValue(mappedBlock));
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
        mappedBlock = source.mappedBlock;
    }

    final void setKey(KeyBuffer buffer) {
        key = buffer.array;
        keyLength = buffer.length;
    }

    final void setValue(byte @Nullable [] newValue) {
        value = newValue == null ? NO_BYTES : newValue;
        valueOffset = 0;
        valueLength = newValue == null ? TOMBSTONE : newValue.length;
        mappedBlock = null;
    }

    private byte[] copyMappedValue(LargeBlock block) {
        byte[] copy = new byte[valueLength];
        block.copyBytes(valueOffset, copy, 0, valueLength);
        return copy;
    }
}
