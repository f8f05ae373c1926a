package dev.tidemark.sql.value;

import com.google.common.base.CharMatcher;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.TypeKind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Input, output and range checks of {@code real} and {@code double precision}. */
public final class Floats {
    private static final Pattern SYNTAX = Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?");
    private static final int MIN_PLAIN_EXPONENT = -4;

    private Floats() {}

    /** Returns the number of decimal digits that survive a round trip through {@code kind}. */
    static int getDigitCount(TypeKind kind) {
        return kind == TypeKind.FLOAT4 ? 6 : 15;
    }

    /** Rounds {@code value} to the precision of {@code kind}. */
    public static double roundToKind(double value, TypeKind kind) {
        return kind == TypeKind.FLOAT4 ? (float) value : value;
    }

    /** Returns {@code result} unless it overflowed to an infinity or underflowed to zero that the operands do not explain. */
    public static double checkResult(double result, boolean mayBeInfinite, boolean mayBeZero) {
        if ((Double.isInfinite(result) && !mayBeInfinite) || (result == 0 && !mayBeZero)) {
            throw new SqlException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "value out of range: " + (result == 0 ? "underflow" : "overflow"));
        }
        return result;
    }

    /** Returns NaN or an infinity if {@code text} spells one, else null. */
    static @Nullable Double parseNonFinite(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "nan" -> Double.NaN;
            case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
            case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
            default -> null;
        };
    }

    public static double parseText(String text, TypeKind kind) {
        String stripped = text.strip();
        Matcher matcher = SYNTAX.matcher(stripped);
        if (!matcher.matches()) {
            Double value = parseNonFinite(stripped);
            if (value == null) {
                throw ValueErrors.createInvalidSyntax(kind, text);
            }
            return value;
        }
        double value = kind == TypeKind.FLOAT4 ? Float.parseFloat(stripped) : Double.parseDouble(stripped);
        if (Double.isInfinite(value) || (value == 0 && !CharMatcher.anyOf("0.").matchesAllOf(matcher.group(1)))) {
            throw ValueErrors.createInputOutOfRange(kind, text);
        }
        return value;
    }

    /** Returns the shortest decimal that reads back as {@code value}. */
    static String formatText(double value, TypeKind kind) {
        String javaText = kind == TypeKind.FLOAT4 ? Float.toString((float) value) : Double.toString(value);
        if (javaText.indexOf('E') < 0 && (!Double.isFinite(value) || Math.abs(value) < 1e6)) {
            return javaText.endsWith(".0") ? javaText.substring(0, javaText.length() - 2) : javaText;
        }
        BigDecimal decimal = findShortestDecimal(
                Math.abs(value), new BigDecimal(javaText).abs().stripTrailingZeros(), kind);
        String sign = value < 0 ? "-" : "";
        int exponent = Numerics.getExponent(decimal);
        if (exponent >= MIN_PLAIN_EXPONENT && exponent < getDigitCount(kind)) {
            return sign + decimal.toPlainString();
        }
        return sign
                + decimal.scaleByPowerOfTen(-exponent).toPlainString()
                + (exponent < 0 ? "e-" : "e+")
                + (Math.abs(exponent) < 10 ? "0" : "")
                + Math.abs(exponent);
    }

    /**
     * Corrects {@code javaDecimal} in the two cases in which PostgreSQL differs: Java prints at least two digits, and it
     * accepts a decimal that lies exactly between two floats.
     */
    private static BigDecimal findShortestDecimal(double value, BigDecimal javaDecimal, TypeKind kind) {
        if (javaDecimal.precision() > 2 && javaDecimal.scale() > 0) {
            return javaDecimal;
        }
        BigDecimal exact = new BigDecimal(value);
        boolean isSingle = kind == TypeKind.FLOAT4;
        BigDecimal gapAbove = new BigDecimal(isSingle ? Math.ulp((float) value) : Math.ulp(value));
        BigDecimal gapBelow =
                exact.subtract(new BigDecimal(isSingle ? Math.nextDown((float) value) : Math.nextDown(value)));
        for (int digitCount = Math.max(1, javaDecimal.precision() - 1); ; digitCount++) {
            BigDecimal candidate = exact.round(new MathContext(digitCount, RoundingMode.HALF_EVEN));
            BigDecimal error = candidate.subtract(exact);
            if (error.abs().multiply(BigDecimal.TWO).compareTo(error.signum() < 0 ? gapBelow : gapAbove) < 0) {
                return candidate.stripTrailingZeros();
            }
        }
    }
}
