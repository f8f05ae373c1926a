package dev.tidemark.commit.control;

/**
 * The log's last timestamp and the leader's wall clock at one moment. If the timestamp leads, it advances at half speed until the clock has caught
 * up, as {@code TimestampClock} describes. So a sample holds until the next jump of the clock or outage.
 */
public record ClockSample(long timestamp, long wallMicros) {
    public static final ClockSample INITIAL = new ClockSample(0, 0);

    /** The last timestamp is older than the clock by up to a heartbeat and a commit. */
    private static final long TOLERANCE_MICROS = 250_000;

    public long getLeadMicros() {
        return Math.max(0, timestamp - wallMicros);
    }

    /** Returns whether {@code timeMicros} is at or after the time of this sample. */
    public boolean hasReached(long timeMicros) {
        return timeMicros >= timestamp - getLeadMicros();
    }

    /** Returns the timestamp at which the clock shows {@code timeMicros}. */
    public long computeTimestamp(long timeMicros) {
        return getLeadMicros() == 0 ? timeMicros : Math.max(timeMicros, timestamp + (timeMicros - wallMicros) / 2);
    }

    /** Returns whether the lead of {@code later} follows from this sample. */
    public boolean predictsSample(ClockSample later) {
        long predictedLeadMicros = Math.max(0, getLeadMicros() - (later.timestamp - timestamp));
        return Math.abs(later.getLeadMicros() - predictedLeadMicros) <= TOLERANCE_MICROS;
    }
}
