package dev.tidemark.sql.function;

import static dev.tidemark.sql.function.CastContext.ASSIGNMENT;
import static dev.tidemark.sql.function.CastContext.EXPLICIT;
import static dev.tidemark.sql.function.CastContext.IMPLICIT;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Interval;
import dev.tidemark.core.Jsonb;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.value.DateTimes;
import dev.tidemark.sql.value.Floats;
import dev.tidemark.sql.value.Integers;
import dev.tidemark.sql.value.Json;
import dev.tidemark.sql.value.JsonText;
import dev.tidemark.sql.value.Numerics;
import dev.tidemark.sql.value.ValueErrors;
import dev.tidemark.sql.value.ValueFormats;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The conversions between scalar types, apart from those through the text format. */
final class CastRules {
    /** The conversion between types that share a representation. */
    static final Converter IDENTITY = (value, _) -> value;

    /** The number types, each of which converts implicitly to those after it. */
    private static final List<TypeKind> NUMBER_KINDS =
            List.of(TypeKind.INT2, TypeKind.INT4, TypeKind.INT8, TypeKind.NUMERIC, TypeKind.FLOAT4, TypeKind.FLOAT8);

    private static final List<TypeKind> STRING_KINDS =
            List.of(TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.BPCHAR, TypeKind.NAME);
    private static final Rule[][] RULES = new Rule[TypeKind.values().length][TypeKind.values().length];

    /** Converts a value that is not NULL. */
    @FunctionalInterface
    interface Converter {
        @Nullable
        Object convertValue(Object value, ZoneId zone);

        default Converter andThen(Converter next) {
            return (value, zone) ->
                    convertValue(value, zone) instanceof Object converted ? next.convertValue(converted, zone) : null;
        }
    }

    /** {@code context} is the most restrictive one that allows the conversion. */
    record Rule(CastContext context, Converter converter) {}

    static {
        addNumberRules();
        addStringRules();
        addDateTimeRules();
        addRule(TypeKind.BOOLEAN, TypeKind.INT4, EXPLICIT, (value, _) -> (Boolean) value ? 1L : 0L);
        addRule(TypeKind.INT4, TypeKind.BOOLEAN, EXPLICIT, (value, _) -> (Long) value != 0);
        addRule(TypeKind.JSONB, TypeKind.JSON, ASSIGNMENT, (value, _) -> ((Jsonb) value).getText());
        addRule(TypeKind.JSON, TypeKind.JSONB, ASSIGNMENT, createParser(TypeKind.JSONB));
        addRule(
                TypeKind.JSONB,
                TypeKind.BOOLEAN,
                EXPLICIT,
                (value, _) -> extractScalar(value, Boolean.class, TypeKind.BOOLEAN));
        for (TypeKind kind : ObjectIdentifiers.KINDS) {
            addRule(kind, TypeKind.OID, IMPLICIT, (value, _) -> ((Row) value).get(0));
            addRule(kind, TypeKind.INT4, ASSIGNMENT, (value, _) -> ((Row) value).get(0));
            addRule(kind, TypeKind.INT8, ASSIGNMENT, (value, _) -> ((Row) value).get(0));
        }
    }

    private CastRules() {}

    static @Nullable Rule findRule(TypeKind source, TypeKind target) {
        return source == target ? new Rule(IMPLICIT, IDENTITY) : RULES[source.ordinal()][target.ordinal()];
    }

    static boolean isInteger(TypeKind kind) {
        return kind == TypeKind.INT2 || kind == TypeKind.INT4 || kind == TypeKind.INT8;
    }

    private static void addRule(TypeKind source, TypeKind target, CastContext context, Converter converter) {
        RULES[source.ordinal()][target.ordinal()] = new Rule(context, converter);
    }

    private static void addNumberRules() {
        for (TypeKind target : NUMBER_KINDS) {
            for (TypeKind source : NUMBER_KINDS) {
                boolean isWidening = NUMBER_KINDS.indexOf(source) <= NUMBER_KINDS.indexOf(target);
                boolean keepsValue = isWidening && (isInteger(target) || source == TypeKind.FLOAT4);
                addRule(
                        source,
                        target,
                        isWidening ? IMPLICIT : ASSIGNMENT,
                        keepsValue ? IDENTITY : (value, _) -> convertNumber(value, source, target));
            }
            addRule(
                    TypeKind.JSONB,
                    target,
                    EXPLICIT,
                    (value, _) -> extractScalar(value, BigDecimal.class, target) instanceof BigDecimal number
                            ? convertNumber(number, TypeKind.NUMERIC, target)
                            : null);
            if (isInteger(target)) {
                addRule(
                        target,
                        TypeKind.BYTEA,
                        EXPLICIT,
                        (value, _) -> Bytes.wrap(ValueFormats.formatBinary(value, SqlType.of(target))));
                addRule(TypeKind.BYTEA, target, EXPLICIT, (value, _) -> convertBytes((Bytes) value, target));
                addRule(
                        target,
                        TypeKind.OID,
                        IMPLICIT,
                        (value, _) -> target == TypeKind.INT8
                                ? Integers.checkRange((Long) value, TypeKind.OID)
                                : Integer.toUnsignedLong(((Long) value).intValue()));
            }
        }
        addRule(TypeKind.OID, TypeKind.INT4, ASSIGNMENT, (value, _) -> (long) ((Long) value).intValue());
        addRule(TypeKind.OID, TypeKind.INT8, ASSIGNMENT, IDENTITY);
    }

    /** Reads big-endian two's complement, after padding with leading zeros. */
    private static Object convertBytes(Bytes bytes, TypeKind target) {
        byte[] padded = new byte[target.getSizeBytes()];
        if (bytes.getLength() > padded.length) {
            throw ValueErrors.createOutOfRange(target);
        }
        System.arraycopy(bytes.getArray(), 0, padded, padded.length - bytes.getLength(), bytes.getLength());
        return ValueFormats.parseBinary(padded, 0, padded.length, SqlType.of(target));
    }

    private static Object convertNumber(Object value, TypeKind source, TypeKind target) {
        return switch (target) {
            case NUMERIC ->
                switch (value) {
                    case Long integer -> BigDecimal.valueOf(integer);
                    case Double real -> Numerics.convertFloat(real, source);
                    default -> value;
                };
            case FLOAT4, FLOAT8 -> {
                Number number = (Number) value;
                boolean isZero =
                        number instanceof BigDecimal decimal ? decimal.signum() == 0 : number.doubleValue() == 0;
                yield Floats.checkResult(
                        target == TypeKind.FLOAT4 ? number.floatValue() : number.doubleValue(),
                        number instanceof Double real && real.isInfinite(),
                        isZero);
            }
            default -> Integers.checkRange(roundToLong(value, target), target);
        };
    }

    /** Rounds a numeric half away from zero, and a float half to even. */
    private static long roundToLong(Object value, TypeKind target) {
        if (value instanceof BigDecimal decimal) {
            BigInteger rounded = decimal.setScale(0, RoundingMode.HALF_UP).toBigInteger();
            if (rounded.bitLength() < Long.SIZE) {
                return rounded.longValue();
            }
        } else if (value instanceof Double real) {
            if (real >= -0x1p63 && real < 0x1p63) {
                return (long) Math.rint(real);
            }
        } else {
            return (Long) value;
        }
        throw ValueErrors.createOutOfRange(target);
    }

    private static @Nullable Object extractScalar(Object jsonb, Class<?> expectedClass, TypeKind target) {
        Json json = JsonText.parseValue(jsonb);
        if (json instanceof Json.Scalar scalar
                && (scalar.value() == null || expectedClass.isInstance(scalar.value()))) {
            return scalar.value();
        }
        throw ValueErrors.createInvalidArgument(
                "cannot cast jsonb " + Json.getTypeName(json) + " to type " + target.getSqlName());
    }

    private static void addStringRules() {
        for (TypeKind target : STRING_KINDS) {
            boolean keepsValue = target == TypeKind.TEXT || target == TypeKind.VARCHAR;
            for (TypeKind source : STRING_KINDS) {
                addRule(
                        source,
                        target,
                        source == TypeKind.NAME && target != TypeKind.TEXT ? ASSIGNMENT : IMPLICIT,
                        keepsValue ? IDENTITY : createParser(target));
            }
            Converter fromText = target == TypeKind.BPCHAR ? createParser(target) : IDENTITY;
            addRule(TypeKind.CHAR, target, target == TypeKind.TEXT ? IMPLICIT : ASSIGNMENT, fromText);
            addRule(target, TypeKind.CHAR, ASSIGNMENT, createParser(TypeKind.CHAR));
            addRule(
                    TypeKind.BOOLEAN,
                    target,
                    ASSIGNMENT,
                    (value, zone) -> fromText.convertValue(
                            target == TypeKind.NAME ? value.toString().substring(0, 1) : value.toString(), zone));
        }
    }

    private static void addDateTimeRules() {
        addRule(TypeKind.DATE, TypeKind.TIMESTAMP, IMPLICIT, (value, _) -> DateTimes.toTimestamp((Long) value, 0));
        addRule(
                TypeKind.DATE,
                TypeKind.TIMESTAMPTZ,
                IMPLICIT,
                (value, zone) -> DateTimes.toInstant(DateTimes.toTimestamp((Long) value, 0), zone));
        addRule(
                TypeKind.TIMESTAMP,
                TypeKind.TIMESTAMPTZ,
                IMPLICIT,
                (value, zone) -> DateTimes.toInstant((Long) value, zone));
        addRule(
                TypeKind.TIMESTAMPTZ,
                TypeKind.TIMESTAMP,
                ASSIGNMENT,
                (value, zone) -> DateTimes.toLocal((Long) value, zone));
        for (TypeKind source : List.of(TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ)) {
            addRule(
                    source,
                    TypeKind.DATE,
                    ASSIGNMENT,
                    (value, zone) -> DateTimes.toDate(DateTimes.toLocal((Long) value, zone)));
            addRule(
                    source,
                    TypeKind.TIME,
                    ASSIGNMENT,
                    (value, zone) -> DateTimes.isInfinite((Long) value)
                            ? null
                            : DateTimes.toTime(DateTimes.toLocal((Long) value, zone)));
        }
        addRule(TypeKind.TIME, TypeKind.INTERVAL, IMPLICIT, (value, _) -> new Interval(0, 0, (Long) value));
        addRule(
                TypeKind.INTERVAL,
                TypeKind.TIME,
                ASSIGNMENT,
                (value, _) -> DateTimes.toTime(((Interval) value).micros()));
    }

    private static Converter createParser(TypeKind target) {
        SqlType type = SqlType.of(target);
        return (value, zone) -> ValueFormats.castText((String) value, type, zone);
    }
}
