package dev.tidemark.dataflow.sort;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A movable view of one entry in a byte array. An entry is a key, an encoded row and a diff. Its <em>content</em> is the
 * key followed by the row, and entries sort by the unsigned bytes of their content.
 */
final class EncodedEntry {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private byte[] array = Bytes.EMPTY.getArray();
    private int contentStart;
    private int contentLength;
    private int keyLength;
    private long diff;

    /** Appends an entry whose key is the first {@code keyLength} bytes of {@code key}. */
    static void write(ByteWriter writer, byte[] key, int keyLength, byte[] row, long diff) {
        writeHeader(writer, keyLength + row.length, keyLength, diff);
        writer.reserveBytes(keyLength + row.length);
        writer.writeRaw(key, 0, keyLength);
        writer.writeRaw(row, 0, row.length);
    }

    private static void writeHeader(ByteWriter writer, int contentLength, int keyLength, long diff) {
        writer.writeUnsigned(contentLength);
        writer.writeUnsigned(keyLength);
        writer.writeSigned(diff);
    }

    /** Returns the array of this entry if it is exactly what {@link #writeTo} writes, and otherwise null. */
    byte @Nullable [] findExclusiveArray() {
        EncodedEntry first = new EncodedEntry();
        return first.moveTo(array, 0) == array.length && first.diff == diff ? array : null;
    }

    void writeTo(ByteWriter writer) {
        writeHeader(writer, contentLength, keyLength, diff);
        writer.writeRaw(array, contentStart, contentLength);
    }

    /** Moves to the entry at {@code offset} of {@code source}, and returns the offset of the next one. */
    int moveTo(byte[] source, int offset) {
        ByteReader reader = new ByteReader(source, offset, source.length - offset);
        array = source;
        contentLength = (int) reader.readUnsigned();
        keyLength = (int) reader.readUnsigned();
        diff = reader.readSigned();
        contentStart = reader.getPosition();
        return contentStart + contentLength;
    }

    void moveTo(EncodedEntry other) {
        array = other.array;
        contentStart = other.contentStart;
        contentLength = other.contentLength;
        keyLength = other.keyLength;
        diff = other.diff;
    }

    int getContentLength() {
        return contentLength;
    }

    long getDiff() {
        return diff;
    }

    /** Changes the diff of this view, not of the array. */
    void addDiff(long addend) {
        diff = Math.addExact(diff, addend);
    }

    /** Returns the 8 bytes of content from {@code index} on, padded with zeros, as a number whose signed order is theirs. */
    long readWord(int index) {
        int byteCount = Math.min(contentLength - index, Long.BYTES);
        long word = 0;
        if (byteCount > 0 && contentStart + index + Long.BYTES <= array.length) {
            word = (long) LONGS.get(array, contentStart + index) & (-1L << (Long.SIZE - byteCount * Byte.SIZE));
        } else {
            for (int position = 0; position < byteCount; position++) {
                word |= (array[contentStart + index + position] & 0xFFL) << (Long.SIZE - (position + 1) * Byte.SIZE);
            }
        }
        return word ^ Long.MIN_VALUE;
    }

    int compareContent(EncodedEntry other) {
        return Arrays.compareUnsigned(
                array,
                contentStart,
                contentStart + contentLength,
                other.array,
                other.contentStart,
                other.contentStart + other.contentLength);
    }

    /** Returns 0 if the content starts with {@code prefix}, and otherwise its order relative to {@code prefix}. */
    int comparePrefix(byte[] prefix) {
        return Arrays.compareUnsigned(
                array, contentStart, contentStart + Math.min(contentLength, prefix.length), prefix, 0, prefix.length);
    }

    byte[] copyKey(int maxLength) {
        return Arrays.copyOfRange(array, contentStart, contentStart + Math.min(keyLength, maxLength));
    }

    Row copyRow() {
        return Row.wrapEncoded(Arrays.copyOfRange(array, contentStart + keyLength, contentStart + contentLength));
    }
}
