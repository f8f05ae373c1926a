package dev.tidemark.log.raft;

import static dev.tidemark.core.Conditions.waitUntil;
import static dev.tidemark.core.ExpectedFailure.allowFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of the log's availability, on the real Raft. */
class KnownLogIssuesTest {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(12);

    @TempDir
    Path directory;

    @Test
    void leaderThatCannotReplicateIsReplaced() throws Exception {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            LogCluster.Replica leader = cluster.awaitConvergence();

            cluster.getNetwork().blockLane(leader.address(), Lane.REPLICATION);
            CompletableFuture<?> _ = leader.appendEntry(leader.createNextEntry(100));

            allowFailure(
                    "K570",
                    () -> assertRecovery(
                            "another replica leads",
                            () -> cluster.findLeader()
                                    .filter(next -> !next.address().equals(leader.address()))
                                    .isPresent()));
        }
    }

    @Test
    void newReplicaCopiesTheLogBeforeItBecomesAMember() throws Exception {
        try (LogCluster cluster = new LogCluster(directory, 3, 8 << 20, 128 << 20).startAll()) {
            cluster.commitEntries(100, 100_000);
            RaftLog leader = cluster.awaitConvergence().log();
            long committedIndex = leader.getStatus().lastIndex();
            NodeAddress address = LogCluster.createAddress(3);
            RaftLog added = cluster.startReplica(address).log();
            added.awaitClusterId().join();
            cluster.getNetwork().delayNode(address, 200);
            List<NodeAddress> members = new ArrayList<>(cluster.getAddresses());
            members.add(address);

            CompletableFuture<?> change = leader.changeReplicas(members);
            waitUntil(
                    "the change takes effect or fails",
                    () -> change.isDone() || leader.getStatus().replicas().contains(address));
            long copiedIndex = added.getStatus().lastIndex();

            allowFailure(
                    "K571",
                    () -> assertThat(copiedIndex)
                            .as("the last index of the new member")
                            .isGreaterThan(committedIndex / 2));
        }
    }

    @Test
    void overrideResumesWithARemovedReplicaThatNeverRestarted() throws Exception {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            NodeAddress removed =
                    cluster.listOthers(cluster.awaitConvergence().address()).getFirst();
            cluster.getNetwork().isolateNode(removed);
            cluster.changeReplicas(cluster.listOthers(removed));
            cluster.commitEntries(1, 100);
            cluster.killReplica(cluster.awaitLeader().address());
            cluster.getNetwork().healPartitions();

            cluster.listRunningReplicas().forEach(replica -> replica.log().overrideRejoinGate());

            allowFailure(
                    "K573",
                    () -> assertRecovery(
                            "a replica leads", () -> cluster.findLeader().isPresent()));
        }
    }

    /** {@code ExpectedFailure} needs an {@link AssertionError}, which the timeout of Awaitility is not. */
    private static void assertRecovery(String description, BooleanSupplier condition) {
        assertThatCode(() -> await(description).atMost(RECOVERY_TIMEOUT).until(condition::getAsBoolean))
                .doesNotThrowAnyException();
    }
}
