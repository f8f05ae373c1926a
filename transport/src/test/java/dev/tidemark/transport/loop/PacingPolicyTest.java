package dev.tidemark.transport.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacingPolicyTest {
    private static final long INTERVAL_NANOS = PacingPolicy.POLL_INTERVAL_NANOS;
    private static final int SESSION_COUNT = PacingPolicy.MIN_SESSION_COUNT;

    private long nowNanos = -PacingPolicy.PERIOD_NANOS;
    private final PacingPolicy policy = new PacingPolicy(nowNanos);

    @Test
    void pausesABusyLoopForTheRestOfTheInterval() {
        runPeriod(50);
        assertThat(runTurn(INTERVAL_NANOS / 4, SESSION_COUNT)).isEqualTo(3 * INTERVAL_NANOS / 4);
        assertThat(runTurn(INTERVAL_NANOS / 2, SESSION_COUNT)).isEqualTo(INTERVAL_NANOS / 2);
        assertThat(runTurn(INTERVAL_NANOS - 1, SESSION_COUNT)).isZero();
        assertThat(runTurn(2 * INTERVAL_NANOS, SESSION_COUNT)).isZero();
    }

    @Test
    void doesNotPauseForFewSessions() {
        runPeriod(50);
        assertThat(runTurn(INTERVAL_NANOS / 4, SESSION_COUNT - 1)).isZero();
    }

    @Test
    void stopsPausingWhenTheLoadFalls() {
        runPeriod(50);
        runPeriod(25);
        assertThat(runTurn(INTERVAL_NANOS / 4, SESSION_COUNT)).isZero();
    }

    private void runPeriod(int sessionTimePercent) {
        policy.recordSessionTime(PacingPolicy.PERIOD_NANOS * sessionTimePercent / 100);
        runTurn(PacingPolicy.PERIOD_NANOS, SESSION_COUNT);
    }

    /** Returns the pause after a turn of {@code turnNanos}. */
    private long runTurn(long turnNanos, int sessionCount) {
        nowNanos += turnNanos;
        long pauseNanos = policy.schedulePoll(nowNanos, sessionCount);
        nowNanos += pauseNanos;
        return pauseNanos;
    }
}
