package dev.tidemark.sql.value;

import dev.tidemark.core.TypeKind;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Range checks and input of the integer types. */
public final class Integers {
    /** An integer with a radix prefix or with underscores between its digits. */
    private static final Pattern SYNTAX =
            Pattern.compile("(?i)([+-]?)(?:0x((?:_?[0-9a-f])++)|0o((?:_?[0-7])++)|0b((?:_?[01])++)|(\\d(?:_?\\d)*+))");

    private static final int[] RADIXES = {16, 8, 2, 10};
    private static final int MAX_LITERAL_LENGTH = 1000;
    /** Any number of this many decimal digits fits a long. */
    private static final int SAFE_DIGIT_COUNT = 18;

    private static final long MAX_OID = 0xFFFF_FFFFL;

    /** The result of {@link #parseDigits} for input that needs the general parser. */
    static final long NOT_SIMPLE = Long.MIN_VALUE;

    private Integers() {}

    public static boolean isInRange(long value, TypeKind kind) {
        return switch (kind) {
            case INT2 -> value == (short) value;
            case INT4 -> value == (int) value;
            case OID -> value >= 0 && value <= MAX_OID;
            case PG_LSN, XID8 -> value >= 0;
            default -> true;
        };
    }

    public static long checkRange(long value, TypeKind kind) {
        if (!isInRange(value, kind)) {
            throw ValueErrors.createOutOfRange(kind);
        }
        return value;
    }

    static long parseText(String text, TypeKind kind) {
        byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
        long value = parseDigits(bytes, 0, bytes.length);
        if (value == NOT_SIMPLE) {
            BigInteger number = parseLiteral(text.strip());
            if (number == null) {
                throw ValueErrors.createInvalidSyntax(kind, text);
            }
            if (number.bitLength() >= Long.SIZE) {
                throw ValueErrors.createInputOutOfRange(kind, text);
            }
            value = number.longValue();
        }
        if (!isInRange(value, kind)) {
            throw ValueErrors.createInputOutOfRange(kind, text);
        }
        return value;
    }

    /** Parses an optional minus sign and up to 18 digits, or returns {@link #NOT_SIMPLE}. */
    static long parseDigits(byte[] bytes, int offset, int length) {
        boolean isNegative = length > 0 && bytes[offset] == '-';
        int start = isNegative ? offset + 1 : offset;
        int end = offset + length;
        if (start == end || end - start > SAFE_DIGIT_COUNT) {
            return NOT_SIMPLE;
        }
        long value = 0;
        for (int index = start; index < end; index++) {
            int digit = bytes[index] - '0';
            if (digit < 0 || digit > 9) {
                return NOT_SIMPLE;
            }
            value = value * 10 + digit;
        }
        return isNegative ? -value : value;
    }

    /** Returns null if {@code text} is not an integer literal. */
    static @Nullable BigInteger parseLiteral(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (text.length() <= MAX_LITERAL_LENGTH && matcher.matches()) {
            for (int index = 0; index < RADIXES.length; index++) {
                String digits = matcher.group(index + 2);
                if (digits != null) {
                    return new BigInteger(matcher.group(1) + digits.replace("_", ""), RADIXES[index]);
                }
            }
        }
        return null;
    }
}
