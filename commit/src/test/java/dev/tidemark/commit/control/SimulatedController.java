package dev.tidemark.commit.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.commit.sequencer.SequencerClock;
import dev.tidemark.core.Bytes;
import dev.tidemark.transport.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A controller with a fake log, clock and nodes. Each step checks the invariants of placement. */
final class SimulatedController implements ControlledLog, SequencerClock {
    static final Duration DOWN_TIMEOUT = Duration.ofSeconds(20);
    static final Duration HISTORY_RETENTION = Duration.ofSeconds(5);
    static final Duration OUTCOME_RETENTION = Duration.ofSeconds(30);
    private static final int COPY_STEP_COUNT = 5;

    final ClusterController controller;
    final Map<Integer, FakeNode> nodes = new TreeMap<>();
    boolean leading = true;
    long truncationTimestamp;
    long wallOffsetMicros;

    /** Whether the log commits entries. Without a majority a leader can still take itself for one. */
    boolean hasMajority = true;

    private ClusterState state = ClusterState.INITIAL;
    private List<NodeAddress> logReplicas = new ArrayList<>();
    private long nowMillis;

    /** Creates {@code nodeCount} workers and gateways, of which the first {@code logCount} replicate the log. */
    SimulatedController(int nodeCount, int logCount) {
        controller = new ClusterController(
                new ControlOptions(nodeCount, 0, 3, DOWN_TIMEOUT, HISTORY_RETENTION, OUTCOME_RETENTION), this, this);
        for (int id = 1; id <= nodeCount; id++) {
            FakeNode node = addNode(id <= logCount ? EnumSet.allOf(Role.class) : EnumSet.of(Role.GATEWAY, Role.WORKER));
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
            }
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
    public ClusterState getState() {
        return state;
    }

    @Override
    public CompletableFuture<?> proposeRecord(ControlRecord record) {
        assertThat(leading).isTrue();
        if (record instanceof ControlRecord.TopologyChanged(Topology next)) {
            checkTransition(state.topology(), next);
        }
        state = hasMajority ? state.apply(record) : state;
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public List<NodeAddress> getReplicas() {
        return logReplicas;
    }

    @Override
    public CompletableFuture<?> changeReplicas(List<NodeAddress> replicas) {
        assertThat(replicas).hasSizeGreaterThanOrEqualTo(3).doesNotHaveDuplicates();
        logReplicas = replicas;
        return CompletableFuture.completedFuture(null);
    }

    private void checkTransition(Topology current, Topology next) {
        assertThat(next.version()).isEqualTo(current.version() + 1);
        for (int partition = 0; partition < current.getPartitionCount(); partition++) {
            int checkedPartition = partition;
            List<Integer> hosts = next.replicas().get(partition);
            assertThat(hosts).doesNotHaveDuplicates();
            if (!hosts.containsAll(current.replicas().get(partition))) {
                assertThat(hosts.stream().filter(id -> nodes.get(id).hasCopied(checkedPartition)))
                        .as("complete replicas of partition %d after a removal", partition)
                        .hasSizeGreaterThanOrEqualTo(3);
            }
        }
    }

    final class FakeNode {
        final Topology.Node identity;
        boolean running = true;
        boolean checkpointing = true;
        boolean serving = true;
        boolean hasGateway = true;
        long oldestReadTimestamp = Long.MAX_VALUE;
        long durableTimestamp;
        private final Map<Integer, Integer> stepsByPartition = new TreeMap<>();

        FakeNode(Topology.Node identity) {
            this.identity = identity;
        }

        boolean hasCopied(int partition) {
            return stepsByPartition.getOrDefault(partition, 0) > COPY_STEP_COUNT;
        }

        private void sendHeartbeat() {
            List<Integer> partitions = state.topology().listPartitions(identity.id());
            stepsByPartition.keySet().retainAll(partitions);
            partitions.forEach(partition -> stepsByPartition.merge(partition, 1, Integer::sum));
            durableTimestamp = checkpointing ? state.lastTimestamp() : durableTimestamp;
            List<PartitionStatus> statuses = partitions.stream()
                    .map(partition -> serving && hasCopied(partition)
                            ? new PartitionStatus(
                                    partition, PartitionStatus.State.SERVING, state.lastTimestamp(), durableTimestamp)
                            : new PartitionStatus(partition, PartitionStatus.State.COPYING, 0, 0))
                    .toList();
            truncationTimestamp = controller
                    .acceptHeartbeat(new Heartbeat(
                            identity,
                            0,
                            statuses,
                            hasGateway ? new GatewayStatus(identity.id(), oldestReadTimestamp) : null))
                    .truncationTimestamp();
        }
    }
}
