package dev.tidemark.server.node;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.control.ClusterController;
import dev.tidemark.commit.control.ControlledLog;
import dev.tidemark.commit.control.Heartbeat;
import dev.tidemark.commit.disk.DiskLimits;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.sequencer.SequencerClock;
import dev.tidemark.commit.sequencer.SequencerOptions;
import dev.tidemark.commit.sequencer.SequencerService;
import dev.tidemark.core.disk.Volume;
import dev.tidemark.log.LogOptions;
import dev.tidemark.log.LogStatus;
import dev.tidemark.log.raft.RaftLog;
import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A log replica with the sequencer and the controller that run on it while it leads. */
final class LogRole implements ControlledLog, AutoCloseable {
    static final String NO_MEMBER_REASON = "the log replica is not a member";

    private static final int PROBE_TIMEOUT_MILLIS = 5_000;
    /** A running node sends nothing before the handshake, so its probe takes this long. */
    private static final int TUNNEL_PROBE_TIMEOUT_MILLIS = 2_000;

    private final Map<NodeAddress, NodeAddress> peerRoutes;
    private final NodeAddress localAddress;
    private final SequencerService sequencer;
    private final RaftLog log;
    private final ClusterController controller;
    private final ScheduledExecutorService controllerThread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("controller").daemon().factory());

    LogRole(
            NodeConfig config,
            NodeBudget budget,
            DataDirectory directory,
            Volume volume,
            Transport transport,
            MeterRegistry registry,
            LostTimestampSearch search,
            Consumer<String> logIdListener)
            throws IOException {
        peerRoutes = config.peerRoutes();
        localAddress = config.address();
        // Shards are off by default: at 2.5 times the peak day, 4 of them save 6% of the ordering thread's time and
        // take
        // up to 0.4 cores each. With shorter queues they cost a fifth. Try them only if that thread is saturated.
        // See journal/sharded-tail.md.
        SequencerOptions options =
                new SequencerOptions(budget.sequencerBytes(), Integer.getInteger("tidemark.shards", 1));
        // Tests set this property, because otherwise only a long queue uses the shards.
        Integer forcedShardCount = Integer.getInteger("tidemark.forcedShards");
        sequencer = new SequencerService(
                forcedShardCount == null ? options : options.withForcedShards(forcedShardCount),
                transport,
                registry,
                search::findLostTimestamp);
        log = RaftLog.open(
                new LogOptions(
                                directory.getLogDirectory(),
                                config.initialLogReplicas(),
                                config.seeds(),
                                directory.findLogId(),
                                budget.logBytes())
                        .fitToDisk(volume.getTotalBytes()),
                transport,
                sequencer,
                registry);
        log.awaitClusterId().thenAccept(logIdListener).whenComplete((_, failure) -> {
            if (failure != null) {
                NodeCommand.haltNode(
                        "setting 'data-dir' holds the data of another log; " + DataDirectory.REMEDY, failure);
            }
        });
        sequencer.start(log);
        controller = new ClusterController(config.control(), this, SequencerClock.SYSTEM);
        controller.start(transport, controllerThread);
    }

    @Override
    public boolean isLeading() {
        return sequencer.isLeading();
    }

    @Override
    public String getLogId() {
        return Objects.requireNonNull(log.getStatus().clusterId());
    }

    @Override
    public long getTerm() {
        return log.getStatus().term();
    }

    @Override
    public NodeAddress getAddress() {
        return localAddress;
    }

    @Override
    public ClusterState getState() {
        return sequencer.getState();
    }

    @Override
    public CompletableFuture<?> proposeRecord(ControlRecord record) {
        return sequencer.proposeRecord(record);
    }

    @Override
    public List<NodeAddress> getReplicas() {
        return log.getStatus().replicas();
    }

    @Override
    public boolean isReplicating(NodeAddress address) {
        return log.isReplicating(address);
    }

    @Override
    public boolean isStoringEntries(NodeAddress address) {
        return log.isStoringEntries(address);
    }

    @Override
    public void setLearners(List<NodeAddress> learners) {
        log.setLearners(learners);
    }

    @Override
    public boolean hasCopiedLog(NodeAddress address) {
        return log.hasCopiedLog(address);
    }

    @Override
    public @Nullable String findStallReason() {
        return log.findStallReason();
    }

    @Override
    public CompletableFuture<?> changeReplicas(List<NodeAddress> replicas) {
        return log.changeReplicas(replicas);
    }

    @Override
    public CompletableFuture<Boolean> probePort(NodeAddress address) {
        if (peerRoutes.containsKey(address)) {
            // A refusal would come from the tunnel, and says nothing about the process behind it.
            return CompletableFuture.completedFuture(true);
        }
        return startProbe(() -> !PortProbe.isRefused(address, PROBE_TIMEOUT_MILLIS));
    }

    @Override
    public CompletableFuture<Boolean> probeRoute(NodeAddress address) {
        return peerRoutes.get(address) instanceof NodeAddress tunnel
                ? startProbe(() -> !PortProbe.isRefusedOrClosed(tunnel, TUNNEL_PROBE_TIMEOUT_MILLIS))
                : probePort(address);
    }

    void recordResponse(Heartbeat.Response response) {
        log.setClusterVersion(response.clusterVersion());
        controller.recordResponse(response);
    }

    void setDiskLimits(DiskLimits limits) {
        sequencer.setDiskLimits(limits);
    }

    boolean isWaitingForSpace() {
        return log.isWaitingForSpace();
    }

    long getSizeBytes() {
        return log.getStatus().sizeBytes();
    }

    void allowTruncation(long timestamp) {
        log.allowTruncation(timestamp);
    }

    /** Returns why this replica does not count toward a majority, or null if it does. */
    @Nullable
    String findCatchUpReason() {
        LogStatus status = log.getStatus();
        return switch (status.role()) {
            case LEADER, FOLLOWER -> null;
            case CATCHING_UP -> "the log replica copies entries";
            case STANDBY -> NO_MEMBER_REASON;
            case WAITING, REFUSED ->
                status.waitReason() + (status.waitingFor().isEmpty() ? "" : "; waiting for " + status.waitingFor());
        };
    }

    @Override
    public void close() {
        log.close();
        sequencer.close();
        controllerThread.shutdownNow();
    }

    private static CompletableFuture<Boolean> startProbe(Supplier<Boolean> probe) {
        return CompletableFuture.supplyAsync(
                probe, Thread.ofPlatform().name("port-probe").daemon()::start);
    }
}
