package dev.tidemark.core;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Encodes tuples so that byte order is SQL order, with NULL last, and equal bytes mean "not distinct".
 *
 * <p>A key is the concatenation of self-delimiting values, so the key of the leading columns is a prefix of the key of
 * all of them. No value starts with 0xFF. Keys are not decoded: they discard the scale of a numeric, for example.
 */
public final class KeyCodec {
    private static final int TERMINATOR = 0x00;
    private static final int ESCAPE = 0x01;
    private static final int PRESENT = 0x02;
    private static final int NEGATIVE_DECIMAL = 0x03;
    private static final int ZERO_DECIMAL = 0x04;
    private static final int POSITIVE_DECIMAL = 0x05;
    /** Integers take a tag of this value plus or minus their byte count. */
    private static final int INTEGER_ORIGIN = 0x20;

    private static final int NULL = 0xFE;
    private static final byte ABOVE_ALL_VALUES = (byte) 0xFF;

    /** The length of the key of a UUID. */
    private static final int MAX_PREFIX_BYTES = 17;

    private KeyCodec() {}

    /** Returns the key of one value. */
    public static Bytes encode(@Nullable Object value) {
        ByteWriter writer = new ByteWriter(16);
        writeValue(writer, value);
        return Bytes.wrap(writer.toByteArray());
    }

    /** Returns the key of all columns of {@code row}. */
    public static Bytes encodeRow(Row row) {
        ByteWriter writer = new ByteWriter(24);
        for (Object value : row.getValues()) {
            writeValue(writer, value);
        }
        return Bytes.wrap(writer.toByteArray());
    }

    /** Returns the key of the given columns of {@code row}. */
    public static Bytes encodeColumns(Row row, List<Integer> columns) {
        ByteWriter writer = new ByteWriter(24);
        writeColumns(writer, row, columns);
        return Bytes.wrap(writer.toByteArray());
    }

    public static void writeColumns(ByteWriter writer, Row row, List<Integer> columns) {
        for (int index = 0; index < columns.size(); index++) {
            writeValue(writer, row.get(columns.get(index)));
        }
    }

    public static Bytes concatenate(Bytes prefix, Bytes suffix) {
        byte[] key = Arrays.copyOf(prefix.getArray(), prefix.getLength() + suffix.getLength());
        System.arraycopy(suffix.getArray(), 0, key, prefix.getLength(), suffix.getLength());
        return Bytes.wrap(key);
    }

    /** Returns an exclusive upper bound of the keys whose leading columns encode to {@code prefix}. */
    public static Bytes getPrefixEnd(Bytes prefix) {
        return prefix.append(ABOVE_ALL_VALUES);
    }

    /** Returns the bytes that the key of every text that starts with {@code prefix} starts with. {@link #getPrefixEnd} applies to them, because UTF-8 has no byte 0xFF. */
    public static Bytes encodeTextPrefix(String prefix) {
        byte[] terminated = encode(prefix).getArray();
        return Bytes.wrap(Arrays.copyOf(terminated, terminated.length - 1));
    }

    /**
     * Returns the length of the <em>prefix</em> of the first {@code length} bytes of {@code key}, or 0 if they end before it does. It is the
     * first value, as far as that can be delimited without its type. All keys that start with a prefix have that same prefix. Stored
     * Bloom filters depend on the result.
     */
    public static int measurePrefix(byte[] key, int length) {
        int tag = length == 0 ? PRESENT : key[0] & 0xFF;
        int integerByteCount = tag < INTEGER_ORIGIN ? INTEGER_ORIGIN - 1 - tag : tag - INTEGER_ORIGIN;
        if (integerByteCount <= Long.BYTES) {
            return integerByteCount < length ? integerByteCount + 1 : 0;
        }
        if (tag == NULL) {
            return 1;
        }
        for (int index = 0; index < length; index++) {
            if (key[index] == TERMINATOR || index + 1 == MAX_PREFIX_BYTES) {
                return index + 1;
            }
        }
        return 0;
    }

    public static void writeValue(ByteWriter writer, @Nullable Object value) {
        switch (value) {
            case null -> writer.writeByte(NULL);
            case Long number -> writeInteger(writer, number);
            case String text -> writeText(writer, text);
            case Boolean flag -> writeInteger(writer, flag ? 1 : 0);
            case Double number -> {
                long bits = Double.doubleToLongBits(number + 0.0);
                writeInteger(writer, bits < 0 ? bits ^ Long.MAX_VALUE : bits);
            }
            case BigDecimal number -> writeDecimal(writer, number);
            case Bytes bytes -> writeEscaped(writer, bytes.getArray());
            case Jsonb jsonb -> writeEscaped(writer, jsonb.getSortKey().getArray());
            case PaddedText padded -> writeValue(writer, padded.text());
            case UUID uuid -> {
                writer.writeByte(PRESENT);
                writer.writeFixedLong(uuid.getMostSignificantBits());
                writer.writeFixedLong(uuid.getLeastSignificantBits());
            }
            case Interval interval -> {
                writeInteger(writer, interval.getSpanDays());
                writeInteger(writer, interval.getSpanMicros());
            }
            case Row row -> {
                int startLength = writer.getLength();
                startRow(writer);
                for (Object element : row.getValues()) {
                    writeValue(writer, element);
                    Limits.checkEncodingSize(writer.getLength() - startLength);
                }
                finishRow(writer);
            }
            default -> throw new IllegalArgumentException(value.getClass() + " does not represent a SQL value");
        }
    }

    /** Starts the key of a {@link Row} value. The keys of its elements and {@link #finishRow} follow. */
    public static void startRow(ByteWriter writer) {
        writer.writeByte(PRESENT);
    }

    public static void finishRow(ByteWriter writer) {
        writer.writeByte(TERMINATOR);
    }

    /** Writes the key of the next value of {@code reader}, which is in the encoding of {@link ValueCodec}. */
    public static void writeEncodedValue(ByteWriter writer, ByteReader reader) {
        int tag = reader.readByte();
        if (tag == ValueCodec.LONG) {
            writeInteger(writer, reader.readSigned());
        } else {
            writeValue(writer, ValueCodec.readPayload(reader, tag));
        }
    }

    private static void writeInteger(ByteWriter writer, long value) {
        int byteCount = Long.BYTES - Long.numberOfLeadingZeros(value < 0 ? ~value : value) / Byte.SIZE;
        writer.writeByte(value < 0 ? INTEGER_ORIGIN - 1 - byteCount : INTEGER_ORIGIN + byteCount);
        int endLength = writer.getLength() + byteCount;
        writer.writeFixedLong(value << (Long.SIZE - Byte.SIZE * byteCount));
        writer.truncate(endLength);
    }

    private static void writeText(ByteWriter writer, String text) {
        if (text.length() <= Utf8Chunks.MAX_UNSPLIT_LENGTH) {
            writeEscaped(writer, text.getBytes(StandardCharsets.UTF_8));
            return;
        }
        writer.reserveLargeValue(Utf8Chunks.countBytes(text));
        writer.writeByte(PRESENT);
        Utf8Chunks.encodeText(text, chunk -> escapeBytes(writer, chunk));
        writer.writeByte(TERMINATOR);
    }

    private static void writeEscaped(ByteWriter writer, byte[] bytes) {
        writer.writeByte(PRESENT);
        escapeBytes(writer, bytes);
        writer.writeByte(TERMINATOR);
    }

    private static void escapeBytes(ByteWriter writer, byte[] bytes) {
        for (byte next : bytes) {
            if (next == TERMINATOR || next == ESCAPE) {
                writer.writeByte(ESCAPE);
            }
            writer.writeByte(next);
        }
    }

    /** Writes the sign, the decimal exponent and the significant digits, all inverted for a negative number. */
    private static void writeDecimal(ByteWriter writer, BigDecimal number) {
        int sign = number.signum();
        if (sign == 0) {
            writer.writeByte(ZERO_DECIMAL);
            return;
        }
        writer.writeByte(sign < 0 ? NEGATIVE_DECIMAL : POSITIVE_DECIMAL);
        writeInteger(writer, sign * ((long) number.precision() - number.scale()));
        int mask = sign < 0 ? 0xFF : 0;
        String digits = number.unscaledValue().abs().toString();
        int length = digits.length();
        while (digits.charAt(length - 1) == '0') {
            length--;
        }
        for (int index = 0; index < length; index++) {
            writer.writeByte(digits.charAt(index) ^ mask);
        }
        writer.writeByte(TERMINATOR ^ mask);
    }
}
