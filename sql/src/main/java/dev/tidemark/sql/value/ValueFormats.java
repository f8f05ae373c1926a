package dev.tidemark.sql.value;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Interval;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts values that are not NULL to and from the formats of the PostgreSQL protocol. Input is checked against type modifiers. */
public final class ValueFormats {
    private static final Pattern UUID_SYNTAX = Pattern.compile("(?:\\p{XDigit}{4}-?){7}\\p{XDigit}{4}");
    private static final int UUID_HALF_DIGITS = 16;
    private static final int MAX_NAME_LENGTH = 63;

    private static final int MAX_UNMETERED_LENGTH = 16 << 10;

    private ValueFormats() {}

    /** Parses UTF-8 text. Integers and ISO timestamps are read without creating a string. */
    public static Object parseText(byte[] bytes, int offset, int length, SqlType type, ZoneId zone) {
        if (!type.isArray()) {
            switch (type.kind()) {
                case INT2, INT4, INT8 -> {
                    long value = Integers.parseDigits(bytes, offset, length);
                    if (value != Integers.NOT_SIMPLE && Integers.isInRange(value, type.kind())) {
                        return value;
                    }
                }
                case DATE, TIMESTAMP, TIMESTAMPTZ -> {
                    long value = IsoTimestampParser.parseBytes(bytes, offset, length, type.kind(), zone);
                    if (value != IsoTimestampParser.NOT_SIMPLE) {
                        return TypeModifiers.applyModifiers(value, type, false);
                    }
                }
                default -> {}
            }
        }
        return parseText(decodeUtf8(bytes, offset, length), type, zone);
    }

    /** {@code zone} applies to a {@code timestamptz} that names none. */
    public static Object parseText(String text, SqlType type, ZoneId zone) {
        return parseMetered(text, type, zone, false);
    }

    /**
     * As {@link #parseText}, for a cast in a plan. It must keep the results and errors of release 0.5.0, because views and indexes store
     * them: a date may mix its separators.
     */
    public static Object castText(String text, SqlType type, ZoneId zone) {
        return parseMetered(text, type, zone, true);
    }

    private static Object parseMetered(String text, SqlType type, ZoneId zone, boolean isCast) {
        return text.length() > MAX_UNMETERED_LENGTH
                ? ValueMeter.evaluate((input, inputType) -> parseValue(input, inputType, zone, isCast), text, type)
                : parseValue(text, type, zone, isCast);
    }

    private static Object parseValue(String text, SqlType type, ZoneId zone, boolean isCast) {
        if (type.isArray()) {
            SqlType elementType = type.toElementType();
            long[] sizeBytes = {0};
            return ArrayText.parseArray(text, element -> {
                Object value = parseValue(element, elementType, zone, isCast);
                sizeBytes[0] += Row.estimateValueBytes(value);
                ValueMeter.reserveBytes(sizeBytes[0]);
                return value;
            });
        }
        TypeKind kind = type.kind();
        Object value = switch (kind) {
            case BOOLEAN -> parseBoolean(text);
            case INT2, INT4, INT8, OID, XID8 -> Long.valueOf(Integers.parseText(text, kind));
            case PG_LSN -> Long.valueOf(LsnFormat.parseText(text));
            case FLOAT4, FLOAT8 -> Double.valueOf(Floats.parseText(text, kind));
            case NUMERIC -> Numerics.parseText(text);
            case TEXT, VARCHAR, UNKNOWN, VOID -> text;
            case BPCHAR -> Texts.splitPadding(text);
            case NAME -> Texts.truncateUtf8(text, MAX_NAME_LENGTH);
            case CHAR -> Texts.sliceCharacters(text, 0, 1);
            case UUID -> parseUuid(text);
            case ENUM -> EnumValues.parseLabel(text, type);
            case DATE, TIMESTAMP, TIMESTAMPTZ -> {
                byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
                long simple = IsoTimestampParser.parseBytes(bytes, 0, bytes.length, kind, zone);
                yield Long.valueOf(
                        simple != IsoTimestampParser.NOT_SIMPLE
                                ? simple
                                : DateTimeParser.parseText(text, kind, zone, isCast));
            }
            case TIME -> Long.valueOf(DateTimeParser.parseText(text, kind, zone, isCast));
            case INTERVAL -> IntervalParser.parseText(text);
            case BYTEA -> ByteStrings.parseText(text);
            case JSONB -> JsonText.createJsonb(JsonText.parseJson(text));
            case JSON -> {
                JsonText.parseJson(text);
                yield text;
            }
            case INT2VECTOR ->
                Row.of(Splitter.on(' ')
                        .omitEmptyStrings()
                        .splitToStream(text)
                        .map(element -> Integers.parseText(element, TypeKind.INT2))
                        .toArray());
            case RECORD, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE ->
                throw SqlException.createUnsupported("input of type " + type);
        };
        return TypeModifiers.applyModifiers(value, type, false);
    }

    /** {@code zone} applies to a {@code timestamptz}. */
    public static String formatText(Object value, SqlType type, ZoneId zone) {
        if (type.isArray()) {
            SqlType elementType = type.toElementType();
            return ArrayText.formatArray((Row) value, element -> formatText(element, elementType, zone));
        }
        return switch (type.kind()) {
            case BOOLEAN -> (Boolean) value ? "t" : "f";
            case INT2, INT4, INT8, OID, TEXT, VARCHAR, UNKNOWN, VOID, NAME, CHAR, UUID, JSON, JSONB, XID8 ->
                value.toString();
            case PG_LSN -> LsnFormat.formatText((Long) value);
            case ENUM -> EnumValues.getLabel((String) value);
            case FLOAT4, FLOAT8 -> Floats.formatText((Double) value, type.kind());
            case NUMERIC -> ((BigDecimal) value).toPlainString();
            case BPCHAR ->
                value instanceof String text
                        ? text + " ".repeat(Math.max(0, type.precision() - Texts.countCharacters(text)))
                        : value.toString();
            case DATE -> DateTimeFormats.formatDate((Long) value);
            case TIME -> DateTimeFormats.formatTime((Long) value);
            case TIMESTAMP -> DateTimeFormats.formatTimestamp((Long) value, null, false);
            case TIMESTAMPTZ -> DateTimeFormats.formatTimestamp((Long) value, zone, false);
            case INTERVAL -> DateTimeFormats.formatInterval((Interval) value);
            case BYTEA -> ByteStrings.formatText((Bytes) value);
            case REGCLASS, REGTYPE, REGPROC, REGNAMESPACE -> String.valueOf(((Row) value).get(1));
            case INT2VECTOR ->
                Arrays.stream(((Row) value).getValues()).map(String::valueOf).collect(Collectors.joining(" "));
            case RECORD -> throw createRecordOutputError();
        };
    }

    /** Throws the error that formatting a value of {@code type} would. */
    public static void checkOutputSupported(SqlType type) {
        if (type.kind() == TypeKind.RECORD) {
            throw createRecordOutputError();
        }
    }

    private static SqlException createRecordOutputError() {
        return SqlException.createUnsupported("output of type record");
    }

    public static Object parseBinary(byte[] bytes, int offset, int length, SqlType type) {
        return BinaryFormats.parseValue(ByteBuffer.wrap(bytes, offset, length), type);
    }

    public static byte[] formatBinary(Object value, SqlType type) {
        return BinaryFormats.formatValue(value, type);
    }

    /** Returns {@code header} and each value of {@code row} in binary after its length, which is -1 for NULL, as in arrays and binary COPY. */
    public static byte[] formatBinaryFields(byte[] header, Row row, IntFunction<SqlType> typeByIndex) {
        List<byte @Nullable []> fields = new ArrayList<>(row.getWidth());
        int byteCount = header.length;
        for (Object value : row.getValues()) {
            byte[] field = value == null ? null : formatBinary(value, typeByIndex.apply(fields.size()));
            byteCount = Math.addExact(byteCount, Integer.BYTES + (field == null ? 0 : field.length));
            fields.add(field);
        }
        ByteBuffer output = ByteBuffer.allocate(byteCount).put(header);
        for (byte[] field : fields) {
            if (field == null) {
                output.putInt(-1);
            } else {
                output.putInt(field.length).put(field);
            }
        }
        return output.array();
    }

    /** Decodes text from a client, which must be well-formed UTF-8 without a zero byte. */
    public static String decodeUtf8(byte[] bytes, int offset, int length) {
        String text = new String(bytes, offset, length, StandardCharsets.UTF_8);
        if (text.indexOf(0) >= 0) {
            throw new SqlException(
                    SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\": 0x00");
        }
        int replacementIndex = text.indexOf('\uFFFD');
        if (replacementIndex >= 0 && !Utf8.isWellFormed(bytes, offset, length)) {
            ByteBuffer input = ByteBuffer.wrap(bytes, offset, length);
            StandardCharsets.UTF_8.newDecoder().decode(input, CharBuffer.allocate(length), true);
            throw new SqlException(
                    SqlState.CHARACTER_NOT_IN_REPERTOIRE,
                    "invalid byte sequence for encoding \"UTF8\": 0x"
                            + HexFormat.of().toHexDigits(input.get()));
        }
        return text;
    }

    /** Returns whether {@code encoding} is one of the spellings of UTF-8, the only supported encoding. */
    public static boolean isUtf8Name(String encoding) {
        return Set.of("utf8", "utf-8", "unicode").contains(Ascii.toLowerCase(encoding));
    }

    /** Accepts any unambiguous prefix of true, false, yes, no, on and off, and the digits 1 and 0. */
    public static Boolean parseBoolean(String text) {
        return switch (Ascii.toLowerCase(text.strip())) {
            case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
            case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
            default -> throw ValueErrors.createInvalidSyntax(TypeKind.BOOLEAN, text);
        };
    }

    private static UUID parseUuid(String text) {
        String unbraced = text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text;
        if (!UUID_SYNTAX.matcher(unbraced).matches()) {
            throw ValueErrors.createInvalidSyntax(TypeKind.UUID, text);
        }
        String digits = unbraced.replace("-", "");
        return new UUID(
                HexFormat.fromHexDigitsToLong(digits, 0, UUID_HALF_DIGITS),
                HexFormat.fromHexDigitsToLong(digits, UUID_HALF_DIGITS, digits.length()));
    }
}
