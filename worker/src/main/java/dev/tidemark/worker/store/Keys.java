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
    private static final HashFunction HASH_FUNCTION = Hashing.farmHashFingerprint64();

    private Keys() {}

    /** Returns the first 8 bytes, padded with zeros. Keys with different prefixes have the unsigned order of these. */
    static long getPrefix(byte[] array, int offset, int length) {
        if (length >= Long.BYTES) {
            return (long) LONGS.get(array, offset);
        }
        long prefix = 0;
        for (int index = 0; index < length; index++) {
            prefix |= (array[offset + index] & 0xFFL) << (Long.SIZE - Byte.SIZE * (index + 1));
        }
        return prefix;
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
     * cost of {@link Arrays#mismatch}, so it compares words where the arrays are long enough, and ignores the excess bytes.
     */
    static int findMismatch(byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
        int lastWordIndex = Math.min(left.length - leftOffset, right.length - rightOffset) - Long.BYTES;
        int index = 0;
        for (; index < length && index <= lastWordIndex; index += Long.BYTES) {
            long difference = (long) LONGS.get(left, leftOffset + index) ^ (long) LONGS.get(right, rightOffset + index);
            if (difference != 0) {
                return Math.min(length, index + Long.numberOfLeadingZeros(difference) / Byte.SIZE);
            }
        }
        while (index < length && left[leftOffset + index] == right[rightOffset + index]) {
            index++;
        }
        return Math.min(length, index);
    }

    /** Returns {@code buffer}, or a copy of it that holds at least {@code length} bytes. */
    static byte[] ensureCapacity(byte[] buffer, int length) {
        return length <= buffer.length
                ? buffer
                : Arrays.copyOf(buffer, Math.max(length + Long.BYTES, 2 * buffer.length));
    }
}
