package dev.tidemark.worker;

import com.google.common.collect.Maps;
import dev.tidemark.commit.control.Heartbeat;
import dev.tidemark.commit.control.PartitionStatus;
import dev.tidemark.commit.disk.DiskLimits;
import dev.tidemark.commit.disk.WorkerUsage;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.LookUpProtocol;
import dev.tidemark.commit.protocol.StorageProtocol;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.FailStop;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.log.LogFeed;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import dev.tidemark.worker.partition.BackgroundPools;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.partition.SpaceMeter;
import dev.tidemark.worker.read.FrontierWaiters;
import dev.tidemark.worker.read.ReadService;
import dev.tidemark.worker.read.ReplicaLookup;
import dev.tidemark.worker.replication.CheckpointServer;
import dev.tidemark.worker.replication.EntryApplier;
import dev.tidemark.worker.replication.ReplicaContext;
import dev.tidemark.worker.replication.ReplicaSupervisor;
import dev.tidemark.worker.replication.SharedFollower;
import dev.tidemark.worker.replication.UnidentifiedReplicas;
import dev.tidemark.worker.store.CorruptDataException;
import dev.tidemark.worker.store.DiskFullException;
import dev.tidemark.worker.store.DiskSpace;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.RecordFile;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hosts the partition replicas that the topology assigns to one node. Any thread may call any method. */
public final class Worker implements ReplicaLookup, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);
    private static final long MAINTENANCE_INTERVAL_MILLIS = 100;
    private static final int QUEUED_CHECKS_PER_BACKLOG_LEVEL = 256;
    /** No read passes through the layers of a keyspace while it is being built, so more of them may wait for their merge. */
    private static final int BUILD_BACKLOG_DIVISOR = 4;

    private static final long MAX_LOG_LAG_ON_FULL_DISK_MICROS = TimeUnit.SECONDS.toMicros(10);
    /** The log retains the writes since the last checkpoint, which are about this much in 10 s of a bulk load. */
    private static final long LOW_SPACE_ALLOWANCE_BYTES = 256 << 20;

    private final int nodeId;
    private final RecordFile<Topology> topologyFile;
    private final Topology initialTopology;
    private final FrontierWaiters waiters = new FrontierWaiters();
    private final ReplicaContext context;
    private final ReadService reads;
    private final CheckpointServer checkpointServer;
    private final Map<Integer, ReplicaSupervisor> supervisors = new ConcurrentHashMap<>();
    private final ScheduledExecutorService maintenance = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("worker-maintenance").daemon().factory());
    private final AtomicReference<Topology> newestTopology;
    /** The topology that is stored and in effect. Only the maintenance thread changes it. */
    private volatile Topology topology = Topology.UNINITIALIZED;

    /** The last topology in which the controller saw a serving replica of every partition. */
    private volatile Topology availableTopology = Topology.UNINITIALIZED;

    /** The version of the last topology that the supervisors were reconciled with. No earlier one removes a replica. */
    private volatile long reconciledVersion;

    private final LogTimestamps logTimestamps = new LogTimestamps();

    /** A replica with a lower term may hold lost entries with the timestamps that gateways now read. */
    private final AtomicLong requiredOverrideTerm = new AtomicLong();

    private Worker(
            WorkerOptions options, Transport transport, LogFeed feed, MeterRegistry meters, boolean isDirectoryVerified)
            throws IOException {
        Path directory = Files.createDirectories(options.directory().toAbsolutePath());
        nodeId = options.nodeId();
        topologyFile = new RecordFile<>(directory.resolve("topology"), Codec.of(Topology.class));
        initialTopology = readStoredTopology(topologyFile);
        newestTopology = new AtomicReference<>(isDirectoryVerified ? initialTopology : Topology.UNINITIALIZED);
        BackgroundPools pools = new BackgroundPools(
                options.threadCount(), options.memoryBytes(), options.statementMemory(), options.volume());
        EntryApplier applier = new EntryApplier(this::updateTopology, pools.getApplyPool());
        context = new ReplicaContext(
                directory,
                transport,
                feed,
                applier,
                new SharedFollower(feed, applier, waiters),
                pools,
                this::listPeers);
        reads = new ReadService(
                this,
                waiters,
                options.threadCount(),
                options.memoryBytes(),
                options.statementMemory(),
                pools.getScanThrottle(),
                pools.getWriteThrottle(),
                meters);
        checkpointServer = new CheckpointServer(directory.resolve("leases"), this, transport);
    }

    /** Registers the worker's calls and returns at once. The replicas recover in the background. */
    public static Worker open(WorkerOptions options, Transport transport, LogFeed feed, MeterRegistry meters) {
        return open(options, transport, feed, meters, true);
    }

    /** Unless {@code isDirectoryVerified}, the worker opens no replica before the first {@link #updateTopology}. */
    public static Worker open(
            WorkerOptions options,
            Transport transport,
            LogFeed feed,
            MeterRegistry meters,
            boolean isDirectoryVerified) {
        Worker worker;
        try {
            worker = new Worker(options, transport, feed, meters, isDirectoryVerified);
        } catch (IOException e) {
            throw new UncheckedIOException("opening the worker directory " + options.directory() + " failed", e);
        }
        transport.register(WorkerProtocol.READ, worker.reads::read, worker.reads.getResponseBudget());
        transport.register(WorkerProtocol.READ_BLOCK, worker.reads::readBlock, worker.reads.getResponseBudget());
        transport.register(LookUpProtocol.LOOK_UP, worker.reads::lookUp);
        transport.register(WorkerProtocol.VALIDATE_STAGE, worker.reads::validateStage);
        transport.register(WorkerProtocol.PREPARE_STAGE, worker.reads::prepareStage);
        transport.register(WorkerProtocol.FIND_CHANGED_TABLES, worker.reads::findChangedTables);
        transport.register(WorkerProtocol.COUNT_RANGE, worker.reads::countRange);
        transport.register(StorageProtocol.GET_REPORT, _ -> worker.reads.reportStorage());
        transport.register(WorkerProtocol.READ_CHANGES, worker.reads::readChanges);
        transport.register(WorkerProtocol.REQUIRE_OVERRIDE, request -> {
            worker.requiredOverrideTerm.accumulateAndGet(request.overrideTerm(), Math::max);
            return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
        worker.registerGauges(meters);
        worker.maintenance.scheduleWithFixedDelay(
                worker::runMaintenance, 0, MAINTENANCE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        return worker;
    }

    /** Adopts {@code candidate} shortly, unless a newer topology is known. It does not block. */
    public void updateTopology(Topology candidate) {
        // After an override, the log can reuse the version of a topology that it has lost.
        newestTopology.updateAndGet(known -> candidate.version() >= known.version() ? candidate : known);
    }

    /**
     * Lets the worker delete the replicas that {@code available} does not assign to it. Until every partition is served, they may be the only
     * ones, because an override can lose the entries that assigned them.
     */
    public void allowRemovals(Topology available) {
        availableTopology = available;
    }

    /** Notes where each log replica ends. Each partition keeps a checkpoint from before each end. */
    public void updateLogTimestamps(Heartbeat.Response response) {
        logTimestamps.recordReport(response.term(), response.lastTimestamp(), response.logTimestampsByNodeId());
    }

    /** Measures the replicas without any I/O. */
    public WorkerUsage measureUsage() {
        long timestamp = supervisors.values().stream()
                .flatMap(supervisor -> Stream.ofNullable(supervisor.findServingReplica()))
                .mapToLong(PartitionReplica::getAppliedTimestamp)
                .reduce(Long.MAX_VALUE, Math::min);
        Set<Integer> exhaustedPartitions = Set.copyOf(
                Maps.filterValues(supervisors, ReplicaSupervisor::isOutOfSpace).keySet());
        return SpaceMeter.measureReplicas(listOpenReplicas(), context.pools(), timestamp, exhaustedPartitions);
    }

    /** Adapts checkpoints and merges to the room that this worker has with its {@code usage}, and that the cluster has by its {@code limits}. */
    public void updateDiskPressure(WorkerUsage usage, DiskLimits limits) {
        DiskSpace space = context.pools().getDiskSpace();
        long allowanceBytes = Math.min(limits.growthBytes(), space.getRoomBytes());
        space.updatePressure(
                limits.refusesGrowth()
                        ? DiskSpace.Pressure.FULL
                        : allowanceBytes < LOW_SPACE_ALLOWANCE_BYTES
                                ? DiskSpace.Pressure.LOW_SPACE
                                : DiskSpace.Pressure.NONE,
                space.getWatermarks().getGrowthBytes(usage.mergeBytes(), usage.tableBytes()));
    }

    public List<PartitionStatus> getPartitionStatuses() {
        long topologyVersion = reconciledVersion;
        return supervisors.values().stream()
                .map(supervisor -> supervisor.getStatus(topologyVersion))
                .sorted(Comparator.comparingInt(PartitionStatus::partition))
                .toList();
    }

    /** Returns the newest timestamp that a replica has applied, even if it is not open. It reads the manifests. */
    public long readNewestTimestamp() throws IOException {
        long timestamp = listOpenReplicas().stream()
                .mapToLong(PartitionReplica::getAppliedTimestamp)
                .reduce(0, Math::max);
        return Math.max(timestamp, ReplicaSupervisor.readNewestTimestamp(context.directory()));
    }

    /** Returns the topology that the directory held when this worker opened it. */
    public Topology getInitialTopology() {
        return initialTopology;
    }

    /** Call it only for a directory that is not verified, before the first {@link #updateTopology}. */
    public UnidentifiedReplicas getUnidentifiedReplicas() {
        return new UnidentifiedReplicas(context);
    }

    public long getTopologyVersion() {
        return newestTopology.get().version();
    }

    /** Returns the version of the last topology that this worker has stored and acted on. */
    public long getReconciledVersion() {
        return reconciledVersion;
    }

    @Override
    public @Nullable PartitionReplica findServingReplica(int partition) {
        ReplicaSupervisor supervisor = supervisors.get(partition);
        PartitionReplica replica = supervisor == null ? null : supervisor.findServingReplica();
        return replica == null || replica.getOverrideTerm() < requiredOverrideTerm.get() ? null : replica;
    }

    @Override
    public int getPartitionCount() {
        return topology.getPartitionCount();
    }

    /** Writes a checkpoint of each replica, so that the next start replays little, and stops all threads. */
    @Override
    public void close() {
        maintenance.close();
        supervisors.values().forEach(supervisor -> supervisor.requestStop(ReplicaSupervisor.StopMode.KEEP_DATA));
        supervisors.values().forEach(ReplicaSupervisor::awaitStop);
        context.follower().close();
        reads.close();
        checkpointServer.close();
        context.pools().close();
    }

    private void runMaintenance() {
        try {
            adoptNewestTopology();
            reconcileSupervisors();
            waiters.expireWaiters();
            context.pools().setForegroundLoad(reads.sampleLoad(), findBacklogLevel());
            checkpointServer.expireLeases();
            for (PartitionReplica replica : listOpenReplicas()) {
                replica.runMaintenance();
                Supplier<Map<Integer, Long>> source = () -> selectLogTimestamps(replica.getAppliedTimestamp());
                replica.setLogTimestampSource(source);
                Map<Integer, Long> logTimestampsByNodeId = source.get();
                if (!logTimestampsByNodeId.isEmpty()) {
                    replica.advanceRetainedCheckpoints(logTimestampsByNodeId);
                }
            }
        } catch (Throwable e) {
            FailStop.halt("maintenance of " + context.directory() + " failed", e);
        }
    }

    private int findBacklogLevel() {
        List<PartitionReplica> replicas = listOpenReplicas();
        int checkCount = replicas.stream()
                .mapToInt(PartitionReplica::getQueuedCheckCount)
                .sum();
        return replicas.stream()
                .flatMap(replica -> replica.getKeyspaces().stream())
                .mapToInt(keyspace -> keyspace.getBacklogLevel() / (keyspace.isBuilding() ? BUILD_BACKLOG_DIVISOR : 1))
                .reduce(checkCount / QUEUED_CHECKS_PER_BACKLOG_LEVEL, Math::max);
    }

    /**
     * Returns the ends of the log replicas for which a partition at {@code appliedTimestamp} retains checkpoints. On full disks it retains
     * none for a replica that is down, because they would keep every deleted row.
     */
    private Map<Integer, Long> selectLogTimestamps(long appliedTimestamp) {
        Map<Integer, Long> timestampsByNodeId = logTimestamps.getTimestampsFor(appliedTimestamp);
        return context.pools().getDiskSpace().getPressure() == DiskSpace.Pressure.FULL
                ? Maps.filterValues(
                        timestampsByNodeId, timestamp -> appliedTimestamp - timestamp < MAX_LOG_LAG_ON_FULL_DISK_MICROS)
                : timestampsByNodeId;
    }

    /** Stores the topology before acting on it, so that an older one in the replayed log never deletes a replica. */
    private void adoptNewestTopology() throws IOException {
        Topology newest = newestTopology.get();
        if (newest.equals(topology)) {
            return;
        }
        try {
            topologyFile.writeAsMetadata(newest, context.pools().getDiskSpace());
        } catch (DiskFullException _) {
            // The next round of maintenance tries again.
            return;
        }
        topology = newest;
        context.pools().setReplicaCount(newest.listPartitions(nodeId).size());
        for (int partition = 0; partition < newest.getPartitionCount(); partition++) {
            if (!supervisors.containsKey(partition) && ReplicaSupervisor.hasData(context.directory(), partition)) {
                supervisors.put(partition, new ReplicaSupervisor(partition, context));
            }
        }
    }

    private void reconcileSupervisors() {
        supervisors.values().removeIf(ReplicaSupervisor::isStopped);
        for (int partition = 0; partition < topology.getPartitionCount(); partition++) {
            ReplicaSupervisor supervisor = supervisors.get(partition);
            if (supervisor == null && isAssigned(partition)) {
                supervisors.put(partition, new ReplicaSupervisor(partition, context));
            } else if (supervisor != null && !isAssigned(partition) && topology.equals(availableTopology)) {
                supervisor.requestStop(ReplicaSupervisor.StopMode.DELETE_DATA);
            }
        }
        reconciledVersion = topology.version();
    }

    private boolean isAssigned(int partition) {
        return topology.replicas().get(partition).contains(nodeId);
    }

    private List<NodeAddress> listPeers(int partition) {
        Topology current = topology;
        return current.nodes().values().stream()
                .filter(node ->
                        node.id() != nodeId && current.replicas().get(partition).contains(node.id()))
                .map(Topology.Node::address)
                .toList();
    }

    private List<PartitionReplica> listOpenReplicas() {
        return supervisors.values().stream()
                .flatMap(supervisor -> Stream.ofNullable(supervisor.findOpenReplica()))
                .toList();
    }

    private void registerGauges(MeterRegistry meters) {
        registerSumGauge(
                meters,
                "tidemark.worker.stale.commits",
                replica -> replica.listStaleCommits().stream()
                        .filter(commit -> !commit.isTableDropped())
                        .count());
        registerSumGauge(meters, "tidemark.worker.memtable.bytes", PartitionReplica::getMemtableBytes);
        registerSumGauge(
                meters,
                "tidemark.worker.disk.bytes",
                replica -> replica.getDirectory().getByteCount());
        registerSumGauge(
                meters,
                "tidemark.worker.layers",
                replica -> replica.getKeyspaces().stream()
                        .mapToLong(keyspace -> keyspace.getLayers().size())
                        .sum());
        registerSumGauge(
                meters,
                "tidemark.worker.builds",
                replica -> replica.getKeyspaces().stream()
                        .filter(Keyspace::isBuilding)
                        .count());
    }

    private void registerSumGauge(MeterRegistry meters, String name, ToLongFunction<PartitionReplica> measure) {
        Gauge.builder(name, () -> listOpenReplicas().stream().mapToLong(measure).sum())
                .register(meters);
    }

    private static Topology readStoredTopology(RecordFile<Topology> file) throws IOException {
        try {
            return Objects.requireNonNullElse(file.read(), Topology.UNINITIALIZED);
        } catch (CorruptDataException e) {
            LOGGER.warn("waiting for the topology from the log leader: {}", e.getMessage());
            return Topology.UNINITIALIZED;
        }
    }
}
