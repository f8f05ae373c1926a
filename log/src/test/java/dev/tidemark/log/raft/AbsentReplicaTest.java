package dev.tidemark.log.raft;

import static dev.tidemark.core.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogStatus;
import dev.tidemark.log.OverrideTerms;
import dev.tidemark.transport.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    /** The old disk and the absent replica have acknowledged entries that only one other replica has. */
    @Test
    void fourOfFiveResumeWithAnOldDisk() throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 5).startAll()) {
            commitEntries(cluster);
            NodeAddress absent = cluster.awaitLeader().address();
            List<NodeAddress> others = cluster.listOthers(absent);
            NodeAddress damaged = others.getFirst();
            cluster.killReplica(damaged);
            Path oldDisk = cluster.backUpDisk(damaged);
            cluster.startReplica(damaged);
            cluster.awaitConvergence();
            others.subList(2, 4).forEach(cluster::killReplica);
            commitEntries(cluster);
            cluster.killAll();

            cluster.restoreDisk(damaged, oldDisk);
            others.forEach(cluster::startReplica);
            commitEntries(cluster);
            assertThat(cluster.awaitLeader().log().getStatus().term()).isLessThan(OverrideTerms.GAP);
            cluster.startReplica(absent);
            commitEntries(cluster);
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
