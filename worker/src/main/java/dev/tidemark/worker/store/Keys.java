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
        int commonLength = Math.min(leftLength, rightLength);
        if (commonLength > 2 * Long.BYTES) {
            return Arrays.compareUnsigned(left, 0, leftLength, right, 0, rightLength);
        }
        // Most keys are a few bytes long, and the vectorized comparison does not recover its setup cost on them.
        for (int index = 0; index < commonLength; index++) {
            if (left[index] != right[index]) {
                return Byte.compareUnsigned(left[index], right[index]);
            }
        }
        return leftLength - rightLength;
    }

    /** Returns {@code buffer}, or a copy of it that holds at least {@code length} bytes. */
    static byte[] ensureCapacity(byte[] buffer, int length) {
        return length <= buffer.length ? buffer : Arrays.copyOf(buffer, Math.max(length, 2 * buffer.length));
    }
}
