package dev.tidemark.commit.sequencer;

import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.AdvisoryLock;
import dev.tidemark.commit.protocol.LockRequest;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Open bugs of locks. */
class KnownLockIssuesTest {
    @Test
    void advisoryLockOfASilentSessionExpiresAcrossFailovers() throws Exception {
        SequencerFixture fixture = new SequencerFixture();
        fixture.submit(new LockRequest.HoldAdvisoryLocks("silent", 1, List.of(new AdvisoryLock(7, false, false)), 0))
                .join();
        assertThat(fixture.getState().advisoryLocks()).containsOnlyKeys("silent");

        for (int second = 1; second <= 60; second++) {
            fixture.advanceBothClocks(TimeUnit.SECONDS.toMicros(1));
            if (second % 6 == 0) {
                fixture.changeLeader();
            }
        }

        expectFailure(
                "K575", () -> assertThat(fixture.getState().advisoryLocks()).isEmpty());
    }
}
