package dev.tidemark.core;

/** A value of type {@code interval}. As in PostgreSQL, its three fields are independent. */
public record Interval(int months, int days, long micros) {
    public static final long MICROS_PER_DAY = 86_400_000_000L;
    private static final int DAYS_PER_MONTH = 30;

    /** Returns the whole days of the span by which intervals compare. */
    public long getSpanDays() {
        return (long) months * DAYS_PER_MONTH + days + Math.floorDiv(micros, MICROS_PER_DAY);
    }

    /** Returns the remainder of the span after {@link #getSpanDays}. */
    public long getSpanMicros() {
        return Math.floorMod(micros, MICROS_PER_DAY);
    }
}
