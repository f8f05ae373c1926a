package dev.tidemark.sql.value;

import static dev.tidemark.core.Interval.MICROS_PER_DAY;

import com.google.common.math.LongMath;
import dev.tidemark.core.Interval;
import dev.tidemark.core.TypeKind;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;

/** Conversions and arithmetic on dates and timestamps, in the proleptic Gregorian calendar. Infinities pass through unchanged. */
public final class DateTimes {
    public static final long MICROS_PER_SECOND = 1_000_000L;
    public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
    public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
    public static final long INFINITY = Long.MAX_VALUE;
    public static final long NEGATIVE_INFINITY = Long.MIN_VALUE;
    /** 2000-01-01, from which the binary formats count. */
    static final long POSTGRES_EPOCH_DAY = 10_957;

    public static final long POSTGRES_EPOCH_MICROS = POSTGRES_EPOCH_DAY * MICROS_PER_DAY;

    private static final long MIN_DAY = LocalDate.of(-4713, 11, 24).toEpochDay();
    private static final long MAX_DAY = LocalDate.of(5_874_897, 12, 31).toEpochDay();

    /** Lies between the last finite timestamp and infinity. */
    public static final long END_MICROS = LocalDate.of(294_247, 1, 1).toEpochDay() * MICROS_PER_DAY;

    private DateTimes() {}

    public static boolean isInfinite(long value) {
        return value == INFINITY || value == NEGATIVE_INFINITY;
    }

    public static long checkDate(long day) {
        if (day < MIN_DAY || day > MAX_DAY) {
            throw ValueErrors.createOutOfRange(TypeKind.DATE);
        }
        return day;
    }

    public static long checkTimestamp(long micros) {
        if (micros < MIN_DAY * MICROS_PER_DAY || micros >= END_MICROS) {
            throw ValueErrors.createOutOfRange(TypeKind.TIMESTAMP);
        }
        return micros;
    }

    /** Returns the timestamp that is {@code micros} after the start of {@code day}. */
    public static long toTimestamp(long day, long micros) {
        return isInfinite(day) ? day : addMicros(LongMath.saturatedMultiply(day, MICROS_PER_DAY), micros);
    }

    public static long toDate(long timestamp) {
        return isInfinite(timestamp) ? timestamp : Math.floorDiv(timestamp, MICROS_PER_DAY);
    }

    public static long toTime(long timestamp) {
        return Math.floorMod(timestamp, MICROS_PER_DAY);
    }

    public static LocalDate toLocalDate(long timestamp) {
        return LocalDate.ofEpochDay(toDate(timestamp));
    }

    public static int getOffsetSeconds(long instant, ZoneId zone) {
        return (zone instanceof ZoneOffset offset
                        ? offset
                        : zone.getRules().getOffset(Instant.ofEpochSecond(Math.floorDiv(instant, MICROS_PER_SECOND))))
                .getTotalSeconds();
    }

    /** Converts a {@code timestamptz} to the {@code timestamp} that clocks in {@code zone} show. */
    public static long toLocal(long instant, ZoneId zone) {
        return isInfinite(instant) ? instant : instant + getOffsetSeconds(instant, zone) * MICROS_PER_SECOND;
    }

    /** Converts a {@code timestamp} in {@code zone}. A skipped or repeated local time takes the later of its two instants. */
    public static long toInstant(long local, ZoneId zone) {
        if (isInfinite(local)) {
            return local;
        }
        ZoneOffset offset = zone instanceof ZoneOffset fixed ? fixed : findOffset(local, zone);
        return addMicros(local, -offset.getTotalSeconds() * MICROS_PER_SECOND);
    }

    private static ZoneOffset findOffset(long local, ZoneId zone) {
        LocalDateTime dateTime =
                LocalDateTime.ofEpochSecond(Math.floorDiv(local, MICROS_PER_SECOND), 0, ZoneOffset.UTC);
        ZoneOffsetTransition transition = zone.getRules().getTransition(dateTime);
        if (transition == null) {
            return zone.getRules().getOffset(dateTime);
        }
        return transition.isGap() ? transition.getOffsetBefore() : transition.getOffsetAfter();
    }

    /** Adds the months, then the days, in the calendar of {@code zone}, and then the elapsed time. */
    public static long addInterval(long timestamp, Interval interval, ZoneId zone) {
        if (isInfinite(timestamp)) {
            return timestamp;
        }
        long result = timestamp;
        if (interval.months() != 0) {
            long local = toLocal(result, zone);
            result = toInstant(
                    toTimestamp(toLocalDate(local).plusMonths(interval.months()).toEpochDay(), toTime(local)), zone);
        }
        if (interval.days() != 0) {
            long local = toLocal(result, zone);
            result = toInstant(toTimestamp(toDate(local) + interval.days(), toTime(local)), zone);
        }
        return addMicros(result, interval.micros());
    }

    private static long addMicros(long timestamp, long micros) {
        return checkTimestamp(isInfinite(timestamp) ? timestamp : LongMath.saturatedAdd(timestamp, micros));
    }

    /** Rounds half away from zero to {@code precision} fractional digits of a second. */
    static long roundMicros(long micros, int precision) {
        long unit = MICROS_PER_SECOND / LongMath.pow(10, precision);
        return LongMath.saturatedMultiply(LongMath.divide(micros, unit, RoundingMode.HALF_UP), unit);
    }
}
