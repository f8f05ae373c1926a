package dev.tidemark.worker.partition;

import com.google.common.base.Verify;
import dev.tidemark.commit.control.StaleCommit;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.LostRange;
import dev.tidemark.commit.format.PartitionRecord;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.core.FileSync;
import dev.tidemark.log.LogEntry;
import dev.tidemark.worker.store.CorruptDataException;
import dev.tidemark.worker.store.Horizon;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.RunDirectory;
import dev.tidemark.worker.table.DeltaBatch;
import dev.tidemark.worker.table.HeldStatementChanges;
import dev.tidemark.worker.table.StoredTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One copy of one partition. Methods may be called by any thread unless they name the apply thread. */
public final class PartitionReplica implements AutoCloseable {
    private static final long BACKLOG_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final int partition;
    private final ReplicaTasks tasks;
    private final TableSet tables;
    private final OpenStages stages;
    private final Checkpointer checkpointer;
    private final RetainedCheckpoints retainedCheckpoints;
    private final HeldStatementChanges statementChanges = new HeldStatementChanges();
    private volatile long appliedTimestamp;
    private volatile Horizon horizon;
    private volatile boolean hasCompactionBacklog;

    private PartitionReplica(ReplicaTasks tasks, Manifest manifest, RetainedCheckpoints retainedCheckpoints) {
        this.partition = manifest.partition();
        this.tasks = tasks;
        this.horizon = manifest.horizon();
        this.tables = new TableSet(tasks, manifest, this::getSince);
        this.stages = new OpenStages(tasks, tables, manifest.stages(), manifest.ranges());
        this.checkpointer = new Checkpointer(tasks, tables, stages, manifest, retainedCheckpoints);
        this.retainedCheckpoints = retainedCheckpoints;
        this.appliedTimestamp = manifest.timestamp();
    }

    /**
     * Opens the checkpoint in {@code path}, or an empty replica if there is none.
     *
     * @throws CorruptDataException if the checkpoint is damaged or belongs to another partition
     */
    public static PartitionReplica open(int partition, Path path, BackgroundPools pools) throws IOException {
        pools.getDiskSpace().runMetadataWrite(path, () -> Files.createDirectories(path));
        FileSync.syncPath(Objects.requireNonNull(path.getParent()));
        Manifest stored = Objects.requireNonNullElse(Manifest.getFile(path).read(), Manifest.createEmpty(partition));
        if (stored.partition() != partition) {
            throw new CorruptDataException(path, "it holds partition " + stored.partition());
        }
        Manifest manifest = ManifestUpgrade.upgradeManifest(stored, path);
        RunDirectory directory =
                new RunDirectory(path, manifest.collectRunIds(), pools::getHeapRunLimitBytes, pools.getDiskSpace());
        RetainedCheckpoints retained = new RetainedCheckpoints(path, manifest);
        directory.reserveIds(retained.collectRunIds());
        try {
            return new PartitionReplica(
                    new ReplicaTasks(directory, pools, new CompletableFuture<>(), new AtomicBoolean()),
                    manifest,
                    retained);
        } catch (CorruptDataException e) {
            directory.close();
            throw e;
        }
    }

    /** Deletes the runs in {@code path} that its checkpoint does not list. No replica may have it open. */
    public static void deleteUnlistedRuns(Path path) throws IOException {
        Manifest manifest = Manifest.getFile(path).read();
        new RunDirectory(path, manifest == null ? Set.of() : manifest.collectRunIds(), () -> 0).close();
    }

    public int getPartition() {
        return partition;
    }

    public long getAppliedTimestamp() {
        return appliedTimestamp;
    }

    /** Returns the oldest readable timestamp. Compaction never runs ahead of it, so a reader checks it after reading. */
    public long getSince() {
        return horizon.since();
    }

    public long getOverrideTerm() {
        return horizon.overrideTerm();
    }

    /** As {@link #getSince}, for a table that a slot may hold. */
    public long getTableSince(int tableId) {
        return horizon.getTableSince(tableId);
    }

    /** Returns the table, or what remains of it after its drop, or null. */
    public @Nullable StoredTable findRetainedTable(int tableId) {
        return tables.findRetainedTable(tableId);
    }

    /** Returns the last complete checkpoint. Its runs exist while the caller holds a pin that it acquired earlier. */
    public Manifest getDurableManifest() {
        return checkpointer.getDurableManifest();
    }

    public List<StaleCommit> listStaleCommits() {
        return tables.listStaleCommits();
    }

    public RunDirectory getDirectory() {
        return tasks.directory();
    }

    public long getMemtableBytes() {
        return checkpointer.getMemtableBytes();
    }

    public int getQueuedCheckCount() {
        return tables.getQueuedCheckCount();
    }

    public Collection<StoredTable> listTables() {
        return tables.listTables();
    }

    public Collection<Keyspace> getKeyspaces() {
        return tables.getKeyspaces().values();
    }

    /** Returns a future that completes with a description when stored data turns out to be corrupt, or the disk is full. */
    public CompletableFuture<String> getFailure() {
        return tasks.failure();
    }

    /** Returns whether the replica has failed for lack of disk space. Its last checkpoint is then intact. */
    public boolean isOutOfSpace() {
        return tasks.isOutOfSpace().get();
    }

    void measureSpace(SpaceMeter meter) {
        meter.setHorizon(horizon);
        tables.measureSpace(meter);
        if (tables.getKeyspaces().get(HeldStatementChanges.KEYSPACE_ID) instanceof Keyspace history) {
            statementChanges.measureSlots(history, horizon, meter::addHeldBytes);
        }
    }

    /** Returns the table, or null if it has yet to be created. Throws {@link SqlException} if it has been dropped. */
    public @Nullable StoredTable resolveTable(int tableId) {
        return tables.resolveTable(tableId);
    }

    /** Returns batches whose sum is the chunks of one table in one part of a stage so far, or null if it has none. The caller must hold a pin. */
    public @Nullable CompletableFuture<List<DeltaBatch>> captureStage(long partId, int tableId) {
        return stages.captureStage(partId, tableId);
    }

    /**
     * Returns a future that completes when the full batches of the stage are sorted, and with {@code includesPartialBatches} when its commit
     * would not have to wait. It fails with XX001 if a derived chunk has the wrong checksum.
     */
    public CompletableFuture<?> prepareStage(long stageId, boolean includesPartialBatches) {
        return stages.prepareStage(stageId, includesPartialBatches);
    }

    /**
     * Applies this partition's section of {@code entry}, which must be the next one. It starts the work that {@link
     * #finishEntry} would wait for, so that the replicas of a worker do that work in parallel. Apply thread only.
     */
    public void startEntry(LogEntry entry, List<ControlRecord> controlRecords) {
        Verify.verify(
                entry.previousTimestamp() == appliedTimestamp,
                "partition %s has applied timestamp %s, but the next entry follows %s",
                partition,
                appliedTimestamp,
                entry.previousTimestamp());
        stages.startEntry();
        for (LogEntry.Section section : entry.sections()) {
            if (section.partition() == partition) {
                LogFormat.decodeSection(section.data()).forEach(this::applyRecord);
                checkpointer.recordAppliedBytes(section.data().getLength());
            }
        }
        for (ControlRecord record : controlRecords) {
            if (record instanceof ControlRecord.StageCommitted committed) {
                commitFirstPart(committed);
                if (stages.commitRange(committed.stageId(), entry.lastTimestamp())) {
                    checkpointer.recordCommittedStage();
                }
                checkpointer.recordAppliedBytes(stages.prepareCommit(committed.getLastPartId(), entry.lastTimestamp()));
            }
        }
    }

    /** Applies the control records of the started entry, and makes the entry visible unless the replica has failed. Apply thread only. */
    public void finishEntry(LogEntry entry, List<ControlRecord> controlRecords) {
        boolean hasUpgrade = false;
        boolean hasAdvancedRetention = false;
        for (ControlRecord record : controlRecords) {
            applyControlRecord(record, entry.lastTimestamp());
            hasUpgrade |= record instanceof ControlRecord.DataUpgraded;
            hasAdvancedRetention |= record instanceof ControlRecord.RetentionAdvanced;
        }
        if (hasUpgrade) {
            tables.upgradeTables(entry.lastTimestamp());
        }
        tables.startChecks(entry.lastTimestamp());
        tables.rebuildDamagedTables(entry.lastTimestamp());
        // These records arrive once a second.
        if (hasAdvancedRetention) {
            tables.rebuildKeyspacesThatFit(entry.lastTimestamp());
        }
        checkpointer.recordAppliedBytes(tables.finishEntry());
        if (!getFailure().isDone()) {
            appliedTimestamp = entry.lastTimestamp();
            startCatchUps();
        }
    }

    /** Starts the catch-ups and the checkpoint that are due, and applies back pressure. Apply thread only, between entries. */
    public void checkpointIfDue() {
        while (hasCompactionBacklog && !getFailure().isDone()) {
            LockSupport.parkNanos(BACKLOG_POLL_NANOS);
            startCompactions();
        }
        // A replica that has failed may hold a part of the next entry.
        if (!getFailure().isDone()) {
            startCatchUps();
            checkpointer.startIfDue(appliedTimestamp, horizon);
        }
    }

    /** Makes the next checkpoint due. Apply thread only. */
    public void requestCheckpoint() {
        checkpointer.expireInterval();
    }

    /** Writes a checkpoint and waits until it is durable. Apply thread only, between entries. */
    public void writeCheckpoint() {
        checkpointer.writeNow(appliedTimestamp, horizon);
    }

    /** Starts the compactions that are due, and deletes the files that nothing needs any longer. */
    public void runMaintenance() throws IOException {
        startCompactions();
        getDirectory().deleteUnpinnedRuns();
    }

    public RetainedCheckpoints getRetainedCheckpoints() {
        return retainedCheckpoints;
    }

    /** Sets where each new checkpoint gets the argument of {@link #advanceRetainedCheckpoints}. */
    public void setLogTimestampSource(Supplier<Map<Integer, Long>> source) {
        retainedCheckpoints.setLogTimestampSource(source);
    }

    /** Updates the {@link RetainedCheckpoints}, given the last timestamp of every log replica, or 0 for one that has not reported it. */
    public void advanceRetainedCheckpoints(Map<Integer, Long> logTimestampsByNodeId) throws IOException {
        try (RunDirectory.Pin pin = getDirectory().tryPin()) {
            if (pin != null) {
                retainedCheckpoints.advanceTo(logTimestampsByNodeId);
            }
        }
    }

    /** Cancels the background tasks and waits for them and for readers. It writes no checkpoint. */
    @Override
    public void close() {
        getDirectory().close();
        stages.discardPendingChunks();
    }

    private void startCatchUps() {
        if (tables.startCatchUps(appliedTimestamp)) {
            checkpointer.recordCommittedStage();
        }
    }

    private void startCompactions() {
        try (RunDirectory.Pin pin = getDirectory().tryPin()) {
            if (pin == null) {
                return;
            }
            tables.getKeyspaces().forEach((id, keyspace) -> {
                Horizon keyspaceHorizon = tables.getHorizon(id, horizon);
                Keyspace.Compaction compaction = keyspace.planCompaction(keyspaceHorizon);
                if (compaction == null && id == HeldStatementChanges.KEYSPACE_ID) {
                    compaction = statementChanges.planTask(keyspace, horizon);
                }
                if (compaction == null) {
                    compaction = keyspace.planHeldHistoryMerge(keyspaceHorizon, getSince());
                }
                if (compaction != null) {
                    tasks.executeMerge(compaction);
                }
            });
            hasCompactionBacklog = getKeyspaces().stream().anyMatch(Keyspace::hasCompactionBacklog);
        }
    }

    private void applyRecord(PartitionRecord record) {
        switch (record) {
            case PartitionRecord.Changes changes -> {
                StoredTable table = tables.findWrittenTable(changes.tableId());
                if (table != null) {
                    tables.applyChanges(table, changes.changes(), changes.timestamp());
                }
            }
            case PartitionRecord.Chunk chunk -> stages.appendChunk(chunk);
            case PartitionRecord.ReferencedChunk chunk -> stages.appendReference(chunk);
        }
    }

    /** Applies the first of two transactions completely, because the second may change its rows. */
    private void commitFirstPart(ControlRecord.StageCommitted committed) {
        Long timestamp = committed.firstPartTimestamp();
        if (timestamp != null) {
            checkpointer.recordAppliedBytes(stages.prepareCommit(committed.stageId(), timestamp));
            commitStage(committed.stageId(), timestamp);
            checkpointer.recordAppliedBytes(tables.finishEntry());
        }
    }

    private void commitStage(long stageId, long timestamp) {
        if (stages.commitStage(stageId, timestamp)) {
            checkpointer.recordCommittedStage();
        }
    }

    private void applyControlRecord(ControlRecord record, long timestamp) {
        switch (record) {
            case ControlRecord.CatalogChanged changed -> {
                tables.applyCatalog(changed.catalog(), timestamp);
                tables.releaseDroppedTables(horizon);
            }
            case ControlRecord.RetentionAdvanced retention -> {
                horizon = new Horizon(
                        Math.max(horizon.since(), retention.since()),
                        Math.max(horizon.purgeTimestamp(), retention.purgeTimestamp()),
                        Math.max(
                                horizon.rowExpiryTimestamp(),
                                OutcomeHorizon.computeRowExpiry(retention.expiryTimestamp())),
                        horizon.holds(),
                        retention.lostRange() instanceof LostRange lost ? lost.overrideTerm() : horizon.overrideTerm());
                tables.releaseDroppedTables(horizon);
            }
            case ControlRecord.HistoryHeld held -> horizon = horizon.withHolds(held.holds());
            case ControlRecord.SlotHistoryHeld held ->
                horizon = horizon.withHolds(horizon.getHolds().withSlot(held.slotName(), held.timestampsByTableId()));
            case ControlRecord.RangeStaged range ->
                stages.openRange(Manifest.RangeEntry.create(range, partition), horizon.since());
            case ControlRecord.StageCommitted committed -> commitStage(committed.getLastPartId(), timestamp);
            case ControlRecord.StageDropped dropped -> {
                stages.dropStage(dropped.stageId());
                stages.dropStage(PartitionRecord.Chunk.getSecondPartId(dropped.stageId()));
            }
            default -> {
                // The other records concern the sequencer, or the worker as a whole.
            }
        }
    }
}
