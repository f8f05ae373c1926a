package dev.tidemark.worker.partition;

import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.worker.store.RunDirectory;
import dev.tidemark.worker.table.DeltaBatch;
import dev.tidemark.worker.table.DeltaTarget;
import dev.tidemark.worker.table.DerivedKeyspace;
import dev.tidemark.worker.table.LocalAggregate;
import dev.tidemark.worker.table.RangeRows;
import dev.tidemark.worker.table.StoredTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The part of one partition in a stage that deletes a range. The rows and the indexes need only the range. The chunks of the stage are
 * the gateway's corrections, from which it keeps the row count and the bounds of the keys up to date.
 *
 * <p>Aggregates cannot mask rows, so their deltas are prepared before the commit. That is only an optimization, and not part of a
 * checkpoint: without it they catch up from the history. The apply thread uses it, and any thread may call {@link #getPreparation}.
 */
final class StagedRange {
    /** The commit applies the corrections on the apply thread. Past this size, the preparation is discarded instead. */
    private static final int MAX_CORRECTION_BYTES = 1 << 20;

    private static final int BATCH_BYTES = 1 << 20;

    /** Applying a row to the memtables takes about as long as this many further bytes. */
    private static final int ROW_OVERHEAD_BYTES = 64;

    private final ReplicaTasks tasks;
    private final List<Bytes> corrections = new ArrayList<>();
    private Manifest.RangeEntry entry;
    private long correctionBytes;
    private volatile @Nullable CompletableFuture<Prepared> preparation;

    /** The changes that the deletion makes to the indexes and aggregates that cannot mask it. */
    sealed interface Prepared {}

    /** Few rows, by primary key, which are applied to the memtables. */
    record PreparedRows(Map<Bytes, RowChange> changes) implements Prepared {}

    /** The deltas of the aggregates. The holder owns their runs. */
    record PreparedBatches(List<DeltaBatch> batches) implements Prepared {}

    StagedRange(ReplicaTasks tasks, Manifest.RangeEntry entry) {
        this.tasks = tasks;
        this.entry = entry;
    }

    Manifest.RangeEntry getEntry() {
        return entry;
    }

    /** Returns a future that completes when the commit would not have to wait. */
    CompletableFuture<?> getPreparation() {
        return Objects.requireNonNullElse(preparation, CompletableFuture.completedFuture(null));
    }

    /** Starts to read the rows at the stage's snapshot, which must be readable, if any keyspace of {@code table} needs them. */
    void startPreparation(StoredTable table) {
        boolean mayBeSmall =
                entry.rowCount() * ROW_OVERHEAD_BYTES <= tasks.pools().getMaxSmallRangeBytes();
        List<DerivedKeyspace> targets = table.listUnmaskedKeyspaces(entry.range());
        List<DeltaTarget> aggregates = listAggregates(table);
        if (mayBeSmall ? targets.isEmpty() : aggregates.isEmpty()) {
            return;
        }
        RangeRows rows = new RangeRows(table, entry.createDeletion(table, 0), entry.snapshotTimestamp());
        Executor pool =
                mayBeSmall ? tasks.pools().getSortPool(0) : tasks.pools().getRangeSumPool(entry.rowCount());
        preparation = tasks.submitTask(pool, () -> {
            try (rows) {
                Prepared small = mayBeSmall ? collectRows(rows) : null;
                return small != null ? small : sumRows(rows, table, aggregates);
            }
        });
    }

    void appendCorrections(StoredTable table, Bytes chunk) {
        LogFormat.readUpdates(chunk, (row, diff) -> entry = entry.addCorrection(table, row, diff));
        correctionBytes += chunk.getLength();
        if (correctionBytes > MAX_CORRECTION_BYTES) {
            drop();
        } else if (preparation != null) {
            corrections.add(chunk);
        }
    }

    /** Waits for the preparation, and returns it with the corrections, or null if there is none. No other call may follow. */
    @Nullable
    Prepared takePrepared(StoredTable table) {
        CompletableFuture<Prepared> started = preparation;
        if (started != null && !started.isDone()) {
            tasks.pools().expediteSorts();
        }
        // A task that fails has failed the replica, which then never makes the commit visible.
        Prepared prepared =
                started == null ? null : started.exceptionally(_ -> null).join();
        if (corrections.isEmpty()) {
            return prepared;
        }
        switch (prepared) {
            case PreparedRows(Map<Bytes, RowChange> changes) -> {
                for (RowChange correction : table.sumChunks(corrections, () -> {})) {
                    changes.compute(
                            correction.key(),
                            (key, _) ->
                                    correction.oldRow() == null ? null : new RowChange(key, correction.oldRow(), null));
                }
            }
            case PreparedBatches(List<DeltaBatch> batches) -> {
                CompletableFuture<DeltaBatch> batch = tasks.submitTask(
                        tasks.pools().getSortPool(0),
                        () -> DeltaBatch.write(tasks.directory(), table, listAggregates(table), corrections));
                batches.add(
                        batch.exceptionally(_ -> new DeltaBatch(0, Map.of())).join());
            }
            case null -> {}
        }
        return prepared;
    }

    /** Discards the preparation. */
    void drop() {
        if (preparation instanceof CompletableFuture<Prepared> started) {
            preparation = null;
            started.thenAccept(this::releaseRuns);
        }
        corrections.clear();
    }

    void releaseRuns(@Nullable Prepared prepared) {
        if (prepared instanceof PreparedBatches(List<DeltaBatch> batches)) {
            batches.forEach(batch -> batch.releaseRuns(tasks.directory()));
        }
    }

    private static List<DeltaTarget> listAggregates(StoredTable table) {
        return table.getDeltaTargets().stream()
                .filter(LocalAggregate.class::isInstance)
                .toList();
    }

    /** Returns null if the rows are too large. */
    private @Nullable Prepared collectRows(RangeRows rows) {
        Map<Bytes, RowChange> changes = new LinkedHashMap<>();
        long[] remainingBytes = {tasks.pools().getMaxSmallRangeBytes()};
        byte[] unreadKey = rows.scanRows(new byte[0], (primaryKey, row) -> {
            if (row != null) {
                Bytes key = Bytes.wrap(primaryKey);
                changes.put(key, new RowChange(key, Row.wrapEncoded(row), null));
                remainingBytes[0] -= ROW_OVERHEAD_BYTES + row.length;
            }
            return remainingBytes[0] >= 0;
        });
        return unreadKey == null ? new PreparedRows(changes) : null;
    }

    private Prepared sumRows(RangeRows rows, StoredTable table, List<DeltaTarget> aggregates) {
        List<DeltaBatch> batches = new ArrayList<>();
        ByteWriter chunk = new ByteWriter(0);
        rows.scanRows(new byte[0], (_, row) -> {
            if (row != null) {
                LogFormat.writeUpdate(chunk, Row.wrapEncoded(row), -1);
            }
            if (chunk.getLength() >= BATCH_BYTES) {
                addBatch(batches, table, aggregates, chunk);
            }
            // Once every aggregate has exceeded its budget, the rest is of no use.
            return batches.isEmpty() || !batches.getLast().runs().isEmpty();
        });
        addBatch(batches, table, aggregates, chunk);
        return new PreparedBatches(batches);
    }

    private void addBatch(List<DeltaBatch> batches, StoredTable table, List<DeltaTarget> aggregates, ByteWriter chunk) {
        RunDirectory directory = tasks.directory();
        directory.checkOpen();
        // Deltas that may be as large as the rows must not fill the disk that the deletion is meant to free.
        boolean hasSpace = directory.getSpace().getRoomBytes() > 0
                || batches.stream().mapToLong(DeltaBatch::getByteCount).sum() < BATCH_BYTES;
        List<DeltaTarget> targets = aggregates.stream()
                .filter(target -> hasSpace && DeltaBatch.collectRuns(batches, target.getId()) != null)
                .toList();
        batches.add(DeltaBatch.write(directory, table, targets, List.of(Bytes.wrap(chunk.toByteArray()))));
        chunk.reset();
        List<DeltaBatch> inputs = DeltaBatch.selectMergeInputs(batches);
        if (!inputs.isEmpty()) {
            batches.add(DeltaBatch.merge(directory, targets, inputs));
            inputs.forEach(input -> {
                batches.remove(input);
                input.releaseRuns(directory);
            });
        }
    }
}
