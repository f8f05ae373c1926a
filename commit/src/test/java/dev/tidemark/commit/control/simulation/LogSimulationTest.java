package dev.tidemark.commit.control.simulation;

import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.control.simulation.SimulatedNetwork.Filter;
import dev.tidemark.commit.control.simulation.SimulatedNetwork.Kind;
import dev.tidemark.log.rejoin.RejoinGate;
import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.Membership;
import dev.tidemark.transport.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the real rejoin gate, membership rule and quorum reader over a model of Raft. {@link SimulatedLog} checks the invariants. */
class LogSimulationTest {
    private static final int FAULT_COUNT = 25;
    private static final int SCENARIO_SEED_COUNT = 20;
    private static final long RECOVERY_TIMEOUT_MILLIS = 10_000;
    private static final long FENCE_MILLIS = RejoinGate.FENCE_DELAY.toMillis();

    @Test
    void keepsEveryCommitUnderRandomFaultsAndThenMakesProgress() {
        Set<String> eventNames = ConcurrentHashMap.newKeySet();
        runSeeds(Long.getLong("simulation.seeds", 1000), seed -> {
            SimulatedLog cluster = new SimulatedLog(seed, seed % 2 == 0 ? 3 : 5);
            new ModelReader(cluster, seed).startReads();
            RandomFaults faults = new RandomFaults(cluster);
            faults.injectFaults(FAULT_COUNT);
            faults.healFaults();
            cluster.requireConvergence();
            eventNames.addAll(cluster.eventNames);
            requireProgressWithoutOneReplica(cluster, faults);
        });
        if (Long.getLong("simulation.seed") == null) {
            assertThat(eventNames)
                    .containsExactlyInAnyOrder(
                            "addition",
                            "bad disk",
                            "barrier",
                            "confirmed read",
                            "read of a deposed leader",
                            "fence",
                            "fence in memory",
                            "hung disk",
                            "resignation",
                            "forgotten promise",
                            "removal of a drained member",
                            "removal of a silent member",
                            "second bad disk");
        }
    }

    /** The candidate's term is far above those of the reporters, so only the refusal of its requests stops it. */
    @Test
    void absentCandidateCannotWinWithAForgottenVote() {
        runSeeds(SCENARIO_SEED_COUNT, seed -> {
            SimulatedLog cluster = startIdleLog(seed, 5);
            List<NodeAddress> nodes = listFollowersAndLeader(cluster);
            NodeAddress candidate = nodes.getFirst();
            NodeAddress voter = nodes.get(1);
            ModelRaft raft = cluster.processes.get(candidate).raft;
            cluster.processes.get(nodes.getLast()).raft.stepDown();
            cluster.network.runFor(ModelRaft.ELECTION_TIMEOUT_MILLIS * 2);
            Filter lostRequests = cluster.network.dropMessages(message -> message.kind() == Kind.VOTE);
            for (int count = 0; count < 20; count++) {
                raft.startPreVote();
                cluster.network.runFor(100);
            }
            lostRequests.removeFilter();
            ModelDisk diskBeforeVote = cluster.copyDisk(voter);
            Filter delayedRequests = cluster.network.holdMessages(
                    message -> message.kind() == Kind.VOTE && !message.target().equals(voter));
            raft.startPreVote();
            cluster.network.runFor(100);
            assertThat(cluster.copyDisk(voter).state.vote()).isEqualTo(candidate);

            Filter absence =
                    cluster.network.dropMessages(message -> message.kind() == Kind.GATE && message.involves(candidate));
            cluster.startProcess(diskBeforeVote);
            cluster.requireProgress("the voter's admission", () -> cluster.processes.get(voter).raft != null);
            absence.removeFilter();
            delayedRequests.removeFilter();
            cluster.network.runFor(1000);
            assertThat(cluster.findLeader()).isEmpty();

            // The fence does not bar the replica's later candidacies.
            raft.startPreVote();
            cluster.requireProgress("the election of " + candidate, raft.process::isLeading);
            resumeLog(cluster);
        });
    }

    /** With {@code hangsDisk}, one follower is fenced only in memory when the entry reaches it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void absentLeaderCannotCommitWithAForgottenAcknowledgment(boolean hangsDisk) {
        runSeeds(SCENARIO_SEED_COUNT, seed -> {
            SimulatedLog cluster = startIdleLog(seed, 5);
            List<NodeAddress> nodes = listFollowersAndLeader(cluster);
            NodeAddress follower = nodes.getFirst();
            NodeAddress leader = nodes.getLast();
            ModelRaft raft = cluster.processes.get(leader).raft;
            ModelDisk diskBeforeAppend = cluster.copyDisk(follower);
            Filter delayedEntries = cluster.network.holdMessages(message ->
                    message.kind() == Kind.APPEND && !message.target().equals(follower));
            int index = raft.leader.appendEntry(raft.getMembership());
            cluster.network.runFor(1000);
            cluster.network.dropMessages(message -> message.involves(leader)
                    && (message.kind() == Kind.GATE || message.target().equals(follower)));
            ModelProcess lateFollower = cluster.processes.get(nodes.get(1));
            if (hangsDisk) {
                lateFollower.hangDisk();
                // Their later term would end the leadership first.
                cluster.network.dropMessages(message -> nodes.subList(2, 4).contains(message.source())
                        && message.target().equals(leader));
            }
            cluster.startProcess(diskBeforeAppend);
            cluster.requireProgress("the follower's admission", () -> cluster.processes.get(follower).raft != null);
            delayedEntries.removeFilter();
            cluster.network.runFor(20);
            lateFollower.resumeDisk();
            cluster.network.runFor(1000);

            assertThat(cluster.getLastCommittedId().index()).isLessThan(index);
            resumeLog(cluster);
        });
    }

    /** One of four is drained, or one of five is silent. It campaigns under the joint entry, and only the leader has the next one. */
    @ParameterizedTest
    @CsvSource({"4, false", "5, false", "4, true", "5, true"})
    void leavingCandidateCannotWinWithAForgottenVote(int replicaCount, boolean hangsDisk) {
        runSeeds(SCENARIO_SEED_COUNT, seed -> {
            SimulatedLog cluster = startIdleLog(seed, replicaCount);
            SimulatedNetwork network = cluster.network;
            List<NodeAddress> nodes = listFollowersAndLeader(cluster);
            NodeAddress leaving = nodes.getFirst();
            NodeAddress lateVoter = nodes.get(1);
            List<NodeAddress> earlyVoters = nodes.subList(2, replicaCount - 1);
            ModelRaft leader = cluster.processes.get(nodes.getLast()).raft;
            BooleanSupplier isRemoved =
                    () -> !leader.getMembership().listMembers().contains(leaving);
            Filter lostEntries =
                    network.dropMessages(message -> message.kind() == Kind.APPEND && isRemoved.getAsBoolean());
            if (replicaCount == 4) {
                cluster.drainNode(cluster.topology.nodes().get(cluster.founders.indexOf(leaving) + 1));
            } else {
                network.dropMessages(message -> message.source().equals(leaving)
                        && (message.kind() == Kind.NODE_HEARTBEAT || message.kind() == Kind.RAFT_RESPONSE));
            }
            cluster.requireProgress("the removal of " + leaving, isRemoved);
            network.runFor(2 * ModelRaft.ELECTION_TIMEOUT_MILLIS);

            Filter delayedRequests = network.holdMessages(
                    message -> message.kind() == Kind.VOTE && !earlyVoters.contains(message.target()));
            ModelRaft candidate = cluster.processes.get(leaving).raft;
            ModelLeader earlierLeader = candidate.lastLeader;
            candidate.startPreVote();
            network.runFor(100);
            network.dropMessages(message -> message.kind() == Kind.GATE && message.involves(leaving));
            if (hangsDisk) {
                cluster.processes.get(lateVoter).hangDisk();
            }
            for (NodeAddress voter : earlyVoters) {
                assertThat(cluster.copyDisk(voter).state.vote()).isEqualTo(leaving);
                cluster.startProcess(new ModelDisk(voter));
            }
            earlyVoters.forEach(voter -> cluster.requireProgress(
                    "the admission of " + voter, () -> cluster.processes.get(voter).raft != null));
            network.dropMessages(message -> message.kind() == Kind.APPEND && message.involves(lateVoter));
            lostEntries.removeFilter();
            network.runFor(3000);
            delayedRequests.removeFilter();
            network.runFor(20);
            cluster.processes.get(lateVoter).resumeDisk();
            network.runFor(1000);

            assertThat(candidate.lastLeader).isSameAs(earlierLeader);
            resumeLog(cluster);
        });
    }

    /** A follower reports before it has the entry. The leader then commits it without its own disk, and reports after a crash. */
    @Test
    void restrictionCoversACommitBetweenTwoReports() {
        runSeeds(SCENARIO_SEED_COUNT, seed -> {
            SimulatedLog cluster = startIdleLog(seed, 3);
            SimulatedNetwork network = cluster.network;
            List<NodeAddress> nodes = listFollowersAndLeader(cluster);
            NodeAddress follower = nodes.getFirst();
            ModelProcess leader = cluster.processes.get(nodes.getLast());
            ModelDisk diskBeforeAppend = cluster.copyDisk(follower);
            leader.disk.isHung = true;
            Filter delayedEntries = network.holdMessages(
                    message -> message.kind() == Kind.APPEND && message.target().equals(nodes.get(1)));
            int index = leader.raft.leader.appendEntry(leader.raft.getMembership());
            network.runFor(100);

            Filter delayedReport = network.holdMessages(
                    message -> message.kind() == Kind.GATE && message.target().equals(nodes.getLast()));
            cluster.startProcess(diskBeforeAppend);
            network.runFor(50);
            delayedEntries.removeFilter();
            network.runFor(50);
            assertThat(cluster.getLastCommittedId().index()).isEqualTo(index);
            cluster.restartProcess(nodes.getLast());
            delayedReport.removeFilter();
            ModelProcess restarted = cluster.processes.get(follower);
            cluster.requireProgress("the follower's admission", () -> restarted.raft != null);

            assertThat(restarted.gate.permitsVoteFor(diskBeforeAppend.getLastId()))
                    .isFalse();
            resumeLog(cluster);
        });
    }

    /** The absent replica has the only copy of the last commits. The two replicas that lack them have restarted, or still run. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void waitsWhileOneReplicaIsAbsentAndTwoOfFiveDisksAreEmptyOrOld(boolean areEmpty, boolean restartsAll) {
        runSeeds(SCENARIO_SEED_COUNT, seed -> {
            SimulatedLog cluster = new SimulatedLog(seed, 5);
            List<NodeAddress> nodes = listFollowersAndLeader(cluster);
            List<ModelDisk> badDisks = nodes.subList(2, 4).stream()
                    .map(address -> areEmpty ? new ModelDisk(address) : cluster.copyDisk(address))
                    .toList();
            Filter partition =
                    cluster.network.dropMessages(message -> nodes.subList(0, 2).contains(message.target()));
            cluster.requireCommitOnAll(nodes.subList(2, 5));
            nodes.subList(2, 5).forEach(cluster::crashProcess);
            partition.removeFilter();
            if (restartsAll) {
                nodes.subList(0, 2).forEach(cluster::restartProcess);
            }
            badDisks.forEach(cluster::startProcess);
            cluster.network.runFor(3 * FENCE_MILLIS);
            assertThat(cluster.findLeader()).isEmpty();

            cluster.restartProcess(nodes.getLast());
            cluster.requireConvergence();
        });
    }

    /** The leader has sent the entry to a returning replica, and a power loss has kept it from the disks of both members. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void electsALeaderIfOnlyAJoiningReplicaHasTheLastEntry(boolean isJointEntry) {
        runSeeds(SCENARIO_SEED_COUNT, seed -> {
            SimulatedLog cluster = new SimulatedLog(seed, 3);
            List<NodeAddress> nodes = listFollowersAndLeader(cluster);
            List<NodeAddress> members = nodes.subList(1, 3);
            cluster.crashProcess(nodes.getFirst());
            cluster.requireMembers(members);
            ModelDisk leaderDisk = cluster.findLeader().orElseThrow().disk;
            ModelDisk disk = new ModelDisk(nodes.getFirst());
            disk.state = cluster.copyDisk(nodes.getFirst()).state.withVote(leaderDisk.state.term(), null);
            disk.entries.addAll(leaderDisk.entries);
            disk.entries.add(new ModelDisk.Entry(
                    new EntryId(leaderDisk.state.term(), leaderDisk.entries.size() + 1L),
                    isJointEntry ? new Membership(nodes, members) : new Membership(members, List.of())));
            disk.syncEntries();

            members.forEach(cluster::restartProcess);
            cluster.startProcess(disk);
            cluster.requireConvergence();
        });
    }

    /** With {@code addsNode}, a new log node joins at the same time. */
    @ParameterizedTest
    @CsvSource({"3, false", "3, true", "5, false"})
    void commitsResumeIfOnlyTheHeartbeatsOfTheLeaderArrive(int replicaCount, boolean addsNode) {
        runSeeds(SCENARIO_SEED_COUNT, seed -> {
            SimulatedLog cluster = new SimulatedLog(seed, replicaCount);
            NodeAddress leader = listFollowersAndLeader(cluster).getLast();
            if (addsNode) {
                cluster.startProcess(new ModelDisk(cluster.registerNode()));
                cluster.network.runFor(cluster.network.random.nextInt(1500));
            }
            cluster.network.dropMessages(
                    message -> message.hasEntries() && message.source().equals(leader));

            requirePromptCommit(cluster);
            resumeLog(cluster);
        });
    }

    /** The restarted replica may have acknowledged the entry that only the leader has, so it votes for no other candidate. */
    @Test
    void commitsResumeIfAFollowerRestartsBeforeALeaderWithoutReplicationResigns() throws Exception {
        SimulatedLog cluster = new SimulatedLog(1, 3);
        List<NodeAddress> nodes = listFollowersAndLeader(cluster);
        cluster.network.dropMessages(
                message -> message.hasEntries() && message.source().equals(nodes.getLast()));
        cluster.network.runFor(1000);
        cluster.restartProcess(nodes.getFirst());

        expectFailure("K1172", () -> cluster.requireCommitOnAll(nodes.subList(0, 2)));
    }

    @Test
    void leaderStaysIfAMajorityGetsItsEntries() {
        runSeeds(SCENARIO_SEED_COUNT, seed -> {
            SimulatedLog cluster = new SimulatedLog(seed, 3);
            NodeAddress follower = listFollowersAndLeader(cluster).getFirst();
            long term = cluster.getLastLeaderTerm();
            cluster.network.dropMessages(
                    message -> message.hasEntries() && message.target().equals(follower));
            cluster.network.runFor(30_000);

            assertThat(cluster.getLastLeaderTerm()).isEqualTo(term);
        });
    }

    /** As a fourth member it would stop the log, because another one stores nothing. */
    @Test
    void learnerThatGetsNoEntriesDoesNotVote() {
        runSeeds(SCENARIO_SEED_COUNT, seed -> {
            SimulatedLog cluster = new SimulatedLog(seed, 3);
            NodeAddress learner = cluster.registerNode();
            cluster.processes.get(listFollowersAndLeader(cluster).getFirst()).hangDisk();
            cluster.network.dropMessages(
                    message -> message.hasEntries() && message.target().equals(learner));
            cluster.startProcess(new ModelDisk(learner));
            cluster.network.runFor(10_000);

            requirePromptCommit(cluster);
            cluster.requireMembers(cluster.founders);
        });
    }

    @Test
    void memberThatWasCutOffReplacesALostLeader() {
        runSeeds(SCENARIO_SEED_COUNT, seed -> {
            SimulatedLog cluster = new SimulatedLog(seed, 3);
            List<NodeAddress> nodes = listFollowersAndLeader(cluster);
            Filter partition = cluster.network.dropMessages(message -> message.involves(nodes.getFirst()));
            cluster.network.runFor(12_000);
            cluster.crashProcess(nodes.getLast());
            partition.removeFilter();

            requirePromptCommit(cluster);
        });
    }

    /** Only one disk has the entry of the last term, so the restart needs a fence. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptiedReplicaRejoinsWhileAnotherDiskHangs(boolean hasReachedV06) {
        runSeeds(SCENARIO_SEED_COUNT, seed -> {
            SimulatedLog cluster = new SimulatedLog(seed, 3);
            cluster.hasReachedV06 = hasReachedV06;
            List<NodeAddress> nodes = listFollowersAndLeader(cluster);
            ModelProcess hanging = cluster.processes.get(nodes.getFirst());
            hanging.hangDisk();
            cluster.processes.get(nodes.get(1)).raft.startCandidacy();
            cluster.requireCommitOnAll(nodes.subList(1, 3));
            cluster.startProcess(new ModelDisk(nodes.getLast()));

            if (hasReachedV06) {
                requirePromptCommit(cluster);
            } else {
                cluster.network.runFor(2 * FENCE_MILLIS);
                assertThat(cluster.processes.get(nodes.getLast()).raft).isNull();
            }
            hanging.resumeDisk();
            cluster.requireConvergence();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void replicaThatCannotCallTheLeaderRejoinsWithoutAnElection(int replicaCount) {
        runSeeds(SCENARIO_SEED_COUNT, seed -> {
            SimulatedLog cluster = new SimulatedLog(seed, replicaCount);
            List<NodeAddress> nodes = listFollowersAndLeader(cluster);
            long term = cluster.getLastLeaderTerm();
            cluster.network.dropMessages(message -> message.kind() == Kind.GATE
                    && message.involves(nodes.getFirst())
                    && message.involves(nodes.getLast()));
            cluster.startProcess(new ModelDisk(nodes.getFirst()));
            cluster.network.runFor(2 * FENCE_MILLIS);

            cluster.requireCommitOnAll(nodes);
            assertThat(cluster.getLastLeaderTerm()).isEqualTo(term);
        });
    }

    /** Requires the commit of an entry that is appended after this call. */
    private static void requirePromptCommit(SimulatedLog cluster) {
        long index = cluster.processes.values().stream()
                .mapToLong(process -> process.disk.entries.size())
                .max()
                .orElseThrow();
        assertThat(cluster.network.runUntil(
                        () -> cluster.getLastCommittedId().index() > index, RECOVERY_TIMEOUT_MILLIS))
                .as("a commit within %d ms", RECOVERY_TIMEOUT_MILLIS)
                .isTrue();
    }

    /** All others restart only after the removal of the lost replica. One of five may restart at once. */
    private static void requireProgressWithoutOneReplica(SimulatedLog cluster, RandomFaults faults) {
        List<NodeAddress> survivors = new ArrayList<>(cluster.listLogNodes());
        // An old disk may name no survivor.
        cluster.hasSeeds |= !survivors.equals(cluster.founders);
        boolean isOdd = survivors.size() % 2 == 1;
        NodeAddress lost = faults.pickElement(survivors);
        survivors.remove(lost);
        cluster.crashProcess(lost);
        boolean isRemoved = survivors.size() == 2 || (isOdd && cluster.network.random.nextBoolean());
        if (isRemoved) {
            cluster.requireMembers(survivors);
        }
        NodeAddress damaged = faults.pickElement(survivors);
        ModelDisk disk = faults.drawDisk(damaged);
        // Two members that have both restarted, one of them empty, wait for their seeds.
        if (cluster.network.random.nextBoolean()
                && isRemoved
                && !(disk.lacksData() && cluster.hasSeeds && survivors.size() == 2)) {
            survivors.forEach(cluster::restartProcess);
        }
        cluster.startProcess(disk);
        cluster.requireCommitOnAll(survivors);
        cluster.restartProcess(lost);
        cluster.requireConvergence();
    }

    /** Returns replicas with equal logs, which append and campaign only when the test says so. */
    private static SimulatedLog startIdleLog(long seed, int replicaCount) {
        SimulatedLog cluster = new SimulatedLog(seed, replicaCount);
        cluster.network.runFor(2000);
        cluster.hasClients = false;
        cluster.hasElectionTimers = false;
        cluster.network.runFor(1000);
        return cluster;
    }

    private static void resumeLog(SimulatedLog cluster) {
        cluster.network.removeFilters();
        cluster.hasClients = true;
        cluster.hasElectionTimers = true;
        cluster.requireConvergence();
    }

    private static List<NodeAddress> listFollowersAndLeader(SimulatedLog cluster) {
        NodeAddress leader = cluster.findLeader().orElseThrow().getLocalAddress();
        List<NodeAddress> nodes = new ArrayList<>(cluster.founders);
        nodes.remove(leader);
        nodes.add(leader);
        return nodes;
    }

    private static void runSeeds(long seedCount, LongConsumer scenario) {
        Long onlySeed = Long.getLong("simulation.seed");
        (onlySeed != null ? LongStream.of(onlySeed) : LongStream.range(0, seedCount))
                .parallel()
                .forEach(seed -> {
                    try {
                        scenario.accept(seed);
                    } catch (AssertionError | RuntimeException failure) {
                        throw new AssertionError(
                                "failed with -Dsimulation.seed=" + seed + ": " + failure.getMessage(), failure);
                    }
                });
    }
}
