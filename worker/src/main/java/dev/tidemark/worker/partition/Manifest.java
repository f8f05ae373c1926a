package dev.tidemark.worker.partition;

import dev.tidemark.commit.control.StaleCommit;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowRange;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.core.codec.Since;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.worker.store.DeltaLayer;
import dev.tidemark.worker.store.Horizon;
import dev.tidemark.worker.store.KeyspaceOptions;
import dev.tidemark.worker.store.Layer;
import dev.tidemark.worker.store.RangeDeletion;
import dev.tidemark.worker.store.RecordFile;
import dev.tidemark.worker.store.Run;
import dev.tidemark.worker.store.RunDirectory;
import dev.tidemark.worker.store.RunLayer;
import dev.tidemark.worker.table.DeltaBatch;
import dev.tidemark.worker.table.HistoryCheck;
import dev.tidemark.worker.table.StoredTable;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * A checkpoint: the state of a replica at {@code timestamp}, as lists of run files. Components may only be appended.
 *
 * @param catalog only what replicas use: its versions, its next id and its tables
 * @param keyspaces by id. Keyspaces that were building or catching up are absent, and are built again.
 * @param version of the contents of indexes and accumulations; see {@link ManifestUpgrade}
 */
public record Manifest(
        int partition,
        long timestamp,
        Catalog catalog,
        Horizon horizon,
        Map<Integer, KeyspaceEntry> keyspaces,
        List<StageEntry> stages,
        int version,
        List<StaleCommit> staleCommits,
        @Since(ClusterVersion.V0_5) List<RangeEntry> ranges) {
    static final int CURRENT_VERSION = 2;

    /** The version of release 0.3.0, and of any replica that has yet to apply a {@code ControlRecord.DataUpgraded}. */
    static final int UNVERIFIED_VERSION = 1;

    private static final String FILE_NAME = "manifest";

    /** A manifest of release 0.4.0 or earlier has no {@code staleCommits} and no {@code ranges}. */
    public Manifest {
        catalog = new Catalog(catalog.version(), catalog.nextId(), catalog.tables(), Map.of(), Map.of(), Map.of())
                .withClusterVersion(catalog.clusterVersion());
        staleCommits = Objects.requireNonNullElse(staleCommits, List.of());
        ranges = Objects.requireNonNullElse(ranges, List.of());
    }

    /** The layers of a keyspace, newest first. */
    public record KeyspaceEntry(
            long completeSince,
            List<LayerEntry> layers,
            @Since(ClusterVersion.V0_5) List<RangeDeletion> deletions) {
        public KeyspaceEntry {
            deletions = Objects.requireNonNullElse(deletions, List.of());
        }
    }

    /** A {@link DeltaLayer} or a {@link RunLayer}. */
    public record LayerEntry(
            boolean isDelta,
            long minTimestamp,
            long maxTimestamp,
            List<Long> runIds,
            @Since(ClusterVersion.V0_5) long purgeTimestamp) {
        static LayerEntry describeLayer(Layer layer) {
            List<Long> runIds = layer.getRuns().stream().map(Run::getId).toList();
            return new LayerEntry(
                    layer instanceof DeltaLayer,
                    layer.getMinTimestamp(),
                    layer.getMaxTimestamp(),
                    runIds,
                    layer.getPurgeTimestamp());
        }

        Layer openLayer(RunDirectory directory, KeyspaceOptions options) {
            return isDelta ? new DeltaLayer(openRuns(directory), options, maxTimestamp) : openRunLayer(directory);
        }

        RunLayer openRunLayer(RunDirectory directory) {
            List<Run> runs = openRuns(directory);
            return new RunLayer(
                    runs.getFirst(),
                    runs.size() > 1 ? runs.getLast() : null,
                    minTimestamp,
                    maxTimestamp,
                    purgeTimestamp);
        }

        private List<Run> openRuns(RunDirectory directory) {
            return runIds.stream().map(directory::openRun).toList();
        }
    }

    /** The chunks that an open stage has for one table. With {@code hasChecksumMismatch}, some are missing. */
    public record StageEntry(long stageId, int tableId, List<BatchEntry> batches, boolean hasChecksumMismatch) {}

    /** An open stage that deletes a range, with its corrections so far. {@code correctionHash} is their sum of {@link HistoryCheck#hashUpdate}. */
    public record RangeEntry(
            long stageId,
            int tableId,
            RowRange range,
            long snapshotTimestamp,
            KeyBounds primaryKeys,
            long rowCount,
            long correctionHash) {
        static RangeEntry create(ControlRecord.RangeStaged staged, int partition) {
            return new RangeEntry(
                    staged.stageId(),
                    staged.tableId(),
                    staged.range(),
                    staged.snapshotTimestamp(),
                    staged.primaryKeys(),
                    staged.rowCounts().get(partition),
                    0);
        }

        RangeEntry addCorrection(StoredTable table, Row row, long diff) {
            return new RangeEntry(
                    stageId,
                    tableId,
                    range,
                    snapshotTimestamp,
                    KeyBounds.extend(primaryKeys, table.getDefinition().encodePrimaryKey(row)),
                    rowCount - diff,
                    correctionHash + HistoryCheck.hashUpdate(table, row, diff));
        }

        RangeDeletion createDeletion(StoredTable table, long timestamp) {
            return new RangeDeletion(
                    timestamp, range, table.getMissingValues(range), primaryKeys, rowCount, RangeDeletion.Test.VALUE);
        }
    }

    /** A {@link DeltaBatch}. */
    public record BatchEntry(int level, Map<Integer, Long> runIds) {
        static BatchEntry describeBatch(DeltaBatch batch) {
            Map<Integer, Long> runIds = new HashMap<>();
            batch.runs().forEach((targetId, run) -> runIds.put(targetId, run.getId()));
            return new BatchEntry(batch.level(), runIds);
        }

        DeltaBatch openBatch(RunDirectory directory) {
            Map<Integer, Run> runs = new HashMap<>();
            runIds.forEach((targetId, runId) -> runs.put(targetId, directory.openRun(runId)));
            return new DeltaBatch(level, runs);
        }
    }

    /** Returns the manifest file of the replica in {@code directory}. */
    public static RecordFile<Manifest> getFile(Path directory) {
        return getRecordFile(directory.resolve(FILE_NAME));
    }

    static RecordFile<Manifest> getRecordFile(Path file) {
        return new RecordFile<>(file, Codec.of(Manifest.class));
    }

    static Manifest createEmpty(int partition) {
        return new Manifest(
                partition,
                0,
                Catalog.INITIAL,
                Horizon.INITIAL,
                Map.of(),
                List.of(),
                UNVERIFIED_VERSION,
                List.of(),
                List.of());
    }

    public Set<Long> collectRunIds() {
        Set<Long> runIds = new TreeSet<>();
        keyspaces.values().forEach(keyspace -> keyspace.layers().forEach(layer -> runIds.addAll(layer.runIds())));
        stages.forEach(stage ->
                stage.batches().forEach(batch -> runIds.addAll(batch.runIds().values())));
        return runIds;
    }
}
