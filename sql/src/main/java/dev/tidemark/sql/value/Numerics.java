package dev.tidemark.sql.value;

import com.google.common.base.CharMatcher;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Pattern;

/** Input, rounding and division of {@code numeric}. Result scales follow PostgreSQL, which derives them from base-10000 digits. */
public final class Numerics {
    /** The least number of significant digits in an inexact result. */
    public static final int MIN_SIGNIFICANT_DIGITS = 16;

    public static final int MAX_INTEGER_DIGITS = 131_072;
    /** The decimal digits in one base-10000 digit. */
    static final int GROUP_DIGITS = 4;

    private static final int MAX_SCALE = 16_383;
    /** All digits, a sign and a decimal point. */
    static final int MAX_TEXT_LENGTH = MAX_INTEGER_DIGITS + MAX_SCALE + 2;

    private static final int MAX_INEXACT_SCALE = 1000;
    private static final CharMatcher PLAIN_CHARACTERS =
            CharMatcher.anyOf("0123456789+-.eE").precomputed();
    private static final Pattern DIGIT_SEPARATOR = Pattern.compile("(?<=\\d)_(?=\\d)");

    private static final int DIGIT_PAIRS_PER_STEP = 512;

    private Numerics() {}

    public static BigDecimal parseText(String text) {
        String stripped = text.strip();
        if (stripped.length() > MAX_TEXT_LENGTH) {
            throw createOverflow();
        }
        if (!PLAIN_CHARACTERS.matchesAllOf(stripped)) {
            if (Floats.parseNonFinite(stripped) != null) {
                throw createNonFinite();
            }
            BigInteger integer = Integers.parseLiteral(stripped);
            stripped = integer != null
                    ? integer.toString()
                    : DIGIT_SEPARATOR.matcher(stripped).replaceAll("");
            if (!PLAIN_CHARACTERS.matchesAllOf(stripped)) {
                throw ValueErrors.createInvalidSyntax(TypeKind.NUMERIC, text);
            }
        }
        chargeConversion(stripped.length());
        try {
            BigDecimal value = new BigDecimal(stripped);
            if (value.scale() > MAX_SCALE) {
                throw createOverflow();
            }
            return normalize(value);
        } catch (NumberFormatException e) {
            throw ValueErrors.createInvalidSyntax(TypeKind.NUMERIC, text);
        }
    }

    /** Brings the scale of {@code value} into the stored range, and checks its magnitude. */
    public static BigDecimal normalize(BigDecimal value) {
        if (value.signum() != 0 && (long) value.precision() - value.scale() > MAX_INTEGER_DIGITS) {
            throw createOverflow();
        }
        if (value.signum() != 0) {
            chargeConversion(Math.max(0, -(long) value.scale()));
        }
        return value.setScale(Math.clamp(value.scale(), 0, MAX_SCALE), RoundingMode.HALF_UP);
    }

    /** Announces a conversion between the decimal and the binary form of {@code digitCount} digits. */
    static void chargeConversion(long digitCount) {
        WorkMeter.chargeOperation(digitCount * digitCount / DIGIT_PAIRS_PER_STEP);
    }

    /** Rounds to {@code scale} digits after the decimal point, or before it if {@code scale} is negative. */
    public static BigDecimal round(BigDecimal value, long scale, RoundingMode mode) {
        return normalize(value.setScale(Math.clamp(scale, -MAX_INTEGER_DIGITS - 1, MAX_SCALE), mode));
    }

    public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
        checkDivisor(divisor);
        int weight = getWeight(dividend) - getWeight(divisor);
        if (getLeadingGroup(dividend) <= getLeadingGroup(divisor)) {
            weight--;
        }
        return normalize(
                dividend.divide(divisor, selectScale(weight * GROUP_DIGITS, dividend, divisor), RoundingMode.HALF_UP));
    }

    public static BigDecimal checkDivisor(BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw ValueErrors.createDivisionByZero();
        }
        return divisor;
    }

    /** Returns the scale of an inexact result whose decimal exponent is about {@code exponent}. */
    public static int selectScale(int exponent, BigDecimal left, BigDecimal right) {
        return Math.min(
                MAX_INEXACT_SCALE, Math.max(MIN_SIGNIFICANT_DIGITS - exponent, Math.max(left.scale(), right.scale())));
    }

    /** Returns the decimal exponent of the first significant digit, or 0 for zero. */
    public static int getExponent(BigDecimal value) {
        return value.signum() == 0 ? 0 : value.precision() - value.scale() - 1;
    }

    /** Returns the base-10000 exponent of the first significant digit. */
    public static int getWeight(BigDecimal value) {
        return Math.floorDiv(getExponent(value), GROUP_DIGITS);
    }

    private static int getLeadingGroup(BigDecimal value) {
        return value.abs().scaleByPowerOfTen(-GROUP_DIGITS * getWeight(value)).intValue();
    }

    public static BigDecimal convertFloat(double value, TypeKind kind) {
        if (!Double.isFinite(value)) {
            throw createNonFinite();
        }
        return normalize(new BigDecimal(value, new MathContext(Floats.getDigitCount(kind), RoundingMode.HALF_EVEN))
                .stripTrailingZeros());
    }

    static BigDecimal applyModifiers(BigDecimal value, SqlType type) {
        BigDecimal rounded = value.scale() == type.scale() ? value : round(value, type.scale(), RoundingMode.HALF_UP);
        int integerDigitCount = type.precision() - type.scale();
        if (rounded.signum() != 0 && getExponent(rounded) >= integerDigitCount) {
            throw SqlError.of(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow")
                    .withDetail("A field with precision " + type.precision() + ", scale " + type.scale()
                            + " must round to an absolute value less than "
                            + (integerDigitCount == 0 ? "1." : "10^" + integerDigitCount + "."))
                    .toException();
        }
        return rounded;
    }

    public static SqlException createOverflow() {
        return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
    }

    public static SqlException createNonFinite() {
        return SqlException.createUnsupported("NaN or infinity in type numeric");
    }
}
