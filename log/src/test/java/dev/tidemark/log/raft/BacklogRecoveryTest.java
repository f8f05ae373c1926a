package dev.tidemark.log.raft;

import static dev.tidemark.core.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.log.LogStatus;
import dev.tidemark.transport.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Followers that lag by many times their memory limit. {@code -Dbacklog.megabytes} sets the lag. */
class BacklogRecoveryTest {
    private static final int BACKLOG_MEGABYTES = Integer.getInteger("backlog.megabytes", 48);
    private static final long MAX_UNWRITTEN_BYTES = Math.min(((long) BACKLOG_MEGABYTES << 20) / 12, 64 << 20);
    private static final int SEGMENT_BYTES = 4 << 20;
    private static final int ENTRIES_PER_MEGABYTE = 4;
    private static final int SECTION_BYTES = (1 << 20) / ENTRIES_PER_MEGABYTE / 3;

    @TempDir
    Path directory;

    /** The leader can commit nothing until a follower has its whole log. With both disks lost, an operator must intervene. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newLeaderCommitsOnceAFollowerHasCopiedTheBacklog(boolean losesBothDisks) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3, SEGMENT_BYTES, MAX_UNWRITTEN_BYTES).startAll()) {
            NodeAddress holder = cluster.awaitConvergence().address();
            List<NodeAddress> others = cluster.listOthers(holder);
            cluster.killReplica(others.getFirst());
            for (int count = 0; count < BACKLOG_MEGABYTES; count++) {
                cluster.commitEntries(ENTRIES_PER_MEGABYTE, SECTION_BYTES);
                awaitDisk(cluster.getReplica(holder), cluster.getReplica(others.getLast()));
            }
            List<Long> acknowledged = cluster.awaitConvergence().stateMachine().getTimestamps();
            cluster.killAll();
            for (NodeAddress address : losesBothDisks ? others : List.of(others.getLast())) {
                cluster.wipeDisk(address);
            }

            cluster.startAll();
            if (losesBothDisks) {
                RaftLog holderLog = cluster.getReplica(holder).log();
                waitUntil(
                        "the holder waits for an operator",
                        () -> holderLog.getStatus().waitingFor().equals(others));
                cluster.listRunningReplicas().forEach(replica -> replica.log().overrideRejoinGate());
            }

            cluster.awaitConvergence();
            assertThat(acknowledged).hasSize(BACKLOG_MEGABYTES * ENTRIES_PER_MEGABYTE);
            assertThat(cluster.listRunningReplicas())
                    .allSatisfy(replica ->
                            assertThat(replica.stateMachine().getTimestamps()).isEqualTo(acknowledged));
        }
    }

    @Test
    void removedReplicaCopiesTheBacklogAndBecomesAMemberAgain() {
        try (LogCluster cluster = new LogCluster(directory, 3, SEGMENT_BYTES, MAX_UNWRITTEN_BYTES).startAll()) {
            NodeAddress removed = cluster.removeFollower();
            for (int count = 0; count < BACKLOG_MEGABYTES; count++) {
                cluster.commitEntries(ENTRIES_PER_MEGABYTE, SECTION_BYTES);
            }

            cluster.startReplica(removed);
            cluster.changeReplicas(cluster.getAddresses());
            cluster.killReplica(cluster.awaitConvergence().address());
            assertThat(cluster.awaitConvergence().stateMachine().getTimestamps())
                    .hasSize(BACKLOG_MEGABYTES * ENTRIES_PER_MEGABYTE);
        }
    }

    /** Truncating the store directly prolongs the moment at which JRaft has checked an index that the store then lacks. */
    @Test
    void followerContinuesFromTheSnapshotIfItsNextEntryIsTruncatedDuringTheRead() throws IOException {
        boolean isInstalled = false;
        for (int attempt = 0; attempt < 3 && !isInstalled; attempt++) {
            isInstalled = tryInstallSnapshot(directory.resolve("attempt" + attempt));
        }
        assertThat(isInstalled)
                .as("a leader keeps its term until the follower has its snapshot")
                .isTrue();
    }

    /** Returns false if an election replaced the leader first, because the other replica's log is not truncated. */
    private static boolean tryInstallSnapshot(Path clusterDirectory) throws IOException {
        try (LogCluster cluster = new LogCluster(clusterDirectory, 3).startAll()) {
            LogCluster.Replica leader = cluster.awaitConvergence();
            NodeAddress wiped = cluster.listOthers(leader.address()).getFirst();
            cluster.commitEntries(50, 2000);
            cluster.awaitConvergence();
            awaitDisk(leader, cluster.getReplica(wiped));
            cluster.killReplica(wiped);
            cluster.wipeDisk(wiped);
            leader.log().getStore().getLog().truncatePrefix(40);
            assertThat(leader.log().getStatus().firstIndex()).isGreaterThan(1);

            LogCluster.Replica follower = cluster.startReplica(wiped);
            BooleanSupplier isReplaced =
                    () -> !cluster.findLeader().orElse(leader).equals(leader);
            waitUntil(
                    "the follower asks for entries",
                    () -> follower.log().getStatus().role() == LogStatus.Role.CATCHING_UP || isReplaced.getAsBoolean());
            waitUntil("the follower installs a snapshot", () -> {
                leader.log()
                        .allowTruncation(cluster.commitEntries(1, 10).getLast().lastTimestamp());
                return follower.stateMachine().getRestoreCount() > 0 || isReplaced.getAsBoolean();
            });

            cluster.awaitConvergence();
            assertThat(follower.stateMachine().getTimestamps())
                    .isEqualTo(leader.stateMachine().getTimestamps());
            return follower.stateMachine().getRestoreCount() > 0;
        }
    }

    private static void awaitDisk(LogCluster.Replica first, LogCluster.Replica second) {
        waitUntil(
                "both disks hold the same entries",
                () -> first.log().getStatus().lastIndex()
                        == second.log().getStatus().lastIndex());
    }
}
