package dev.tidemark.server.node;

import dev.tidemark.commit.control.Heartbeat;
import dev.tidemark.commit.control.PartitionStatus;
import dev.tidemark.commit.control.StaleCommit;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.core.VersionRange;
import dev.tidemark.core.disk.Volume;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.QueryExecutors;
import dev.tidemark.dataflow.QueryResources;
import dev.tidemark.gateway.GatewayOptions;
import dev.tidemark.log.feed.RemoteLogFeed;
import dev.tidemark.server.archive.ArchiveHold;
import dev.tidemark.server.archive.ArchiveMetrics;
import dev.tidemark.server.archive.ArchiveOptions;
import dev.tidemark.server.archive.Archiver;
import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.server.node.NodeStatus.State;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.transport.NettyTransport;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.worker.Worker;
import dev.tidemark.worker.WorkerOptions;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node: the components of its roles, connected by one transport. */
final class NodeServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeServer.class);
    private static final Duration PID_FILE_TIMEOUT = Duration.ofSeconds(2);

    /** More loops shorten their queues, but each wakes more often and batches less. See journal/session-threads.md. */
    private static final int PROCESSORS_PER_EVENT_LOOP = 3;

    /** A node that is only a worker spends most of its time on look-ups, which run on its loops and arrive in batches. See journal/look-ups.md. */
    private static final int WORKER_LOOP_FACTOR = 2;

    private final NodeConfig config;
    private final Deque<AutoCloseable> components = new ArrayDeque<>();
    private final DataDirectory directory;
    private final PrometheusMeterRegistry registry;
    private final NettyTransport transport;
    private final ControllerLink controller;
    private final @Nullable LogRole log;
    private final @Nullable Worker worker;
    private final DiskMonitor diskMonitor;
    private final @Nullable Archiver archiver;
    private final ArchiveHold archiveHold = new ArchiveHold();
    private final QueryResources resources;
    private final @Nullable GatewayOptions gatewayOptions;
    private volatile @Nullable GatewayRole gateway;
    private volatile @Nullable String logId;
    private volatile boolean closing;
    private volatile long frontierLagMicros;

    /** Starts all roles without waiting for other nodes. After a failure the process must exit. */
    NodeServer(NodeConfig config) throws IOException {
        this.config = config;
        NodeDisks disks = new NodeDisks(config);
        if (config.pidFile() != null) {
            // Only the exit of the process releases this lock, so that whoever waits for it finds the ports unused.
            ProcessLock.acquireUntilExit(config.pidFile(), PID_FILE_TIMEOUT);
        }
        directory = register(DataDirectory.open(config));
        registry = Metrics.createRegistry();
        NodeBudget budget = NodeBudget.divideProcess(config.roles());
        int processorCount = budget.processorCount();
        int loopCount = Math.ceilDiv(processorCount, PROCESSORS_PER_EVENT_LOOP);
        transport = register(config.createTransport(
                config.address(),
                config.roles().equals(Set.of(Role.WORKER))
                        ? Math.min(processorCount, WORKER_LOOP_FACTOR * loopCount)
                        : loopCount));
        transport.bindTo(registry);
        if (directory.findLogId() instanceof String storedLogId) {
            adoptLogId(storedLogId);
        }
        bindPort("rpc-port", () -> {
            transport.listen(config.bindHost());
            return transport;
        });
        controller = new ControllerLink(config, transport);
        LostTimestampSearch search = new LostTimestampSearch(transport, LostTimestampSearch.DEFAULT_TIMEOUT);
        log = config.hasRole(Role.LOG)
                ? register(new LogRole(
                        config, budget, directory, disks.getLogVolume(), transport, registry, search, this::adoptLogId))
                : null;
        resources = QueryResources.create(budget.statementBytes(), register(QueryExecutors.start(processorCount)));
        worker = config.hasRole(Role.WORKER)
                ? register(openWorker(budget, disks.getWorkerVolume(), resources.memory()))
                : null;
        diskMonitor = register(new DiskMonitor(disks, log, worker, registry));
        archiver = log != null && config.archive() instanceof ArchiveOptions options
                ? register(startArchiver(options, log))
                : null;
        search.registerSources(
                _ -> Math.max(controller.getMaxTimestamp(), worker == null ? 0 : worker.readNewestTimestamp()),
                timestamp -> archiver == null ? 0 : archiver.readNewestTimestamp(timestamp));
        gatewayOptions = config.hasRole(Role.GATEWAY) ? GatewayRole.loadOptions(config, this::getAcceptedLogId) : null;
        startHeartbeats();
        startGateway();
        register(this::stopGateway);
        register(bindPort("http-port", () -> new HttpEndpoint(config.httpAddress(), registry, this::getStatus)));
        transport.register(NodeStatus.ENDPOINT, request -> CompletableFuture.completedFuture(getStatus()));
        transport.register(
                MetricsSample.ENDPOINT, request -> CompletableFuture.completedFuture(MetricsSample.collect(registry)));
        registerGauges();
        LOGGER.info("node {} started at {} with the roles {}", config.id(), config.address(), config.roles());
    }

    /** Closes the components in reverse order, so that sessions finish while the other roles still work. */
    @Override
    public void close() {
        closing = true;
        for (AutoCloseable component : components) {
            try {
                component.close();
            } catch (Exception failure) {
                LOGGER.warn("cannot close {}", component, failure);
            }
        }
        LOGGER.info("node {} stopped", config.id());
    }

    private Worker openWorker(NodeBudget budget, Volume volume, MemoryPool statementMemory) throws IOException {
        WorkerOptions options = new WorkerOptions(
                directory.prepareWorkerDirectory(),
                volume,
                config.id(),
                budget.workerBytes(),
                statementMemory,
                budget.processorCount());
        return Worker.open(
                options,
                transport,
                new RemoteLogFeed(
                        transport, controller::getLogReplicas, config.id(), controller::isLogReplicaInOwnZone),
                registry,
                directory.isWorkerDirectoryVerified());
    }

    private Archiver startArchiver(ArchiveOptions options, LogRole replica) {
        Archiver started = new Archiver(
                config.id(),
                options,
                config.dataDirectory().resolve("archive-status"),
                replica,
                new RemoteLogFeed(transport, controller::getLogReplicas, config.id()),
                transport,
                controller::getLeaderClient);
        ArchiveMetrics.registerGauges(
                registry, started::getStatus, () -> replica.getState().lastTimestamp());
        return started;
    }

    private synchronized void startGateway() {
        GatewayOptions options = gatewayOptions;
        if (options != null && !closing) {
            gateway = bindPort("sql-port", () -> new GatewayRole(options, resources, transport, controller, registry));
        }
    }

    private synchronized void stopGateway() {
        GatewayRole running = gateway;
        gateway = null;
        if (running != null) {
            running.close();
        }
    }

    /** The gateway's sessions and caches, such as its reserved sequence values, may derive from entries that the log has lost. */
    private synchronized void resetAfterOverride() {
        LOGGER.warn(
                "an operator has overridden the rejoin gate, so this node discards what it has cached from the log");
        boolean hadGateway = gateway != null;
        stopGateway();
        controller.resetAfterOverride();
        if (hadGateway) {
            startGateway();
        }
    }

    private void registerGauges() {
        Gauge.builder("tidemark.node.serving", () -> getStatus().state() == State.SERVING ? 1 : 0)
                .description("1 if /health answers 200, otherwise 0")
                .register(registry);
        Gauge.builder(
                        "tidemark.cluster.zone.failures.survived",
                        () -> controller.getTolerance().getZoneFailureCount())
                .description(
                        "How many further zones can fail while the log, every partition and a gateway keep serving")
                .register(registry);
        Gauge.builder(
                        "tidemark.cluster.stalled.workers",
                        () -> controller.getTolerance().stalledWorkers().size())
                .description("The workers that count as down because they make no progress")
                .register(registry);
        TimeGauge.builder("tidemark.history.oldest.hold", this::getOldestHoldMicros, TimeUnit.MICROSECONDS)
                .description(
                        "The age of the oldest timestamp that a statement, transaction, subscription or view of this gateway keeps readable")
                .register(registry);
        TimeGauge.builder("tidemark.worker.frontier.lag", () -> frontierLagMicros, TimeUnit.MICROSECONDS)
                .description("How far the slowest partition replica of this node is behind the log")
                .register(registry);
    }

    private long getOldestHoldMicros() {
        GatewayRole running = gateway;
        return running == null
                ? 0
                : Math.max(
                        0, controller.getLastTimestamp() - running.getStatus().oldestReadTimestamp());
    }

    private void startHeartbeats() {
        Thread thread = Thread.ofPlatform().name("heartbeat").daemon().start(() -> {
            try {
                while (true) {
                    exchangeHeartbeat();
                    Thread.sleep(Heartbeat.INTERVAL_MILLIS);
                }
            } catch (InterruptedException stopped) {
                LOGGER.debug("heartbeats stopped");
            }
        });
        register(() -> {
            thread.interrupt();
            thread.join();
        });
    }

    private void exchangeHeartbeat() {
        if (controller.getLeaderClient().hasStopped()) {
            resetAfterOverride();
        }
        GatewayRole running = gateway;
        Heartbeat.Response response = controller.sendHeartbeat(
                worker == null ? 0 : worker.getTopologyVersion(),
                worker == null ? 0 : worker.getReconciledVersion(),
                listPartitionStatuses(),
                running == null ? null : running.getStatus(),
                log == null ? 0 : log.getState().lastTimestamp(),
                diskMonitor.getReport());
        if (response == null) {
            if (!controller.isAccepted()) {
                checkReleaseIsCurrent();
            }
            if (logId != null && controller.findReplacementLogId(logId) instanceof String replacementLogId) {
                directory.checkLogId(replacementLogId);
            }
            return;
        }
        adoptLogId(response.logId());
        transport.requireVersion(response.clusterVersion());
        directory.recordClusterVersion(response.clusterVersion());
        if (response.diskLimits() != null) {
            diskMonitor.adoptLimits(response.diskLimits());
        }
        if (worker != null
                && directory.verifyWorkerDirectory(
                        worker.getInitialTopology(),
                        controller.getTopology(),
                        config,
                        worker.getUnidentifiedReplicas()::probeOrigin,
                        worker.getUnidentifiedReplicas()::moveToSubdirectory)) {
            worker.updateTopology(controller.getTopology());
            worker.updateLogTimestamps(response);
            if (response.available()) {
                worker.allowRemovals(controller.getTopology());
            }
            frontierLagMicros = listPartitionStatuses().stream()
                    .filter(status -> status.appliedTimestamp() > 0)
                    .mapToLong(status -> response.lastTimestamp() - status.appliedTimestamp())
                    .reduce(0, Math::max);
        }
        if (log != null) {
            log.recordResponse(response);
            long archiveLimit = archiver == null
                    ? Long.MAX_VALUE
                    : archiveHold.computeTruncationLimit(
                            archiver.getStatus().archivedTimestamp(),
                            response.lastTimestamp(),
                            log.getSizeBytes(),
                            diskMonitor.computeSpareLogBytes(),
                            System.nanoTime());
            log.allowTruncation(Math.min(response.truncationTimestamp(), archiveLimit));
        }
    }

    /** A node with an empty disk learns the cluster version only from the refusals. A minority may have been given a wrong release. */
    private void checkReleaseIsCurrent() {
        List<NodeAddress> replicas = controller.getLogReplicas();
        List<VersionRange> laterVersions = replicas.stream()
                .flatMap(replica -> Stream.ofNullable(transport.findPeerVersions(replica)))
                .filter(versions -> versions.min() > VersionRange.SUPPORTED.max())
                .toList();
        if (laterVersions.size() > replicas.size() / 2) {
            throw new OperatorException(
                    "the log replicas require cluster %s, but this release supports only %s; install a later release",
                    laterVersions.getFirst(), VersionRange.SUPPORTED);
        }
    }

    private String getAcceptedLogId() {
        return controller.getLogId();
    }

    /** Fails if the data directory derives from another log. */
    private void adoptLogId(String newLogId) {
        directory.checkLogId(newLogId);
        transport.bindToLog(newLogId);
        logId = newLogId;
    }

    private List<PartitionStatus> listPartitionStatuses() {
        return worker == null ? List.of() : worker.getPartitionStatuses();
    }

    private NodeStatus getStatus() {
        if (closing) {
            return createStatus(State.STOPPING, "");
        }
        String outageReason = findOutageReason();
        String logReason = log == null ? null : log.findCatchUpReason();
        Topology topology = controller.getTopology();
        Topology.Node assigned = topology.nodes().get(config.id());
        GatewayRole running = gateway;
        boolean isGatewayReady = gatewayOptions == null
                || (running != null
                        && running.isReady()
                        && !controller.getLeaderClient().hasStopped());
        if (outageReason == null && running != null && running.awaitsUpgrade()) {
            return createStatus(State.STARTING, "the cluster's data is being upgraded to this release");
        }
        if (outageReason != null || assigned == null || !isGatewayReady) {
            return createStatus(
                    State.STARTING,
                    logReason != null ? logReason : Objects.requireNonNullElse(outageReason, "joining"));
        }
        List<Integer> partitions = topology.listPartitions(config.id());
        if (assigned.roles().isEmpty()) {
            return createStatus(
                    partitions.isEmpty() && !controller.isLogReplica() ? State.REMOVED : State.DRAINING, "");
        }
        if (!assigned.roles().containsAll(config.roles())) {
            return createStatus(State.CATCHING_UP, "its added roles are not registered yet");
        }
        if (logReason != null) {
            return createStatus(State.CATCHING_UP, logReason);
        }
        // A replica that was removed while it was paused or cut off has not stored its removal.
        if (log != null && !controller.isLogReplica()) {
            return createStatus(State.CATCHING_UP, LogRole.NO_MEMBER_REASON);
        }
        if (controller.getTolerance().stalledWorkers().contains(config.id())) {
            return createStatus(State.CATCHING_UP, "its checkpoints do not keep up");
        }
        long servingCount = listPartitionStatuses().stream()
                .filter(status ->
                        status.adjustForLag(controller.getLastTimestamp()).isServing()
                                && partitions.contains(status.partition()))
                .count();
        return servingCount < partitions.size()
                ? createStatus(
                        State.CATCHING_UP, "%d of %d partitions serve".formatted(servingCount, partitions.size()))
                : createStatus(State.SERVING, "");
    }

    /** The local log replica knows best why nothing commits, but it also lacks a leader during every failover. */
    private @Nullable String findOutageReason() {
        String reason = controller.findOutageReason();
        if (log != null && (reason != null || log.isLeading()) && log.findStallReason() instanceof String stallReason) {
            return stallReason;
        }
        return reason != null ? reason : controller.findStallReason();
    }

    private NodeStatus createStatus(State state, String detail) {
        return new NodeStatus(
                config.id(),
                config.roles(),
                config.zone(),
                ProcessHandle.current().pid(),
                state,
                Stream.of(detail, diskMonitor.describeShortage())
                        .filter(text -> !text.isEmpty())
                        .collect(Collectors.joining("; ")),
                log != null && log.isLeading(),
                config.sqlPort(),
                config.httpAddress().port(),
                config.dataDirectory().toString(),
                diskMonitor.findFreeBytes(),
                listPartitionStatuses().stream()
                        .flatMap(status -> status.staleCommits().stream())
                        .filter(commit -> !commit.isTableDropped())
                        .map(StaleCommit::tableName)
                        .distinct()
                        .sorted()
                        .toList());
    }

    private <T extends AutoCloseable> T register(T component) {
        components.push(component);
        return component;
    }

    private static <T> T bindPort(String settingKey, Listener<T> listener) {
        try {
            return listener.start();
        } catch (IOException failure) {
            throw new OperatorException(
                    "cannot open the port of setting '%s' (%s); stop the process that uses it or choose another port",
                    settingKey, failure.getMessage());
        }
    }

    private interface Listener<T> {
        T start() throws IOException;
    }
}
