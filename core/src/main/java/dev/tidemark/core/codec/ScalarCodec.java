package dev.tidemark.core.codec;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.ValueCodec;
import java.util.Objects;

/** The codec of a type that contains no other derived type. */
final class ScalarCodec extends DerivedCodec {
    private final Kind kind;

    /** The supported types. */
    enum Kind {
        BOOLEAN(Boolean.class),
        INTEGER(Integer.class),
        LONG(Long.class),
        DOUBLE(Double.class),
        STRING(String.class),
        BYTE_ARRAY(byte[].class),
        BYTES(Bytes.class),
        ROW(Row.class),
        SQL_VALUE(Object.class);

        final Class<?> type;

        Kind(Class<?> type) {
            this.type = type;
        }
    }

    ScalarCodec(Kind kind) {
        this.kind = kind;
    }

    @Override
    public void write(ByteWriter writer, Object value) {
        switch (kind) {
            case BOOLEAN -> writer.writeByte((Boolean) value ? 1 : 0);
            case INTEGER -> writer.writeSigned((Integer) value);
            case LONG -> writer.writeSigned((Long) value);
            case DOUBLE -> writer.writeFixedLong(Double.doubleToLongBits((Double) value));
            case STRING -> writer.writeString((String) value);
            case BYTE_ARRAY -> writer.writeBytes((byte[]) value);
            case BYTES -> writer.writeBytes(((Bytes) value).getArray());
            case ROW -> writer.writeBytes(((Row) value).getEncoded());
            case SQL_VALUE -> ValueCodec.writeValue(writer, value);
        }
    }

    @Override
    public Object read(ByteReader reader) {
        return switch (kind) {
            case BOOLEAN -> reader.readByte() != 0;
            case INTEGER -> (int) reader.readSigned();
            case LONG -> reader.readSigned();
            case DOUBLE -> Double.longBitsToDouble(reader.readFixedLong());
            case STRING -> reader.readString();
            case BYTE_ARRAY -> reader.readBytes();
            case BYTES -> Bytes.wrap(reader.readBytes());
            case ROW -> Row.wrapEncoded(reader.readBytes());
            case SQL_VALUE -> Objects.requireNonNull(ValueCodec.readValue(reader));
        };
    }
}
