package dev.tidemark.sql.function;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.value.DateTimes;
import dev.tidemark.sql.value.ValueErrors;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Implements {@code to_date} and {@code to_timestamp} for one input. As in PostgreSQL, the input may end early or have more text. */
final class TemplateParser {
    private static final Pattern NUMBER = Pattern.compile("[+-]?\\d+");
    private static final Map<String, Integer> DIGIT_COUNTS =
            Map.of("YYYY", 4, "MM", 2, "DD", 2, "HH24", 2, "HH12", 2, "HH", 2, "MI", 2, "SS", 2, "MS", 3, "US", 6);

    private final String text;
    private final Map<String, Integer> fields = new HashMap<>();
    private int position;
    private boolean hasHalfDayClock;

    private TemplateParser(String text) {
        this.text = Ascii.toLowerCase(text);
    }

    /** Returns a local timestamp. */
    static long parseTimestamp(String text, String template) {
        TemplateParser parser = new TemplateParser(text);
        parser.readTokens(TemplateToken.parseTemplate(template));
        return parser.buildTimestamp();
    }

    private void readTokens(List<TemplateToken> tokens) {
        // The number of input characters that were skipped without a counterpart in the template.
        int skippedCount = skipSpaces();
        for (int index = 0; index < tokens.size() && position < text.length(); index++) {
            TemplateToken token = tokens.get(index);
            switch (token.kind()) {
                case SEPARATOR -> {
                    if (TemplateToken.isSeparator(text.charAt(position))) {
                        position++;
                    } else {
                        skippedCount--;
                    }
                }
                case TEXT -> {
                    if (skippedCount > 0) {
                        skippedCount--;
                    } else {
                        position = text.offsetByCodePoints(position, 1);
                    }
                }
                case FIELD -> {
                    skipSpaces();
                    boolean isFixedWidth =
                            !token.isFillMode() && index + 1 < tokens.size() && startsWithDigit(tokens.get(index + 1));
                    readField(Ascii.toUpperCase(token.text()), isFixedWidth);
                    skippedCount = skipSpaces();
                }
            }
        }
    }

    private static boolean startsWithDigit(TemplateToken token) {
        return token.kind() == TemplateToken.Kind.FIELD
                ? DIGIT_COUNTS.containsKey(Ascii.toUpperCase(token.text()))
                : Character.isDigit(token.text().charAt(0));
    }

    private int skipSpaces() {
        int start = position;
        while (position < text.length() && text.charAt(position) <= ' ') {
            position++;
        }
        return position - start;
    }

    private void readField(String pattern, boolean isFixedWidth) {
        hasHalfDayClock |= Set.of("HH", "HH12", "AM", "PM").contains(pattern);
        if (DIGIT_COUNTS.get(pattern) instanceof Integer digitCount) {
            String digits = readNumber(isFixedWidth ? digitCount : 0);
            boolean isFraction = pattern.equals("MS") || pattern.equals("US");
            Integer value = Ints.tryParse(
                    CharMatcher.is('+').removeFrom(isFraction ? Strings.padEnd(digits, digitCount, '0') : digits));
            if (value == null) {
                throw createOverflow();
            }
            setField(pattern.startsWith("HH") ? "HH" : pattern, value);
        } else if (pattern.equals("MON") || pattern.equals("MONTH")) {
            setField(
                    "MM",
                    1
                            + readWord(Arrays.stream(Month.values())
                                    .map(month -> Ascii.toLowerCase(
                                            pattern.equals("MON") ? month.name().substring(0, 3) : month.name()))
                                    .toList()));
        } else if (pattern.equals("AM") || pattern.equals("PM")) {
            setField("PM", readWord(List.of("am", "pm")));
        } else {
            throw SqlException.createUnsupported("the pattern " + pattern + " in to_date or to_timestamp");
        }
    }

    /** Reads a number of exactly {@code width} characters, or of any length if that is 0. */
    private String readNumber(int width) {
        Matcher matcher = NUMBER.matcher(text)
                .region(position, width == 0 ? text.length() : Math.min(text.length(), position + width));
        if (!matcher.lookingAt() || matcher.group().length() < width) {
            throw createMismatch();
        }
        position = matcher.end();
        return matcher.group();
    }

    private int readWord(List<String> words) {
        int index = Iterables.indexOf(words, word -> text.startsWith(word, position));
        if (index < 0) {
            throw createMismatch();
        }
        position += words.get(index).length();
        return index;
    }

    /** A field that is 0 counts as absent. */
    private void setField(String name, int value) {
        if (getField(name) != 0 && getField(name) != value) {
            throw createMismatch();
        }
        fields.put(name, value);
    }

    private int getField(String name) {
        return fields.getOrDefault(name, 0);
    }

    private long buildTimestamp() {
        int hour = getField("HH");
        if (hasHalfDayClock) {
            if (hour < 1 || hour > 12) {
                throw createMismatch();
            }
            hour = hour % 12 + 12 * getField("PM");
        }
        int year = getField("YYYY");
        long fractionMicros = getField("MS") * 1000L + getField("US");
        if (fractionMicros < 0 || fractionMicros >= DateTimes.MICROS_PER_SECOND) {
            throw createOverflow();
        }
        try {
            LocalDate date = LocalDate.of(
                    year < 0 ? year + 1 : year,
                    getField("MM") == 0 ? 1 : getField("MM"),
                    getField("DD") == 0 ? 1 : getField("DD"));
            return DateTimes.toTimestamp(
                    date.toEpochDay(),
                    LocalTime.of(hour, getField("MI"), getField("SS")).toSecondOfDay() * DateTimes.MICROS_PER_SECOND
                            + fractionMicros);
        } catch (DateTimeException e) {
            throw createOverflow();
        }
    }

    private SqlException createOverflow() {
        return new SqlException(
                SqlState.DATETIME_FIELD_OVERFLOW,
                "date/time field value out of range: " + ValueErrors.quoteInput(text));
    }

    private SqlException createMismatch() {
        return new SqlException(
                SqlState.INVALID_DATETIME_FORMAT,
                ValueErrors.quoteInput(text) + " does not match the template near offset " + position);
    }
}
