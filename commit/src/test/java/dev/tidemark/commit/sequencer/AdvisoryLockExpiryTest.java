package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.AdvisoryLock;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.protocol.LockRequest;
import dev.tidemark.core.ClusterVersion;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The advisory locks of a silent session end after 9 s and no earlier, however the leader changes. */
class AdvisoryLockExpiryTest {
    private static final int STEP_MILLIS = 250;
    private static final String SESSION_ID = "holder";

    private final SequencerFixture fixture = new SequencerFixture();
    private long requestCount;

    @ParameterizedTest
    @ValueSource(ints = {1_250, 2_000, 6_000})
    void lockOfASilentSessionExpiresAcrossFailovers(int termMillis) {
        raiseVersion();
        holdLock();

        for (int millis = STEP_MILLIS; millis <= 20_000; millis += STEP_MILLIS) {
            advanceStep(millis % termMillis == 0);
        }

        assertThat(fixture.getState().advisoryLocks()).isEmpty();
        assertThat(fixture.getState().isSessionFenced(SESSION_ID)).isTrue();
    }

    @Test
    void lockOutlastsEverySilenceOfUnderNineSeconds() {
        raiseVersion();
        holdLock();
        SplittableRandom random = new SplittableRandom(1);

        for (int round = 0; round < 200; round++) {
            for (int stepCount = random.nextInt(20, 9_000 / STEP_MILLIS); stepCount > 0; stepCount--) {
                advanceStep(random.nextInt(10) == 0);
            }
            assertThat(fixture.getState().advisoryLocks()).containsOnlyKeys(SESSION_ID);
            if (random.nextBoolean()) {
                holdLock();
            } else {
                fixture.submit(new LockRequest.RenewSessions(List.of(SESSION_ID)))
                        .join();
            }
        }
    }

    @Test
    void logHasNoSilenceBelowClusterVersion6() {
        holdLock();
        fixture.changeLeader();

        for (int millis = 0; millis < 5_000; millis += STEP_MILLIS) {
            advanceStep(false);
        }

        assertThat(fixture.getState().advisoryLocks().get(SESSION_ID).silentSeconds())
                .isZero();
    }

    private void raiseVersion() {
        fixture.replaceState(state -> state.apply(
                new ControlRecord.CatalogChanged(state.catalog().withClusterVersion(ClusterVersion.V0_6.getNumber()))));
    }

    private void holdLock() {
        List<AdvisoryLock> locks = List.of(new AdvisoryLock(7, false, false));
        fixture.submit(new LockRequest.HoldAdvisoryLocks(SESSION_ID, ++requestCount, locks, 0))
                .join();
        assertThat(fixture.getState().advisoryLocks()).containsOnlyKeys(SESSION_ID);
    }

    private void advanceStep(boolean changesLeader) {
        fixture.advanceBothClocks(TimeUnit.MILLISECONDS.toMicros(STEP_MILLIS));
        if (changesLeader) {
            fixture.changeLeader();
        }
    }
}
