package dev.tidemark.core;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The self-describing encoding of values and rows. A row is its width followed by a tag and payload per value. */
public final class ValueCodec {
    public static final int NULL = 0;
    private static final int FALSE = 1;
    private static final int TRUE = 2;

    /** The tag of an integer, whose payload is a signed varint. */
    public static final int LONG = 3;

    public static final int STRING = 4;
    private static final int DOUBLE = 5;
    private static final int DECIMAL = 6;
    private static final int BYTES = 7;
    private static final int UUID_TAG = 8;
    private static final int INTERVAL = 9;
    private static final int ROW = 10;
    private static final int JSONB = 11;
    private static final int PADDED_TEXT = 12;

    private ValueCodec() {}

    public static byte[] encodeRow(@Nullable Object[] values) {
        ByteWriter writer = new ByteWriter(16 + 12 * values.length);
        writer.writeUnsigned(values.length);
        for (Object value : values) {
            writeValue(writer, value);
            Limits.checkEncodingSize(writer.getLength());
        }
        return writer.toByteArray();
    }

    public static @Nullable Object[] decodeRow(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        @Nullable Object[] values = new Object[reader.readCount()];
        for (int index = 0; index < values.length; index++) {
            values[index] = readValue(reader);
        }
        return values;
    }

    /** Returns the values of an encoded row up to the last of {@code columns}, with null for those that are not among them. */
    public static @Nullable Object[] decodeColumns(byte[] encoded, BitSet columns) {
        ByteReader reader = new ByteReader(encoded);
        @Nullable Object[] values = new Object[Math.min(reader.readCount(), columns.length())];
        for (int index = 0; index < values.length; index++) {
            if (columns.get(index)) {
                values[index] = readValue(reader);
            } else {
                skipValue(reader);
            }
        }
        return values;
    }

    /** Returns the value at {@code column} of an encoded row. */
    public static @Nullable Object decodeColumn(byte[] encoded, int column) {
        ByteReader reader = new ByteReader(encoded);
        Objects.checkIndex(column, reader.readCount());
        for (int index = 0; index < column; index++) {
            skipValue(reader);
        }
        return readValue(reader);
    }

    /** Returns the number of values of an encoded row. */
    public static int decodeWidth(byte[] encoded) {
        return new ByteReader(encoded).readCount();
    }

    public static void writeValue(ByteWriter writer, @Nullable Object value) {
        switch (value) {
            case null -> writer.writeByte(NULL);
            case Long number -> {
                writer.writeByte(LONG);
                writer.writeSigned(number);
            }
            case String text -> {
                writer.writeByte(STRING);
                writer.writeString(text);
            }
            case Boolean flag -> writer.writeByte(flag ? TRUE : FALSE);
            case Double number -> {
                writer.writeByte(DOUBLE);
                writer.writeFixedLong(Double.doubleToLongBits(number));
            }
            case BigDecimal number -> {
                writer.writeByte(DECIMAL);
                writer.writeSigned(number.scale());
                writer.writeBytes(number.unscaledValue().toByteArray());
            }
            case Bytes bytes -> {
                writer.writeByte(BYTES);
                writer.writeBytes(bytes.getArray());
            }
            case UUID uuid -> {
                writer.writeByte(UUID_TAG);
                writer.writeFixedLong(uuid.getMostSignificantBits());
                writer.writeFixedLong(uuid.getLeastSignificantBits());
            }
            case Interval interval -> {
                writer.writeByte(INTERVAL);
                writer.writeSigned(interval.months());
                writer.writeSigned(interval.days());
                writer.writeSigned(interval.micros());
            }
            case Row row -> {
                writer.writeByte(ROW);
                writer.writeBytes(row.getEncoded());
            }
            case Jsonb jsonb -> {
                writer.writeByte(JSONB);
                writer.writeString(jsonb.getText());
            }
            case PaddedText padded -> {
                writer.writeByte(PADDED_TEXT);
                writer.writeString(padded.text());
                writer.writeUnsigned(padded.spaceCount());
            }
            default -> throw new IllegalArgumentException(value.getClass() + " does not represent a SQL value");
        }
    }

    public static @Nullable Object readValue(ByteReader reader) {
        return readPayload(reader, reader.readByte());
    }

    /** Advances past the next value. It allocates nothing for the common types. */
    public static void skipValue(ByteReader reader) {
        int tag = reader.readByte();
        switch (tag) {
            case LONG -> reader.readUnsigned();
            case STRING, BYTES, JSONB, ROW -> reader.skip(reader.readCount());
            default -> readPayload(reader, tag);
        }
    }

    static @Nullable Object readPayload(ByteReader reader, int tag) {
        return switch (tag) {
            case NULL -> null;
            case FALSE -> false;
            case TRUE -> true;
            case LONG -> Long.valueOf(reader.readSigned());
            case STRING -> reader.readString();
            case DOUBLE -> Double.valueOf(Double.longBitsToDouble(reader.readFixedLong()));
            case DECIMAL -> {
                int scale = (int) reader.readSigned();
                yield new BigDecimal(new BigInteger(reader.readBytes()), scale);
            }
            case BYTES -> Bytes.wrap(reader.readBytes());
            case UUID_TAG -> new UUID(reader.readFixedLong(), reader.readFixedLong());
            case INTERVAL -> new Interval((int) reader.readSigned(), (int) reader.readSigned(), reader.readSigned());
            case JSONB -> new Jsonb(reader.readString());
            case PADDED_TEXT -> new PaddedText(reader.readString(), (int) reader.readUnsigned());
            case ROW -> Row.wrapEncoded(reader.readBytes());
            default -> throw new IllegalArgumentException("unknown value tag " + tag);
        };
    }
}
