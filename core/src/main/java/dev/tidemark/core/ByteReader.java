package dev.tidemark.core;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** Reads what {@link ByteWriter} wrote. Truncated input throws {@link IndexOutOfBoundsException}. Not thread-safe. */
public final class ByteReader {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private static final long CONTINUATION_BITS = 0x8080808080808080L;

    private final byte[] array;
    private final int limit;
    private int position;

    public ByteReader(byte[] array) {
        this(array, 0, array.length);
    }

    public ByteReader(byte[] array, int offset, int length) {
        this.array = array;
        this.position = offset;
        this.limit = offset + length;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    public int getPosition() {
        return position;
    }

    /** Returns a view of the bytes that were read since {@link #getPosition} returned {@code startPosition}. */
    public ByteBuffer wrapBytesSince(int startPosition) {
        return ByteBuffer.wrap(array, startPosition, position - startPosition);
    }

    /** Returns the next byte as a value from 0 to 255. */
    public int readByte() {
        return array[skip(1)] & 0xFF;
    }

    public int readFixedInt() {
        return (int) INTS.get(array, skip(Integer.BYTES));
    }

    public long readFixedLong() {
        return (long) LONGS.get(array, skip(Long.BYTES));
    }

    public long readUnsigned() {
        if (position < limit && array[position] >= 0) {
            return array[position++];
        }
        if (position <= array.length - Long.BYTES) {
            // Ids and timestamps take up to 8 bytes, which this decodes at once: it joins groups of 7, 14 and 28 bits.
            long word = Long.reverseBytes((long) LONGS.get(array, position));
            long lastByteBits = ~word & CONTINUATION_BITS;
            if (lastByteBits != 0) {
                skip(Long.numberOfTrailingZeros(lastByteBits) / Byte.SIZE + 1);
                long bits = word & (lastByteBits ^ (lastByteBits - 1)) & ~CONTINUATION_BITS;
                bits = (bits & 0x007F007F007F007FL) | ((bits & 0x7F007F007F007F00L) >>> 1);
                bits = (bits & 0x00003FFF00003FFFL) | ((bits & 0x3FFF00003FFF0000L) >>> 2);
                return (bits & 0x000000000FFFFFFFL) | ((bits & 0x0FFFFFFF00000000L) >>> 4);
            }
        }
        return readUnsignedByBytes();
    }

    private long readUnsignedByBytes() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            int next = readByte();
            value |= (next & 0x7FL) << shift;
            if (next < 0x80) {
                return value;
            }
        }
    }

    public long readSigned() {
        long zigzag = readUnsigned();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    /** Reads a count of items that each take at least one byte, so damaged input cannot cause a huge allocation. */
    public int readCount() {
        return (int) Objects.checkIndex(readUnsigned(), limit - position + 1L);
    }

    public byte[] readBytes() {
        int count = readCount();
        int offset = skip(count);
        return Arrays.copyOfRange(array, offset, offset + count);
    }

    public String readString() {
        int count = readCount();
        return new String(array, skip(count), count, StandardCharsets.UTF_8);
    }

    /** Advances by {@code count} bytes and returns the previous position. */
    public int skip(int count) {
        int offset = Objects.checkFromIndexSize(position, count, limit);
        position += count;
        return offset;
    }
}
