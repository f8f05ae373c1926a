package dev.tidemark.commit.sequencer;

/**
 * The time that timestamps follow: the wall clock, except that it never advances at less than half speed.
 *
 * <p>After a backward jump of the wall clock, or an election of a leader whose clock is behind, timestamps would otherwise
 * stand almost still until the wall clock reached them. So would everything that waits for a later timestamp, such as the
 * heartbeats of view maintenance and subscriptions. At half speed, the wall clock catches up in twice the length of the jump.
 */
final class TimestampClock {
    private final SequencerClock clock;
    private long anchorMicros;
    private long anchorMonotonicMicros;

    TimestampClock(SequencerClock clock, long startTimestamp) {
        this.clock = clock;
        anchorMicros = startTimestamp;
        anchorMonotonicMicros = clock.getMonotonicMicros();
    }

    long readMicros() {
        long wallMicros = clock.getWallMicros();
        long monotonicMicros = clock.getMonotonicMicros();
        long minMicros = anchorMicros + (monotonicMicros - anchorMonotonicMicros) / 2;
        if (wallMicros < minMicros) {
            return minMicros;
        }
        anchorMicros = wallMicros;
        anchorMonotonicMicros = monotonicMicros;
        return wallMicros;
    }
}
