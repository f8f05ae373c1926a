package dev.tidemark.commit.control;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.control.ClusterReport.NodeReport;
import dev.tidemark.commit.disk.DiskLimits;
import dev.tidemark.commit.disk.DiskPolicy;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.ControlRecord.RetentionAdvanced;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Node;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.commit.sequencer.SequencerClock;
import dev.tidemark.commit.slot.SlotProtocol;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.FailStop;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.log.LeaderClient;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns heartbeats into control records. Every log replica has a controller, which acts only while its replica leads.
 * One thread calls all methods, and calls {@link #tick} every {@link #TICK_MILLIS}.
 */
public final class ClusterController {
    public static final long TICK_MILLIS = 100;

    /** How long a silent gateway process keeps its stages, and at least how long it keeps its history. */
    static final long GATEWAY_TIMEOUT_MILLIS = 10_000;

    /** After a longer gap between ticks this process was paused, and the silence of other nodes proves nothing. */
    private static final long MAX_TICK_GAP_MILLIS = 2_000;

    private static final long RETENTION_INTERVAL_MILLIS = 1_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterController.class);

    private final ControlOptions options;
    private final ControlledLog log;
    private final SequencerClock clock;
    private final Retention retention;
    private final CapacityFilter capacities;
    private final PausedNodes pausedGateways;
    private final MembershipController members;
    private final StallDetector stalls;
    private final SlotController slots;
    private final AssignmentVersions assignments = new AssignmentVersions();
    private final Map<Integer, Receipt> receipts = new HashMap<>();

    /** When each stage was last reported by its owner, or first seen in the log. */
    private final Map<Long, Long> renewalMillisByStageId = new HashMap<>();

    /** When each hold of a reader that is no gateway was last renewed. */
    private final TreeMap<Long, Long> holdMillisByTimestamp = new TreeMap<>();

    /** How long each node had been silent at the last heartbeat that any leader answered for this replica. */
    private volatile Map<Integer, Long> reportedSilences = Map.of();

    /** The value of {@link #reportedSilences} when this replica began to lead. */
    private Map<Integer, Long> inheritedSilences = Map.of();

    private Map<Integer, Long> silenceMillisByNodeId = Map.of();

    private boolean leading;
    private long leadingSinceMillis;
    private long lastTickMillis;
    private long lastRetentionMillis;
    private long truncationTimestamp;
    /** Log replicas keep the highest limit that they were ever given, while {@link #truncationTimestamp} can decrease. */
    private long maxTruncationTimestamp;

    /** Until then, a reported checkpoint may hold entries that an override has lost, and its replica may return to an earlier one. */
    private boolean hasBeenAvailable;

    private boolean available;
    private ArchiverElection archivers = new ArchiverElection();
    private FaultTolerance tolerance = FaultTolerance.NONE;
    private @Nullable PlacementPlan plan;
    private DiskPolicy disks = new DiskPolicy(Topology.UNINITIALIZED, Map.of());
    private @Nullable DiskLimits diskLimits;
    private CompletableFuture<?> topologyChange = CompletableFuture.completedFuture(null);

    public ClusterController(ControlOptions options, ControlledLog log, SequencerClock clock) {
        this.options = options;
        this.log = log;
        this.clock = clock;
        this.retention = new Retention(options);
        this.capacities = new CapacityFilter(options.replicationFactor());
        this.pausedGateways = new PausedNodes(log::probePort);
        this.members = new MembershipController(log);
        this.stalls = new StallDetector(options.workerDownTimeout());
        this.slots = new SlotController(log, this::readMillis);
    }

    /** Serves {@link ControlProtocol} and ticks, all on the single thread of {@code executor}. */
    public void start(Transport transport, ScheduledExecutorService executor) {
        transport.register(
                ControlProtocol.HEARTBEAT,
                heartbeat -> CompletableFuture.supplyAsync(() -> acceptHeartbeat(heartbeat), executor));
        transport.register(
                ControlProtocol.GET_REPORT, request -> CompletableFuture.supplyAsync(this::createReport, executor));
        transport.register(
                ControlProtocol.ASSIGN_ROLES,
                request -> CompletableFuture.supplyAsync(() -> assignRoles(request), executor)
                        .thenCompose(proposal -> proposal.thenApply(result -> Empty.INSTANCE)));
        transport.register(
                ControlProtocol.GET_STATE, request -> CompletableFuture.supplyAsync(this::getStateAsLeader, executor));
        transport.register(
                ControlProtocol.RENEW_LEASE,
                status -> CompletableFuture.supplyAsync(() -> renewLease(status), executor));
        transport.register(
                ControlProtocol.REPORT_ARCHIVER,
                report -> CompletableFuture.supplyAsync(() -> acceptArchiverReport(report), executor));
        transport.register(SlotProtocol.GET_SLOTS, _ -> CompletableFuture.supplyAsync(this::reportSlots, executor));
        transport.register(
                SlotProtocol.USE_SLOT,
                request -> CompletableFuture.completedFuture(request).thenComposeAsync(this::useSlot, executor));
        executor.scheduleWithFixedDelay(this::tickOrHalt, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Lets this replica continue the timeouts of the leader that sent {@code response}, if it succeeds it. Any thread may call this. */
    public void recordResponse(Heartbeat.Response response) {
        reportedSilences = response.silenceMillisByNodeId();
    }

    Heartbeat.Response acceptHeartbeat(Heartbeat heartbeat) {
        Topology topology = getStateAsLeader().topology();
        MembershipPolicy.checkConfiguration(topology, heartbeat.node());
        long lastTimestamp = log.getState().lastTimestamp();
        List<PartitionStatus> statuses = heartbeat.partitions().stream()
                .map(status -> status.adjustForLag(lastTimestamp))
                .toList();
        receipts.put(heartbeat.node().id(), new Receipt(heartbeat.withPartitions(statuses), readMillis()));
        stalls.recordHeartbeat(heartbeat, topology, readMillis());
        pausedGateways.recordHeartbeat(heartbeat.node().id());
        members.recordHeartbeat(heartbeat.node().id());
        if (heartbeat.gateway() != null) {
            renewStages(heartbeat.gateway());
        }
        boolean hasReachedV06 = log.getState().catalog().hasReached(ClusterVersion.V0_6);
        return new Heartbeat.Response(
                log.getLogId(),
                log.getTerm(),
                lastTimestamp,
                topology.version() > heartbeat.topologyVersion() ? topology : null,
                // Workers retain checkpoints by the reported timestamp, so a replica must not truncate past it.
                Math.min(truncationTimestamp, heartbeat.logTimestamp()),
                available,
                tolerance,
                log.getReplicas().contains(heartbeat.node().address()),
                collectLogTimestamps(topology, lastTimestamp),
                log.getState().catalog().clusterVersion(),
                diskLimits,
                hasReachedV06 ? log.findStallReason() : null,
                hasReachedV06 ? silenceMillisByNodeId : Map.of());
    }

    /** The leader's own {@code lastTimestamp} is current, so a worker retains a checkpoint before this replica is truncated up to it. */
    private Map<Integer, Long> collectLogTimestamps(Topology topology, long lastTimestamp) {
        Map<Integer, Long> timestampsByNodeId = new TreeMap<>();
        for (Node node : topology.listNodes(Role.LOG)) {
            Receipt receipt = receipts.get(node.id());
            long reportedTimestamp = receipt == null ? 0 : receipt.heartbeat().logTimestamp();
            timestampsByNodeId.put(
                    node.id(), node.address().equals(log.getAddress()) ? lastTimestamp : reportedTimestamp);
        }
        return timestampsByNodeId;
    }

    ClusterReport createReport() {
        Topology topology = getStateAsLeader().topology();
        NodeHealth health = assessHealth(topology);
        Topology registered = registerNodes(topology);
        Redundancy required = Redundancy.compute(registered, health, log.getReplicas(), options.replicationFactor());
        boolean isAvailable = health.isAvailable(topology);
        return new ClusterReport(
                topology,
                log.getReplicas(),
                health.reports(),
                log.getState().lastTimestamp(),
                isAvailable && createPlacement(registered, health).isBalanced(),
                isAvailable ? createPlacement(registered, health).listWaitReasons(required) : List.of(),
                FaultTolerance.assess(topology, health, log, options.replicationFactor()),
                log.getState().catalog().clusterVersion(),
                log.getLogId(),
                archivers.getStatus());
    }

    /** A replica outside the Raft group has no current state to start a base backup from. */
    ControlProtocol.ArchiverAssignment acceptArchiverReport(ControlProtocol.ArchiverReport report) {
        ClusterState state = getStateAsLeader();
        Map<Integer, Node> nodes = state.topology().nodes();
        if (!(nodes.get(report.nodeId()) instanceof Node node)
                || !log.getReplicas().contains(node.address())) {
            return new ControlProtocol.ArchiverAssignment(
                    0, Objects.requireNonNullElse(archivers.getStatus(), report.status()), null);
        }
        ControlProtocol.ArchiverAssignment assignment = archivers.acceptReport(
                report,
                nodeId -> nodes.get(nodeId) instanceof Node other
                        && other.address().equals(log.getAddress()),
                readMillis());
        return state.catalog().hasReached(ClusterVersion.V0_6)
                ? new ControlProtocol.ArchiverAssignment(
                        assignment.nodeId(),
                        assignment.status(),
                        new ClockSample(state.lastTimestamp(), clock.getWallMicros()))
                : assignment;
    }

    CompletableFuture<?> assignRoles(ControlProtocol.AssignRoles request) {
        boolean busy = !topologyChange.isDone();
        Topology topology = getStateAsLeader().topology();
        NodeHealth health = assessHealth(topology);
        if (busy || health.leadingMillis() < NodeReport.LIVENESS_TIMEOUT_MILLIS) {
            throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "the controller is not ready; retry");
        }
        changeTopology(
                topology,
                MembershipPolicy.assignRoles(
                        topology, health, options.replicationFactor(), request.nodeId(), request.roles()),
                topology.replicas());
        return topologyChange;
    }

    SlotProtocol.SlotReport reportSlots() {
        return slots.createReport(getStateAsLeader(), disks);
    }

    CompletableFuture<Empty> useSlot(SlotProtocol.SlotRequest request) {
        return slots.useSlot(getStateAsLeader(), request);
    }

    Empty renewLease(GatewayStatus status) {
        getStateAsLeader();
        holdMillisByTimestamp.put(status.oldestReadTimestamp(), readMillis());
        renewStages(status);
        return Empty.INSTANCE;
    }

    private void renewStages(GatewayStatus status) {
        status.stageIds().forEach(stageId -> renewalMillisByStageId.put(stageId, readMillis()));
    }

    void tick() {
        long nowMillis = readMillis();
        updateLeadership(nowMillis);
        // Read before the state, so that a change that has completed is reflected in the state.
        boolean mayChangeTopology = topologyChange.isDone();
        ClusterState state = log.getState();
        retention.addSample(state, clock.getWallMicros());
        if (!leading) {
            return;
        }
        NodeHealth health = assessHealth(state.topology());
        List<NodeAddress> logReplicas = log.getReplicas();
        available = health.isAvailable(state.topology());
        hasBeenAvailable |= available;
        silenceMillisByNodeId = health.collectSilences(state.topology());
        tolerance = FaultTolerance.assess(state.topology(), health, log, options.replicationFactor());
        Topology registered = registerNodes(state.topology());
        Redundancy required = Redundancy.compute(registered, health, logReplicas, options.replicationFactor());
        truncationTimestamp = hasBeenAvailable ? Truncation.computeTimestamp(registered, health, required) : 0;
        maxTruncationTimestamp = Math.max(maxTruncationTimestamp, truncationTimestamp);
        disks = new DiskPolicy(state.topology(), health.collectLiveDiskReports());
        updateDiskLimits(state.lastTimestamp(), health);
        slots.checkSlots(state, disks);
        if (mayChangeTopology) {
            advanceTopology(state.topology(), registered, health, required);
        }
        members.advanceMembership(state.topology(), health, nowMillis);
        long elapsedMillis = nowMillis - lastRetentionMillis;
        if (elapsedMillis >= RETENTION_INTERVAL_MILLIS) {
            lastRetentionMillis = nowMillis;
            Map<Integer, String> workers = Placement.collectEligibleWorkers(registered, health);
            if (available && workers.keySet().stream().noneMatch(id -> health.hasUnmeasuredReplicas(registered, id))) {
                capacities.updateExclusions(workers, registered, disks);
            }
            dropAbandonedStages(state, nowMillis);
            recordClockLead(state);
            if (available && health.hasLiveGateway()) {
                advanceRetention(state.servedMillis() + elapsedMillis, health, disks.computeMinSince(), nowMillis);
            }
        }
    }

    /** Whole seconds suffice, because an override follows ten seconds of silence. */
    private void recordClockLead(ClusterState state) {
        long leadMicros = TimeUnit.SECONDS.toMicros(TimeUnit.MICROSECONDS.toSeconds(
                new ClockSample(state.lastTimestamp(), clock.getWallMicros()).getLeadMicros()));
        if (leadMicros != state.clockLeadMicros() && state.catalog().hasReached(ClusterVersion.V0_6)) {
            log.proposeRecord(new ControlRecord.ClockLeadChanged(leadMicros));
        }
    }

    private void updateDiskLimits(long lastTimestamp, NodeHealth health) {
        DiskLimits limits = disks.computeLimits(
                lastTimestamp - PartitionStatus.MAX_LAG_MICROS,
                lastTimestamp,
                diskLimits != null && diskLimits.refusesGrowth());
        diskLimits =
                limits.refusesGrowth() || health.leadingMillis() >= NodeReport.LIVENESS_TIMEOUT_MILLIS ? limits : null;
    }

    private void tickOrHalt() {
        try {
            tick();
        } catch (RuntimeException | Error failure) {
            FailStop.halt("the cluster controller failed", failure);
        }
    }

    private void updateLeadership(long nowMillis) {
        boolean wasLeading = leading;
        leading = log.isLeading();
        if (leading != wasLeading || nowMillis - lastTickMillis > MAX_TICK_GAP_MILLIS) {
            leadingSinceMillis = nowMillis;
            lastRetentionMillis = nowMillis;
            // An earlier leader may have allowed truncation up to any timestamp.
            maxTruncationTimestamp =
                    Math.max(maxTruncationTimestamp, log.getState().lastTimestamp());
            hasBeenAvailable = false;
            plan = null;
            archivers = new ArchiverElection();
            receipts.clear();
            pausedGateways.clearProbes();
            members.clearObservations();
            inheritedSilences = reportedSilences;
            stalls.removeExpiredProgress(nowMillis);
            renewalMillisByStageId.clear();
        }
        lastTickMillis = nowMillis;
    }

    /** Returns {@code topology} with the nodes, roles and zones that heartbeats have reported. */
    private Topology registerNodes(Topology topology) {
        Map<Integer, Node> nodes = new TreeMap<>(topology.nodes());
        // Two nodes with one id are both answered until a topology has given it to one of them.
        receipts.values()
                .removeIf(receipt -> nodes.get(receipt.heartbeat().node().id()) instanceof Node known
                        && !known.address().equals(receipt.heartbeat().node().address()));
        // A node's roles can only have grown, or its heartbeat was refused. A drained node stays drained.
        receipts.forEach((nodeId, receipt) -> nodes.merge(
                nodeId,
                receipt.heartbeat().node(),
                (known, configured) -> known.roles().isEmpty() ? configured.withRoles(known.roles()) : configured));
        return new Topology(topology.version(), nodes, topology.replicas());
    }

    private void advanceTopology(Topology topology, Topology registered, NodeHealth health, Redundancy required) {
        Map<Integer, Node> nodes = registered.nodes();
        long workerVersion = health.getMaxWorkerTopologyVersion();
        if (workerVersion > topology.version() && topology.getPartitionCount() > 0) {
            // An override has lost topologies, and workers ignore versions that they have passed.
            if (health.leadingMillis() >= NodeReport.LIVENESS_TIMEOUT_MILLIS) {
                proposeTopology(
                        new Topology(workerVersion + 1, nodes, Placement.addReportedReplicas(topology, health)));
            }
            return;
        }
        if (topology.getPartitionCount() > 0) {
            changeTopology(topology, nodes, createPlacement(registered, health).computeNext(required));
            return;
        }
        Map<Integer, String> workers =
                registered.listNodes(Role.WORKER).stream().collect(Collectors.toMap(Node::id, Node::getZone));
        if (workers.size() >= options.initialWorkerCount()) {
            changeTopology(
                    topology,
                    nodes,
                    PlacementPlan.createInitial(workers, options).targets());
        }
    }

    private Placement createPlacement(Topology topology, NodeHealth health) {
        Map<Integer, String> workers =
                capacities.removeExcludedWorkers(Placement.collectEligibleWorkers(topology, health));
        if (plan == null || !plan.zonesByWorker().equals(workers)) {
            plan = PlacementPlan.create(workers, options.replicationFactor(), topology.replicas());
        }
        return new Placement(topology, health, plan, disks, options.replicationFactor());
    }

    private void changeTopology(Topology current, Map<Integer, Node> nodes, List<List<Integer>> replicas) {
        if (!nodes.equals(current.nodes()) || !replicas.equals(current.replicas())) {
            proposeTopology(new Topology(current.version() + 1, nodes, replicas));
        }
    }

    private void proposeTopology(Topology next) {
        LOGGER.info("proposing {}", next);
        topologyChange = log.proposeRecord(new ControlRecord.TopologyChanged(next));
    }

    /** Dropping a stage is always safe: if its gateway is alive after all, the commit is refused and retryable. */
    private void dropAbandonedStages(ClusterState state, long nowMillis) {
        state.stages().forEach((stageId, stage) -> {
            long heardMillis = renewalMillisByStageId.computeIfAbsent(stageId, _ -> nowMillis);
            if (nowMillis - heardMillis >= GATEWAY_TIMEOUT_MILLIS) {
                LOGGER.info(
                        "dropping stage {} because gateway instance {} does not report it",
                        stageId,
                        stage.gatewayInstance());
                log.proposeRecord(new ControlRecord.StageDropped(stageId));
            }
        });
        renewalMillisByStageId.keySet().retainAll(state.stages().keySet());
    }

    /** The serving time grows only if the proposal commits, so a leader without a majority adds nothing to it. */
    private void advanceRetention(long servedMillis, NodeHealth health, long minSince, long nowMillis) {
        holdMillisByTimestamp.values().removeIf(renewedMillis -> nowMillis - renewedMillis >= GATEWAY_TIMEOUT_MILLIS);
        long leasedTimestamp = holdMillisByTimestamp.isEmpty() ? Long.MAX_VALUE : holdMillisByTimestamp.firstKey();
        long oldestReadTimestamp = Long.MAX_VALUE;
        for (NodeReport report : health.reports().values()) {
            GatewayStatus gateway = report.heartbeat().gateway();
            if (gateway != null && keepsHold(report.heartbeat().node(), report.ageMillis(), nowMillis)) {
                oldestReadTimestamp = Math.min(oldestReadTimestamp, gateway.oldestReadTimestamp());
            }
        }
        // A gateway that has not reported to this leader may hold any timestamp.
        if (log.getState().topology().listNodes(Role.GATEWAY).stream()
                .anyMatch(node -> !health.reports().containsKey(node.id())
                        && keepsHold(node, health.leadingMillis(), nowMillis))) {
            oldestReadTimestamp = 0;
        }
        // A new leader does not know the holds until their owners have had time to renew them.
        RetentionAdvanced next = retention.computeNext(
                servedMillis, clock.getWallMicros(), oldestReadTimestamp, leasedTimestamp, minSince);
        log.proposeRecord(
                health.leadingMillis() < GATEWAY_TIMEOUT_MILLIS
                        ? new RetentionAdvanced(0, 0, next.expiryTimestamp(), servedMillis)
                        : next);
    }

    private boolean keepsHold(Node gateway, long silentMillis, long nowMillis) {
        return silentMillis
                        < Math.max(
                                GATEWAY_TIMEOUT_MILLIS,
                                options.workerDownTimeout().toMillis())
                || (silentMillis < retention.getMaxHistoryAge().toMillis()
                        && log.getState().topology().listNodes(Role.GATEWAY).stream()
                                .anyMatch(node -> node.id() == gateway.id())
                        && pausedGateways.mayBePaused(gateway, nowMillis));
    }

    private NodeHealth assessHealth(Topology topology) {
        assignments.recordTopology(topology);
        long nowMillis = readMillis();
        Map<Integer, NodeReport> reports = new TreeMap<>();
        receipts.forEach((nodeId, receipt) -> reports.put(
                nodeId,
                new NodeReport(assignments.removeStaleStatuses(receipt.heartbeat()), nowMillis - receipt.millis())));
        return new NodeHealth(
                reports,
                nowMillis - leadingSinceMillis,
                inheritedSilences,
                options.workerDownTimeout(),
                maxTruncationTimestamp,
                stalls.collectStalledWorkers());
    }

    private ClusterState getStateAsLeader() {
        if (leading != log.isLeading()) {
            tick();
        }
        if (!leading) {
            throw LeaderClient.createNotLeaderError();
        }
        return log.getState();
    }

    private long readMillis() {
        return TimeUnit.MICROSECONDS.toMillis(clock.getMonotonicMicros());
    }

    private record Receipt(Heartbeat heartbeat, long millis) {}
}
