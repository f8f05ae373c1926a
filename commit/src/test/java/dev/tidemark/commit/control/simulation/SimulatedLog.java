package dev.tidemark.commit.control.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.control.simulation.ModelDisk.Entry;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Node;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.Membership;
import dev.tidemark.transport.NodeAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** The replicas of one simulated log, and the invariants that are checked whenever their state changes. */
final class SimulatedLog {
    private static final long PROGRESS_TIMEOUT_MILLIS = 60_000;

    final SimulatedNetwork network;
    final List<NodeAddress> founders = new ArrayList<>();
    /** The latest process at each address, which may have crashed. */
    final Map<NodeAddress, ModelProcess> processes = new LinkedHashMap<>();
    /** The kinds of event that have occurred. */
    final Set<String> eventNames = new HashSet<>();

    Topology topology = Topology.UNINITIALIZED;
    PromiseListener promiseListener = (_, _) -> {};
    /** Whether the seeds name all log nodes, as an operator sets them after adding one. */
    boolean hasSeeds;

    /** Below that version, each process runs either release. */
    boolean hasReachedV06 = true;

    boolean hasElectionTimers = true;
    boolean hasClients = true;

    private final List<Entry> committedEntries = new ArrayList<>();
    private final Map<Long, NodeAddress> leadersByTerm = new HashMap<>();
    /** The number of entries that the leaders of each term have committed. */
    private final TreeMap<Long, Integer> committedCountsByTerm = new TreeMap<>();

    interface PromiseListener {
        /** A replica that had {@code earlierDisk} has just sent {@code beneficiary} a vote or an acknowledgment. */
        void recordPromise(NodeAddress beneficiary, ModelDisk earlierDisk);
    }

    /** Founds a log of {@code replicaCount} replicas. */
    SimulatedLog(long seed, int replicaCount) {
        network = new SimulatedNetwork(seed);
        while (founders.size() < replicaCount) {
            founders.add(registerNode());
        }
        founders.forEach(address -> startProcess(new ModelDisk(address)));
        requireConvergence();
    }

    NodeAddress registerNode() {
        int id = topology.nodes().size() + 1;
        putNode(new Node(id, new NodeAddress("node" + id, 1), Set.of(Role.LOG), "zone" + id % 3));
        return topology.nodes().get(id).address();
    }

    void drainNode(Node node) {
        putNode(node.withRoles(Set.of()));
    }

    List<NodeAddress> listLogNodes() {
        return topology.listNodes(Role.LOG).stream().map(Node::address).toList();
    }

    List<NodeAddress> listSeeds() {
        return hasSeeds ? listLogNodes() : List.of();
    }

    List<NodeAddress> listRunningAddresses() {
        return processes.values().stream()
                .filter(process -> process.isRunning)
                .map(ModelProcess::getLocalAddress)
                .toList();
    }

    Optional<ModelProcess> findProcess(NodeAddress address) {
        return Optional.ofNullable(processes.get(address)).filter(process -> process.isRunning);
    }

    Optional<ModelProcess> findLeader() {
        return processes.values().stream()
                .filter(process -> process.isRunning && process.isLeading())
                .max(Comparator.comparingLong(process -> process.disk.state.term()));
    }

    ModelDisk copyDisk(NodeAddress address) {
        return processes.get(address).disk.copySyncedData();
    }

    void crashProcess(NodeAddress address) {
        findProcess(address).ifPresent(process -> process.isRunning = false);
    }

    /** Crashes the process at the address of {@code disk}, if one runs. */
    void startProcess(ModelDisk disk) {
        crashProcess(disk.state.address());
        processes.put(disk.state.address(), new ModelProcess(this, disk.copySyncedData()));
    }

    void restartProcess(NodeAddress address) {
        startProcess(copyDisk(address));
    }

    void recordEvent(String name) {
        eventNames.add(name);
    }

    EntryId getLastCommittedId() {
        return committedEntries.isEmpty()
                ? EntryId.ORIGIN
                : committedEntries.getLast().id();
    }

    long getLastLeaderTerm() {
        return leadersByTerm.keySet().stream().reduce(0L, Math::max);
    }

    void requireProgress(String description, BooleanSupplier condition) {
        if (!network.runUntil(condition, PROGRESS_TIMEOUT_MILLIS)) {
            throw new AssertionError("no progress: expected " + description + "\n" + describeProcesses());
        }
    }

    /** Waits until every running replica has caught up and stores an entry that is committed after this call. */
    void requireCommitOnAll(Collection<NodeAddress> addresses) {
        int index = committedEntries.size() + 2;
        requireProgress(
                "a commit on " + addresses,
                () -> committedEntries.size() >= index
                        && addresses.stream()
                                .map(processes::get)
                                .allMatch(process -> process.gate.hasCaughtUp()
                                        && process.disk.syncedCount >= index
                                        && process.disk.entries.get(index - 1) == committedEntries.get(index - 1)));
    }

    /** Waits until the members are exactly {@code addresses}. */
    void requireMembers(Collection<NodeAddress> addresses) {
        requireProgress("the members " + addresses, () -> {
            Membership membership = committedEntries.isEmpty()
                    ? null
                    : committedEntries.getLast().membership();
            return membership != null
                    && membership.oldReplicas().isEmpty()
                    && membership.replicas().size() == addresses.size()
                    && membership.replicas().containsAll(addresses);
        });
    }

    void requireConvergence() {
        requireCommitOnAll(listLogNodes());
        requireMembers(listLogNodes());
        requireCommitOnAll(listLogNodes());
    }

    void checkRestriction(ModelProcess process, EntryId committedBeforeStart, long leaderTermBeforeStart) {
        assertThat(process.disk.state.term())
                .as("the term of %s at its admission", process.getLocalAddress())
                .isGreaterThanOrEqualTo(leaderTermBeforeStart);
        EntryId predecessor = new EntryId(committedBeforeStart.term(), committedBeforeStart.index() - 1);
        assertThat(committedBeforeStart.index() > 0 && process.gate.permitsVoteFor(predecessor))
                .as(() -> process.getLocalAddress() + " may vote for a log without the committed "
                        + committedBeforeStart + "\n" + describeProcesses())
                .isFalse();
    }

    void checkElection(ModelRaft winner, Set<NodeAddress> voters) {
        long term = winner.getTerm();
        assertThat(leadersByTerm.put(term, winner.process.getLocalAddress()))
                .as("an earlier leader of term %d", term)
                .isNull();
        int requiredCount =
                committedCountsByTerm.headMap(term).values().stream().reduce(0, Math::max);
        checkPrefix(winner.process.disk.entries, requiredCount);
        for (NodeAddress voter : voters) {
            findProcess(voter)
                    .filter(process -> process.raft != null)
                    .ifPresent(process -> assertThat(process.disk.state.term())
                            .as("the term of %s, whose vote has elected a leader", voter)
                            .isGreaterThanOrEqualTo(term));
        }
    }

    void checkCommit(List<Entry> entries, List<NodeAddress> holders) {
        // Exactly half of the founders suffice only after one of them has been drained.
        assertThat(2 * holders.size())
                .as("twice the disks of a commit")
                .isGreaterThanOrEqualTo(founders.size())
                .isGreaterThan(Math.min(founders.size(), listLogNodes().size()));
        checkPrefix(entries, Math.min(entries.size(), committedEntries.size()));
        committedEntries.addAll(entries.subList(Math.min(entries.size(), committedEntries.size()), entries.size()));
        committedCountsByTerm.merge(entries.getLast().id().term(), entries.size(), Math::max);
    }

    void checkChange(List<NodeAddress> current, List<NodeAddress> next) {
        if (next.size() > current.size()) {
            recordEvent("addition");
        } else if (listLogNodes().stream().anyMatch(node -> current.contains(node) && !next.contains(node))) {
            recordEvent("removal of a silent member");
            assertThat(next.size() / 2)
                    .as("the quorum after %s became %s", current, next)
                    .isEqualTo(current.size() / 2);
        } else {
            recordEvent("removal of a drained member");
        }
    }

    /** By Raft's log matching, equal entries have equal predecessors. */
    private void checkPrefix(List<Entry> entries, int count) {
        if (count > 0 && (entries.size() < count || entries.get(count - 1) != committedEntries.get(count - 1))) {
            throw new AssertionError(
                    "a leader lacks the committed " + committedEntries.get(count - 1) + "\n" + describeProcesses());
        }
    }

    private void putNode(Node node) {
        Map<Integer, Node> nodes = new TreeMap<>(topology.nodes());
        nodes.put(node.id(), node);
        topology = new Topology(topology.version() + 1, nodes, List.of());
    }

    private String describeProcesses() {
        return processes.values().stream()
                .map(process -> "%s %s %s"
                        .formatted(
                                process.isRunning ? "running" : "down",
                                process.createReport(),
                                process.gate.findWaitDecision()))
                .collect(Collectors.joining(
                        "\n", "at %d ms, with log nodes %s:\n".formatted(network.getMillis(), listLogNodes()), ""));
    }
}
