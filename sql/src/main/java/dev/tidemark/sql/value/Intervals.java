package dev.tidemark.sql.value;

import static dev.tidemark.core.Interval.MICROS_PER_DAY;

import com.google.common.math.LongMath;
import dev.tidemark.core.Interval;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.TypeKind;
import dev.tidemark.core.Values;
import java.time.LocalDate;
import java.util.function.DoubleUnaryOperator;

/** Arithmetic on intervals. */
public final class Intervals {
    public static final int MONTHS_PER_YEAR = 12;
    public static final int DAYS_PER_MONTH = 30;
    public static final Interval ZERO = new Interval(0, 0, 0);

    private static final double SECONDS_PER_DAY = 86_400;

    private Intervals() {}

    /** Checks the range of each field. A {@code micros} at a bound of its range counts as the result of saturating arithmetic. */
    public static Interval createInterval(long months, long days, long micros) {
        if (months != (int) months || days != (int) days || DateTimes.isInfinite(micros)) {
            throw ValueErrors.createOutOfRange(TypeKind.INTERVAL);
        }
        return new Interval((int) months, (int) days, micros);
    }

    public static Interval add(Interval left, Interval right) {
        return createInterval(
                (long) left.months() + right.months(),
                (long) left.days() + right.days(),
                LongMath.saturatedAdd(left.micros(), right.micros()));
    }

    public static Interval negate(Interval interval) {
        return createInterval(-(long) interval.months(), -(long) interval.days(), -interval.micros());
    }

    public static Interval multiply(Interval interval, double factor) {
        if (Double.isInfinite(factor) && Values.compare(interval, ZERO) != 0) {
            throw createInfinite();
        }
        return scaleFields(interval, field -> field * factor);
    }

    public static Interval divide(Interval interval, double divisor) {
        if (divisor == 0) {
            throw ValueErrors.createDivisionByZero();
        }
        return scaleFields(interval, field -> field / divisor);
    }

    /** Fractions of months carry into days and fractions of days into the time; nothing carries upward but whole days. */
    private static Interval scaleFields(Interval interval, DoubleUnaryOperator operator) {
        double months = operator.applyAsDouble(interval.months());
        double days = operator.applyAsDouble(interval.days());
        if (!(Math.abs(months) <= Integer.MAX_VALUE && Math.abs(days) <= Integer.MAX_VALUE)) {
            throw ValueErrors.createOutOfRange(TypeKind.INTERVAL);
        }
        double carriedDays = roundToSixDigits(months % 1 * DAYS_PER_MONTH);
        double carriedSeconds = roundToSixDigits((days % 1 + carriedDays - (long) carriedDays) * SECONDS_PER_DAY);
        long wholeDays = (long) days + (long) carriedDays + (long) (carriedSeconds / SECONDS_PER_DAY);
        double micros = operator.applyAsDouble((double) interval.micros())
                + carriedSeconds % SECONDS_PER_DAY * DateTimes.MICROS_PER_SECOND;
        return createInterval((long) months, wholeDays, (long) Math.rint(micros));
    }

    private static double roundToSixDigits(double value) {
        return Math.rint(value * 1e6) / 1e6;
    }

    /** Returns the time from {@code start} to {@code end} in days and microseconds. */
    public static Interval subtractTimestamps(long end, long start) {
        checkFinite(end, start);
        return justifyHours(createInterval(0, 0, LongMath.saturatedSubtract(end, start)));
    }

    /** Returns the difference of two local timestamps in calendar months, days and microseconds. */
    public static Interval computeAge(long end, long start) {
        checkFinite(end, start);
        if (end < start) {
            return negate(computeAge(start, end));
        }
        LocalDate endDate = DateTimes.toLocalDate(end);
        LocalDate startDate = DateTimes.toLocalDate(start);
        long micros = DateTimes.toTime(end) - DateTimes.toTime(start);
        long days = endDate.getDayOfMonth() - startDate.getDayOfMonth() - (micros < 0 ? 1L : 0L);
        long months = (long) (endDate.getYear() - startDate.getYear()) * MONTHS_PER_YEAR
                + endDate.getMonthValue()
                - startDate.getMonthValue();
        return days < 0
                ? createInterval(months - 1, days + startDate.lengthOfMonth(), DateTimes.toTime(micros))
                : createInterval(months, days, DateTimes.toTime(micros));
    }

    /** Moves periods of 24 hours into the days, and gives days and time the same sign. */
    public static Interval justifyHours(Interval interval) {
        long days = interval.getSpanDays() - (long) interval.months() * DAYS_PER_MONTH;
        long micros = interval.getSpanMicros();
        return days < 0 && micros > 0
                ? createInterval(interval.months(), days + 1, micros - MICROS_PER_DAY)
                : createInterval(interval.months(), days, micros);
    }

    /** Moves periods of 30 days into the months, and gives months and days the same sign. */
    public static Interval justifyDays(Interval interval) {
        long days = (long) interval.months() * DAYS_PER_MONTH + interval.days();
        return createInterval(days / DAYS_PER_MONTH, days % DAYS_PER_MONTH, interval.micros());
    }

    /** Justifies hours and days, and gives all fields the same sign. */
    public static Interval justifyInterval(Interval interval) {
        boolean borrowsDay = interval.getSpanDays() < 0 && interval.getSpanMicros() > 0;
        long days = interval.getSpanDays() + (borrowsDay ? 1 : 0);
        return createInterval(
                days / DAYS_PER_MONTH,
                days % DAYS_PER_MONTH,
                interval.getSpanMicros() - (borrowsDay ? MICROS_PER_DAY : 0));
    }

    private static void checkFinite(long end, long start) {
        if (DateTimes.isInfinite(end) || DateTimes.isInfinite(start)) {
            throw createInfinite();
        }
    }

    static SqlException createInfinite() {
        return SqlException.createUnsupported("an infinite interval");
    }
}
