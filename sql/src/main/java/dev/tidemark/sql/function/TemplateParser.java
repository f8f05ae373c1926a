package dev.tidemark.sql.function;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.value.DateTimes;
import dev.tidemark.sql.value.ValueErrors;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Implements {@code to_date} and {@code to_timestamp} for one input. Unlike PostgreSQL, it requires the input to fit the whole template. */
final class TemplateParser {
    private static final Pattern NUMBER = Pattern.compile("\\s*(\\d+)");
    private static final Pattern WORD = Pattern.compile("\\s*([a-z]+)");
    private static final Pattern SEPARATOR = Pattern.compile("[^a-z0-9]*");
    private static final Map<String, Integer> DIGIT_COUNTS =
            Map.of("YYYY", 4, "MM", 2, "DD", 2, "HH24", 2, "HH12", 2, "HH", 2, "MI", 2, "SS", 2, "MS", 3, "US", 6);

    private final String text;
    private final Map<String, Integer> fields = new HashMap<>();
    private int position;

    private TemplateParser(String text) {
        this.text = Ascii.toLowerCase(text.strip());
    }

    /** Returns a local timestamp. */
    static long parseTimestamp(String text, String template) {
        TemplateParser parser = new TemplateParser(text);
        Matcher token = TimestampTemplates.TOKEN.matcher(template);
        for (int templateIndex = 0; token.find(); templateIndex = token.end()) {
            parser.skipLiteral(template.substring(templateIndex, token.start()));
            if (token.group(1) != null) {
                parser.skipLiteral(token.group(1));
            } else {
                parser.readField(Ascii.toUpperCase(token.group(3) + Objects.requireNonNullElse(token.group(4), "")));
            }
        }
        if (parser.position < parser.text.length()) {
            throw parser.createMismatch();
        }
        return parser.buildTimestamp();
    }

    /** Any separators match any others; other text must be the same. */
    private void skipLiteral(String literal) {
        if (text.startsWith(Ascii.toLowerCase(literal), position)) {
            position += literal.length();
        } else {
            position = matchNext(SEPARATOR, text.length()).end();
        }
    }

    private void readField(String pattern) {
        Integer digitCount = DIGIT_COUNTS.get(pattern);
        if (digitCount != null) {
            position = CharMatcher.isNot(' ').indexIn(text + "$", position);
            String digits = matchNext(NUMBER, Math.min(text.length(), position + digitCount))
                    .group(1);
            boolean isFraction = pattern.equals("MS") || pattern.equals("US");
            fields.put(
                    isFraction ? "US" : pattern.equals("HH") ? "HH12" : pattern,
                    Integer.parseInt(isFraction ? (digits + "00000").substring(0, 6) : digits));
        } else if (pattern.equals("MON") || pattern.equals("MONTH")) {
            String name = matchNext(WORD, text.length()).group(1);
            Month month = Arrays.stream(Month.values())
                    .filter(candidate -> name.equalsIgnoreCase(
                            pattern.equals("MON") ? candidate.name().substring(0, 3) : candidate.name()))
                    .findFirst()
                    .orElseThrow(this::createMismatch);
            fields.put("MM", month.getValue());
        } else if (pattern.equals("AM") || pattern.equals("PM")) {
            int halfDay =
                    List.of("am", "pm").indexOf(matchNext(WORD, text.length()).group(1));
            if (halfDay < 0) {
                throw createMismatch();
            }
            fields.put("PM", halfDay);
        } else {
            throw SqlException.createUnsupported("the pattern " + pattern + " in to_date or to_timestamp");
        }
    }

    private long buildTimestamp() {
        int clockHour = fields.getOrDefault("HH12", 12);
        if (clockHour < 1 || clockHour > 12 || (fields.containsKey("HH24") && fields.containsKey("PM"))) {
            throw createMismatch();
        }
        int hour = fields.getOrDefault("HH24", clockHour % 12 + 12 * fields.getOrDefault("PM", 0));
        try {
            LocalDateTime local = LocalDateTime.of(
                    fields.getOrDefault("YYYY", 0),
                    fields.getOrDefault("MM", 1),
                    fields.getOrDefault("DD", 1),
                    hour,
                    fields.getOrDefault("MI", 0),
                    fields.getOrDefault("SS", 0));
            return local.toEpochSecond(ZoneOffset.UTC) * DateTimes.MICROS_PER_SECOND + fields.getOrDefault("US", 0);
        } catch (DateTimeException e) {
            throw new SqlException(
                    SqlState.DATETIME_FIELD_OVERFLOW,
                    "date/time field value out of range: " + ValueErrors.quoteInput(text));
        }
    }

    private Matcher matchNext(Pattern pattern, int end) {
        Matcher matcher = pattern.matcher(text).region(position, end);
        if (!matcher.lookingAt()) {
            throw createMismatch();
        }
        position = matcher.end();
        return matcher;
    }

    private SqlException createMismatch() {
        return new SqlException(
                SqlState.INVALID_DATETIME_FORMAT,
                ValueErrors.quoteInput(text) + " does not match the template near offset " + position);
    }
}
