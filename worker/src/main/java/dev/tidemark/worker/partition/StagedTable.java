package dev.tidemark.worker.partition;

import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.core.Bytes;
import dev.tidemark.worker.table.DeltaBatch;
import dev.tidemark.worker.table.DeltaTarget;
import dev.tidemark.worker.table.KeyedUpdate;
import dev.tidemark.worker.table.StoredTable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of one stage for one table. They are sorted into delta runs as they arrive, so the commit only has to give
 * those runs a timestamp. Any thread may use it.
 */
final class StagedTable {
    /** Bounds the work that a commit waits for, while keeping the number of files small. */
    private static final int BATCH_BYTES = 256 << 10;

    /** Up to this size, applying the updates to the memtables is quicker than writing, merging and deleting their files. */
    private static final int MAX_UNSORTED_COMMIT_BYTES = 96 << 10;

    private final ReplicaTasks tasks;
    private final List<CompletableFuture<DeltaBatch>> batches = new ArrayList<>();
    private final List<Bytes> pendingChunks = new ArrayList<>();
    private StoredTable table;
    private long pendingBytes;
    private boolean merging;
    private boolean closed;

    StagedTable(ReplicaTasks tasks, StoredTable table, List<DeltaBatch> restoredBatches) {
        this.tasks = tasks;
        this.table = table;
        restoredBatches.forEach(batch -> batches.add(CompletableFuture.completedFuture(batch)));
    }

    synchronized void appendChunk(StoredTable currentTable, Bytes updates) {
        table = currentTable;
        pendingChunks.add(updates);
        pendingBytes += updates.getLength();
        if (pendingBytes >= BATCH_BYTES) {
            sortPendingChunks();
        }
    }

    /** Starts to sort the remaining chunks, and returns batches whose sum is all chunks so far. */
    synchronized CompletableFuture<List<DeltaBatch>> captureBatches() {
        sortPendingChunks();
        List<CompletableFuture<DeltaBatch>> captured = List.copyOf(batches);
        return CompletableFuture.allOf(captured.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> captured.stream().map(CompletableFuture::join).toList());
    }

    /** Removes and returns all chunks if they are small and none has been sorted, and otherwise returns null. */
    synchronized @Nullable List<Bytes> takeSmallChunks() {
        if (!batches.isEmpty() || pendingBytes > MAX_UNSORTED_COMMIT_BYTES) {
            return null;
        }
        List<Bytes> chunks = List.copyOf(pendingChunks);
        pendingChunks.clear();
        pendingBytes = 0;
        return chunks;
    }

    /** Stops merging, waits until all chunks are sorted and passes the ownership of the batches to the caller. */
    List<DeltaBatch> takeBatches() {
        synchronized (this) {
            closed = true;
        }
        return captureBatches().join();
    }

    synchronized void drop() {
        closed = true;
        pendingChunks.clear();
        batches.forEach(batch -> batch.thenAccept(sorted -> sorted.release(tasks.directory())));
    }

    private void sortPendingChunks() {
        if (pendingChunks.isEmpty()) {
            return;
        }
        List<Bytes> chunks = List.copyOf(pendingChunks);
        StoredTable target = table;
        Runnable releaseMemory = tasks.pools().reserveChunkMemory(pendingBytes);
        pendingChunks.clear();
        pendingBytes = 0;
        CompletableFuture<DeltaBatch> batch = tasks.submit(tasks.pools().staging, () -> {
            List<KeyedUpdate> updates = new ArrayList<>();
            for (Bytes chunk : chunks) {
                LogFormat.readUpdates(chunk, (row, diff) -> updates.add(target.createUpdate(row, diff)));
            }
            return DeltaBatch.write(tasks.directory(), target.getDeltaTargets(), updates);
        });
        batch.whenComplete((_, _) -> releaseMemory.run());
        batches.add(batch);
        startMergeIfDue();
    }

    private void startMergeIfDue() {
        if (merging || closed) {
            return;
        }
        List<DeltaBatch> inputs = DeltaBatch.selectMergeInputs(batches.stream()
                .filter(StagedTable::isSorted)
                .map(Future::resultNow)
                .toList());
        if (!inputs.isEmpty()) {
            merging = true;
            List<DeltaTarget> targets = table.getDeltaTargets();
            tasks.execute(
                    tasks.pools()
                            .getMergePool(inputs.stream()
                                    .mapToLong(DeltaBatch::getByteCount)
                                    .sum()),
                    () -> finishMerge(inputs, DeltaBatch.merge(tasks.directory(), targets, inputs)));
        }
    }

    private synchronized void finishMerge(List<DeltaBatch> inputs, DeltaBatch output) {
        merging = false;
        if (closed) {
            output.release(tasks.directory());
            return;
        }
        batches.removeIf(batch -> isSorted(batch) && inputs.contains(batch.resultNow()));
        batches.add(CompletableFuture.completedFuture(output));
        inputs.forEach(input -> input.release(tasks.directory()));
        startMergeIfDue();
    }

    private static boolean isSorted(Future<DeltaBatch> batch) {
        return batch.state() == Future.State.SUCCESS;
    }
}
