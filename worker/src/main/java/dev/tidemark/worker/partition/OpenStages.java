package dev.tidemark.worker.partition;

import dev.tidemark.commit.format.PartitionRecord;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.worker.table.DeltaBatch;
import dev.tidemark.worker.table.StoredTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The stages that have chunks in this partition and are neither committed nor dropped. The apply thread changes them. */
final class OpenStages {
    /** A short row takes about this many times its size in the memtables of the rows and of the history. */
    private static final int MEMTABLE_BYTES_PER_CHUNK_BYTE = 8;

    private final ReplicaTasks tasks;
    private final TableSet tables;
    /** By stage id and then by table id. */
    private final Map<Long, Map<Integer, StagedTable>> stages = new ConcurrentHashMap<>();

    /** The stages that delete a range, by id. They are not in {@link #stages}. */
    private final Map<Long, StagedRange> ranges = new ConcurrentHashMap<>();

    /** The size of the chunks that the commits of the current entry have applied to memtables. */
    private long appliedChunkBytes;

    OpenStages(
            ReplicaTasks tasks,
            TableSet tables,
            List<Manifest.StageEntry> entries,
            List<Manifest.RangeEntry> rangeEntries) {
        rangeEntries.forEach(entry -> ranges.put(entry.stageId(), new StagedRange(tasks, entry)));
        this.tasks = tasks;
        this.tables = tables;
        for (Manifest.StageEntry entry : entries) {
            List<DeltaBatch> batches = entry.batches().stream()
                    .map(batch -> batch.openBatch(tasks.directory()))
                    .toList();
            StoredTable table = tables.findWrittenTable(entry.tableId());
            if (table == null) {
                batches.forEach(batch -> batch.releaseRuns(tasks.directory()));
            } else {
                getOrCreateStage(entry.stageId())
                        .put(entry.tableId(), new StagedTable(tasks, table, batches, entry.hasChecksumMismatch()));
            }
        }
    }

    void startEntry() {
        appliedChunkBytes = 0;
    }

    void appendChunk(PartitionRecord.Chunk chunk) {
        StoredTable table = tables.findWrittenTable(chunk.tableId());
        if (table != null && ranges.get(chunk.stageId()) instanceof StagedRange range) {
            range.appendCorrections(table, chunk.updates());
        } else if (table != null) {
            getOrCreateTable(chunk.stageId(), table).appendChunk(table, chunk.updates());
            if (tasks.pools().hasExcessUnsortedBytes()) {
                stages.values().forEach(stage -> stage.values().forEach(StagedTable::sortPendingChunks));
            }
        }
    }

    void appendReference(PartitionRecord.ReferencedChunk chunk) {
        StoredTable table = tables.findWrittenTable(chunk.tableId());
        if (table != null) {
            getOrCreateTable(chunk.stageId(), table).appendReference(table, chunk.rows());
        }
    }

    /** {@code since} is the oldest readable timestamp. */
    void openRange(Manifest.RangeEntry entry, long since) {
        StagedRange range = new StagedRange(tasks, entry);
        ranges.put(entry.stageId(), range);
        if (tables.findWrittenTable(entry.tableId()) instanceof StoredTable table
                && entry.snapshotTimestamp() >= since) {
            range.startPreparation(table);
        }
    }

    /** Makes the stage visible at {@code timestamp} if it deletes a range, and returns whether that sealed a memtable. */
    boolean commitRange(long stageId, long timestamp) {
        StagedRange range = ranges.remove(stageId);
        if (range != null && tables.findWrittenTable(range.getEntry().tableId()) instanceof StoredTable table) {
            return tables.commitRange(table, range, timestamp);
        }
        if (range != null) {
            range.drop();
        }
        return false;
    }

    List<Manifest.RangeEntry> listRanges() {
        return ranges.values().stream().map(StagedRange::getEntry).toList();
    }

    /** Starts to sort the remaining chunks of the stage, and returns its batches by table id. Any thread may call it. */
    @Nullable
    CompletableFuture<List<DeltaBatch>> captureStage(long stageId, int tableId) {
        return stages.getOrDefault(stageId, Map.of()).get(tableId) instanceof StagedTable staged
                ? staged.captureBatches()
                : null;
    }

    /** See {@link PartitionReplica#prepareStage}. Any thread may call it. */
    CompletableFuture<?> prepareStage(long stageId, boolean includesPartialBatches) {
        if (ranges.get(stageId) instanceof StagedRange range) {
            return range.getPreparation();
        }
        return CompletableFuture.allOf(LongStream.of(stageId, PartitionRecord.Chunk.getSecondPartId(stageId))
                .mapToObj(id -> stages.getOrDefault(id, Map.of()))
                .flatMap(stage -> stage.values().stream())
                .map(staged ->
                        staged.prepareBatches(includesPartialBatches).thenRun(() -> verifyChecksums(stageId, staged)))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Frees the memory of all stages, after the directory is closed. */
    void discardPendingChunks() {
        stages.values().forEach(stage -> stage.values().forEach(StagedTable::discardPendingChunks));
    }

    /** Returns the manifest entries of all stages as they are now. They complete when their chunks are sorted. */
    List<CompletableFuture<Manifest.StageEntry>> captureAll() {
        List<CompletableFuture<Manifest.StageEntry>> entries = new ArrayList<>();
        stages.forEach((stageId, stage) -> stage.forEach((tableId, staged) -> entries.add(staged.captureBatches()
                .thenApply(sorted -> new Manifest.StageEntry(
                        stageId,
                        tableId,
                        sorted.stream().map(Manifest.BatchEntry::describeBatch).toList(),
                        staged.hasChecksumMismatch())))));
        return entries;
    }

    /**
     * Applies the small tables of the stage like ordinary changes at {@code timestamp}, as far as they fit the memtables. It starts to
     * sort the rest of the others for {@link #commitStage}, and returns the number of bytes that it applied.
     */
    long prepareCommit(long stageId, long timestamp) {
        long initialBytes = appliedChunkBytes;
        long maxBytes = tasks.pools().getMemtableLimitBytes() / MEMTABLE_BYTES_PER_CHUNK_BYTE;
        Map<Integer, StagedTable> stage = stages.getOrDefault(stageId, Map.of());
        for (Map.Entry<Integer, StagedTable> entry : stage.entrySet()) {
            StoredTable table = tables.findWrittenTable(entry.getKey());
            List<Bytes> chunks = entry.getValue().takeSmallChunks(maxBytes - appliedChunkBytes);
            if (table != null && chunks != null) {
                tables.applyChunks(table, chunks, timestamp);
                stage.remove(entry.getKey());
                appliedChunkBytes += chunks.stream().mapToInt(Bytes::getLength).sum();
            }
        }
        stage.values().forEach(StagedTable::sortForCommit);
        return appliedChunkBytes - initialBytes;
    }

    /** Makes the stage visible at {@code timestamp}, and returns whether that added layers to this partition. It fails the replica if a chunk is missing. */
    boolean commitStage(long stageId, long timestamp) {
        Map<Integer, StagedTable> stage = stages.remove(stageId);
        if (stage == null) {
            return false;
        }
        stage.forEach((tableId, staged) -> {
            List<DeltaBatch> batches;
            try {
                batches = staged.takeBatches();
            } catch (CancellationException | CompletionException e) {
                // A sort that finds corrupt data fails the replica first, which then never makes this entry visible.
                if (tasks.failure().isDone()) {
                    return;
                }
                throw e;
            }
            StoredTable table = tables.findWrittenTable(tableId);
            if (staged.hasChecksumMismatch()) {
                tasks.failure().complete(describeMismatch(stageId));
            } else if (table != null) {
                tables.commitBatches(table, batches, timestamp);
            }
            batches.forEach(batch -> batch.releaseRuns(tasks.directory()));
        });
        return !stage.isEmpty();
    }

    void dropStage(long stageId) {
        if (ranges.remove(stageId) instanceof StagedRange range) {
            range.drop();
        }
        Map<Integer, StagedTable> stage = stages.remove(stageId);
        if (stage != null) {
            stage.values().forEach(StagedTable::drop);
        }
    }

    private void verifyChecksums(long stageId, StagedTable staged) {
        if (staged.hasChecksumMismatch()) {
            throw new SqlException(SqlState.DATA_CORRUPTED, describeMismatch(stageId));
        }
    }

    private String describeMismatch(long stageId) {
        return "the rows that " + tasks.directory().getPath().getFileName() + " derived for stage " + stageId
                + " have the wrong checksum";
    }

    private StagedTable getOrCreateTable(long stageId, StoredTable table) {
        return getOrCreateStage(stageId)
                .computeIfAbsent(table.getId(), _ -> new StagedTable(tasks, table, List.of(), false));
    }

    private Map<Integer, StagedTable> getOrCreateStage(long stageId) {
        return stages.computeIfAbsent(stageId, _ -> new ConcurrentHashMap<>());
    }
}
