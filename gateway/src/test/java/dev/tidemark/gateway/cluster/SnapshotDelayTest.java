package dev.tidemark.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.sql.catalog.Catalog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The latest timestamp equals the time in microseconds, so a timestamp also gives the age of its view. */
class SnapshotDelayTest {
    private static final long STEP_MICROS = 100;

    private final SnapshotDelay window = new SnapshotDelay();
    private long nowMicros = 1_000_000;

    @ParameterizedTest
    @ValueSource(longs = {0, 6_000, 20_000, 5_000_000})
    void staysOneToTwoPeriodsBehindUnderLoad(long slowReadMicros) {
        long periodMicros = Math.clamp(
                slowReadMicros, SnapshotDelay.MIN_PERIOD_NANOS / 1000, SnapshotDelay.MAX_PERIOD_NANOS / 1000);
        runLoad(slowReadMicros);
        for (int count = 0; count < 2000; count++) {
            long timestamp = chooseTimestamp(0, slowReadMicros);
            assertThat(nowMicros - timestamp).isBetween(periodMicros, 2 * (periodMicros + STEP_MICROS));
        }
    }

    @Test
    void usesTheLatestViewAfterAPause() {
        runLoad(0);
        nowMicros += 2 * SnapshotDelay.MIN_PERIOD_NANOS / 1000;
        assertThat(chooseTimestamp(0, 0)).isEqualTo(nowMicros);
    }

    @Test
    void precedesTheSessionsSmallCommitOnlyWhileWorkersLag() {
        runLoad(0);
        long commitTimestamp = nowMicros;
        assertThat(chooseTimestamp(commitTimestamp, 0)).isEqualTo(commitTimestamp);
        assertThat(chooseTimestamp(commitTimestamp, 20_000)).isLessThan(commitTimestamp);
        window.recordStagedCommit(commitTimestamp);
        assertThat(chooseTimestamp(commitTimestamp, 20_000)).isEqualTo(commitTimestamp);
    }

    @Test
    void pointAccessPrecedesTheSessionsCommitUnlessThatWasStaged() {
        runLoad(0);
        long commitTimestamp = nowMicros;
        assertThat(chooseTimestamp(commitTimestamp, true, 0)).isLessThan(commitTimestamp);
        window.recordStagedCommit(commitTimestamp);
        assertThat(chooseTimestamp(commitTimestamp, true, 0)).isEqualTo(commitTimestamp);
    }

    private void runLoad(long slowReadMicros) {
        for (int count = 0; count < 2000; count++) {
            chooseTimestamp(0, slowReadMicros);
        }
    }

    private long chooseTimestamp(long sessionTimestamp, long slowReadMicros) {
        return chooseTimestamp(sessionTimestamp, false, slowReadMicros);
    }

    private long chooseTimestamp(long sessionTimestamp, boolean isPointAccess, long slowReadMicros) {
        nowMicros += STEP_MICROS;
        ClusterSnapshot latest =
                new ClusterSnapshot(nowMicros, Catalog.INITIAL, Topology.UNINITIALIZED, OutcomeHorizon.INITIAL);
        return window.chooseSnapshot(latest, sessionTimestamp, isPointAccess, slowReadMicros * 1000, nowMicros * 1000)
                .timestamp();
    }
}
