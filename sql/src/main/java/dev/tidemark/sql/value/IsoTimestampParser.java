package dev.tidemark.sql.value;

import dev.tidemark.core.Interval;
import dev.tidemark.core.TypeKind;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;

/** Parses {@code YYYY-MM-DD[ HH:MM:SS[.ffffff][Z|+HH[:MM]]]} from bytes, which is what drivers and dumps send. */
final class IsoTimestampParser {
    /** The result for input that needs {@link DateTimeParser}, whether it is valid or not. */
    static final long NOT_SIMPLE = Long.MIN_VALUE;

    private static final int DATE_LENGTH = "YYYY-MM-DD".length();
    private static final int DATE_TIME_LENGTH = "YYYY-MM-DD HH:MM:SS".length();
    private static final int INVALID_FIELD = 1 << 20;

    private IsoTimestampParser() {}

    static long parseBytes(byte[] bytes, int offset, int length, TypeKind kind, ZoneId zone) {
        long day = length < DATE_LENGTH ? NOT_SIMPLE : parseDate(bytes, offset);
        if (kind == TypeKind.DATE || day == NOT_SIMPLE) {
            return length == DATE_LENGTH ? day : NOT_SIMPLE;
        }
        if (length < DATE_TIME_LENGTH
                || (bytes[offset + 10] != ' ' && bytes[offset + 10] != 'T')
                || bytes[offset + 13] != ':'
                || bytes[offset + 16] != ':') {
            return NOT_SIMPLE;
        }
        int hour = parseTwoDigits(bytes, offset + 11);
        int minute = parseTwoDigits(bytes, offset + 14);
        int second = parseTwoDigits(bytes, offset + 17);
        if (hour > 23 || minute > 59 || second > 59) {
            return NOT_SIMPLE;
        }
        long local =
                day * Interval.MICROS_PER_DAY + ((hour * 60L + minute) * 60 + second) * DateTimes.MICROS_PER_SECOND;
        int index = offset + DATE_TIME_LENGTH;
        int end = offset + length;
        if (index < end && bytes[index] == '.') {
            index++;
            for (int unit = 100_000; unit > 0 && index < end && isDigit(bytes[index]); unit /= 10) {
                local += (long) (bytes[index++] - '0') * unit;
            }
        }
        if (index == end) {
            return kind == TypeKind.TIMESTAMP ? local : DateTimes.toInstant(local, zone);
        }
        long offsetMicros = parseOffsetMicros(bytes, index, end - index);
        if (offsetMicros == NOT_SIMPLE) {
            return NOT_SIMPLE;
        }
        return kind == TypeKind.TIMESTAMP ? local : local - offsetMicros;
    }

    private static long parseDate(byte[] bytes, int offset) {
        int year = parseTwoDigits(bytes, offset) * 100 + parseTwoDigits(bytes, offset + 2);
        int month = parseTwoDigits(bytes, offset + 5);
        int day = parseTwoDigits(bytes, offset + 8);
        boolean isValid = bytes[offset + 4] == '-'
                && bytes[offset + 7] == '-'
                && year > 0
                && year < INVALID_FIELD
                && month >= 1
                && month <= 12
                && day >= 1
                && day <= Month.of(month).length(Year.isLeap(year));
        return isValid ? LocalDate.of(year, month, day).toEpochDay() : NOT_SIMPLE;
    }

    private static long parseOffsetMicros(byte[] bytes, int offset, int length) {
        byte sign = bytes[offset];
        if (length == 1 && sign == 'Z') {
            return 0;
        }
        boolean hasMinutes = length == "+HH:MM".length() && bytes[offset + 3] == ':';
        if ((sign != '+' && sign != '-') || (length != "+HH".length() && !hasMinutes)) {
            return NOT_SIMPLE;
        }
        int hours = parseTwoDigits(bytes, offset + 1);
        int minutes = hasMinutes ? parseTwoDigits(bytes, offset + 4) : 0;
        if (hours > DateTimeParser.MAX_OFFSET_HOURS || minutes > 59) {
            return NOT_SIMPLE;
        }
        return (sign == '-' ? -1 : 1) * (hours * 60L + minutes) * DateTimes.MICROS_PER_MINUTE;
    }

    private static int parseTwoDigits(byte[] bytes, int offset) {
        return isDigit(bytes[offset]) && isDigit(bytes[offset + 1])
                ? (bytes[offset] - '0') * 10 + bytes[offset + 1] - '0'
                : INVALID_FIELD;
    }

    private static boolean isDigit(byte character) {
        return character >= '0' && character <= '9';
    }
}
