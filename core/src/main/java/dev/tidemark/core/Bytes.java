package dev.tidemark.core;

import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** An immutable byte string, ordered as unsigned bytes. Represents encoded keys and {@code bytea} values. */
public final class Bytes implements Comparable<Bytes> {
    public static final Bytes EMPTY = new Bytes(new byte[0]);

    private final byte[] array;
    private int hash;

    private Bytes(byte[] array) {
        this.array = array;
    }

    /** Takes ownership of {@code array}, which the caller must not modify afterwards. */
    public static Bytes wrap(byte[] array) {
        return new Bytes(array);
    }

    /** Returns the {@link #hashCode} of {@code length} bytes of {@code array}. */
    public static int computeHash(byte[] array, int offset, int length) {
        return Hashing.murmur3_32_fixed().hashBytes(array, offset, length).asInt();
    }

    /** Returns the backing array, which the caller must not modify. */
    public byte[] getArray() {
        return array;
    }

    public int getLength() {
        return array.length;
    }

    public boolean startsWith(Bytes prefix) {
        int length = prefix.array.length;
        return length <= array.length && Arrays.equals(array, 0, length, prefix.array, 0, length);
    }

    public Bytes append(byte suffix) {
        byte[] result = Arrays.copyOf(array, array.length + 1);
        result[array.length] = suffix;
        return new Bytes(result);
    }

    @Override
    public int compareTo(Bytes other) {
        return Arrays.compareUnsigned(array, other.array);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Bytes bytes && Arrays.equals(array, bytes.array);
    }

    /** Returns the 32-bit Murmur3 hash. It assigns keys to partitions, so it is part of the stored format. */
    @Override
    public int hashCode() {
        int result = hash;
        if (result == 0) {
            result = computeHash(array, 0, array.length);
            hash = result;
        }
        return result;
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(array);
    }
}
