package dev.tidemark.worker;

import static dev.tidemark.core.Conditions.waitUntil;
import static dev.tidemark.worker.TestSchema.ITEMS_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.control.FaultTolerance;
import dev.tidemark.commit.control.Heartbeat;
import dev.tidemark.commit.control.PartitionStatus;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Update;
import dev.tidemark.core.VersionRange;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.transport.InMemoryNetwork;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import dev.tidemark.worker.partition.BackgroundPools;
import dev.tidemark.worker.partition.CheckpointRollback;
import dev.tidemark.worker.partition.Manifest;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.store.Layer;
import dev.tidemark.worker.store.RunDirectory;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs whole workers on an in-memory network, and damages, truncates and moves what they store. */
class WorkerRecoveryTest {
    private static final int PARTITION_COUNT = 2;
    private static final int ROW_COUNT = 2_000;
    private static final long STAGE_ID = 9;
    private static final TableDefinition ITEMS = TestSchema.defineIndexedItems(TestSchema.CATEGORY);

    private final InMemoryNetwork network = new InMemoryNetwork();
    private final Transport client = network.startNode(getAddress(0));
    private final TestLog log = new TestLog(PARTITION_COUNT);
    private final Map<Integer, Worker> workers = new HashMap<>();
    private final Map<Integer, TestVolume> volumes = new HashMap<>();
    private Topology topology = Topology.UNINITIALIZED;

    @TempDir
    private Path directory;

    @BeforeEach
    void loadTwoWorkers() {
        assignPartitions(1, 2);
        log.appendEntry(TestSchema.createCatalogChange(ITEMS));
        log.addChanges(ITEMS_ID, TestSchema.createInsertions(0, ROW_COUNT));
        log.appendEntry();
        startWorker(1);
        startWorker(2);
        assertItems(1, ROW_COUNT);
        assertItems(2, ROW_COUNT);
    }

    @AfterEach
    void stopWorkers() {
        workers.values().forEach(Worker::close);
        network.close();
    }

    @Test
    void readWaitsForItsTimestamp() {
        var key = new KeyCondition.Equal(List.of(TestSchema.ID), Set.of(KeyCodec.encode((long) ROW_COUNT)));
        var response = sendRead(1, key, getStartCursors(), log.getNextTimestamp());
        assertThat(response).isNotDone();
        log.addChanges(ITEMS_ID, TestSchema.createInsertions(ROW_COUNT, ROW_COUNT + 1));
        log.appendEntry();
        assertThat(((WorkerProtocol.Rows) response.join()).updates())
                .isEqualTo(TestSchema.createUpdates(ROW_COUNT, ROW_COUNT + 1, 1));
    }

    @Test
    void replicaServesAfterARequiredOverrideOnlyOnceItHasAppliedIt() throws IOException {
        client.call(getAddress(1), WorkerProtocol.REQUIRE_OVERRIDE, new WorkerProtocol.RequireOverride(7), 30_000)
                .join();
        assertThat(tryReadAll(1, new ArrayList<>())).isFalse();

        log.appendOverride(7);
        assertItems(1, ROW_COUNT);

        workers.remove(1).close();
        network.stopNode(getAddress(1));
        startWorker(1);
        assertThat(workers.get(1).readNewestTimestamp()).isEqualTo(log.getLastTimestamp());
        client.call(getAddress(1), WorkerProtocol.REQUIRE_OVERRIDE, new WorkerProtocol.RequireOverride(7), 30_000)
                .join();
        log.appendEntry();
        assertItems(1, ROW_COUNT);
    }

    @Test
    void readOfTimestampThatIsNeverAppliedIsRefused() {
        assertThat(sendRead(1, KeyCondition.ALL, getStartCursors(), log.getNextTimestamp())
                        .join())
                .isInstanceOf(WorkerProtocol.Unavailable.class);
    }

    @Test
    void replicaThatFillsItsDiskClosesAndResumesFromItsCheckpoint() {
        getVolume(2).setFreeBytes(0);
        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(ROW_COUNT, 30 * ROW_COUNT, 1));
        log.appendEntry(new ControlRecord.StageCommitted(STAGE_ID));
        waitUntil(() -> workers.get(2).measureUsage().exhaustedPartitions().size() == PARTITION_COUNT);
        assertItems(1, 30 * ROW_COUNT);

        getVolume(2).setFreeBytes(TestVolume.UNLIMITED_BYTES);

        assertItems(2, 30 * ROW_COUNT);
        waitUntil(() -> workers.get(2).measureUsage().exhaustedPartitions().isEmpty());
    }

    @Test
    void copyWaitsUntilItFits() {
        checkpointAndTruncate();
        assignPartitions(1, 2, 3);
        getVolume(3).setFreeBytes(0);
        startWorker(3);
        waitUntil(() -> workers.get(3).measureUsage().exhaustedPartitions().size() == PARTITION_COUNT);
        assertThat(workers.get(3).getPartitionStatuses()).allMatch(status -> status.copiedBytes() == 0);

        getVolume(3).setFreeBytes(TestVolume.UNLIMITED_BYTES);

        assertItems(3, ROW_COUNT);
    }

    /** A file in the place of a directory, or the reverse, makes its creation fail as ENOSPC does. */
    @Test
    void workerOnAFullDiskWaitsToCreateADirectoryOrToStoreTheTopology() throws IOException {
        Path replicaPath =
                Files.createFile(Files.createDirectory(directory.resolve("3")).resolve("partition-0"));
        assignPartitions(1, 2, 3);
        getVolume(3).setFreeBytes(0);
        startWorker(3);
        Worker worker = workers.get(3);
        waitUntil(() -> worker.measureUsage().exhaustedPartitions().contains(0));

        Path topologyPath = Files.createDirectory(directory.resolve("3/topology.tmp"));
        assignPartitions(1, 2, 3);
        worker.updateTopology(topology);
        Awaitility.await()
                .during(Duration.ofMillis(500))
                .until(() -> worker.getPartitionStatuses().getFirst().topologyVersion() < topology.version());

        Files.delete(topologyPath);
        Files.delete(replicaPath);
        waitUntil(() -> Files.isDirectory(replicaPath)
                && worker.getPartitionStatuses().getFirst().topologyVersion() == topology.version());
        getVolume(3).setFreeBytes(TestVolume.UNLIMITED_BYTES);
        assertItems(3, ROW_COUNT);
    }

    @Test
    void copyReplacesAnObsoleteCheckpointThatItDoesNotFitBeside() {
        log.addChanges(ITEMS_ID, TestSchema.createInsertions(ROW_COUNT, 30 * ROW_COUNT));
        log.appendEntry();
        assertItems(2, 30 * ROW_COUNT);
        stopWorker(2);
        log.addChanges(ITEMS_ID, TestSchema.createDeletions(ROW_COUNT, 30 * ROW_COUNT));
        log.appendEntry(ControlRecord.RetentionAdvanced.ofHistory(log.getNextTimestamp()));
        checkpointAndTruncate();
        getVolume(2).setFreeBytes(0);

        startWorker(2);

        assertItems(2, ROW_COUNT);
    }

    /** Log replica 9 stops early. The later entries drop the table, so only a retained checkpoint has its rows. That may be the copied one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newWorkerCopiesTheCheckpointThatAStoppedLogReplicaNeeds(boolean isCopiedBeforeDrop) throws IOException {
        long survivingTimestamp = retainCheckpointForLogReplica();
        Runnable drop = () -> {
            log.appendEntry(createCatalogChangeAtLatestVersion());
            log.appendEntry(ControlRecord.RetentionAdvanced.ofHistory(log.getNextTimestamp()));
            checkpointAndTruncate();
        };
        if (!isCopiedBeforeDrop) {
            drop.run();
        }
        stopWorker(2);
        assignPartitions(1, 3);
        workers.get(1).updateTopology(topology);
        startWorker(3);
        waitUntil(() ->
                workers.get(3).findServingReplica(0) != null && workers.get(3).findServingReplica(1) != null);
        if (isCopiedBeforeDrop) {
            drop.run();
        }
        assertRollbackRestoresItems(3, survivingTimestamp);
    }

    /** The first entry after the override is later than the lost ones, and a heartbeat reports it before the worker can read the log. */
    @Test
    void reportAfterAnOverrideDoesNotReplaceTheRetainedCheckpoint() throws IOException {
        long survivingTimestamp = retainCheckpointForLogReplica();
        log.appendEntry(createCatalogChangeAtLatestVersion());
        log.appendEntry(ControlRecord.RetentionAdvanced.ofHistory(log.getNextTimestamp()));
        checkpointAndTruncate();
        long lostTimestamp = log.appendEntry();
        waitUntil(() -> workers.get(1).getPartitionStatuses().stream()
                        .filter(status -> status.appliedTimestamp() == lostTimestamp)
                        .count()
                == PARTITION_COUNT);

        reportLogTimestamp(9, log.getNextTimestamp() + 1_000);
        // The pass of maintenance that adopts this topology also acts on the report.
        assignPartitions(1, 2);
        waitUntil(() -> workers.get(1).getPartitionStatuses().stream()
                .allMatch(status -> status.topologyVersion() == topology.version()));

        assertRollbackRestoresItems(1, survivingTimestamp);
    }

    /** Makes worker 1 retain a checkpoint for log replica 9, and returns its timestamp. */
    private long retainCheckpointForLogReplica() {
        long survivingTimestamp = log.appendEntry(createCatalogChangeAtLatestVersion(ITEMS));
        checkpointAndTruncate();
        reportLogTimestamp(9, survivingTimestamp);
        Path source = directory.resolve("1");
        waitUntil(() -> Files.exists(source.resolve("partition-0/retained-9"))
                && Files.exists(source.resolve("partition-1/retained-9")));
        return survivingTimestamp;
    }

    /** Stops worker {@code nodeId}, which writes its last checkpoints, and rolls them back to {@code survivingTimestamp}. */
    private void assertRollbackRestoresItems(int nodeId, long survivingTimestamp) throws IOException {
        stopWorker(nodeId);

        ClusterState surviving =
                ClusterState.INITIAL.applyRecords(survivingTimestamp, List.of(TestSchema.createCatalogChange(ITEMS)));
        long rowCount = 0;
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            Path copy = directory.resolve(nodeId + "/partition-" + partition);
            assertThat(CheckpointRollback.tryRollBack(copy, surviving, _ -> true))
                    .isNull();
            try (BackgroundPools pools = new BackgroundPools(1, 16 << 20, new MemoryPool(16 << 20), getVolume(nodeId));
                    PartitionReplica replica = PartitionReplica.open(partition, copy, pools)) {
                assertThat(replica.getAppliedTimestamp()).isEqualTo(survivingTimestamp);
                rowCount += replica.resolveTable(ITEMS_ID).getKeyspace().getLayers().stream()
                        .mapToLong(Layer::getEntryCount)
                        .sum();
            }
        }
        assertThat(rowCount).isEqualTo(ROW_COUNT);
    }

    @Test
    void newWorkerCopiesCheckpointWithOpenStage() {
        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(ROW_COUNT, 2 * ROW_COUNT, 1));
        log.appendEntry();
        checkpointAndTruncate();
        assignPartitions(1, 2, 3);
        startWorker(3);
        assertItems(3, ROW_COUNT);
        log.appendEntry(new ControlRecord.StageCommitted(STAGE_ID));
        assertItems(3, 2 * ROW_COUNT);
    }

    /** A new worker either replays the references with the whole log, or copies the chunks that a peer has derived from them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newWorkerReproducesAStageOfReferences(boolean isLogTruncated) {
        ReadSpec spec = ReadSpec.of(
                ITEMS_ID, new KeyCondition.Range(List.of(TestSchema.ID), KeyCodec.encode(10L), KeyCodec.encode(null)));
        Queue<WorkerProtocol.PartitionCursor> cursors = new ArrayDeque<>(getStartCursors());
        while (!cursors.isEmpty()) {
            var request = TestSchema.createDeleteRequest(ITEMS, spec, cursors.remove(), log.getLastTimestamp());
            var page = (WorkerProtocol.Rows) client.call(getAddress(1), WorkerProtocol.READ, request, 30_000)
                    .join();
            assertThat(page.changes().chunks()).isEmpty();
            log.addEncodedChanges(STAGE_ID, page.changes());
            log.addChunk(
                    STAGE_ID,
                    ITEMS,
                    page.updates().stream()
                            .map(update -> new Update(update.row(), -1))
                            .toList());
            cursors.addAll(page.unfinished());
        }
        log.appendEntry(ControlRecord.RetentionAdvanced.ofHistory(log.getNextTimestamp()));
        if (isLogTruncated) {
            checkpointAndTruncate();
        }
        assignPartitions(1, 2, 3);
        startWorker(3);
        assertItems(3, ROW_COUNT);

        log.appendEntry(new ControlRecord.StageCommitted(STAGE_ID));
        List.of(1, 2, 3).forEach(nodeId -> assertItems(nodeId, 10));
    }

    @Test
    void workerBehindTruncationCopiesCheckpoint() {
        stopWorker(2);
        log.addChanges(ITEMS_ID, TestSchema.createDeletions(10, ROW_COUNT));
        log.appendEntry();
        checkpointAndTruncate();
        startWorker(2);
        assertItems(2, 10);
    }

    @Test
    void corruptBlocksAreReplaced() throws IOException {
        damageFilesAndRestart(".run", file -> flipByte(file, 10));
    }

    @Test
    void corruptManifestIsReplaced() throws IOException {
        damageFilesAndRestart("manifest", file -> flipByte(file, 10));
    }

    @Test
    void missingRunsAreReplaced() throws IOException {
        damageFilesAndRestart(".run", file -> assertThat(file.toFile().delete()).isTrue());
    }

    /** No read reaches the damage, and a new worker has no other source at first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sourceOfADamagedCopyRepairsItself(boolean isFileMissing) throws IOException {
        stopWorker(2);
        checkpointAndTruncate();
        assertItems(1, ROW_COUNT);
        Path partitionDirectory = directory.resolve("1/partition-0");
        long runId = Collections.max(
                Objects.requireNonNull(Manifest.getFile(partitionDirectory).read())
                        .collectRunIds());
        Path runFile = RunDirectory.getFile(partitionDirectory, runId);
        if (isFileMissing) {
            Files.delete(runFile);
        } else {
            flipByte(runFile, 10);
        }
        assignPartitions(1, 2, 3);
        startWorker(3);
        waitUntil(() -> Files.exists(directory.resolve("1/partition-0.corrupt")));

        startWorker(2);
        List.of(1, 2, 3).forEach(nodeId -> assertItems(nodeId, ROW_COUNT));
    }

    @Test
    void checkpointServesOnlyOnceTheLogHasContinuedIt() throws InterruptedException {
        stopWorker(2);
        log.setSilent(true);
        startWorker(2);
        // A replica takes 100 ms without an entry for the head of the log.
        Thread.sleep(500);
        assertThat(workers.get(2).getPartitionStatuses()).noneMatch(PartitionStatus::isServing);

        log.setSilent(false);
        assertItems(2, ROW_COUNT);
    }

    @Test
    void removedPartitionsAreDeleted() {
        assignPartitions(1);
        workers.get(2).allowRemovals(topology);
        waitUntil(() -> workers.get(2).getPartitionStatuses().isEmpty());
        assertThat(directory.resolve("2/partition-0")).doesNotExist();
        assertThat(sendRead(2, KeyCondition.ALL, getStartCursors(), 1).join())
                .isInstanceOf(WorkerProtocol.Unavailable.class);
    }

    @Test
    void unassignedReplicasStayUntilTheirTopologyIsAvailable() {
        workers.get(2).allowRemovals(topology);
        assignPartitions(3);
        waitUntil(() -> workers.get(2).getPartitionStatuses().stream()
                .allMatch(status -> status.topologyVersion() == topology.version()));
        stopWorker(2);
        startWorker(2);
        assertItems(2, ROW_COUNT);

        workers.get(2).allowRemovals(topology);
        waitUntil(() -> !Files.exists(directory.resolve("2/partition-0")));
    }

    @Test
    void topologyReplacesALostOneOfTheSameVersion() {
        Topology surviving = topology;
        topology = new Topology(surviving.version() + 1, surviving.nodes(), surviving.replicas());
        startWorker(3);
        topology = surviving;
        assignPartitions(1, 3);

        workers.get(3).updateTopology(topology);
        assertItems(3, ROW_COUNT);
    }

    @Test
    void replicaThatIsAssignedAgainReportsOnlyTheCheckpointThatItKeeps() {
        for (int round = 0; round < 3; round++) {
            assignPartitions(1);
            workers.get(2).allowRemovals(topology);
            waitUntil(() -> workers.get(2).getPartitionStatuses().stream().noneMatch(PartitionStatus::isServing));
            assignPartitions(1, 2);
            long assignedTimestamp = log.getLastTimestamp();
            workers.get(2).updateTopology(topology);

            waitUntil(() -> workers.get(2).getPartitionStatuses().stream()
                            .filter(status -> status.topologyVersion() == topology.version()
                                    && status.durableTimestamp() == assignedTimestamp)
                            .count()
                    == PARTITION_COUNT);
            assertThat(directory.resolve("2/partition-0/manifest")).exists();
        }
    }

    @Test
    void olderTopologyInReplayedLogKeepsReplicas() {
        assignPartitions(1, 2, 3);
        startWorker(3);
        assertItems(3, ROW_COUNT);
        assertThat(workers.get(3).getPartitionStatuses()).hasSize(PARTITION_COUNT);
    }

    private void damageFilesAndRestart(String suffix, Consumer<Path> damage) throws IOException {
        checkpointAndTruncate();
        stopWorker(2);
        try (Stream<Path> files = Files.walk(directory.resolve("2"))) {
            List<Path> selected =
                    files.filter(file -> file.toString().endsWith(suffix)).toList();
            assertThat(selected).isNotEmpty().allSatisfy(damage);
        }
        startWorker(2);
        assertItems(2, ROW_COUNT);
    }

    private static void flipByte(Path path, long offset) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(~value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Restarts worker 1, which makes all that it has applied durable, and discards the whole log. */
    private void checkpointAndTruncate() {
        long last = log.getLastTimestamp();
        for (Worker worker : workers.values()) {
            waitUntil(
                    () -> worker.getPartitionStatuses().stream().allMatch(status -> status.appliedTimestamp() == last));
        }
        stopWorker(1);
        log.truncate(last);
        startWorker(1);
    }

    private static ControlRecord createCatalogChangeAtLatestVersion(TableDefinition... tables) {
        return new ControlRecord.CatalogChanged(((ControlRecord.CatalogChanged) TestSchema.createCatalogChange(tables))
                .catalog()
                .withClusterVersion(VersionRange.SUPPORTED.max()));
    }

    /** Worker 1 trusts a report only once the leader's timestamp has advanced. */
    private void reportLogTimestamp(int nodeId, long timestamp) {
        for (long leaderTimestamp = timestamp - 1; leaderTimestamp <= timestamp; leaderTimestamp++) {
            workers.get(1)
                    .updateLogTimestamps(new Heartbeat.Response(
                            "log",
                            1,
                            leaderTimestamp,
                            null,
                            0,
                            true,
                            FaultTolerance.NONE,
                            false,
                            Map.of(nodeId, timestamp),
                            0,
                            null,
                            null,
                            Map.of()));
        }
    }

    private void assignPartitions(Integer... nodeIds) {
        Map<Integer, Topology.Node> nodes = new HashMap<>();
        Arrays.stream(nodeIds)
                .forEach(id -> nodes.put(id, new Topology.Node(id, getAddress(id), Set.of(Topology.Role.WORKER))));
        topology = new Topology(topology.version() + 1, nodes, Collections.nCopies(PARTITION_COUNT, List.of(nodeIds)));
        log.appendEntry(new ControlRecord.TopologyChanged(topology));
    }

    private void startWorker(int nodeId) {
        var options = new WorkerOptions(
                directory.resolve(Integer.toString(nodeId)),
                getVolume(nodeId),
                nodeId,
                16 << 20,
                new MemoryPool(64 << 20),
                1);
        Worker worker = Worker.open(options, network.startNode(getAddress(nodeId)), log, new SimpleMeterRegistry());
        worker.updateTopology(topology);
        workers.put(nodeId, worker);
    }

    private TestVolume getVolume(int nodeId) {
        return volumes.computeIfAbsent(nodeId, _ -> new TestVolume(directory.resolve(Integer.toString(nodeId))));
    }

    private void stopWorker(int nodeId) {
        workers.remove(nodeId).close();
        network.stopNode(getAddress(nodeId));
    }

    /** The worker may refuse for a while, but its first complete answer must be right. */
    private void assertItems(int nodeId, int rowCount) {
        List<Update> updates = new ArrayList<>();
        waitUntil(() -> tryReadAll(nodeId, updates));
        updates.sort(Comparator.comparingLong(update -> update.row().getLong(TestSchema.ID)));
        assertThat(updates).isEqualTo(TestSchema.createUpdates(0, rowCount, 1));
    }

    private boolean tryReadAll(int nodeId, List<Update> updates) {
        updates.clear();
        var everyCategory = new KeyCondition.Range(List.of(TestSchema.CATEGORY), Bytes.EMPTY, KeyCodec.encode(null));
        List<WorkerProtocol.PartitionCursor> cursors = getStartCursors();
        while (!cursors.isEmpty()) {
            if (!(sendRead(nodeId, everyCategory, cursors, log.getLastTimestamp())
                            .join()
                    instanceof WorkerProtocol.Rows page)) {
                return false;
            }
            updates.addAll(page.updates());
            cursors = page.unfinished();
        }
        return true;
    }

    private CompletableFuture<WorkerProtocol.ReadResponse> sendRead(
            int nodeId, KeyCondition condition, List<WorkerProtocol.PartitionCursor> cursors, long timestamp) {
        var request =
                new WorkerProtocol.ReadRequest(ReadSpec.of(ITEMS_ID, condition), cursors, null, timestamp, false, 0);
        return client.call(getAddress(nodeId), WorkerProtocol.READ, request, 30_000);
    }

    private static List<WorkerProtocol.PartitionCursor> getStartCursors() {
        return IntStream.range(0, PARTITION_COUNT)
                .mapToObj(partition -> new WorkerProtocol.PartitionCursor(partition, Bytes.EMPTY))
                .toList();
    }

    private static NodeAddress getAddress(int nodeId) {
        return new NodeAddress("node" + nodeId, 1);
    }
}
