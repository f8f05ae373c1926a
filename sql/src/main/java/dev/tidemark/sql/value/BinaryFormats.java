package dev.tidemark.sql.value;

import com.google.common.base.CharMatcher;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.common.primitives.Shorts;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Interval;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The binary formats of the PostgreSQL protocol. */
final class BinaryFormats {
    private static final byte JSONB_VERSION = 1;
    private static final int NUMERIC_NEGATIVE = 0x4000;
    private static final int NUMERIC_SPECIAL_MASK = 0xC000;
    private static final int NUMERIC_MAX_SCALE = 0x3FFF;
    private static final int NUMERIC_BASE = 10_000;

    private BinaryFormats() {}

    /** Reads one value that must fill {@code input}. */
    static Object parseValue(ByteBuffer input, SqlType type) {
        try {
            Object value = type.isArray()
                    ? ValueMeter.evaluate(BinaryFormats::readArray, input, type.toElementType())
                    : TypeModifiers.applyModifiers(readScalar(input, type), type, false);
            checkFormat(!input.hasRemaining(), type);
            return value;
        } catch (BufferUnderflowException e) {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "insufficient data left in message for type " + type);
        }
    }

    private static Object readScalar(ByteBuffer input, SqlType type) {
        TypeKind kind = type.kind();
        return switch (kind) {
            case BOOLEAN -> input.get() != 0;
            case INT2 -> Long.valueOf(input.getShort());
            case INT4 -> Long.valueOf(input.getInt());
            case OID -> Long.valueOf(Integer.toUnsignedLong(input.getInt()));
            case INT8 -> Long.valueOf(input.getLong());
            case PG_LSN, XID8 -> Long.valueOf(Integers.checkRange(input.getLong(), kind));
            case FLOAT4 -> Double.valueOf(input.getFloat());
            case FLOAT8 -> Double.valueOf(input.getDouble());
            case NUMERIC -> readNumeric(input);
            case UUID -> new UUID(input.getLong(), input.getLong());
            case DATE -> Long.valueOf(convertDate(input.getInt()));
            case TIME -> {
                long micros = input.getLong();
                if (micros < 0 || micros > Interval.MICROS_PER_DAY) {
                    throw ValueErrors.createOutOfRange(kind);
                }
                yield micros;
            }
            case TIMESTAMP, TIMESTAMPTZ -> {
                long micros = input.getLong();
                yield DateTimes.isInfinite(micros)
                        ? micros
                        : DateTimes.checkTimestamp(LongMath.saturatedAdd(micros, DateTimes.POSTGRES_EPOCH_MICROS));
            }
            case INTERVAL -> {
                long micros = input.getLong();
                int days = input.getInt();
                yield Intervals.createInterval(input.getInt(), days, micros);
            }
            case BYTEA -> {
                byte[] bytes = new byte[input.remaining()];
                input.get(bytes);
                yield Bytes.wrap(bytes);
            }
            case JSONB -> {
                checkFormat(input.get() == JSONB_VERSION, SqlType.JSONB);
                yield readText(input, type);
            }
            case TEXT, VARCHAR, BPCHAR, NAME, CHAR, JSON, UNKNOWN, VOID, ENUM -> readText(input, type);
            case RECORD, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE, INT2VECTOR ->
                throw SqlException.createUnsupported("binary input of type " + kind.getSqlName());
        };
    }

    private static Object readText(ByteBuffer input, SqlType type) {
        String text = ValueFormats.decodeUtf8(input.array(), input.arrayOffset() + input.position(), input.remaining());
        input.position(input.limit());
        return ValueFormats.parseText(text, type.withoutModifiers(), ZoneOffset.UTC);
    }

    private static long convertDate(int postgresDay) {
        return switch (postgresDay) {
            case Integer.MAX_VALUE -> DateTimes.INFINITY;
            case Integer.MIN_VALUE -> DateTimes.NEGATIVE_INFINITY;
            default -> DateTimes.checkDate(postgresDay + DateTimes.POSTGRES_EPOCH_DAY);
        };
    }

    private static BigDecimal readNumeric(ByteBuffer input) {
        int groupCount = input.getChar();
        int weight = input.getShort();
        int sign = input.getChar();
        int scale = input.getChar();
        if ((sign & NUMERIC_SPECIAL_MASK) == NUMERIC_SPECIAL_MASK) {
            throw Numerics.createNonFinite();
        }
        checkFormat((sign == 0 || sign == NUMERIC_NEGATIVE) && scale <= NUMERIC_MAX_SCALE, SqlType.NUMERIC);
        StringBuilder digits = new StringBuilder(sign == 0 ? "0" : "-0");
        for (int index = 0; index < groupCount; index++) {
            int group = input.getChar();
            checkFormat(group < NUMERIC_BASE, SqlType.NUMERIC);
            digits.append(Integer.toString(NUMERIC_BASE + group), 1, 1 + Numerics.GROUP_DIGITS);
        }
        return new BigDecimal(digits.toString())
                .scaleByPowerOfTen((weight + 1 - groupCount) * Numerics.GROUP_DIGITS)
                .setScale(scale, RoundingMode.DOWN);
    }

    private static Row readArray(ByteBuffer input, SqlType elementType) {
        int dimensionCount = input.getInt();
        input.getInt();
        int elementOid = input.getInt();
        if (elementOid != elementType.getOid()) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    "binary data has array element type " + elementOid + " instead of expected "
                            + elementType.getOid());
        }
        if (dimensionCount == 0) {
            return Row.EMPTY;
        }
        int elementCount = input.getInt();
        if (dimensionCount != 1 || (input.getInt() != 1 && elementCount > 0)) {
            throw ArrayText.createUnsupportedShape();
        }
        checkFormat(elementCount >= 0 && elementCount <= input.remaining() / Integer.BYTES, elementType.toArrayType());
        ValueMeter.reserveBytes(input.remaining() + elementCount * Row.estimateValueBytes(null));
        @Nullable Object[] elements = new Object[elementCount];
        for (int index = 0; index < elementCount; index++) {
            int length = input.getInt();
            checkFormat(length >= -1 && length <= input.remaining(), elementType.toArrayType());
            if (length >= 0) {
                elements[index] = parseValue(input.slice(input.position(), length), elementType);
                input.position(input.position() + length);
            }
        }
        return Row.of(elements);
    }

    private static void checkFormat(boolean isValid, SqlType type) {
        if (!isValid) {
            throw new SqlException(
                    SqlState.INVALID_BINARY_REPRESENTATION, "incorrect binary data format for type " + type);
        }
    }

    static byte[] formatValue(Object value, SqlType type) {
        if (type.isArray()) {
            return formatArray((Row) value, type.toElementType(), 1);
        }
        return switch (type.kind()) {
            case BOOLEAN -> new byte[] {(byte) ((Boolean) value ? 1 : 0)};
            case INT2 -> Shorts.toByteArray(((Long) value).shortValue());
            case INT4, OID -> Ints.toByteArray(((Long) value).intValue());
            case INT8, TIME, PG_LSN, XID8 -> Longs.toByteArray((Long) value);
            case FLOAT4 -> Ints.toByteArray(Float.floatToIntBits(((Double) value).floatValue()));
            case FLOAT8 -> Longs.toByteArray(Double.doubleToLongBits((Double) value));
            case NUMERIC -> formatNumeric((BigDecimal) value);
            case UUID ->
                ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(((UUID) value).getMostSignificantBits())
                        .putLong(((UUID) value).getLeastSignificantBits())
                        .array();
            case DATE -> Ints.toByteArray(Ints.saturatedCast(shiftEpoch((Long) value, DateTimes.POSTGRES_EPOCH_DAY)));
            case TIMESTAMP, TIMESTAMPTZ -> Longs.toByteArray(shiftEpoch((Long) value, DateTimes.POSTGRES_EPOCH_MICROS));
            case INTERVAL -> {
                Interval interval = (Interval) value;
                yield ByteBuffer.allocate(TypeKind.INTERVAL.getSizeBytes())
                        .putLong(interval.micros())
                        .putInt(interval.days())
                        .putInt(interval.months())
                        .array();
            }
            case BYTEA -> ((Bytes) value).getArray();
            case JSONB -> ((char) JSONB_VERSION + value.toString()).getBytes(StandardCharsets.UTF_8);
            case CHAR -> Arrays.copyOf(((String) value).getBytes(StandardCharsets.UTF_8), 1);
            case REGCLASS, REGTYPE, REGPROC, REGNAMESPACE -> Ints.toByteArray((int) ((Row) value).getLong(0));
            case INT2VECTOR -> formatArray((Row) value, SqlType.INT2, 0);
            case TEXT, VARCHAR, BPCHAR, NAME, JSON, UNKNOWN, VOID, RECORD, ENUM ->
                ValueFormats.formatText(value, type, ZoneOffset.UTC).getBytes(StandardCharsets.UTF_8);
        };
    }

    private static long shiftEpoch(long value, long epoch) {
        return DateTimes.isInfinite(value) ? value : value - epoch;
    }

    private static byte[] formatNumeric(BigDecimal value) {
        int weight = Numerics.getWeight(value);
        String digits = "";
        if (value.signum() != 0) {
            String leadingZeros = "0"
                    .repeat(Numerics.GROUP_DIGITS
                            - 1
                            - Math.floorMod(Numerics.getExponent(value), Numerics.GROUP_DIGITS));
            digits = leadingZeros
                    + CharMatcher.is('0')
                            .trimTrailingFrom(value.unscaledValue().abs().toString());
            digits += "0".repeat(Math.floorMod(-digits.length(), Numerics.GROUP_DIGITS));
        }
        int groupCount = digits.length() / Numerics.GROUP_DIGITS;
        ByteBuffer output = ByteBuffer.allocate((4 + groupCount) * Short.BYTES);
        output.putShort((short) groupCount)
                .putShort((short) weight)
                .putShort((short) (value.signum() < 0 ? NUMERIC_NEGATIVE : 0))
                .putShort((short) value.scale());
        for (int start = 0; start < digits.length(); start += Numerics.GROUP_DIGITS) {
            output.putShort((short) Integer.parseInt(digits, start, start + Numerics.GROUP_DIGITS, 10));
        }
        return output.array();
    }

    private static byte[] formatArray(Row array, SqlType elementType, int lowerBound) {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeInt(array.getWidth() == 0 ? 0 : 1);
        output.writeInt(Arrays.asList(array.getValues()).contains(null) ? 1 : 0);
        output.writeInt(elementType.getOid());
        if (array.getWidth() > 0) {
            output.writeInt(array.getWidth());
            output.writeInt(lowerBound);
        }
        return ValueFormats.formatBinaryFields(output.toByteArray(), array, _ -> elementType);
    }
}
