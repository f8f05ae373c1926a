package dev.tidemark.log.raft;

import static dev.tidemark.core.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogStatus;
import dev.tidemark.log.OverrideTerms;
import dev.tidemark.log.rejoin.RejoinGate;
import dev.tidemark.transport.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts on the real Raft while one replica stays away. {@code LogSimulationTest} covers the interleavings. */
class AbsentReplicaTest {
    @TempDir
    Path directory;

    private final List<Long> acknowledged = new ArrayList<>();

    @Test
    void twoMembersRestartWithAnOldOrEmptyDiskAlthoughTheRemovedOneIsASeed() throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            commitEntries(cluster);
            NodeAddress removed = cluster.removeFollower();
            NodeAddress restarted = cluster.listOthers(removed).getFirst();
            cluster.killAll();
            Path oldDisk = cluster.backUpDisk(restarted);
            cluster.listOthers(removed).forEach(address -> cluster.startReplica(address, cluster.getAddresses()));
            commitEntries(cluster);

            cluster.killReplica(restarted);
            cluster.restoreDisk(restarted, oldDisk);
            cluster.startReplica(restarted, cluster.getAddresses());
            commitEntries(cluster);

            cluster.killReplica(restarted);
            cluster.wipeDisk(restarted);
            cluster.startReplica(restarted, cluster.getAddresses());
            commitEntries(cluster);

            RaftLog returned = cluster.startReplica(removed).log();
            returned.awaitClusterId().join();
            assertThat(returned.getStatus().role()).isIn(LogStatus.Role.CATCHING_UP, LogStatus.Role.STANDBY);
            cluster.changeReplicas(cluster.getAddresses());
            commitEntries(cluster);
        }
    }

    @Test
    void oldDiskVotesForAMemberThatJoinedLater() throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 1).startAll()) {
            NodeAddress founder = LogCluster.createAddress(0);
            NodeAddress added = LogCluster.createAddress(1);
            commitEntries(cluster);
            cluster.killAll();
            Path oldDisk = cluster.backUpDisk(founder);
            cluster.startReplica(founder);
            cluster.startReplica(added).log().awaitClusterId().join();
            cluster.changeReplicas(List.of(founder, added));
            commitEntries(cluster);

            cluster.killAll();
            cluster.restoreDisk(founder, oldDisk);
            cluster.startReplica(added);
            cluster.startReplica(founder, List.of(added));
            commitEntries(cluster);
        }
    }

    /** The two replicas that have kept running are known to be intact, and each quorum of the four members has one of them. */
    @Test
    void oldDiskRejoinsWithoutALeaderWhileOneOfFourMembersIsAbsent() throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 5).startAll()) {
            commitEntries(cluster);
            NodeAddress removed = cluster.removeFollower();
            NodeAddress absent = cluster.awaitLeader().address();
            NodeAddress damaged = cluster.listOthers(absent).stream()
                    .filter(address -> !address.equals(removed))
                    .findFirst()
                    .orElseThrow();
            Path oldDisk = copyDisk(cluster, damaged);
            commitEntries(cluster);
            cluster.killReplica(absent);
            cluster.killReplica(damaged);

            cluster.restoreDisk(damaged, oldDisk);
            cluster.startReplica(damaged);
            commitEntries(cluster);
            assertThat(cluster.awaitLeader().log().getStatus().term()).isLessThan(OverrideTerms.GAP);
            cluster.startReplica(absent);
            commitEntries(cluster);
        }
    }

    /** Only the absent replica still has the last entries. An override gives them up. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fourOfFiveWaitForTheAbsentReplicaOrAnOverride(boolean isOverridden) throws Exception {
        try (LogCluster cluster = new LogCluster(directory, 5).startAll()) {
            commitEntries(cluster);
            NodeAddress absent = cluster.awaitLeader().address();
            List<NodeAddress> others = cluster.listOthers(absent);
            List<Path> oldDisks = List.of(copyDisk(cluster, others.get(0)), copyDisk(cluster, others.get(1)));
            int survivingCount = acknowledged.size();
            others.subList(2, 4).forEach(cluster::killReplica);
            commitEntries(cluster);
            cluster.killAll();
            cluster.restoreDisk(others.get(0), oldDisks.get(0));
            cluster.restoreDisk(others.get(1), oldDisks.get(1));
            others.forEach(cluster::startReplica);

            Thread.sleep(RejoinGate.FENCE_DELAY.plusSeconds(3));
            assertThat(cluster.findLeader()).isEmpty();
            waitUntil(
                    "all replicas wait for the absent one",
                    () -> cluster.listRunningReplicas().stream()
                            .allMatch(replica ->
                                    replica.log().getStatus().waitingFor().equals(List.of(absent))));

            if (isOverridden) {
                acknowledged.subList(survivingCount, acknowledged.size()).clear();
                cluster.listRunningReplicas().forEach(replica -> replica.log().overrideRejoinGate());
            } else {
                cluster.startReplica(absent);
            }
            commitEntries(cluster);
            assertThat(cluster.awaitLeader().log().getStatus().term() > OverrideTerms.GAP)
                    .isEqualTo(isOverridden);
        }
    }

    @Test
    void overrideOfARemovedReplicaReplacesALostMember() {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            NodeAddress removed = cluster.removeFollower();
            commitEntries(cluster);
            NodeAddress lost = cluster.awaitLeader().address();
            cluster.killReplica(lost);

            RaftLog log = cluster.startReplica(removed).log();
            waitUntil(
                    "the status names the lost member",
                    () -> log.getStatus().waitingFor().equals(List.of(lost)));
            log.overrideRejoinGate();
            commitEntries(cluster);
            assertThat(log.getStatus().replicas()).containsExactlyInAnyOrderElementsOf(cluster.getAddresses());
            cluster.startReplica(lost);
            commitEntries(cluster);
        }
    }

    @Test
    void overrideContinuesFromARemovedReplicaThatHasTheOnlyLog() throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            commitEntries(cluster);
            NodeAddress removed =
                    cluster.listOthers(cluster.awaitLeader().address()).getFirst();
            List<NodeAddress> members = cluster.listOthers(removed);
            // The leader replicates to a member until its removal is committed, but need not have sent it the last
            // entry.
            waitUntil("the replica has stored its removal", () -> {
                cluster.changeReplicas(cluster.getAddresses());
                cluster.awaitConvergence();
                cluster.changeReplicas(members);
                return cluster.getReplica(removed).log().getStatus().role() == LogStatus.Role.STANDBY;
            });
            cluster.killAll();
            for (NodeAddress member : members) {
                cluster.wipeDisk(member);
            }

            cluster.startAll();
            for (LogCluster.Replica replica : cluster.listRunningReplicas()) {
                waitUntil(
                        "all replicas answer",
                        () -> String.valueOf(replica.log().getStatus().waitReason())
                                .contains("empty or damaged"));
            }
            cluster.listRunningReplicas().forEach(replica -> replica.log().overrideRejoinGate());
            commitEntries(cluster);
        }
    }

    @Test
    void removalThatCannotCommitDoesNotKeepTheLogStopped() {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            commitEntries(cluster);
            LogCluster.Replica leader = cluster.awaitLeader();
            NodeAddress silent = cluster.listOthers(leader.address()).getFirst();
            cluster.getNetwork().isolateNode(silent);
            waitUntil("the follower is silent", () -> !leader.log().isReplicating(silent));
            cluster.killReplica(cluster.listOthers(leader.address()).getLast());

            assertThat(leader.log().changeReplicas(cluster.listOthers(silent)))
                    .failsWithin(Duration.ofMillis(LogCluster.TIMEOUT_MILLIS));
            cluster.getNetwork().healPartitions();
            commitEntries(cluster);
        }
    }

    private static Path copyDisk(LogCluster cluster, NodeAddress address) throws IOException {
        cluster.killReplica(address);
        Path copy = cluster.backUpDisk(address);
        cluster.startReplica(address);
        cluster.awaitConvergence();
        return copy;
    }

    /** Checks that all running replicas have every acknowledged entry, before and after further ones. */
    private void commitEntries(LogCluster cluster) {
        assertThat(cluster.awaitConvergence().stateMachine().getTimestamps()).isEqualTo(acknowledged);
        cluster.commitEntries(10, 10).stream().map(LogEntry::lastTimestamp).forEach(acknowledged::add);
        cluster.awaitConvergence();
        assertThat(cluster.listRunningReplicas())
                .allSatisfy(replica ->
                        assertThat(replica.stateMachine().getTimestamps()).isEqualTo(acknowledged));
    }
}
