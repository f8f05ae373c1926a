package dev.tidemark.workload.freight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.workload.freight.SweepTracker.State;
import dev.tidemark.workload.load.Violations;
import java.util.Arrays;
import java.util.BitSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SweepTrackerTest {
    private final Violations violations = new Violations();
    private final SweepTracker tracker = new SweepTracker(10, violations);

    @BeforeEach
    void renewHoldThreeDuringSweep() {
        tracker.setState(State.SENT);
        tracker.recordUpdate(3, true, State.SENT, 1);
    }

    @Test
    void acceptsUpdatesOnEitherSideOfSweep() {
        tracker.recordUpdate(4, true, State.SENT, 0);
        tracker.recordUpdate(5, false, State.SENT, 1);
        tracker.recordUpdate(3, false, State.ACKNOWLEDGED, 1);
        tracker.checkSweep(9, createIdSet(3));
        assertThat(violations.getCounts()).isEmpty();
    }

    @Test
    void detectsStaleChangeSet() {
        tracker.checkSweep(10, createIdSet());
        assertThat(violations.getCounts()).containsOnlyKeys("sweep_count", "sweep_deleted_renewed");
    }

    @Test
    void detectsPartlyAppliedSweep() {
        tracker.checkSweep(9, createIdSet(3, 7));
        assertThat(violations.getCounts()).containsOnlyKeys("sweep_skipped");
    }

    @Test
    void detectsSweptHoldVisibleAfterAcknowledgment() {
        tracker.recordUpdate(7, false, State.ACKNOWLEDGED, 1);
        tracker.checkSweep(9, createIdSet(3));
        assertThat(violations.getCounts()).containsOnlyKeys("sweep_skipped");
    }

    @Test
    void detectsMissingRecentHold() {
        tracker.recordUpdate(11, false, State.SENT, 0);
        assertThat(violations.getCounts()).containsOnlyKeys("hold_update");
    }

    private static BitSet createIdSet(int... ids) {
        return Arrays.stream(ids).collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
