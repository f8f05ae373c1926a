package dev.tidemark.sql.function;

import static dev.tidemark.sql.value.DateTimes.MICROS_PER_HOUR;
import static dev.tidemark.sql.value.DateTimes.MICROS_PER_MINUTE;
import static dev.tidemark.sql.value.Intervals.MONTHS_PER_YEAR;

import dev.tidemark.core.Interval;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.value.DateTimes;
import dev.tidemark.sql.value.Intervals;
import dev.tidemark.sql.value.TimeField;
import dev.tidemark.sql.value.ValueErrors;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.IsoFields;
import org.jspecify.annotations.Nullable;

/** Implements {@code extract} and {@code date_trunc}. */
final class TimeFields {
    private static final int MICROS_SCALE = 6;
    private static final long SECONDS_PER_DAY = 86_400;
    /** A year of an interval has 365.25 days. */
    private static final long SECONDS_PER_YEAR = 31_557_600;

    private TimeFields() {}

    static BigDecimal extractField(String unit, Object value, TypeKind kind, ZoneId zone) {
        TimeField field = getField(unit, kind);
        BigDecimal result = switch (kind) {
            case INTERVAL -> extractFromInterval(field, (Interval) value);
            case TIME -> extractFromTime(field, (Long) value);
            case DATE ->
                field == TimeField.EPOCH
                        ? BigDecimal.valueOf(checkFinite(value) * SECONDS_PER_DAY)
                        : extractFromDate(field, LocalDate.ofEpochDay(checkFinite(value)));
            default -> extractFromTimestamp(field, checkFinite(value), zone, kind == TypeKind.TIMESTAMPTZ);
        };
        if (result == null) {
            throw createUnsupportedUnit(unit, kind);
        }
        return result;
    }

    /** Implements {@code date_part}, which sums whole seconds, fractions and the fields of an interval in floating point. */
    static double extractFloat(String unit, Object value, TypeKind kind, ZoneId zone) {
        if (value instanceof Interval interval && getField(unit, kind) == TimeField.EPOCH) {
            long years = interval.months() / MONTHS_PER_YEAR;
            long monthDays = (long) (interval.months() % MONTHS_PER_YEAR) * Intervals.DAYS_PER_MONTH;
            return (double) interval.micros() / DateTimes.MICROS_PER_SECOND
                    + years * SECONDS_PER_YEAR
                    + monthDays * SECONDS_PER_DAY
                    + interval.days() * SECONDS_PER_DAY;
        }
        BigDecimal exact = extractField(unit, value, kind, zone);
        TimeField field = getField(unit, kind);
        if (field == TimeField.SECOND || field == TimeField.MILLISECONDS) {
            long micros = exact.unscaledValue().longValue();
            long fraction = micros % DateTimes.MICROS_PER_SECOND;
            return (double) (micros - fraction) / field.getMicros() + (double) fraction / field.getMicros();
        }
        return exact.doubleValue();
    }

    private static long checkFinite(Object value) {
        if (DateTimes.isInfinite((Long) value)) {
            throw SqlException.createUnsupported("extracting a field from an infinite value");
        }
        return (Long) value;
    }

    private static @Nullable BigDecimal extractFromTimestamp(
            TimeField field, long timestamp, ZoneId zone, boolean hasZone) {
        int offsetSeconds = DateTimes.getOffsetSeconds(timestamp, zone);
        long local = DateTimes.toLocal(timestamp, zone);
        return switch (field) {
            case EPOCH -> BigDecimal.valueOf(timestamp, MICROS_SCALE);
            case TIMEZONE -> hasZone ? BigDecimal.valueOf(offsetSeconds) : null;
            case TIMEZONE_HOUR -> hasZone ? BigDecimal.valueOf(offsetSeconds / 3600) : null;
            case TIMEZONE_MINUTE -> hasZone ? BigDecimal.valueOf(offsetSeconds / 60 % 60) : null;
            default ->
                field.getMicros() > 0
                        ? extractFromTime(field, DateTimes.toTime(local))
                        : extractFromDate(field, DateTimes.toLocalDate(local));
        };
    }

    private static @Nullable BigDecimal extractFromTime(TimeField field, long micros) {
        return switch (field) {
            case MICROSECONDS -> BigDecimal.valueOf(micros % MICROS_PER_MINUTE);
            case MILLISECONDS -> BigDecimal.valueOf(micros % MICROS_PER_MINUTE, 3);
            case SECOND -> BigDecimal.valueOf(micros % MICROS_PER_MINUTE, MICROS_SCALE);
            case MINUTE -> BigDecimal.valueOf(micros % MICROS_PER_HOUR / MICROS_PER_MINUTE);
            case HOUR -> BigDecimal.valueOf(micros / MICROS_PER_HOUR);
            case EPOCH -> BigDecimal.valueOf(micros, MICROS_SCALE);
            default -> null;
        };
    }

    private static @Nullable BigDecimal extractFromDate(TimeField field, LocalDate date) {
        Integer result = switch (field) {
            case DAY -> date.getDayOfMonth();
            case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
            case MONTH -> date.getMonthValue();
            case QUARTER -> date.get(IsoFields.QUARTER_OF_YEAR);
            case YEAR -> skipZero(date.getYear());
            case ISOYEAR -> skipZero(date.get(IsoFields.WEEK_BASED_YEAR));
            case DECADE -> Math.floorDiv(date.getYear(), 10);
            case CENTURY, MILLENNIUM -> skipZero(Math.ceilDiv(date.getYear(), field.getMonths() / MONTHS_PER_YEAR));
            case DOW -> date.getDayOfWeek().getValue() % 7;
            case ISODOW -> date.getDayOfWeek().getValue();
            case DOY -> date.getDayOfYear();
            default -> null;
        };
        return result == null ? null : BigDecimal.valueOf(result);
    }

    /** The year, century or millennium before 1 is -1. */
    private static int skipZero(int number) {
        return number > 0 ? number : number - 1;
    }

    private static @Nullable BigDecimal extractFromInterval(TimeField field, Interval interval) {
        int monthOfYear = interval.months() % MONTHS_PER_YEAR;
        return switch (field) {
            case DAY -> BigDecimal.valueOf(interval.days());
            case WEEK -> BigDecimal.valueOf(interval.days() / 7);
            case MONTH -> BigDecimal.valueOf(monthOfYear);
            case QUARTER -> BigDecimal.valueOf(monthOfYear / 3 + (interval.months() < 0 ? -1L : 1L));
            case YEAR, DECADE, CENTURY, MILLENNIUM -> BigDecimal.valueOf(interval.months() / field.getMonths());
            case EPOCH ->
                BigDecimal.valueOf(interval.micros(), MICROS_SCALE)
                        .add(BigDecimal.valueOf(interval.months() / MONTHS_PER_YEAR * SECONDS_PER_YEAR
                                + ((long) monthOfYear * Intervals.DAYS_PER_MONTH + interval.days()) * SECONDS_PER_DAY));
            default -> extractFromTime(field, interval.micros());
        };
    }

    /** A unit below a day keeps the offset from UTC, which matters in the hour that repeats when daylight saving time ends. */
    static long truncateTimestamp(String unit, long timestamp, ZoneId zone) {
        TimeField field = getTruncationField(unit, TypeKind.TIMESTAMP);
        if (DateTimes.isInfinite(timestamp)) {
            return timestamp;
        }
        long local = DateTimes.toLocal(timestamp, zone);
        if (field.getMicros() > 0) {
            return timestamp - Math.floorMod(local, field.getMicros());
        }
        LocalDate date = DateTimes.toLocalDate(local);
        int yearCount = field.getMonths() / MONTHS_PER_YEAR;
        LocalDate start = switch (field) {
            case WEEK -> date.with(DayOfWeek.MONDAY);
            case MONTH -> date.withDayOfMonth(1);
            case QUARTER -> date.with(IsoFields.DAY_OF_QUARTER, 1);
            case YEAR, DECADE -> LocalDate.ofYearDay(date.getYear() - Math.floorMod(date.getYear(), yearCount), 1);
            case CENTURY, MILLENNIUM ->
                LocalDate.ofYearDay(date.getYear() - Math.floorMod(date.getYear() - 1, yearCount), 1);
            default -> date;
        };
        return DateTimes.toInstant(DateTimes.toTimestamp(start.toEpochDay(), 0), zone);
    }

    static Interval truncateInterval(String unit, Interval interval) {
        TimeField field = getTruncationField(unit, TypeKind.INTERVAL);
        if (field == TimeField.WEEK) {
            throw createUnsupportedUnit(unit, TypeKind.INTERVAL);
        }
        if (field.getMonths() > 0) {
            return new Interval(interval.months() - interval.months() % field.getMonths(), 0, 0);
        }
        return new Interval(
                interval.months(),
                interval.days(),
                field == TimeField.DAY ? 0 : interval.micros() - interval.micros() % field.getMicros());
    }

    private static TimeField getField(String unit, TypeKind kind) {
        TimeField field = TimeField.findField(unit);
        if (field == null) {
            throw createUnrecognizedUnit(unit, kind);
        }
        return field;
    }

    private static TimeField getTruncationField(String unit, TypeKind kind) {
        TimeField field = getField(unit, kind);
        if (field.compareTo(TimeField.MILLENNIUM) > 0) {
            throw field.compareTo(TimeField.TIMEZONE) >= 0
                    ? createUnsupportedUnit(unit, kind)
                    : createUnrecognizedUnit(unit, kind);
        }
        return field;
    }

    private static SqlException createUnrecognizedUnit(String unit, TypeKind kind) {
        return ValueErrors.createInvalidArgument(
                "unit " + ValueErrors.quoteInput(unit) + " not recognized for type " + kind.getSqlName());
    }

    private static SqlException createUnsupportedUnit(String unit, TypeKind kind) {
        return SqlException.createUnsupported("unit \"" + unit + "\" for type " + kind.getSqlName());
    }
}
