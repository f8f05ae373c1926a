package dev.tidemark.log.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.Membership;
import dev.tidemark.log.store.ReplicaState;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Replicas 1 to 3 are the members from index 10 of term 1, and replica 4 joins or has left. */
class RejoinRuleTest {
    private static final List<NodeAddress> ADDRESSES = IntStream.rangeClosed(1, 4)
            .mapToObj(id -> new NodeAddress("replica" + id, 1))
            .toList();
    private static final Membership STABLE = new Membership(ADDRESSES.subList(0, 3), List.of());

    @Test
    void membershipIsCommittedOnceAQuorumHasItsEntry() {
        assertThat(hasCommittedMembership(createReport(2, 1, 10, STABLE, 10))).isTrue();
    }

    @Test
    void equalMembershipOfAnEarlierEntryProvesNoCommit() {
        assertThat(hasCommittedMembership(createReport(2, 1, 9, STABLE, 1))).isFalse();
    }

    @Test
    void quorumOfAnEarlierTermProvesNoCommit() {
        assertThat(hasCommittedMembership(createReport(2, 2, 10, STABLE, 10))).isFalse();
    }

    @Test
    void additionThatTheLeaderHasSentButNotSyncedIsNotCommitted() {
        Membership joint = new Membership(ADDRESSES, STABLE.replicas());
        assertThat(hasCommittedMembership(createReport(2, 1, 15, joint, 15))).isFalse();
    }

    @Test
    void laterSnapshotOfTheSameMembershipIsNoChange() {
        assertThat(hasCommittedMembership(createReport(2, 1, 15, STABLE, 15))).isTrue();
    }

    @Test
    void fenceInMemoryCountsOnlyIfAQuorumHasStoredItsTerm() {
        ReplicaReport local = createReport(1, 2, 10, STABLE, 10);
        ReplicaReport second = createReport(2, 1, 10, STABLE, 10);
        ReplicaReport third = createReport(3, 1, 10, STABLE, 10);

        assertThat(new RejoinRule(local, List.of(second), List.of())
                        .addMemoryFencedReports(List.of(third))
                        .listReporters())
                .isEqualTo(STABLE.replicas());
        assertThat(new RejoinRule(local, List.of(), List.of())
                        .addMemoryFencedReports(List.of(second, third))
                        .listReporters())
                .containsExactly(local.getAddress());
    }

    /** Replica 1 has the most entries, and replica 3 has restarted with an old disk. */
    private static boolean hasCommittedMembership(ReplicaReport secondReport) {
        return new RejoinRule(
                        createReport(3, 1, 1, STABLE, 1),
                        List.of(createReport(1, 1, 20, STABLE, 10), secondReport),
                        List.of())
                .hasCommittedMembership();
    }

    private static ReplicaReport createReport(
            int id, long term, long lastIndex, Membership membership, long membershipIndex) {
        return new ReplicaReport(
                new ReplicaState(ADDRESSES.get(id - 1), "cluster", term, null, false),
                new EntryId(1, lastIndex),
                membership,
                new EntryId(1, membershipIndex),
                false,
                false,
                false);
    }
}
