package dev.tidemark.core;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A growable byte buffer. Not thread-safe. */
public final class ByteWriter {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int MAX_VARINT_BYTES = 10;
    private static final int MAX_RETAINED_BYTES = 256 << 10;
    private static final int TRAILING_BYTES = 16 << 10;
    private static final int COUNTING_BUFFER_BYTES = 1 << 10;

    private byte[] array;
    private int length;

    /** Present if the writer only counts its bytes. */
    private @Nullable Counter counter;

    private static final class Counter {
        final long maxBytes;
        long discardedBytes;

        Counter(long maxBytes) {
            this.maxBytes = maxBytes;
        }
    }

    private static final class CountExceededException extends RuntimeException {
        private static final long serialVersionUID = 1;

        CountExceededException() {
            super(null, null, false, false);
        }
    }

    public ByteWriter(int initialCapacity) {
        array = new byte[initialCapacity];
    }

    /**
     * Returns how many bytes {@code encoder} writes, without keeping them. It may stop {@code encoder} early once that has written more
     * than {@code maxBytes}. {@code encoder} must only append.
     */
    public static long countBytes(Consumer<ByteWriter> encoder, long maxBytes) {
        ByteWriter writer = new ByteWriter(COUNTING_BUFFER_BYTES);
        Counter counter = new Counter(maxBytes);
        writer.counter = counter;
        try {
            encoder.accept(writer);
            return counter.discardedBytes + writer.length;
        } catch (CountExceededException _) {
            return counter.discardedBytes;
        }
    }

    public void writeByte(int value) {
        reserveBytes(1);
        array[length++] = (byte) value;
    }

    public void writeFixedInt(int value) {
        reserveBytes(Integer.BYTES);
        INTS.set(array, length, value);
        length += Integer.BYTES;
    }

    public void writeFixedLong(long value) {
        reserveBytes(Long.BYTES);
        LONGS.set(array, length, value);
        length += Long.BYTES;
    }

    /** Writes 7 bits per byte, least significant first. */
    public void writeUnsigned(long value) {
        reserveBytes(MAX_VARINT_BYTES);
        long remainder = value;
        while ((remainder & ~0x7FL) != 0) {
            array[length++] = (byte) (remainder | 0x80);
            remainder >>>= 7;
        }
        array[length++] = (byte) remainder;
    }

    /** Writes the zigzag encoding, which keeps small negative values short. */
    public void writeSigned(long value) {
        writeUnsigned((value << 1) ^ (value >> 63));
    }

    public void writeRaw(byte[] source, int offset, int count) {
        reserveBytes(count);
        System.arraycopy(source, offset, array, length, count);
        length += count;
    }

    /** Writes {@code source} after its length. */
    public void writeBytes(byte[] source) {
        writeUnsigned(source.length);
        writeRaw(source, 0, source.length);
    }

    public void writeString(String value) {
        if (value.length() <= Utf8Chunks.MAX_UNSPLIT_LENGTH) {
            writeBytes(value.getBytes(StandardCharsets.UTF_8));
            return;
        }
        int byteCount = Utf8Chunks.countBytes(value);
        writeUnsigned(byteCount);
        reserveLargeValue(byteCount);
        Utf8Chunks.encodeText(value, chunk -> writeRaw(chunk, 0, chunk.length));
    }

    public int getLength() {
        return length;
    }

    /** Returns the backing array, which is valid up to {@link #getLength} and until the next write. */
    public byte[] getArray() {
        return array;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(array, length);
    }

    /** Discards the bytes after the first {@code maxLength}, if there are any. */
    public void truncate(int maxLength) {
        length = Math.min(length, maxLength);
    }

    public void reset() {
        length = 0;
    }

    /** As {@link #reset}, for a writer that lives longer than the memory of a large value is counted. */
    public void resetAndShrink() {
        reset();
        if (array.length > MAX_RETAINED_BYTES) {
            array = new byte[0];
        }
    }

    /** Leaves room after the value, so that the small values that follow it do not double the array. */
    void reserveLargeValue(int byteCount) {
        reserveBytes(Math.addExact(byteCount, TRAILING_BYTES));
    }

    /** Makes room for {@code count} more bytes. */
    public void reserveBytes(int count) {
        if (count > array.length - length) {
            makeRoom(count);
        }
    }

    private void makeRoom(int count) {
        if (counter != null) {
            counter.discardedBytes += length;
            length = 0;
            if (counter.discardedBytes > counter.maxBytes) {
                throw new CountExceededException();
            }
        }
        if (count > array.length - length) {
            array = Arrays.copyOf(array, Math.max(Math.addExact(length, count), array.length * 2));
        }
    }
}
