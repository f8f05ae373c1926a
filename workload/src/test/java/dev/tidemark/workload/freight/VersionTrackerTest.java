package dev.tidemark.workload.freight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.workload.load.Violations;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VersionTrackerTest {
    private final Violations violations = new Violations();
    private final VersionTracker tracker = new VersionTracker(2, violations);

    @Test
    void acceptsConcurrentUpdatesAcknowledgedOutOfOrder() {
        tracker.setInitialVersion(1, 7);
        int lowerBound = tracker.getLowerBound(1);
        tracker.beginWrite(1, 1, 2);
        tracker.endWrite(true, 1);
        tracker.checkReturnedVersion(1, lowerBound, 9);
        tracker.endWrite(true, 1);
        tracker.checkReturnedVersion(1, lowerBound, 8);
        tracker.endWrite(false, 2);
        tracker.checkFinalVersions(new int[] {0, 9, 0}, _ -> true);
        assertThat(violations.getCounts()).isEmpty();
    }

    @Test
    void detectsReadThatMissesAcknowledgedWrite() {
        tracker.beginWrite(1);
        tracker.endWrite(true, 1);
        tracker.checkObservedVersion(1, tracker.getLowerBound(1), 0);
        assertThat(violations.getCounts()).containsOnlyKeys("stale_version");
    }

    @Test
    void detectsReadThatMissesWriteSeenByEarlierRead() {
        tracker.beginWrite(1);
        tracker.checkObservedVersion(1, tracker.getLowerBound(1), 1);
        tracker.checkObservedVersion(1, tracker.getLowerBound(1), 0);
        assertThat(violations.getCounts()).containsOnlyKeys("stale_version");
    }

    @Test
    void detectsVisibleWriteThatWasRefused() {
        tracker.beginWrite(1);
        tracker.endWrite(false, 1);
        tracker.checkObservedVersion(1, 0, 1);
        assertThat(violations.getCounts()).containsOnlyKeys("excess_version");
    }

    @Test
    void detectsLostUpdateBetweenConcurrentWriters() {
        tracker.beginWrite(1, 1);
        tracker.checkReturnedVersion(1, 0, 1);
        tracker.checkReturnedVersion(1, 0, 1);
        assertThat(violations.getCounts()).containsOnlyKeys("repeated_version");
    }

    @Test
    void detectsWriteAppliedToAnotherRow() {
        tracker.beginWrite(1);
        tracker.endWrite(true, 1);
        tracker.checkFinalVersions(new int[] {0, 0, 1}, _ -> true);
        assertThat(violations.getCounts()).isEqualTo(Map.of("final_version", 2L));
    }
}
