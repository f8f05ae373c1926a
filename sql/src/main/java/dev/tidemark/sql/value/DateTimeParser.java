package dev.tidemark.sql.value;

import com.google.common.base.Ascii;
import com.google.common.math.LongMath;
import dev.tidemark.core.Interval;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.TypeKind;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses one date, time or timestamp as PostgreSQL does with {@code DateStyle = 'ISO, MDY'}. */
final class DateTimeParser {
    static final int MAX_OFFSET_HOURS = 15;

    private static final int MAX_INPUT_LENGTH = 160;
    /** Two-digit years below this one are in the 21st century. */
    private static final int CENTURY_PIVOT_YEAR = 70;

    private static final String MONTH_NAME = "(?<month>[a-z]{3,9})";
    private static final Pattern WEEKDAY =
            Pattern.compile("(?:mon|tues?|wed(?:nes)?|thu(?:rs?)?|fri|sat(?:ur)?|sun)(?:day)?,?\\s+");
    private static final List<Pattern> DATE_FORMS = Stream.of(
                    "(?<year>\\d{3,7})([-/.])(?<month>\\d{1,2}|[a-z]{3,9})\\2(?<day>\\d{1,2})",
                    "(?<month>\\d{1,2})([-/.])(?<day>\\d{1,2})\\2(?<year>\\d{2,7})",
                    "(?<year>\\d{4}|\\d{2})(?<month>\\d{2})(?<day>\\d{2})",
                    MONTH_NAME + "(?:-|\\s+)(?<day>\\d{1,2})(?:-|[,\\s]+)(?<year>\\d{2,7})",
                    "(?<day>\\d{1,2})-" + MONTH_NAME + "-(?<year>\\d{2,7})",
                    "(?<day>\\d{1,2})\\s+" + MONTH_NAME + "[,\\s]+(?<year>\\d{2,7})")
            .map(form -> Pattern.compile(form + "(?![\\d:-])"))
            .toList();
    private static final Pattern MIXED_SEPARATORS = Pattern.compile("[a-z]+(?:-\\d+[,\\s]+|\\s+\\d+-)\\d+");
    private static final Pattern TIME = Pattern.compile(
            "[\\s,]*t?(?:(\\d{1,2}):(\\d{1,2})(?::(\\d{1,2})(\\.\\d*)?)?|(\\d\\d)(\\d\\d)(\\d\\d)?(\\.\\d+)?)(?:\\s*([ap])m\\b)?");
    private static final Pattern ERA = Pattern.compile("\\s*(bc|ad)\\b");
    private static final Pattern OFFSET =
            Pattern.compile("\\s*([+-])\\s*(?!\\d{3,}:)(\\d{1,2})(?::?(\\d\\d)(?::(\\d\\d))?)?(?![\\d:])");
    private static final Pattern ZONE_NAME = Pattern.compile("\\s*([a-z][\\w/+:-]*)");

    /** Julian and ordinal days, dates with spaces or a one-digit year, a year after the time, relative days with a time, and minutes with a fraction. */
    private static final Pattern UNSUPPORTED_FORM = Pattern.compile(
            "(?:j\\d+|\\d{4}[-.]\\d{3}|\\d{4} +(?:\\d{1,2}|[a-z]{3,9}) +\\d{1,2}|\\d{1,2}/\\d{1,2}/\\d)(?: .*)?"
                    + "|[a-z ,]+\\d{1,2} +\\d+:[\\d:.]+ +(?:[a-z]+ +)?\\d{4}|(?:today|tomorrow|yesterday) .*|allballs|.* dst|(?:.* )?\\d\\d?:\\d\\d\\.\\d+");

    private final String input;
    private final TypeKind kind;
    private final String text;
    private final boolean acceptsMixedSeparators;
    private int position;

    private DateTimeParser(String input, TypeKind kind, boolean acceptsMixedSeparators) {
        this.acceptsMixedSeparators = acceptsMixedSeparators;
        this.input = input;
        this.kind = kind;
        this.text = input.strip().toLowerCase(Locale.ROOT);
    }

    /** {@code zone} applies to a {@code timestamptz} that names none. */
    static long parseText(String input, TypeKind kind, ZoneId zone, boolean acceptsMixedSeparators) {
        if (input.length() > MAX_INPUT_LENGTH) {
            throw ValueErrors.createInvalidSyntax(kind, input);
        }
        DateTimeParser parser = new DateTimeParser(input, kind, acceptsMixedSeparators);
        if (UNSUPPORTED_FORM.matcher(parser.text).matches()) {
            throw SqlException.createUnsupported("the date or time format of " + ValueErrors.quoteInput(input));
        }
        return kind == TypeKind.TIME ? parser.parseTimeOfDay() : parser.parseDateTime(zone);
    }

    private long parseTimeOfDay() {
        if (text.indexOf(':') >= 0) {
            matchDate();
        }
        Matcher time = matchNext(TIME);
        parseZone(null, ZoneOffset.UTC);
        if (time == null || position < text.length()) {
            throw ValueErrors.createInvalidSyntax(kind, input);
        }
        return toMicros(time);
    }

    private long parseDateTime(ZoneId defaultZone) {
        return switch (text) {
            case "infinity", "+infinity" -> DateTimes.INFINITY;
            case "-infinity" -> DateTimes.NEGATIVE_INFINITY;
            case "epoch" -> 0;
            case "now", "today", "tomorrow", "yesterday" ->
                throw SqlException.createUnsupported("the value \"" + text + "\" outside a literal");
            default -> parseFields(defaultZone);
        };
    }

    private long parseFields(ZoneId defaultZone) {
        matchNext(WEEKDAY);
        Matcher date = matchDate();
        Matcher era = matchNext(ERA);
        Matcher time = matchNext(TIME);
        era = era != null ? era : matchNext(ERA);
        ZoneId zone = parseZone(date, defaultZone);
        era = era != null ? era : matchNext(ERA);
        if (date == null || position < text.length()) {
            throw ValueErrors.createInvalidSyntax(kind, input);
        }
        long micros = time == null ? 0 : toMicros(time);
        long day = toEpochDay(date, era != null && era.group(1).equals("bc"));
        if (kind == TypeKind.DATE) {
            return DateTimes.checkDate(day);
        }
        long local = DateTimes.toTimestamp(day, micros);
        return kind == TypeKind.TIMESTAMP ? local : DateTimes.toInstant(local, zone == null ? defaultZone : zone);
    }

    private @Nullable Matcher matchDate() {
        for (Pattern form : DATE_FORMS) {
            Matcher matcher = matchNext(form);
            if (matcher != null) {
                if (!acceptsMixedSeparators
                        && MIXED_SEPARATORS.matcher(matcher.group()).matches()) {
                    throw ValueErrors.createInvalidSyntax(kind, input);
                }
                return matcher;
            }
        }
        return null;
    }

    private long toEpochDay(Matcher date, boolean isBeforeCommonEra) {
        int year = Integer.parseInt(date.group("year"));
        if (date.group("year").length() <= 2 && !isBeforeCommonEra) {
            year += year < CENTURY_PIVOT_YEAR ? 2000 : 1900;
        }
        if (year == 0) {
            throw createFieldOverflow();
        }
        try {
            return LocalDate.of(
                            isBeforeCommonEra ? 1 - year : year,
                            parseMonth(date.group("month")),
                            Integer.parseInt(date.group("day")))
                    .toEpochDay();
        } catch (DateTimeException e) {
            throw createFieldOverflow();
        }
    }

    private int parseMonth(String field) {
        if (Character.isDigit(field.charAt(0))) {
            return Integer.parseInt(field);
        }
        String name = field.equals("sept") ? "SEP" : Ascii.toUpperCase(field);
        return Arrays.stream(Month.values())
                .filter(month -> month.name().equals(name)
                        || month.name().substring(0, 3).equals(name))
                .findFirst()
                .orElseThrow(() -> ValueErrors.createInvalidSyntax(kind, input))
                .getValue();
    }

    private long toMicros(Matcher time) {
        int firstGroup = time.group(1) != null ? 1 : 5;
        int hour = parseGroup(time, firstGroup);
        int minute = parseGroup(time, firstGroup + 1);
        int second = parseGroup(time, firstGroup + 2);
        String fraction = time.group(firstGroup + 3);
        String meridiem = time.group(9);
        if (meridiem != null && hour <= 12) {
            hour = hour % 12 + (meridiem.equals("p") ? 12 : 0);
        } else if (meridiem != null) {
            throw createFieldOverflow();
        }
        long micros = ((hour * 60L + minute) * 60 + second) * DateTimes.MICROS_PER_SECOND;
        if (fraction != null) {
            micros += (long) Math.rint(Double.parseDouble("0" + fraction) * DateTimes.MICROS_PER_SECOND);
        }
        if (minute > 59 || second > 60 || micros > Interval.MICROS_PER_DAY) {
            throw createFieldOverflow();
        }
        return micros;
    }

    private @Nullable ZoneId parseZone(@Nullable Matcher date, ZoneId sessionZone) {
        Matcher offset = matchNext(OFFSET);
        if (offset != null) {
            int hours = parseGroup(offset, 2);
            int minutes = parseGroup(offset, 3);
            int seconds = parseGroup(offset, 4);
            if (hours > MAX_OFFSET_HOURS || minutes > 59 || seconds > 59) {
                throw new SqlException(
                        SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                        "time zone displacement out of range: " + ValueErrors.quoteInput(input));
            }
            return ZoneOffset.ofTotalSeconds(
                    (offset.group(1).equals("-") ? -1 : 1) * ((hours * 60 + minutes) * 60 + seconds));
        }
        Matcher name = matchNext(ZONE_NAME);
        if (name == null) {
            return null;
        }
        long approximateMicros =
                date == null ? 0 : LongMath.saturatedMultiply(toEpochDay(date, false), Interval.MICROS_PER_DAY);
        try {
            return TimeZones.getNamedZone(name.group(1), approximateMicros, sessionZone);
        } catch (SqlException e) {
            throw text.contains("/") || e.getState() == SqlState.FEATURE_NOT_SUPPORTED
                    ? e
                    : ValueErrors.createInvalidSyntax(kind, input);
        }
    }

    private @Nullable Matcher matchNext(Pattern pattern) {
        Matcher matcher = pattern.matcher(text).region(position, text.length());
        if (!matcher.lookingAt()) {
            return null;
        }
        position = matcher.end();
        return matcher;
    }

    private static int parseGroup(Matcher matcher, int group) {
        return matcher.group(group) == null ? 0 : Integer.parseInt(matcher.group(group));
    }

    private SqlException createFieldOverflow() {
        return new SqlException(
                SqlState.DATETIME_FIELD_OVERFLOW,
                "date/time field value out of range: " + ValueErrors.quoteInput(input));
    }
}
