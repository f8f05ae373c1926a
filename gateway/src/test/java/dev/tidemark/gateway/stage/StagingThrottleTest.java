package dev.tidemark.gateway.stage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StagingThrottleTest {
    private final StagingThrottle throttle = new StagingThrottle();
    private long nowNanos;

    @Test
    void sendTimeGrowsWithLatencyUpToTheMinimumRate() {
        recordCommits(500, 2);
        assertThat(getSendNanos()).isZero();
        recordCommits(500, 4);
        assertThat(getSendNanos()).isStrictlyBetween(0L, SECONDS.toNanos(1));
        recordCommits(500, 1_000);
        assertThat(getSendNanos()).isEqualTo(SECONDS.toNanos(1));
    }

    @Test
    void singleSlowCommitDoesNotThrottle() {
        recordCommits(500, 2);
        recordCommits(1, 1_000);
        assertThat(getSendNanos()).isZero();
    }

    @Test
    void thresholdFollowsTheIdleLatencyOfASlowNetwork() {
        recordCommits(500, 12);
        assertThat(getSendNanos()).isZero();
        recordCommits(500, 40);
        assertThat(getSendNanos()).isEqualTo(SECONDS.toNanos(1));
        recordCommits(3_000, 40);
        assertThat(getSendNanos()).isZero();
    }

    @Test
    void throttleEndsWithTheSmallCommits() {
        recordCommits(1, 2);
        recordCommits(500, 10);
        assertThat(getSendNanos()).isPositive();
        nowNanos += SECONDS.toNanos(1);
        assertThat(getSendNanos()).isZero();
    }

    private void recordCommits(int count, long latencyMillis) {
        for (int index = 0; index < count; index++) {
            long startNanos = nowNanos;
            nowNanos += MILLISECONDS.toNanos(latencyMillis);
            throttle.recordSmallCommit(startNanos, nowNanos);
        }
    }

    private long getSendNanos() {
        return throttle.getSendNanos(StagingThrottle.MIN_BYTES_PER_SECOND, nowNanos);
    }
}
