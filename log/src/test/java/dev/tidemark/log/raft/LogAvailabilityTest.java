package dev.tidemark.log.raft;

import static dev.tidemark.core.Conditions.waitUntil;
import static dev.tidemark.core.ExpectedFailure.allowFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.log.OverrideTerms;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of links and changes of members on the real Raft. {@code LogSimulationTest} covers the interleavings and the time limits. */
class LogAvailabilityTest {
    @TempDir
    Path directory;

    @Test
    void leaderThatCannotReplicateIsReplaced() {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            LogCluster.Replica leader = cluster.awaitConvergence();

            cluster.getNetwork().blockLane(leader.address(), Lane.REPLICATION);
            CompletableFuture<?> _ = leader.appendEntry(leader.createNextEntry(100));

            awaitOtherLeader(cluster, leader);
            cluster.commitEntries(1, 100);
        }
    }

    /** It could still replicate, so only the probes of the followers show the fault. */
    @Test
    void leaderThatReceivesNoLargeMessagesIsReplaced() {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            LogCluster.Replica leader = cluster.awaitConvergence();
            cluster.listRunningReplicas()
                    .forEach(replica -> replica.log().setClusterVersion(ClusterVersion.V0_6.getNumber()));

            cluster.listOthers(leader.address())
                    .forEach(follower -> cluster.getNetwork().limitMessageSize(follower, leader.address(), 1500));

            awaitOtherLeader(cluster, leader);
        }
    }

    /** Only the balancer can end the term: the entries take longer than a transfer may, but no request fails. */
    @Test
    void slowLeaderResignsIfItsTransferTimesOut() {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            LogCluster.Replica leader = cluster.awaitConvergence();
            cluster.getNetwork().delayNode(leader.address(), 150);
            cluster.getNetwork().delayLane(leader.address(), Lane.REPLICATION, 1_200);

            waitUntil("another replica leads", () -> {
                CompletableFuture<?> _ = leader.appendEntry(leader.createNextEntry(10));
                return !cluster.awaitLeader().address().equals(leader.address());
            });
        }
    }

    /** Probes are fast and no request fails, so the backlog looks like the result of load. */
    @Test
    void leaderWhoseEntriesAloneAreSlowIsReplaced() throws Exception {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            LogCluster.Replica leader = cluster.awaitConvergence();
            cluster.getNetwork().delayLane(leader.address(), Lane.REPLICATION, 1_200);

            for (int count = 0; count < 100; count++) {
                CompletableFuture<?> _ = leader.appendEntry(leader.createNextEntry(10));
                Thread.sleep(100);
            }

            allowFailure(
                    "K1170", () -> assertThat(cluster.awaitLeader().address()).isNotEqualTo(leader.address()));
        }
    }

    /** The follower cannot elect another leader by itself. */
    @Test
    void leaderOfTwoMembersNamesTheOneThatGetsNoEntries() {
        try (LogCluster cluster = new LogCluster(directory, 2).startAll()) {
            cluster.commitEntries(1, 100);
            LogCluster.Replica leader = cluster.awaitConvergence();
            assertThat(leader.log().findStallReason()).isNull();

            cluster.listRunningReplicas()
                    .forEach(replica -> cluster.getNetwork().blockLane(replica.address(), Lane.REPLICATION));
            CompletableFuture<?> _ = leader.appendEntry(leader.createNextEntry(100));
            String expectedReason = "do not reach " + cluster.listOthers(leader.address());
            // An election on a busy machine leaves no replica that has started leading.
            waitUntil(
                    "the status names the follower",
                    () -> leader.log().findStallReason() instanceof String reason
                            && (reason.contains(expectedReason) || reason.contains("no leader")));

            cluster.getNetwork().healPartitions();
            waitUntil("the log commits", () -> leader.log().findStallReason() == null);
        }
    }

    @Test
    void newReplicaCopiesTheLogBeforeItBecomesAMember() {
        try (LogCluster cluster = new LogCluster(directory, 3, 8 << 20, 128 << 20).startAll()) {
            cluster.commitEntries(100, 100_000);
            RaftLog leader = cluster.awaitConvergence().log();
            long committedIndex = leader.getStatus().lastIndex();
            NodeAddress address = LogCluster.createAddress(3);
            RaftLog added = cluster.startReplica(address).log();
            added.awaitClusterId().join();
            cluster.getNetwork().delayNode(address, 200);

            waitUntil("the change takes effect", () -> {
                RaftLog current = cluster.awaitLeader().log();
                current.setLearners(List.of(address));
                CompletableFuture<?> _ = current.changeReplicas(listFoundersAnd(cluster, address));
                return current.getStatus().replicas().contains(address);
            });

            assertThat(added.getStatus().lastIndex()).isGreaterThanOrEqualTo(committedIndex);
        }
    }

    @Test
    void learnerThatCopiesNothingBlocksNeitherAChangeNorATransfer() {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            cluster.commitEntries(10, 100);
            NodeAddress removed = cluster.removeFollower();
            NodeAddress learner = LogCluster.createAddress(3);
            cluster.startReplica(learner).log().awaitClusterId().join();
            cluster.getNetwork().blockLane(learner, Lane.REPLICATION);
            cluster.startReplica(removed);

            waitUntil("the restarted replica is a member", () -> {
                RaftLog leader = cluster.awaitLeader().log();
                leader.setLearners(List.of(learner, removed));
                assertThat(leader.hasCopiedLog(learner)).isFalse();
                return leader.changeReplicas(cluster.getAddresses())
                        .handle((_, failure) -> failure == null)
                        .join();
            });
            LogCluster.Replica slow = cluster.awaitLeader();
            cluster.getNetwork().delayNode(slow.address(), 150);
            awaitOtherLeader(cluster, slow);
        }
    }

    @Test
    void additionEndsIfTheLearnerStopsAcknowledgingEntries() {
        try (LogCluster cluster = new LogCluster(directory, 1).startAll()) {
            RaftLog leader = cluster.awaitLeader().log();
            NodeAddress learner = LogCluster.createAddress(1);
            cluster.startReplica(learner).log().awaitClusterId().join();
            leader.setLearners(List.of(learner));
            waitUntil("the learner has the log", () -> leader.hasCopiedLog(learner));

            cluster.getNetwork().blockLane(learner, Lane.REPLICATION);

            assertThat(leader.changeReplicas(listFoundersAnd(cluster, learner)))
                    .failsWithin(Duration.ofMillis(LogCluster.TIMEOUT_MILLIS))
                    .withThrowableThat()
                    .isInstanceOf(ExecutionException.class);
            cluster.commitEntries(1, 100);
        }
    }

    @Test
    void overrideResumesWithARemovedReplicaThatNeverRestarted() {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            NodeAddress removed =
                    cluster.listOthers(cluster.awaitConvergence().address()).getFirst();
            cluster.getNetwork().isolateNode(removed);
            cluster.changeReplicas(cluster.listOthers(removed));
            cluster.commitEntries(1, 100);
            cluster.killReplica(cluster.awaitLeader().address());
            cluster.getNetwork().healPartitions();

            cluster.listRunningReplicas().forEach(replica -> replica.log().overrideRejoinGate());

            assertOverriddenLogContinues(cluster);
        }
    }

    /** The joint entry that adds the third replica again needs the member that is then lost. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overrideResumesDuringAChangeOfMembers(boolean restartsReplicas) {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            cluster.commitEntries(1, 100);
            NodeAddress removed = cluster.removeFollower();
            cluster.startReplica(removed).log().awaitClusterId().join();
            AtomicReference<NodeAddress> lost = new AtomicReference<>();
            waitUntil("the leader has stored the joint entry", () -> {
                cluster.getNetwork().healPartitions();
                LogCluster.Replica leader = cluster.awaitLeader();
                leader.log().setLearners(List.of(removed));
                if (!leader.log().hasCopiedLog(removed)) {
                    return false;
                }
                lost.set(cluster.listOthers(removed).stream()
                        .filter(address -> !address.equals(leader.address()))
                        .findAny()
                        .orElseThrow());
                cluster.getNetwork().blockLane(lost.get(), Lane.REPLICATION);
                CompletableFuture<?> change = leader.log().changeReplicas(cluster.getAddresses());
                BooleanSupplier isJoint =
                        () -> leader.log().getStatus().replicas().contains(removed);
                waitUntil("the change begins or fails", () -> change.isDone() || isJoint.getAsBoolean());
                return isJoint.getAsBoolean();
            });
            cluster.killReplica(lost.get());
            waitUntil("no replica leads", () -> cluster.findLeader().isEmpty());
            if (restartsReplicas) {
                cluster.killAll();
                cluster.listOthers(lost.get()).forEach(cluster::startReplica);
            }

            cluster.listRunningReplicas().forEach(replica -> replica.log().overrideRejoinGate());

            assertOverriddenLogContinues(cluster);
        }
    }

    @Test
    void overrideHasNoEffectOnALogThatHasALeader() {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            cluster.awaitConvergence();

            cluster.listRunningReplicas().forEach(replica -> replica.log().overrideRejoinGate());
            cluster.commitEntries(10, 100);
            cluster.killReplica(cluster.awaitLeader().address());

            cluster.commitEntries(10, 100);
            assertThat(cluster.awaitConvergence().log().getStatus().term()).isLessThan(OverrideTerms.GAP);
        }
    }

    private static void assertOverriddenLogContinues(LogCluster cluster) {
        LogCluster.Replica leader = cluster.awaitLeaderAfter(OverrideTerms.GAP);
        assertThat(leader.stateMachine().getTimestamps()).hasSize(1);
        cluster.commitEntries(1, 100);
        assertThat(cluster.awaitConvergence().log().getStatus().replicas())
                .containsExactlyInAnyOrderElementsOf(cluster.getAddresses());
    }

    private static void awaitOtherLeader(LogCluster cluster, LogCluster.Replica leader) {
        waitUntil(
                "another replica leads", () -> !cluster.awaitLeader().address().equals(leader.address()));
    }

    private static List<NodeAddress> listFoundersAnd(LogCluster cluster, NodeAddress added) {
        return Stream.concat(cluster.getAddresses().stream(), Stream.of(added)).toList();
    }
}
