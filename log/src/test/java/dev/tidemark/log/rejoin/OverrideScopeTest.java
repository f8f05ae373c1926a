package dev.tidemark.log.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.Membership;
import dev.tidemark.log.store.ReplicaState;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class OverrideScopeTest {
    private static final long SILENCE_NANOS = OverrideScope.MIN_SILENCE.toNanos();
    private static final ReplicaReport EMPTY = createReport(1, 0);
    private static final ReplicaReport LAGGING = createReport(2, 10);
    private static final ReplicaReport NEWEST = createReport(3, 20);

    private final OverrideScope scope = new OverrideScope();

    @Test
    void coversAMemberThatHasNeverAnsweredOnlyAfterTheMinimumSilence() {
        Membership membership = new Membership(List.of(LAGGING.getAddress(), NEWEST.getAddress()), List.of());
        ReplicaReport local = new ReplicaReport(
                LAGGING.state(), LAGGING.lastEntry(), membership, EntryId.ORIGIN, false, false, false);
        scope.startObservation(1);
        scope.recordOverride();
        assertThat(scope.coversAbsentPeers(local, List.of(), SILENCE_NANOS)).isFalse();
        assertThat(scope.coversAbsentPeers(local, List.of(), SILENCE_NANOS + 1)).isTrue();
    }

    @Test
    void takesEffectAtOnceIfNoMemberIsAbsent() {
        assertThat(scope.coversAbsentPeers(EMPTY, List.of(), 0)).isFalse();
        scope.recordOverride();
        assertThat(scope.coversAbsentPeers(EMPTY, List.of(), 0)).isTrue();
    }

    @Test
    void coversAPeerThatHasAnsweredOnlyAfterTheMinimumSilence() {
        scope.recordReports(List.of(LAGGING, NEWEST), 0);
        scope.recordOverride();
        assertThat(scope.coversAbsentPeers(EMPTY, List.of(LAGGING), SILENCE_NANOS - 1))
                .isFalse();
        assertThat(scope.coversAbsentPeers(EMPTY, List.of(LAGGING), SILENCE_NANOS))
                .isTrue();
    }

    @Test
    void needsAnotherOverrideForAPeerThatHasAnsweredAfterIt() {
        scope.recordOverride();
        scope.recordReports(List.of(NEWEST), 0);
        assertThat(scope.coversAbsentPeers(LAGGING, List.of(NEWEST), 0)).isTrue();
        assertThat(scope.coversAbsentPeers(LAGGING, List.of(), SILENCE_NANOS)).isFalse();
        scope.recordOverride();
        assertThat(scope.coversAbsentPeers(LAGGING, List.of(), SILENCE_NANOS)).isTrue();
    }

    @Test
    void neverReplacesAReportedLogWithAnEmptyOne() {
        scope.recordReports(List.of(NEWEST), 0);
        scope.recordOverride();
        assertThat(scope.coversAbsentPeers(EMPTY, List.of(createReport(2, 0)), Long.MAX_VALUE))
                .isFalse();
    }

    private static ReplicaReport createReport(int port, long lastIndex) {
        NodeAddress address = new NodeAddress("127.0.0.1", port);
        return new ReplicaReport(
                new ReplicaState(address, lastIndex == 0 ? null : "cluster", 1, null, false),
                new EntryId(1, lastIndex),
                new Membership(List.of(address), List.of()),
                EntryId.ORIGIN,
                false,
                false,
                false);
    }
}
