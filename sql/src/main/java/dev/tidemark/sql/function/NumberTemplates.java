package dev.tidemark.sql.function;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import dev.tidemark.core.SqlException;
import dev.tidemark.sql.value.Numerics;
import dev.tidemark.sql.value.ValueErrors;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Implements {@code to_char} for numbers, with the patterns {@code FM}, {@code 9}, {@code 0} and the two separators. */
final class NumberTemplates {
    private static final Pattern TEMPLATE = Pattern.compile("(FM|fm)?([90][90,]*+)(?:\\.([90]++))?");

    private NumberTemplates() {}

    static String formatNumber(BigDecimal value, String template) {
        return formatRounded(value, template, RoundingMode.HALF_UP, Integer.MAX_VALUE);
    }

    /** Rounds the exact binary value, as {@code printf} does, and omits the fractional digits past {@code significantDigitCount}. */
    static String formatFloat(double value, String template, int significantDigitCount) {
        if (!Double.isFinite(value)) {
            throw SqlException.createUnsupported("to_char of NaN or infinity");
        }
        BigDecimal exact = new BigDecimal(value);
        int integerDigitCount = exact.setScale(0, RoundingMode.HALF_EVEN).precision();
        return formatRounded(
                exact, template, RoundingMode.HALF_EVEN, Math.max(0, significantDigitCount - integerDigitCount));
    }

    private static String formatRounded(BigDecimal value, String template, RoundingMode mode, int maxScale) {
        Matcher matcher = TEMPLATE.matcher(template.replaceAll("[Gg]", ",").replaceAll("[Dd]", "."));
        if (!matcher.matches()) {
            throw SqlException.createUnsupported(
                    "the number template " + ValueErrors.quoteInput(template) + " in to_char");
        }
        boolean isPadded = matcher.group(1) == null;
        String integerPattern = matcher.group(2);
        String fractionPattern = Ascii.truncate(Strings.nullToEmpty(matcher.group(3)), maxScale, "");
        BigDecimal rounded = Numerics.round(value, fractionPattern.length(), mode);
        List<String> parts = Splitter.on('.').splitToList(rounded.abs().toPlainString());
        boolean omitsZero = parts.getFirst().equals("0")
                && !fractionPattern.isEmpty()
                && (isPadded || rounded.signum() != 0 || fractionPattern.contains("0"));
        String integerDigits = omitsZero ? "" : parts.getFirst();

        String body;
        if (integerDigits.length() > CharMatcher.isNot(',').countIn(integerPattern)) {
            body = CharMatcher.anyOf("90")
                    .replaceFrom(integerPattern + (fractionPattern.isEmpty() ? "" : "." + fractionPattern), '#');
        } else if (fractionPattern.isEmpty()) {
            body = formatInteger(integerDigits, integerPattern);
        } else {
            String fraction = isPadded
                    ? parts.getLast()
                    : Strings.padEnd(
                            CharMatcher.is('0').trimTrailingFrom(parts.getLast()),
                            fractionPattern.lastIndexOf('0') + 1,
                            '0');
            body = formatInteger(integerDigits, integerPattern) + "." + fraction;
        }
        int width = 1 + integerPattern.length() + (fractionPattern.isEmpty() ? 0 : 1 + fractionPattern.length());
        // A float that rounds to zero keeps its sign.
        return Strings.padStart(
                ((mode == RoundingMode.HALF_EVEN ? value : rounded).signum() < 0 ? "-" : "") + body,
                isPadded ? width : 0,
                ' ');
    }

    /** Fills {@code pattern} from the right, with zeros from its first {@code 0} on, and omits the unused positions. */
    private static String formatInteger(String digits, String pattern) {
        StringBuilder reversed = new StringBuilder();
        int paddedStart = pattern.contains("0") ? pattern.indexOf('0') : pattern.length();
        int remainingCount = digits.length();
        for (int index = pattern.length() - 1; remainingCount > 0 || index >= paddedStart; index--) {
            reversed.append(
                    pattern.charAt(index) == ',' ? ',' : remainingCount > 0 ? digits.charAt(--remainingCount) : '0');
        }
        return reversed.reverse().toString();
    }
}
