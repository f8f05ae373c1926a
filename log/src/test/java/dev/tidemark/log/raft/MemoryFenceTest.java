package dev.tidemark.log.raft;

import static dev.tidemark.core.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.log.LogStatus;
import dev.tidemark.log.rejoin.ReplicaReport;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On the real Raft, one of three replicas cannot store its term. {@code LogSimulationTest} covers the interleavings. */
class MemoryFenceTest {
    private static final Endpoint<Long, ReplicaReport> FENCE_ENDPOINT =
            Endpoint.of("log.fenceReplica", Lane.CONTROL, Long.class, ReplicaReport.class);

    @TempDir
    Path directory;

    @Test
    void emptiedReplicaRejoinsWhileAnotherCannotStoreItsTerm() throws IOException {
        CountDownLatch recovery = new CountDownLatch(1);
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            try {
                cluster.commitEntries(10, 10);
                NodeAddress emptied = cluster.awaitConvergence().address();
                List<NodeAddress> followers = cluster.listOthers(emptied);
                RaftLog hanging = cluster.getReplica(followers.getFirst()).log();
                hanging.setClusterVersion(ClusterVersion.V0_6.getNumber());
                blockStateFile(hanging, recovery);
                // The other two enter a term of which the hanging replica has no entry, so the restart needs a fence.
                RaftLog survivor = cluster.getReplica(followers.getLast()).log();
                long term = hanging.getStatus().term();
                cluster.startClient()
                        .call(followers.getLast(), FENCE_ENDPOINT, term + 1, LogCluster.TIMEOUT_MILLIS)
                        .join();
                cluster.awaitLeaderAfter(term);
                cluster.commitEntries(10, 10);
                assertThat(survivor.getStatus().term())
                        .isGreaterThan(hanging.getStatus().term());
                cluster.killReplica(emptied);
                cluster.wipeDisk(emptied);

                RaftLog restarted = cluster.startReplica(emptied).log();
                waitUntil("the admission", restarted.awaitClusterId()::isDone);
                waitUntil(
                        "the replica has caught up",
                        () -> Set.of(LogStatus.Role.FOLLOWER, LogStatus.Role.LEADER)
                                .contains(restarted.getStatus().role()));
                cluster.commitEntries(10, 10);
            } finally {
                recovery.countDown();
            }
            assertThat(cluster.awaitConvergence().stateMachine().getTimestamps())
                    .hasSize(30);
        }
    }

    private static void blockStateFile(RaftLog log, CountDownLatch recovery) {
        CountDownLatch start = new CountDownLatch(1);
        Thread.ofPlatform()
                .daemon()
                .start(() -> log.getStore().getStateFile().updateState(state -> {
                    start.countDown();
                    Uninterruptibles.awaitUninterruptibly(recovery);
                    return state;
                }));
        Uninterruptibles.awaitUninterruptibly(start);
    }
}
