package dev.tidemark.transport.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpinPolicyTest {
    private static final long SHORT_WAIT_NANOS = SpinPolicy.MAX_SPIN_NANOS / 2;
    private static final long LONG_WAIT_NANOS = SpinPolicy.MAX_SPIN_NANOS * 2;

    private final SpinPolicy policy = new SpinPolicy();

    @Test
    void spinsOnlyForFewSessionsWhoseWaitsAreNearlyAllShort() {
        assertThat(policy.allowsSpin(1)).isFalse();
        recordWaits(10);
        assertThat(IntStream.of(0, 1, SpinPolicy.MAX_SESSION_COUNT, SpinPolicy.MAX_SESSION_COUNT + 1)
                        .filter(policy::allowsSpin))
                .containsExactly(1, SpinPolicy.MAX_SESSION_COUNT);
        recordWaits(3);
        assertThat(policy.allowsSpin(1)).isFalse();
    }

    @Test
    void stopsWhenOtherThreadsNeedTheProcessor() {
        recordWaits(10);
        policy.recordPreemption();
        policy.recordPreemption();
        assertThat(policy.allowsSpin(1)).isFalse();
        recordWaits(10);
        policy.recordCommit();
        assertThat(policy.allowsSpin(1)).isFalse();
    }

    /** Records waits of which one in {@code period} is long. */
    private void recordWaits(int period) {
        IntStream.range(0, 300)
                .forEach(index -> policy.recordWait(index % period == 0 ? LONG_WAIT_NANOS : SHORT_WAIT_NANOS));
    }
}
