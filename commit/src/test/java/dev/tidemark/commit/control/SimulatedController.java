package dev.tidemark.commit.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.disk.DiskReport;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.commit.sequencer.SequencerClock;
import dev.tidemark.commit.slot.SlotChange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.transport.NodeAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A controller with a fake log, clock and nodes. Each step checks the invariants of placement. */
final class SimulatedController implements ControlledLog, SequencerClock {
    static final Duration DOWN_TIMEOUT = Duration.ofSeconds(20);
    static final Duration HISTORY_RETENTION = Duration.ofSeconds(5);
    static final Duration OUTCOME_RETENTION = Duration.ofSeconds(30);

    final ClusterController controller;
    final Map<Integer, FakeNode> nodes = new TreeMap<>();
    boolean leading = true;
    long term = 1;
    long truncationTimestamp;
    Heartbeat.@Nullable Response lastResponse;
    long maxLogTimestamp = Long.MAX_VALUE;
    long wallOffsetMicros;
    Topology proposedTopology = Topology.UNINITIALIZED;

    /** Whether the log commits entries. Without a majority a leader can still take itself for one. */
    boolean hasMajority = true;

    /** Called after each step in which the controller leads. */
    Runnable stepListener = () -> {};

    /** Called with the current and the proposed topology. */
    BiConsumer<Topology, Topology> proposalListener = (current, next) -> {};

    private ClusterState state = ClusterState.INITIAL;
    private List<NodeAddress> logReplicas = new ArrayList<>();
    private List<NodeAddress> learners = List.of();
    private long nowMillis;
    long maxTruncationTimestamp;
    /** Every topology, at the index of its version. */
    private final List<Topology> topologies = new ArrayList<>(List.of(Topology.UNINITIALIZED));

    /** Creates {@code nodeCount} workers and gateways, of which the first {@code logCount} replicate the log. */
    SimulatedController(int nodeCount, int logCount) {
        this(Collections.nCopies(nodeCount, null), logCount);
    }

    /** Creates a node for each element of {@code zones}, which is null for a node that sets none. All nodes share one host. */
    SimulatedController(List<@Nullable String> zones, int logCount) {
        controller = new ClusterController(
                new ControlOptions(zones.size(), 0, 3, DOWN_TIMEOUT, HISTORY_RETENTION, OUTCOME_RETENTION), this, this);
        for (int id = 1; id <= zones.size(); id++) {
            FakeNode node = addNode(id <= logCount ? EnumSet.allOf(Role.class) : EnumSet.of(Role.GATEWAY, Role.WORKER));
            node.setZone(zones.get(id - 1));
            if (id <= logCount) {
                logReplicas.add(node.identity.address());
            }
        }
    }

    FakeNode addNode(Set<Role> roles) {
        int id = nodes.size() + 1;
        nodes.put(id, new FakeNode(new Topology.Node(id, new NodeAddress("node", id), roles)));
        return nodes.get(id);
    }

    void runFor(Duration duration) {
        for (long step = 0; step < duration.toMillis() / ClusterController.TICK_MILLIS; step++) {
            nowMillis += ClusterController.TICK_MILLIS;
            if (hasMajority) {
                state = state.applyEntry(
                        Math.max(state.lastTimestamp() + ClusterController.TICK_MILLIS * 500, getWallMicros()),
                        Bytes.EMPTY);
            }
            controller.tick();
            if (leading) {
                nodes.values().stream().filter(node -> node.running).forEach(FakeNode::sendHeartbeat);
                stepListener.run();
            }
        }
    }

    void raiseVersion() {
        state = state.apply(new ControlRecord.CatalogChanged(
                state.catalog().withNextVersion().withClusterVersion(ClusterVersion.V0_6.getNumber())));
    }

    /** Ends the term every {@code termDuration}, as if the same replica won each election. */
    void runWithElections(Duration duration, Duration termDuration) {
        for (long count = duration.dividedBy(termDuration); count > 0; count--) {
            leading = false;
            runFor(Duration.ofMillis(ClusterController.TICK_MILLIS));
            leading = true;
            term++;
            runFor(termDuration);
        }
    }

    List<Integer> listPartitionCounts() {
        return nodes.keySet().stream()
                .map(id -> state.topology().listPartitions(id).size())
                .toList();
    }

    @Override
    public long getMonotonicMicros() {
        return TimeUnit.MILLISECONDS.toMicros(nowMillis);
    }

    @Override
    public long getWallMicros() {
        return getMonotonicMicros() + wallOffsetMicros;
    }

    @Override
    public boolean isLeading() {
        return leading;
    }

    @Override
    public String getLogId() {
        return "simulated";
    }

    @Override
    public long getTerm() {
        return term;
    }

    @Override
    public NodeAddress getAddress() {
        return new NodeAddress("node", 1);
    }

    @Override
    public ClusterState getState() {
        return state;
    }

    @Override
    public CompletableFuture<?> proposeRecord(ControlRecord record) {
        assertThat(leading).isTrue();
        if (record instanceof ControlRecord.TopologyChanged(Topology next)) {
            checkTransition(state.topology(), next);
            proposalListener.accept(state.topology(), next);
            proposedTopology = next;
        }
        ControlRecord appended = record instanceof ControlRecord.SlotChanged(SlotChange change)
                ? new ControlRecord.SlotChanged(change.withTimestamp(state.lastTimestamp() + 1))
                : record;
        state = hasMajority ? state.apply(appended) : state;
        if (state.topology().version() == topologies.size()) {
            topologies.add(state.topology());
        }
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public List<NodeAddress> getReplicas() {
        return logReplicas;
    }

    @Override
    public boolean isReplicating(NodeAddress address) {
        return nodes.get(address.port()).running;
    }

    @Override
    public boolean isStoringEntries(NodeAddress address) {
        return isReplicating(address) && nodes.get(address.port()).storingEntries;
    }

    @Override
    public void setLearners(List<NodeAddress> addresses) {
        learners = addresses;
    }

    @Override
    public boolean hasCopiedLog(NodeAddress address) {
        return learners.contains(address) && isStoringEntries(address);
    }

    @Override
    public @Nullable String findStallReason() {
        return hasMajority ? null : "no majority";
    }

    @Override
    public CompletableFuture<Boolean> probeRoute(NodeAddress address) {
        return probePort(address);
    }

    @Override
    public CompletableFuture<?> changeReplicas(List<NodeAddress> replicas) {
        assertThat(replicas).doesNotHaveDuplicates();
        if (replicas.size() < 3) {
            assertThat(logReplicas).hasSize(3).containsAll(replicas);
            assertThat(logReplicas)
                    .filteredOn(address -> !replicas.contains(address))
                    .singleElement()
                    .matches(address -> !isReplicating(address));
        }
        logReplicas = replicas;
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Boolean> probePort(NodeAddress address) {
        return CompletableFuture.completedFuture(nodes.get(address.port()).paused);
    }

    private void checkTransition(Topology current, Topology next) {
        long workerVersion = controller.createReport().nodes().values().stream()
                .mapToLong(report -> report.heartbeat().workerTopologyVersion())
                .reduce(current.version(), Math::max);
        assertThat(next.version()).isEqualTo(workerVersion + 1);
        for (int partition = 0; partition < current.getPartitionCount(); partition++) {
            int checkedPartition = partition;
            List<Integer> hosts = next.replicas().get(partition);
            assertThat(hosts).doesNotHaveDuplicates();
            if (!hosts.containsAll(current.replicas().get(partition))) {
                assertThat(hosts.stream().filter(id -> nodes.get(id).survivesRestart(checkedPartition)))
                        .as("durable replicas of partition %d after a removal", partition)
                        .hasSizeGreaterThanOrEqualTo(3);
            }
        }
    }

    final class FakeNode {
        Topology.Node identity;
        boolean running = true;
        /** Whether the port of a node that is not running accepts connections. */
        boolean paused;

        boolean checkpointing = true;
        boolean storingEntries = true;
        boolean serving = true;
        boolean hasGateway = true;
        Set<Long> stageIds = Set.of();
        long oldestReadTimestamp = Long.MAX_VALUE;
        long durableTimestamp;
        int copyStepCount = 5;
        /** The steps for which a new replica serves with only a checkpoint of the log's first entry. */
        int checkpointDelaySteps;
        /** The steps that each heartbeat takes to arrive. */
        int heartbeatDelaySteps;
        /** Whether the worker acts on new topologies. It then does so on each that it has missed. */
        boolean adoptingTopologies = true;

        long lagMicros;
        private long lastProgressMillis;
        DiskReport disks = DiskReport.EMPTY;
        private int topologyVersion;
        private final Map<Integer, Integer> stepsByPartition = new TreeMap<>();
        private final Queue<Heartbeat> heartbeatsInFlight = new ArrayDeque<>();

        FakeNode(Topology.Node identity) {
            this.identity = identity;
        }

        void setZone(@Nullable String zone) {
            identity = new Topology.Node(identity.id(), identity.address(), identity.roles(), zone);
        }

        /** Returns whether the node has been stopped, or has written no checkpoint, for the down timeout. */
        boolean hasFailed() {
            return nowMillis - lastProgressMillis >= DOWN_TIMEOUT.toMillis();
        }

        private boolean hasCopied(int partition) {
            return stepsByPartition.getOrDefault(partition, 0) > copyStepCount;
        }

        private long getCheckpointTimestamp(int partition) {
            return stepsByPartition.getOrDefault(partition, 0) > copyStepCount + checkpointDelaySteps
                    ? durableTimestamp
                    : 1;
        }

        /** Returns whether the log continues a checkpoint that no topology makes this node delete. */
        boolean survivesRestart(int partition) {
            return hasCopied(partition)
                    && getCheckpointTimestamp(partition) >= maxTruncationTimestamp
                    && topologies.stream()
                            .skip(topologyVersion)
                            .allMatch(topology ->
                                    topology.listPartitions(identity.id()).contains(partition));
        }

        private void sendHeartbeat() {
            while (adoptingTopologies && topologyVersion < topologies.size() - 1) {
                stepsByPartition
                        .keySet()
                        .retainAll(topologies.get(++topologyVersion).listPartitions(identity.id()));
            }
            List<Integer> partitions = topologies.get(topologyVersion).listPartitions(identity.id());
            partitions.forEach(partition -> stepsByPartition.merge(partition, 1, Integer::sum));
            lastProgressMillis = checkpointing ? nowMillis : lastProgressMillis;
            long appliedTimestamp = state.lastTimestamp() - lagMicros;
            durableTimestamp = checkpointing ? Math.max(durableTimestamp, appliedTimestamp) : durableTimestamp;
            List<PartitionStatus> statuses = partitions.stream()
                    .map(partition -> serving && hasCopied(partition)
                            ? new PartitionStatus(
                                    partition,
                                    PartitionStatus.State.SERVING,
                                    appliedTimestamp,
                                    getCheckpointTimestamp(partition),
                                    topologyVersion)
                            : new PartitionStatus(
                                    partition,
                                    PartitionStatus.State.COPYING,
                                    0,
                                    0,
                                    topologyVersion,
                                    stepsByPartition.get(partition),
                                    List.of()))
                    .toList();
            heartbeatsInFlight.add(new Heartbeat(
                    identity,
                    0,
                    topologyVersion,
                    topologyVersion,
                    statuses,
                    hasGateway ? new GatewayStatus(stageIds, oldestReadTimestamp) : null,
                    Math.min(state.lastTimestamp(), maxLogTimestamp),
                    disks));
            while (heartbeatsInFlight.size() > heartbeatDelaySteps) {
                lastResponse = controller.acceptHeartbeat(heartbeatsInFlight.remove());
                controller.recordResponse(lastResponse);
                truncationTimestamp = lastResponse.truncationTimestamp();
                maxTruncationTimestamp = Math.max(maxTruncationTimestamp, truncationTimestamp);
            }
        }
    }
}
