package dev.tidemark.worker.store;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Operations on keys that are held in the first bytes of a reusable array. */
final class Keys {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final HashFunction HASH_FUNCTION = Hashing.farmHashFingerprint64();

    private Keys() {}

    /** Returns the first 8 bytes, padded with zeros. Keys with different prefixes have the unsigned order of these. */
    static long getPrefix(byte[] array, int offset, int length) {
        return length >= Long.BYTES
                ? (long) LONGS.get(array, offset)
                : readShortKey(array, offset, length) & ~(-1L >>> (Byte.SIZE * length));
    }

    /** Returns the hash for Bloom filters, which is part of the stored format. */
    static long getHash(byte[] key, int length) {
        return HASH_FUNCTION.hashBytes(key, 0, length).asLong();
    }

    static int compare(byte[] left, int leftLength, byte[] right, int rightLength) {
        return compare(left, 0, leftLength, right, 0, rightLength);
    }

    static int compare(byte[] left, int leftOffset, int leftLength, byte[] right, int rightOffset, int rightLength) {
        int commonLength = Math.min(leftLength, rightLength);
        int index = findMismatch(left, leftOffset, right, rightOffset, commonLength);
        return index == commonLength
                ? leftLength - rightLength
                : Byte.compareUnsigned(left[leftOffset + index], right[rightOffset + index]);
    }

    /**
     * Returns the number of leading bytes that are equal, up to {@code length}. Most keys are too short to recover the setup
     * cost of {@link Arrays#mismatch}, so it compares words. The last one overlaps its predecessor, or has excess bytes that it ignores.
     */
    static int findMismatch(byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
        if (length < Long.BYTES) {
            long difference = readShortKey(left, leftOffset, length) ^ readShortKey(right, rightOffset, length);
            return Math.min(length, Long.numberOfLeadingZeros(difference) / Byte.SIZE);
        }
        int lastIndex = length - Long.BYTES;
        for (int index = 0; ; index = Math.min(index + Long.BYTES, lastIndex)) {
            long difference = (long) LONGS.get(left, leftOffset + index) ^ (long) LONGS.get(right, rightOffset + index);
            if (difference != 0 || index == lastIndex) {
                return index + Long.numberOfLeadingZeros(difference) / Byte.SIZE;
            }
        }
    }

    /** Returns a word that starts with {@code length} bytes, which are fewer than 8. Its other bytes are arbitrary. */
    private static long readShortKey(byte[] array, int offset, int length) {
        return array.length - offset >= Long.BYTES
                ? (long) LONGS.get(array, offset)
                : readLastBytes(array, offset, length);
    }

    private static long readLastBytes(byte[] array, int offset, int length) {
        if (length >= Integer.BYTES) {
            long last = Integer.toUnsignedLong((int) INTS.get(array, offset + length - Integer.BYTES));
            return (long) (int) INTS.get(array, offset) << Integer.SIZE | last << (Long.SIZE - Byte.SIZE * length);
        }
        long word = 0;
        for (int index = 0; index < length; index++) {
            word |= (array[offset + index] & 0xFFL) << (Long.SIZE - Byte.SIZE * (index + 1));
        }
        return word;
    }

    /** Returns {@code buffer}, or a copy of it that holds at least {@code length} bytes. */
    static byte[] ensureCapacity(byte[] buffer, int length) {
        return length <= buffer.length
                ? buffer
                : Arrays.copyOf(buffer, Math.max(length + Long.BYTES, 2 * buffer.length));
    }
}
