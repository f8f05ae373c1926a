package dev.tidemark.log.raft;

import static dev.tidemark.core.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.tidemark.core.SqlException;
import dev.tidemark.log.AppendResult;
import dev.tidemark.log.LeaderClient;
import dev.tidemark.log.Leadership;
import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogStatus;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.TransportException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftLogTest {
    private static final int MAX_ATTEMPTS = 10;
    private static final Duration TIMEOUT = Duration.ofMillis(LogCluster.TIMEOUT_MILLIS);

    @TempDir
    Path directory;

    @Test
    void appendThreadHasTheNameThatTheTaskPoolExpects() {
        try (LogCluster cluster = new LogCluster(directory, 1).startAll()) {
            cluster.commitEntries(1, 10);
            assertThat(Thread.getAllStackTraces().keySet())
                    .anyMatch(thread -> thread.getName().startsWith(RaftTaskPool.APPEND_THREAD_PREFIX));
        }
    }

    @Test
    void noticesAFollowerThatAcknowledgesHeartbeatsButNoEntries() {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            List<NodeAddress> followers =
                    cluster.listOthers(cluster.awaitConvergence().address());
            NodeAddress stalled = followers.getFirst();
            cluster.getNetwork().blockLane(stalled, Lane.REPLICATION);
            cluster.commitEntries(1, 10);
            waitUntil("only one follower stores no entries", () -> {
                RaftLog leader = cluster.awaitLeader().log();
                return leader.isReplicating(stalled)
                        && !leader.isStoringEntries(stalled)
                        && leader.isStoringEntries(followers.getLast());
            });

            cluster.getNetwork().healPartitions();
            cluster.commitEntries(1, 10);
            waitUntil(
                    "the follower stores entries",
                    () -> cluster.awaitLeader().log().isStoringEntries(stalled));
        }
    }

    @Test
    void replicatesOnlyEntriesWithTheExpectedTermAndTimestamp() {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            LogEntry first = cluster.commitEntries(1, 10).getFirst();
            LogCluster.Replica leader = cluster.awaitLeader();
            LogCluster.Replica follower =
                    cluster.getReplica(cluster.listOthers(leader.address()).getFirst());
            long term = leader.stateMachine().getLeadingTerm();

            assertThat(List.of(
                            leader.appendEntry(LogCluster.createEntry(0, 10)),
                            leader.appendEntry(LogCluster.createEntry(first.lastTimestamp() + 1, 10)),
                            leader.log().compareAndAppend(term + 1, leader.createNextEntry(10)),
                            follower.log().compareAndAppend(term, leader.createNextEntry(10))))
                    .allSatisfy(result ->
                            assertThat(result).succeedsWithin(TIMEOUT).isEqualTo(new AppendResult.Mismatch()));
            LogEntry second = cluster.commitEntries(1, 10).getFirst();

            cluster.awaitConvergence();
            assertThat(cluster.listRunningReplicas())
                    .allSatisfy(replica -> assertThat(replica.stateMachine().getTimestamps())
                            .containsExactly(first.lastTimestamp(), second.lastTimestamp()));
            assertThat(leader.log().readLastTimestamp()).succeedsWithin(TIMEOUT).isEqualTo(second.lastTimestamp());
            assertThat(follower.log().readLastTimestamp()).failsWithin(TIMEOUT);
        }
    }

    @Test
    void isolatedLeaderNeitherCommitsNorReadsAndItsEntryIsOverwritten() {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            cluster.commitEntries(5, 10);
            LogCluster.Replica oldLeader = cluster.awaitConvergence();
            long oldTerm = oldLeader.stateMachine().getLeadingTerm();
            cluster.getNetwork().isolateNode(oldLeader.address());
            LogEntry lost = oldLeader.createNextEntry(10);
            CompletableFuture<AppendResult> append = oldLeader.appendEntry(lost);
            CompletableFuture<Long> read = oldLeader.log().readLastTimestamp();

            cluster.awaitLeaderAfter(oldTerm);
            cluster.commitEntries(5, 10);
            assertThat(append).succeedsWithin(TIMEOUT).isEqualTo(new AppendResult.Indeterminate());
            assertThat(read).failsWithin(TIMEOUT).withThrowableThat().withCauseInstanceOf(SqlException.class);

            cluster.getNetwork().healPartitions();
            cluster.awaitConvergence();
            assertThat(oldLeader.stateMachine().getTimestamps()).hasSize(10).doesNotContain(lost.lastTimestamp());
        }
    }

    @Test
    void entriesThatAnElectionDiscardsCommitOnceUnderTheNextLeader() {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            cluster.getNetwork().isolateNode(cluster.awaitConvergence().address());
            List<LogEntry> entries = cluster.commitEntries(3, 10);
            cluster.getNetwork().healPartitions();

            assertThat(cluster.awaitConvergence().stateMachine().getTimestamps())
                    .isEqualTo(entries.stream().map(LogEntry::lastTimestamp).toList());
        }
    }

    @Test
    void electsAnotherLeaderWhenOnlyTheLeadersInboundLinksAreCut() {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            LogCluster.Replica oldLeader = cluster.awaitConvergence();
            long oldTerm = oldLeader.stateMachine().getLeadingTerm();
            cluster.listOthers(oldLeader.address())
                    .forEach(follower -> cluster.getNetwork().blockLink(follower, oldLeader.address()));

            assertThat(cluster.awaitLeaderAfter(oldTerm).address()).isNotEqualTo(oldLeader.address());
            cluster.commitEntries(1, 10);
        }
    }

    @Test
    void closingTheLeaderTransfersLeadership() {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            LogCluster.Replica oldLeader = cluster.awaitConvergence();
            long oldTerm = oldLeader.stateMachine().getLeadingTerm();
            oldLeader.log().close();

            assertThat(oldLeader.log().getStatus().term())
                    .as("the term of the election that the old leader started")
                    .isGreaterThan(oldTerm);
            cluster.awaitLeaderAfter(oldTerm);
        }
    }

    /** A transfer that times out on a busy machine shows nothing, so the test starts again. */
    @Test
    void closingTheLeaderWaitsForTheFirstEntryOfItsSuccessor() {
        assertThat(IntStream.range(0, MAX_ATTEMPTS)
                        .anyMatch(attempt -> tryCloseLeader(directory.resolve("attempt" + attempt))))
                .as("one of %d transfers ends within its timeout", MAX_ATTEMPTS)
                .isTrue();
    }

    /** The delay separates the successor's vote request from its first entry. Returns false if the transfer fails or times out. */
    private static boolean tryCloseLeader(Path clusterDirectory) {
        try (LogCluster cluster = new LogCluster(clusterDirectory, 3).startAll()) {
            cluster.commitEntries(1, 10);
            LogCluster.Replica oldLeader = cluster.awaitConvergence();
            LogStatus before = oldLeader.log().getStatus();
            cluster.listOthers(oldLeader.address())
                    .forEach(address -> cluster.getNetwork().delayNode(address, 60));
            Stopwatch stopwatch = Stopwatch.createStarted();
            oldLeader.log().close();
            LogStatus after = oldLeader.log().getStatus();

            if (after.term() == before.term() || stopwatch.elapsed().compareTo(RaftReplica.TRANSFER_TIMEOUT) >= 0) {
                return false;
            }
            assertThat(after.lastIndex()).isGreaterThan(before.lastIndex());
            return true;
        }
    }

    /** {@link LogCluster#commitEntries} accepts an election, which a busy machine can cause. One that recurs is a bug. */
    @Test
    void leaderKeepsItsTermWithoutFaults() throws InterruptedException {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            boolean hasKeptTerm = false;
            for (int attempt = 0; attempt < MAX_ATTEMPTS && !hasKeptTerm; attempt++) {
                long term = cluster.awaitConvergence().log().getStatus().term();
                for (int round = 0; round < 20; round++) {
                    cluster.commitEntries(10, 1000);
                    Thread.sleep(RaftNodeOptions.ELECTION_TIMEOUT_MILLIS / 10);
                }
                Thread.sleep(4 * RaftNodeOptions.ELECTION_TIMEOUT_MILLIS);
                hasKeptTerm = cluster.awaitConvergence().log().getStatus().term() == term;
            }
            assertThat(hasKeptTerm)
                    .as("one of %d busy and idle periods has no election", MAX_ATTEMPTS)
                    .isTrue();
        }
    }

    @Test
    void replacesAllReplicasOnline() {
        try (LogCluster cluster = new LogCluster(directory, 1).startAll()) {
            cluster.commitEntries(20, 1000);
            LogCluster.Replica founder = cluster.awaitLeader();
            List<NodeAddress> successors =
                    Stream.of(1, 2, 3).map(LogCluster::createAddress).toList();
            successors.forEach(
                    address -> assertThat(cluster.startReplica(address).log().awaitClusterId())
                            .succeedsWithin(TIMEOUT)
                            .isEqualTo(founder.log().getStatus().clusterId()));
            assertThat(cluster.getReplica(successors.getFirst())
                            .log()
                            .getStatus()
                            .role())
                    .isEqualTo(LogStatus.Role.STANDBY);

            List<NodeAddress> allReplicas = Stream.concat(Stream.of(founder.address()), successors.stream())
                    .toList();
            cluster.changeReplicas(allReplicas);
            assertThat(founder.log().changeReplicas(successors))
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("only another leader can remove");
            cluster.changeReplicas(successors);
            cluster.killReplica(founder.address());
            cluster.commitEntries(1, 10);
            cluster.awaitConvergence();
            cluster.killAll();
            successors.forEach(cluster::startReplica);

            LogCluster.Replica leader = cluster.awaitConvergence();
            assertThat(leader.stateMachine().getTimestamps()).hasSize(21);
            assertThat(leader.log().getStatus().replicas()).containsExactlyElementsOf(successors);
        }
    }

    /** The delay is below the election timeout. */
    @Test
    void leaderBehindASlowLinkTransfersTheLeadership() {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            cluster.commitEntries(10, 10);
            LogCluster.Replica slow = cluster.awaitConvergence();
            cluster.getNetwork().delayNode(slow.address(), 150);

            waitUntil("another leader", () -> !cluster.awaitLeader().address().equals(slow.address()));
            cluster.commitEntries(10, 10);
            assertThat(cluster.awaitConvergence().stateMachine().getTimestamps())
                    .hasSize(20);
        }
    }

    @Test
    void refusesToAddAReplicaThatIsDown() {
        try (LogCluster cluster = new LogCluster(directory, 1).startAll()) {
            LogCluster.Replica leader = cluster.awaitLeader();

            assertThat(leader.log().changeReplicas(List.of(leader.address(), LogCluster.createAddress(1))))
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("has not copied the log");
            cluster.commitEntries(1, 10);
        }
    }

    @Test
    void leaderClientFailsPendingCallsWhenTheLeaderChanges() {
        Endpoint<Boolean, NodeAddress> endpoint =
                Endpoint.of("test.getAddress", Lane.INTERACTIVE, Boolean.class, NodeAddress.class);
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            cluster.listRunningReplicas()
                    .forEach(replica -> replica.transport()
                            .register(
                                    endpoint,
                                    isRefused -> isRefused
                                            ? CompletableFuture.failedFuture(
                                                    Leadership.createNotLeaderError(replica.address()))
                                            : CompletableFuture.completedFuture(replica.address())));
            LeaderClient client = new LeaderClient(cluster.startClient(), cluster::getAddresses);
            NodeAddress oldLeader =
                    client.call(endpoint, false, TIMEOUT.toMillis()).join();
            assertThat(oldLeader).isEqualTo(cluster.awaitConvergence().address());
            assertCallFails(client.call(endpoint, true, TIMEOUT.toMillis()), false);
            client.call(endpoint, false, TIMEOUT.toMillis()).join();

            cluster.getNetwork().isolateNode(oldLeader);
            assertCallFails(client.call(endpoint, false, 10 * TIMEOUT.toMillis()), true);
            assertThat(client.call(endpoint, false, TIMEOUT.toMillis()))
                    .succeedsWithin(TIMEOUT)
                    .isNotEqualTo(oldLeader);
        }
    }

    private static void assertCallFails(CompletableFuture<?> call, boolean isPossiblyDelivered) {
        assertThat(call)
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .havingCause()
                .isInstanceOfSatisfying(
                        TransportException.class,
                        failure -> assertThat(failure.isPossiblyDelivered()).isEqualTo(isPossiblyDelivered));
    }
}
