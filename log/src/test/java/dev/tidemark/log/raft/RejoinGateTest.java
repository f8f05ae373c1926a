package dev.tidemark.log.raft;

import static dev.tidemark.core.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.log.AppendResult;
import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogStatus;
import dev.tidemark.log.OverrideTerms;
import dev.tidemark.log.rejoin.ReplicaReport;
import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.ReplicaState;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RejoinGateTest {
    private static final Duration TIMEOUT = Duration.ofMillis(LogCluster.TIMEOUT_MILLIS);

    @TempDir
    Path directory;

    enum DiskFault {
        EMPTY,
        OLD,
        TRUNCATED,
        CORRUPT
    }

    /**
     * Entries that only {@code holder} still has: {@code lagging} never received them, and {@code damaged} acknowledged
     * them and then lost them. Plain Raft lets those two elect a leader.
     */
    private record Scenario(NodeAddress holder, NodeAddress damaged, NodeAddress lagging, List<Long> acknowledged) {}

    @ParameterizedTest
    @EnumSource
    void waitsForTheOnlyCopyOfAcknowledgedEntries(DiskFault fault) throws Exception {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            Scenario scenario = prepareScenario(cluster, fault);
            RaftLog damagedLog = cluster.getReplica(scenario.damaged()).log();
            Thread.sleep(3 * RaftNodeOptions.ELECTION_TIMEOUT_MILLIS);

            assertThat(cluster.findLeader()).isEmpty();
            waitUntil(
                    "the status names the holder",
                    () -> damagedLog.getStatus().waitingFor().equals(List.of(scenario.holder())));
            assertThat(damagedLog.getStatus().role()).isEqualTo(LogStatus.Role.WAITING);

            cluster.startReplica(scenario.holder());
            assertAllReplicasHold(cluster, scenario.acknowledged());
        }
    }

    /** The override turns the gate off, so this also shows the loss that the gate prevents. */
    @Test
    void overrideContinuesWithoutTheAbsentReplicasEntries() throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            Scenario scenario = prepareScenario(cluster, DiskFault.EMPTY);
            cluster.startClient()
                    .call(scenario.damaged(), RaftLog.OVERRIDE_REJOIN_GATE, Empty.INSTANCE, TIMEOUT.toMillis())
                    .join();

            List<Long> surviving = cluster.awaitConvergence().stateMachine().getTimestamps();
            assertThat(surviving).isEqualTo(scenario.acknowledged().subList(0, 10));
            cluster.startReplica(scenario.holder());
            assertAllReplicasHold(cluster, surviving);
        }
    }

    @Test
    void overrideOfAdmittedReplicasRaisesTheTerm() throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            Scenario scenario = prepareScenario(cluster, DiskFault.EMPTY);
            cluster.killReplica(scenario.lagging());
            cluster.startReplica(scenario.lagging());
            List<LogCluster.Replica> survivors = cluster.listOthers(scenario.holder()).stream()
                    .map(cluster::getReplica)
                    .toList();
            // The holder answers the gates of the others, but sends no entry.
            Transport holder = cluster.getNetwork().startNode(scenario.holder());
            ReplicaReport lagging = holder.call(
                            scenario.lagging(), ReplicaReport.ENDPOINT, Empty.INSTANCE, TIMEOUT.toMillis())
                    .join();
            ReplicaReport report = new ReplicaReport(
                    new ReplicaState(
                            scenario.holder(),
                            lagging.state().clusterId(),
                            lagging.state().term(),
                            null,
                            false),
                    new EntryId(lagging.lastEntry().term(), lagging.lastEntry().index() + 100),
                    lagging.membership(),
                    lagging.membershipEntry(),
                    false,
                    false,
                    false);
            holder.register(ReplicaReport.ENDPOINT, _ -> CompletableFuture.completedFuture(report));
            survivors.forEach(replica -> replica.log().awaitClusterId().join());
            cluster.getNetwork().stopNode(scenario.holder());
            survivors.forEach(replica -> replica.log().overrideRejoinGate());

            LogCluster.Replica leader = cluster.awaitConvergence();
            assertThat(leader.stateMachine().getTimestamps())
                    .isEqualTo(scenario.acknowledged().subList(0, 10));
            assertThat(leader.log().getStatus().term()).isGreaterThan(OverrideTerms.GAP);
        }
    }

    @Test
    void overrideWaitsForAReplicaThatFallsSilentAfterwards() throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            commitUpTo(cluster, cluster.getAddresses(), 10);
            NodeAddress survivor = cluster.awaitConvergence().address();
            List<NodeAddress> others = cluster.listOthers(survivor);
            // With one replica down, a commit proves that the survivor's disk has the entries.
            cluster.killReplica(others.getFirst());
            commitUpTo(cluster, List.of(survivor, others.getLast()), 11);
            List<Long> acknowledged =
                    cluster.getReplica(survivor).stateMachine().getTimestamps();
            cluster.killAll();
            for (NodeAddress other : others) {
                cluster.wipeDisk(other);
            }
            cluster.startAll();
            RaftLog emptyLog = cluster.getReplica(others.getFirst()).log();
            waitUntil(
                    "all replicas answer",
                    () -> String.valueOf(emptyLog.getStatus().waitReason()).contains("empty or damaged"));
            emptyLog.overrideRejoinGate();
            emptyLog.awaitClusterId().join();

            cluster.killReplica(survivor);

            waitUntil(
                    "the status names the survivor",
                    () -> emptyLog.getStatus().waitingFor().equals(List.of(survivor)));
            cluster.startReplica(survivor);
            cluster.getReplica(survivor).log().overrideRejoinGate();
            assertAllReplicasHold(cluster, acknowledged);
        }
    }

    /** All three restart, and the first two that can form a majority both lack entries. */
    @Test
    void fullRestartRecoversFromTheMostUpToDateLog() throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            Scenario scenario = prepareScenario(cluster, DiskFault.OLD);
            cluster.killAll();
            cluster.startAll();
            cluster.listRunningReplicas()
                    .forEach(replica -> replica.log().awaitClusterId().join());
            cluster.getNetwork().isolateNode(scenario.holder());
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(3 * RaftNodeOptions.ELECTION_TIMEOUT_MILLIS));

            cluster.getNetwork().healPartitions();
            assertAllReplicasHold(cluster, scenario.acknowledged());
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"EMPTY", "OLD"})
    void founderOfAGrownClusterWaitsForItsSeeds(DiskFault fault) throws IOException, InterruptedException {
        try (LogCluster cluster = new LogCluster(directory, 1).startAll()) {
            NodeAddress founder = LogCluster.createAddress(0);
            List<NodeAddress> seeds = List.of(LogCluster.createAddress(1), LogCluster.createAddress(2));
            cluster.commitEntries(5, 10);
            cluster.killAll();
            Path oldDisk = cluster.backUpDisk(founder);
            cluster.startReplica(founder, seeds);
            seeds.forEach(seed -> cluster.startReplica(seed, seeds));
            List<NodeAddress> members = List.of(founder, seeds.getFirst(), seeds.getLast());
            cluster.changeReplicas(members);
            commitUpTo(cluster, members, 10);
            List<Long> acknowledged = cluster.awaitConvergence().stateMachine().getTimestamps();
            cluster.killAll();
            if (fault == DiskFault.OLD) {
                cluster.restoreDisk(founder, oldDisk);
            } else {
                cluster.wipeDisk(founder);
            }

            RaftLog log = cluster.startReplica(founder, seeds).log();
            waitUntil(
                    "the founder has decided",
                    () -> log.getStatus().waitingFor().equals(seeds)
                            || log.awaitClusterId().isDone());
            assertThat(log.getStatus().waitingFor()).isEqualTo(seeds);

            // The founder gets its restriction, while the others cannot elect a leader yet.
            cluster.getNetwork().blockLink(seeds.getFirst(), seeds.getLast());
            cluster.getNetwork().blockLink(seeds.getLast(), seeds.getFirst());
            seeds.forEach(seed -> cluster.startReplica(seed, seeds));
            waitUntil("the founder is admitted", () -> log.awaitClusterId().isDone());
            long admittedTerm = log.getStatus().term();
            Thread.sleep(4L * RaftNodeOptions.ELECTION_TIMEOUT_MILLIS);
            assertThat(log.getStatus().term())
                    .as("the term of a replica that cannot win an election")
                    .isLessThanOrEqualTo(admittedTerm + 1);

            cluster.getNetwork().healPartitions();
            assertAllReplicasHold(cluster, acknowledged);
        }
    }

    @Test
    void threeMembersRestartWithoutASeedThatIsNoMember() throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            commitUpTo(cluster, cluster.getAddresses(), 5);
            List<Long> acknowledged = cluster.awaitConvergence().stateMachine().getTimestamps();
            cluster.killAll();

            cluster.getAddresses()
                    .forEach(address -> cluster.startReplica(address, List.of(LogCluster.createAddress(3))));
            assertAllReplicasHold(cluster, acknowledged);
        }
    }

    @Test
    void wipedMajorityDoesNotBootstrapAndNeedsAnOperator() throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            cluster.commitEntries(10, 10);
            List<Long> timestamps = cluster.awaitConvergence().stateMachine().getTimestamps();
            List<NodeAddress> wiped = cluster.getAddresses().subList(0, 2);
            NodeAddress survivor = cluster.getAddresses().getLast();
            cluster.killAll();
            for (NodeAddress address : wiped) {
                cluster.wipeDisk(address);
                cluster.startReplica(address);
            }
            RaftLog wipedLog = cluster.getReplica(wiped.getFirst()).log();
            waitUntil(
                    "the status names the survivor",
                    () -> wipedLog.getStatus().waitingFor().equals(List.of(survivor)));

            RaftLog survivorLog = cluster.startReplica(survivor).log();
            waitUntil(
                    "the status names the wiped replicas",
                    () -> survivorLog.getStatus().waitingFor().equals(wiped));
            cluster.listRunningReplicas().forEach(replica -> replica.log().overrideRejoinGate());
            assertAllReplicasHold(cluster, timestamps);
        }
    }

    @Test
    void soleReplicaWithACorruptEntryNeedsAnOperatorAndKeepsTheFiles() throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 1).startAll()) {
            NodeAddress address = cluster.getAddresses().getFirst();
            for (int index = 0; index < 10; index++) {
                cluster.commitEntries(1, 1000);
            }
            cluster.killAll();
            damageSegments(cluster.getDirectory(address), DiskFault.CORRUPT);
            cluster.startAll().killAll();

            RaftLog log = cluster.startReplica(address).log();
            waitUntil(
                    "the status names the replica",
                    () -> log.getStatus().waitingFor().contains(address));
            log.overrideRejoinGate();
            assertThat(cluster.awaitConvergence().stateMachine().getTimestamps())
                    .hasSizeBetween(1, 9);
            assertThat(cluster.getDirectory(address).resolve("quarantine")).isNotEmptyDirectory();
        }
    }

    @Test
    void refusesTheDirectoryOfAnotherClusterOrReplica() throws IOException {
        NodeAddress address = LogCluster.createAddress(0);
        Path foreignDisk;
        try (LogCluster other = new LogCluster(directory.resolve("other"), 3).startAll()) {
            other.commitEntries(50, 10);
            other.awaitConvergence();
            other.killAll();
            foreignDisk = other.getDirectory(address);
        }
        try (LogCluster cluster = new LogCluster(directory, 3).startAll()) {
            cluster.awaitConvergence();
            cluster.killReplica(address);
            cluster.restoreDisk(address, foreignDisk);
            RaftLog log = cluster.startReplica(address).log();

            assertThat(log.awaitClusterId())
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("belongs to cluster");
            assertThat(log.getStatus().role()).isEqualTo(LogStatus.Role.REFUSED);

            NodeAddress peer = LogCluster.createAddress(1);
            cluster.killReplica(peer);
            cluster.restoreDisk(peer, foreignDisk);
            assertThatThrownBy(() -> cluster.startReplica(peer))
                    .hasMessageContaining("belongs to log replica " + address);
        }
    }

    private static Scenario prepareScenario(LogCluster cluster, DiskFault fault) throws IOException {
        commitUpTo(cluster, cluster.getAddresses(), 10);
        NodeAddress holder = cluster.awaitConvergence().address();
        NodeAddress damaged = cluster.listOthers(holder).getFirst();
        NodeAddress lagging = cluster.listOthers(holder).getLast();
        cluster.killReplica(damaged);
        Path oldDisk = cluster.backUpDisk(damaged);
        cluster.startReplica(damaged);
        cluster.awaitConvergence();

        cluster.getNetwork().isolateNode(lagging);
        commitUpTo(cluster, List.of(holder, damaged), 110);
        List<Long> acknowledged = cluster.getReplica(holder).stateMachine().getTimestamps();
        cluster.killReplica(holder);
        cluster.killReplica(damaged);
        switch (fault) {
            case EMPTY -> cluster.wipeDisk(damaged);
            case OLD -> cluster.restoreDisk(damaged, oldDisk);
            case TRUNCATED, CORRUPT -> damageSegments(cluster.getDirectory(damaged), fault);
        }
        cluster.getNetwork().healPartitions();
        cluster.startReplica(damaged);
        assertThat(acknowledged).hasSize(110);
        return new Scenario(holder, damaged, lagging, acknowledged);
    }

    /** Appends until all of {@code addresses} have applied {@code entryCount} entries, whichever of them leads meanwhile. */
    private static void commitUpTo(LogCluster cluster, List<NodeAddress> addresses, int entryCount) {
        List<LogCluster.Replica> replicas =
                addresses.stream().map(cluster::getReplica).toList();
        for (int count = 1; count <= entryCount; count++) {
            int expectedCount = count;
            waitUntil("entry " + count, () -> {
                replicas.forEach(replica -> appendIfLeading(replica, expectedCount));
                return replicas.stream()
                        .allMatch(replica ->
                                replica.stateMachine().getTimestamps().size() >= expectedCount);
            });
        }
    }

    /** Of several entries with the same predecessor at most one is accepted, so a repeated call cannot exceed {@code entryCount}. */
    private static void appendIfLeading(LogCluster.Replica replica, int entryCount) {
        LogEntry entry = replica.createNextEntry(100);
        if (replica.stateMachine().getLeadingTerm() > 0
                && replica.stateMachine().getTimestamps().size() < entryCount) {
            replica.appendEntry(entry)
                    .completeOnTimeout(new AppendResult.Indeterminate(), 1, TimeUnit.SECONDS)
                    .join();
        }
    }

    private static void damageSegments(Path replicaDirectory, DiskFault fault) throws IOException {
        int position = 8000;
        for (Path file : MoreFiles.listFiles(replicaDirectory)) {
            byte[] bytes = Files.isRegularFile(file) ? Files.readAllBytes(file) : new byte[0];
            if (file.toString().endsWith(".segment") && bytes.length > position) {
                bytes[position] ^= 1;
                Files.write(file, fault == DiskFault.TRUNCATED ? Arrays.copyOf(bytes, position) : bytes);
            }
        }
    }

    private static void assertAllReplicasHold(LogCluster cluster, List<Long> timestamps) {
        cluster.awaitConvergence();
        assertThat(cluster.listRunningReplicas())
                .allSatisfy(replica ->
                        assertThat(replica.stateMachine().getTimestamps()).isEqualTo(timestamps));
    }
}
