package dev.tidemark.log.raft;

import static dev.tidemark.core.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.log.LargeProbe;
import dev.tidemark.log.LeaderClient;
import dev.tidemark.log.LeaderPathMonitor;
import dev.tidemark.log.LeaderRead;
import dev.tidemark.log.TermReport;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaderClientTest {
    private static final Duration TIMEOUT = Duration.ofMillis(LogCluster.TIMEOUT_MILLIS);
    private static final LeaderRead<Empty, Long> READ =
            LeaderRead.of(Endpoint.of("read", Lane.INTERACTIVE, Empty.class, Long.class));

    @TempDir
    Path directory;

    @Test
    void readsNeverMissACommitWhileLeadersAreCutOffFromTheirFollowers() {
        try (LogCluster cluster = startCluster()) {
            LeaderClient client = new LeaderClient(cluster.startClient(), cluster::getAddresses);
            for (int round = 0; round < 2; round++) {
                LogCluster.Replica leader = cluster.awaitConvergence();
                assertReadsNextCommit(cluster, client);
                long term = leader.stateMachine().getLeadingTerm();
                for (NodeAddress follower : cluster.listOthers(leader.address())) {
                    cluster.getNetwork().blockLink(leader.address(), follower);
                    cluster.getNetwork().blockLink(follower, leader.address());
                }
                cluster.awaitLeaderAfter(term);
                assertReadsNextCommit(cluster, client);
                cluster.getNetwork().healPartitions();
            }
        }
    }

    @Test
    void onlyALeaderThatHasStoredNoLaterTermAnswersAnUnconfirmedRead() {
        try (LogCluster cluster = startCluster()) {
            LogCluster.Replica leader = cluster.awaitConvergence();
            assertThat(leader.log().awaitAppliedCommits()).succeedsWithin(TIMEOUT);
            NodeAddress follower = cluster.listOthers(leader.address()).getFirst();
            assertThat(cluster.getReplica(follower).log().awaitAppliedCommits()).isCompletedExceptionally();
            leader.log().getStore().getStateFile().updateState(state -> state.withVote(state.term() + 1, follower));
            assertThat(leader.log().awaitAppliedCommits()).isCompletedExceptionally();
        }
    }

    @Test
    void replicaReportsNoTermBeforeItHasRejoined() {
        try (LogCluster cluster = startCluster()) {
            NodeAddress address = cluster.awaitConvergence().address();
            Transport transport = cluster.startClient();
            assertThat(requestTerm(transport, address)).succeedsWithin(TIMEOUT);
            cluster.killAll();
            cluster.startReplica(address);
            assertThat(requestTerm(transport, address))
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("rejoin gate");
        }
    }

    @Test
    void callsThroughAFollowerWhileCutOffFromOnlyTheLeader() {
        try (LogCluster cluster = startCluster()) {
            NodeAddress leader = cluster.awaitConvergence().address();
            List<NodeAddress> followers = cluster.listOthers(leader);
            Transport transport = cluster.startClient();
            NodeAddress local = transport.getLocalAddress();
            LeaderClient client = new LeaderClient(transport, cluster::getAddresses);
            assertReadsNextCommit(cluster, client);

            cluster.getNetwork().blockLink(local, leader);
            assertReadsNextCommit(cluster, client);
            for (NodeAddress follower : followers) {
                cluster.getNetwork().healPartitions();
                cluster.getNetwork().blockLink(leader, local);
                cluster.getNetwork().blockLink(local, follower);
                assertReadsNextCommit(cluster, client);
            }

            cluster.getNetwork().healPartitions();
            followers.forEach(follower -> cluster.getNetwork().blockLink(local, follower));
            assertReadsNextCommit(cluster, client);
        }
    }

    @Test
    void avoidsAPathThatDropsLargePacketsAndReportsIfAllDo() {
        try (LogCluster cluster = startCluster()) {
            NodeAddress leader = cluster.awaitConvergence().address();
            Transport transport = cluster.startClient();
            LeaderClient client = new LeaderClient(transport, cluster::getAddresses);
            LeaderPathMonitor monitor = new LeaderPathMonitor(transport);
            BooleanSupplier sendsLargeCall = () -> {
                monitor.checkPath(client, cluster.awaitLeader().address());
                return client.call(LargeProbe.ENDPOINT, LargeProbe.PAYLOAD, 500)
                        .handle((_, failure) -> failure == null)
                        .join();
            };
            waitUntil("a direct call", sendsLargeCall);

            cluster.getNetwork().limitMessageSize(transport.getLocalAddress(), leader, 1500);
            waitUntil("a relayed call", () -> sendsLargeCall.getAsBoolean() && monitor.findFaultReason() == null);

            cluster.getAddresses()
                    .forEach(replica ->
                            cluster.getNetwork().limitMessageSize(transport.getLocalAddress(), replica, 1500));
            waitUntil("the report", () -> !sendsLargeCall.getAsBoolean() && monitor.findFaultReason() != null);
            assertReadsNextCommit(cluster, client);

            cluster.getNetwork().healPartitions();
            waitUntil("the recovery", () -> sendsLargeCall.getAsBoolean() && monitor.findFaultReason() == null);
        }
    }

    private LogCluster startCluster() {
        LogCluster cluster = new LogCluster(directory, 3).startAll();
        cluster.listRunningReplicas()
                .forEach(replica -> READ.register(
                        replica.transport(),
                        replica.log(),
                        _ -> replica.stateMachine().getLastTimestamp()));
        return cluster;
    }

    private static CompletableFuture<TermReport> requestTerm(Transport transport, NodeAddress address) {
        return transport.call(address, TermReport.ENDPOINT, Empty.INSTANCE, TIMEOUT.toMillis());
    }

    private static void assertReadsNextCommit(LogCluster cluster, LeaderClient client) {
        long expected = cluster.commitEntries(1, 10).getLast().lastTimestamp();
        waitUntil("a read", () -> {
            List<Long> timestamps = client.readState(READ, Empty.INSTANCE, TIMEOUT.toMillis())
                    .handle((timestamp, failure) -> failure == null ? List.of(timestamp) : List.<Long>of())
                    .join();
            assertThat(timestamps).isSubsetOf(expected);
            return !timestamps.isEmpty();
        });
    }
}
