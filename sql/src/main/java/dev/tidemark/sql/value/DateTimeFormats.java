package dev.tidemark.sql.value;

import dev.tidemark.core.Interval;
import java.time.LocalDate;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** Prints dates and times in the ISO date style, and intervals in the {@code postgres} interval style. */
public final class DateTimeFormats {
    private static final int FRACTION_DIGITS = 6;

    private DateTimeFormats() {}

    static String formatDate(long day) {
        if (DateTimes.isInfinite(day)) {
            return formatInfinity(day);
        }
        LocalDate date = LocalDate.ofEpochDay(day);
        return appendEra(appendDate(new StringBuilder(), date), date);
    }

    static String formatTime(long micros) {
        return appendTime(new StringBuilder(), micros).toString();
    }

    /** Prints a {@code timestamptz} in {@code zone}, or a {@code timestamp} if it is null. {@code isJson} selects the XSD form. */
    public static String formatTimestamp(long timestamp, @Nullable ZoneId zone, boolean isJson) {
        if (DateTimes.isInfinite(timestamp)) {
            return formatInfinity(timestamp);
        }
        int offsetSeconds = zone == null ? 0 : DateTimes.getOffsetSeconds(timestamp, zone);
        long local = timestamp + offsetSeconds * DateTimes.MICROS_PER_SECOND;
        LocalDate date = DateTimes.toLocalDate(local);
        StringBuilder text = appendDate(new StringBuilder(32), date).append(isJson ? 'T' : ' ');
        appendTime(text, DateTimes.toTime(local));
        if (zone != null) {
            appendOffset(text, offsetSeconds, isJson);
        }
        return appendEra(text, date);
    }

    static String formatInterval(Interval interval) {
        StringBuilder text = new StringBuilder();
        long[] amounts = {
            interval.months() / Intervals.MONTHS_PER_YEAR,
            interval.months() % Intervals.MONTHS_PER_YEAR,
            interval.days()
        };
        String[] units = {" year", " mon", " day"};
        boolean followsNegative = false;
        for (int index = 0; index < amounts.length; index++) {
            long amount = amounts[index];
            if (amount != 0) {
                text.append(followsNegative && amount > 0 ? "+" : "")
                        .append(amount)
                        .append(units[index])
                        .append(amount == 1 ? " " : "s ");
                followsNegative = amount < 0;
            }
        }
        if (interval.micros() < 0) {
            appendTime(text.append('-'), interval.micros());
        } else if (interval.micros() > 0 || text.isEmpty()) {
            appendTime(text.append(followsNegative ? "+" : ""), interval.micros());
        }
        return text.toString().stripTrailing();
    }

    public static StringBuilder appendOffset(StringBuilder text, int offsetSeconds, boolean alwaysWithMinutes) {
        int seconds = Math.abs(offsetSeconds);
        appendPadded(text.append(offsetSeconds < 0 ? '-' : '+'), seconds / 3600, 2);
        if (alwaysWithMinutes || seconds % 3600 != 0) {
            appendPadded(text.append(':'), seconds / 60 % 60, 2);
        }
        return seconds % 60 == 0 ? text : appendPadded(text.append(':'), seconds % 60, 2);
    }

    /** Returns the year without its era: 1 for both 1 BC and AD 1. */
    public static int getYearOfEra(LocalDate date) {
        return date.getYear() > 0 ? date.getYear() : 1 - date.getYear();
    }

    private static String formatInfinity(long value) {
        return value > 0 ? "infinity" : "-infinity";
    }

    private static StringBuilder appendDate(StringBuilder text, LocalDate date) {
        appendPadded(text, getYearOfEra(date), 4).append('-');
        return appendPadded(appendPadded(text, date.getMonthValue(), 2).append('-'), date.getDayOfMonth(), 2);
    }

    private static String appendEra(StringBuilder text, LocalDate date) {
        return (date.getYear() > 0 ? text : text.append(" BC")).toString();
    }

    private static StringBuilder appendTime(StringBuilder text, long micros) {
        long seconds = Math.abs(micros / DateTimes.MICROS_PER_SECOND);
        appendPadded(text, seconds / 3600, 2).append(':');
        appendPadded(appendPadded(text, seconds / 60 % 60, 2).append(':'), seconds % 60, 2);
        long fraction = Math.abs(micros % DateTimes.MICROS_PER_SECOND);
        if (fraction == 0) {
            return text;
        }
        int digitCount = FRACTION_DIGITS;
        for (; fraction % 10 == 0; digitCount--) {
            fraction /= 10;
        }
        return appendPadded(text.append('.'), fraction, digitCount);
    }

    private static StringBuilder appendPadded(StringBuilder text, long value, int width) {
        long bound = 10;
        for (int digitCount = 1; digitCount < width; digitCount++, bound *= 10) {
            if (value < bound) {
                text.append('0');
            }
        }
        return text.append(value);
    }
}
