package dev.tidemark.sql.function;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import dev.tidemark.core.SqlException;
import dev.tidemark.sql.value.DateTimeFormats;
import dev.tidemark.sql.value.DateTimes;
import dev.tidemark.sql.value.TimeZones;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Implements {@code to_char} for timestamps. */
final class TimestampTemplates {

    private static final int LONGEST_NAME_LENGTH = "September".length();

    private final LocalDate date;
    private final long timeMicros;
    private final long timestamp;
    private final @Nullable String zone;
    private final int offsetSeconds;

    private TimestampTemplates(long timestamp, @Nullable String zone) {
        this.timestamp = timestamp;
        this.zone = zone;
        offsetSeconds = zone == null ? 0 : DateTimes.getOffsetSeconds(timestamp, TimeZones.getZone(zone));
        long local = timestamp + offsetSeconds * DateTimes.MICROS_PER_SECOND;
        date = DateTimes.toLocalDate(local);
        timeMicros = DateTimes.toTime(local);
    }

    /** {@code zone} is a value of the {@code timezone} setting, or null for a {@code timestamp} without time zone. */
    static @Nullable String formatTimestamp(long timestamp, String template, @Nullable String zone) {
        if (DateTimes.isInfinite(timestamp) || template.isEmpty()) {
            return null;
        }
        TimestampTemplates fields = new TimestampTemplates(timestamp, zone);
        return TemplateToken.parseTemplate(template).stream()
                .map(token -> token.kind() == TemplateToken.Kind.FIELD
                        ? fields.formatField(token.text(), !token.isFillMode())
                        : token.text())
                .collect(Collectors.joining());
    }

    private String formatField(String pattern, boolean isPadded) {
        String key = Ascii.toUpperCase(pattern);
        long hour = timeMicros / DateTimes.MICROS_PER_HOUR;
        long fraction = timeMicros % DateTimes.MICROS_PER_SECOND;
        int year = DateTimeFormats.getYearOfEra(date);
        return switch (key) {
            case "HH24" -> formatNumber(hour, 2, isPadded);
            case "HH", "HH12" -> formatNumber((hour + 11) % 12 + 1, 2, isPadded);
            case "MI" -> formatNumber(timeMicros / DateTimes.MICROS_PER_MINUTE % 60, 2, isPadded);
            case "SS" -> formatNumber(timeMicros / DateTimes.MICROS_PER_SECOND % 60, 2, isPadded);
            case "SSSS", "SSSSS" -> Long.toString(timeMicros / DateTimes.MICROS_PER_SECOND);
            case "MS" -> formatNumber(fraction / 1000, 3, true);
            case "US" -> formatNumber(fraction, 6, true);
            case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" ->
                formatNumber(fraction, 6, true).substring(0, key.charAt(2) - '0');
            case "AM", "PM" -> applyCase(hour < 12 ? "AM" : "PM", pattern);
            case "BC", "AD" -> applyCase(date.getYear() > 0 ? "AD" : "BC", pattern);
            case "YYYY" -> formatNumber(year, 4, isPadded);
            case "YY" -> formatNumber(year % 100, 2, isPadded);
            case "IYYY" ->
                formatNumber(
                        DateTimeFormats.getYearOfEra(LocalDate.ofYearDay(date.get(IsoFields.WEEK_BASED_YEAR), 1)),
                        4,
                        isPadded);
            case "MONTH", "MON" -> formatName(date.getMonth().name(), pattern, key.equals("MON"), isPadded);
            case "DAY", "DY" -> formatName(date.getDayOfWeek().name(), pattern, key.equals("DY"), isPadded);
            case "MM" -> formatNumber(date.getMonthValue(), 2, isPadded);
            case "DDD" -> formatNumber(date.getDayOfYear(), 3, isPadded);
            case "DD" -> formatNumber(date.getDayOfMonth(), 2, isPadded);
            case "D" -> Integer.toString(date.getDayOfWeek().getValue() % 7 + 1);
            case "ID" -> Integer.toString(date.getDayOfWeek().getValue());
            case "IW" -> formatNumber(date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR), 2, isPadded);
            case "WW" -> formatNumber(Math.ceilDiv(date.getDayOfYear(), 7), 2, isPadded);
            case "W" -> Integer.toString(Math.ceilDiv(date.getDayOfMonth(), 7));
            case "Q" -> Integer.toString(date.get(IsoFields.QUARTER_OF_YEAR));
            case "OF" -> {
                String offset = DateTimeFormats.appendOffset(new StringBuilder(), offsetSeconds / 60 * 60, false)
                        .toString();
                yield isPadded ? offset : offset.replaceFirst("^(.)0", "$1");
            }
            case "TZH" -> (offsetSeconds < 0 ? "-" : "+") + formatNumber(Math.abs(offsetSeconds) / 3600, 2, true);
            case "TZM" -> formatNumber(Math.abs(offsetSeconds) / 60 % 60, 2, true);
            case "TZ" -> applyCase(zone == null ? "" : TimeZones.getAbbreviation(zone, timestamp), pattern);
            default -> throw SqlException.createUnsupported("the pattern " + pattern + " in to_char");
        };
    }

    private static String formatNumber(long value, int width, boolean isPadded) {
        return Strings.padStart(Long.toString(value), isPadded ? width : 0, '0');
    }

    private static String formatName(String name, String pattern, boolean isAbbreviated, boolean isPadded) {
        return applyCase(
                isAbbreviated ? name.substring(0, 3) : Strings.padEnd(name, isPadded ? LONGEST_NAME_LENGTH : 0, ' '),
                pattern);
    }

    /** Gives the upper-case {@code text} the capitalization of {@code pattern}. */
    private static String applyCase(String text, String pattern) {
        if (Ascii.isLowerCase(pattern.charAt(0))) {
            return Ascii.toLowerCase(text);
        }
        return Ascii.isLowerCase(pattern.charAt(1)) && !text.isEmpty()
                ? text.charAt(0) + Ascii.toLowerCase(text.substring(1))
                : text;
    }
}
