package dev.tidemark.workload.freight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.workload.load.Violations;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VersionLedgerTest {
    private final Violations violations = new Violations();
    private final VersionLedger ledger = new VersionLedger(2, violations);

    @Test
    void acceptsConcurrentUpdatesAcknowledgedOutOfOrder() {
        ledger.setInitialVersion(1, 7);
        int lowerBound = ledger.getLowerBound(1);
        ledger.beginWrite(1, 1, 2);
        ledger.endWrite(true, 1);
        ledger.checkReturnedVersion(1, lowerBound, 9);
        ledger.endWrite(true, 1);
        ledger.checkReturnedVersion(1, lowerBound, 8);
        ledger.endWrite(false, 2);
        ledger.checkFinalVersions(new int[] {0, 9, 0}, _ -> true);
        assertThat(violations.getCounts()).isEmpty();
    }

    @Test
    void detectsReadThatMissesAcknowledgedWrite() {
        ledger.beginWrite(1);
        ledger.endWrite(true, 1);
        ledger.checkObservedVersion(1, ledger.getLowerBound(1), 0);
        assertThat(violations.getCounts()).containsOnlyKeys("stale_version");
    }

    @Test
    void detectsReadThatMissesWriteSeenByEarlierRead() {
        ledger.beginWrite(1);
        ledger.checkObservedVersion(1, ledger.getLowerBound(1), 1);
        ledger.checkObservedVersion(1, ledger.getLowerBound(1), 0);
        assertThat(violations.getCounts()).containsOnlyKeys("stale_version");
    }

    @Test
    void detectsVisibleWriteThatWasRefused() {
        ledger.beginWrite(1);
        ledger.endWrite(false, 1);
        ledger.checkObservedVersion(1, 0, 1);
        assertThat(violations.getCounts()).containsOnlyKeys("excess_version");
    }

    @Test
    void detectsLostUpdateBetweenConcurrentWriters() {
        ledger.beginWrite(1, 1);
        ledger.checkReturnedVersion(1, 0, 1);
        ledger.checkReturnedVersion(1, 0, 1);
        assertThat(violations.getCounts()).containsOnlyKeys("repeated_version");
    }

    @Test
    void detectsWriteAppliedToAnotherRow() {
        ledger.beginWrite(1);
        ledger.endWrite(true, 1);
        ledger.checkFinalVersions(new int[] {0, 0, 1}, _ -> true);
        assertThat(violations.getCounts()).isEqualTo(Map.of("final_version", 2L));
    }
}
