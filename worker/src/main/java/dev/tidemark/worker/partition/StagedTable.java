package dev.tidemark.worker.partition;

import dev.tidemark.commit.format.RowReference;
import dev.tidemark.core.Bytes;
import dev.tidemark.worker.store.CorruptDataException;
import dev.tidemark.worker.store.RunDirectory;
import dev.tidemark.worker.table.DeltaBatch;
import dev.tidemark.worker.table.DeltaTarget;
import dev.tidemark.worker.table.ReferencedRows;
import dev.tidemark.worker.table.StoredTable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of one stage for one table. They are sorted into delta runs as they arrive, so the commit only has to give
 * those runs a timestamp. Any thread may use it.
 */
final class StagedTable {
    /** Chunks are sorted in batches of this size, so that a stage of millions of rows needs few files and no merge. */
    private static final int MAX_BATCH_BYTES = 4 << 20;

    /** The size of a batch while the unsorted chunks of all stages exceed their share of the worker's memory. */
    private static final int MIN_BATCH_BYTES = 256 << 10;

    /** Up to this size, applying the updates to the memtables is quicker than writing, merging and deleting their files. */
    private static final int MAX_UNSORTED_COMMIT_BYTES = 96 << 10;

    /** A reference takes no memory until a thread derives it. It reserves its size divided by this, which bounds the queue. */
    private static final int REFERENCE_MEMORY_DIVISOR = 8;
    /** Merging batches only speeds reads up, and all partitions merge at about the same time. */
    private static final int MERGE_ROOM_FACTOR = 16;

    private final ReplicaTasks tasks;
    private final List<CompletableFuture<DeltaBatch>> batches = new ArrayList<>();
    private final List<Bytes> pendingChunks = new ArrayList<>();
    private final List<ReferencedRows> pendingReferences = new ArrayList<>();

    /** The chunks of all {@link #batches}, while {@link #retainsAllChunks}. They count as unsorted memory. */
    private final List<Bytes> retainedChunks = new ArrayList<>();

    private long retainedBytes;
    private boolean retainsAllChunks;
    private StoredTable table;
    private long pendingBytes;
    private long referencedBytes;
    private volatile boolean hasChecksumMismatch;

    /** The first batch has a random size, so that the partitions of a worker do not all sort at the same moment. */
    private int nextBatchBytes = ThreadLocalRandom.current().nextInt(MAX_BATCH_BYTES / 4, MAX_BATCH_BYTES);

    private boolean merging;
    private boolean closed;

    StagedTable(ReplicaTasks tasks, StoredTable table, List<DeltaBatch> restoredBatches, boolean hasChecksumMismatch) {
        this.hasChecksumMismatch = hasChecksumMismatch;
        this.tasks = tasks;
        this.table = table;
        this.retainsAllChunks = restoredBatches.isEmpty() && tasks.pools().retainsSortedChunks();
        restoredBatches.forEach(batch -> batches.add(CompletableFuture.completedFuture(batch)));
    }

    synchronized void appendChunk(StoredTable currentTable, Bytes updates) {
        table = currentTable;
        boolean hasMemory = addPendingChunk(updates);
        sortIfFull(hasMemory ? nextBatchBytes : MIN_BATCH_BYTES);
    }

    synchronized void appendReference(StoredTable currentTable, RowReference reference) {
        table = currentTable;
        ReferencedRows rows = new ReferencedRows(currentTable, reference);
        pendingReferences.add(rows);
        referencedBytes += rows.estimateBytes();
        tasks.pools().addQueuedChunkBytes(rows.estimateBytes());
        sortIfFull(nextBatchBytes);
    }

    /** Returns whether a sorted batch lacks a chunk, because deriving it gave the wrong checksum. The stage must then not become visible. */
    boolean hasChecksumMismatch() {
        return hasChecksumMismatch;
    }

    /** Waits for the full batches, and with {@code includesPartialBatch} for all that the commit would wait for. */
    synchronized CompletableFuture<?> prepareBatches(boolean includesPartialBatch) {
        if (includesPartialBatch && !tryKeepUnsorted()) {
            sortPendingChunks();
        }
        return CompletableFuture.allOf(batches.toArray(CompletableFuture<?>[]::new));
    }

    /** Starts to sort the remaining chunks, and returns batches whose sum is all chunks so far. */
    synchronized CompletableFuture<List<DeltaBatch>> captureBatches() {
        sortPendingChunks();
        List<CompletableFuture<DeltaBatch>> captured = List.copyOf(batches);
        return CompletableFuture.allOf(captured.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> captured.stream().map(CompletableFuture::join).toList());
    }

    /** Returns all chunks and discards the batches, if the chunks are small, still in memory and have at most {@code maxBytes}. Otherwise it returns null. */
    synchronized @Nullable List<Bytes> takeSmallChunks(long maxBytes) {
        if (retainedBytes + pendingBytes + referencedBytes > maxBytes || !tryKeepUnsorted()) {
            return null;
        }
        List<Bytes> chunks = new ArrayList<>(retainedChunks);
        chunks.addAll(pendingChunks);
        drop();
        batches.clear();
        return chunks;
    }

    /**
     * Starts to sort the remaining chunks for the commit. The calling thread sorts few of them itself, because the frontier waits for
     * them, and the threads of the pools have a lower priority.
     */
    synchronized void sortForCommit() {
        boolean isSmall = pendingReferences.isEmpty() && pendingBytes <= MAX_UNSORTED_COMMIT_BYTES;
        sortPendingChunks(isSmall ? Runnable::run : getSortPool());
    }

    /** Stops merging, waits until all chunks are sorted and passes the ownership of the batches to the caller. */
    List<DeltaBatch> takeBatches() {
        synchronized (this) {
            closed = true;
            discardRetainedChunks();
        }
        tasks.pools().expediteSorts();
        return captureBatches().join();
    }

    synchronized void drop() {
        closed = true;
        discardPendingChunks();
        batches.forEach(batch -> batch.thenAccept(sorted -> sorted.releaseRuns(tasks.directory())));
    }

    /** Frees the unsorted chunks of a replica that is closing. Its files remain. */
    synchronized void discardPendingChunks() {
        takePendingChunks();
        discardRetainedChunks();
        takePendingReferences().forEach(ReferencedRows::close);
    }

    /** Keeps {@code chunks}, which are about to be sorted, while the commit can still apply all chunks to the memtables. */
    private void retainChunks(List<Bytes> chunks, long byteCount) {
        if (!retainsAllChunks) {
            return;
        }
        retainedChunks.addAll(chunks);
        retainedBytes += byteCount;
        if (!tasks.pools().addUnsortedBytes(byteCount) || retainedBytes > MAX_UNSORTED_COMMIT_BYTES) {
            discardRetainedChunks();
        }
    }

    private void discardRetainedChunks() {
        tasks.pools().addUnsortedBytes(-retainedBytes);
        retainedChunks.clear();
        retainedBytes = 0;
        retainsAllChunks = false;
    }

    private void sortIfFull(int batchBytes) {
        if (pendingBytes + referencedBytes >= batchBytes) {
            nextBatchBytes = MAX_BATCH_BYTES;
            sortPendingChunks();
        }
    }

    private List<ReferencedRows> takePendingReferences() {
        List<ReferencedRows> references = List.copyOf(pendingReferences);
        pendingReferences.clear();
        tasks.pools().addQueuedChunkBytes(-referencedBytes);
        referencedBytes = 0;
        return references;
    }

    /** Returns {@code chunks} with those of {@code references}, and closes the latter. */
    private List<Bytes> addDerivedChunks(List<Bytes> chunks, List<ReferencedRows> references) {
        List<Bytes> allChunks = new ArrayList<>(ReferencedRows.deriveChunks(references));
        references.forEach(ReferencedRows::close);
        if (allChunks.size() < references.size()) {
            hasChecksumMismatch = true;
        }
        allChunks.addAll(chunks);
        return allChunks;
    }

    /** Returns whether the commit can apply all chunks to the memtables. It derives the referenced ones for that, on the calling thread. */
    private boolean tryKeepUnsorted() {
        if (!(batches.isEmpty() || retainsAllChunks)
                || retainedBytes + pendingBytes + referencedBytes > MAX_UNSORTED_COMMIT_BYTES
                || (referencedBytes > 0 && tasks.pools().hasExcessUnsortedBytes())
                || !pendingReferences.stream().allMatch(ReferencedRows::hasAccessPath)) {
            return false;
        }
        List<Bytes> chunks;
        try (RunDirectory.Pin pin = tasks.directory().tryPinOwnedRuns()) {
            chunks = pin == null ? List.of() : ReferencedRows.deriveChunks(pendingReferences);
        } catch (CorruptDataException _) {
            chunks = List.of();
        }
        if (chunks.size() < pendingReferences.size()) {
            // The background task repeats the derivation, and reports its failure.
            return false;
        }
        takePendingReferences().forEach(ReferencedRows::close);
        chunks.forEach(this::addPendingChunk);
        return true;
    }

    /** Returns whether the unsorted chunks of all stages are within their share of memory. */
    private boolean addPendingChunk(Bytes updates) {
        pendingChunks.add(updates);
        pendingBytes += updates.getLength();
        return tasks.pools().addUnsortedBytes(updates.getLength());
    }

    private List<Bytes> takePendingChunks() {
        List<Bytes> chunks = List.copyOf(pendingChunks);
        tasks.pools().addUnsortedBytes(-pendingBytes);
        pendingChunks.clear();
        pendingBytes = 0;
        return chunks;
    }

    private Executor getSortPool() {
        return tasks.pools().getSortPool(pendingBytes + referencedBytes);
    }

    /** Blocks while too many chunks wait for a thread. */
    synchronized void sortPendingChunks() {
        sortPendingChunks(getSortPool());
    }

    private void sortPendingChunks(Executor pool) {
        if (pendingChunks.isEmpty() && pendingReferences.isEmpty()) {
            return;
        }
        StoredTable target = table;
        List<DeltaTarget> targets = listPreparedTargets();
        Runnable releaseMemory =
                tasks.pools().reserveChunkMemory(pendingBytes + referencedBytes / REFERENCE_MEMORY_DIVISOR);
        long batchBytes = pendingBytes + referencedBytes;
        tasks.pools().addQueuedChunkBytes(batchBytes);
        boolean isCharged = referencedBytes > BackgroundPools.MAX_SMALL_SORT_BYTES;
        List<ReferencedRows> references = takePendingReferences();
        List<Bytes> chunks = takePendingChunks();
        if (references.isEmpty()) {
            retainChunks(chunks, batchBytes);
        } else {
            discardRetainedChunks();
        }
        Supplier<DeltaBatch> sort =
                () -> DeltaBatch.write(tasks.directory(), target, targets, addDerivedChunks(chunks, references));
        // A paused sort would delay the commit, and with it the frontier. The scan that produces the references pauses
        // instead.
        CompletableFuture<DeltaBatch> batch = tasks.submitTask(
                pool, () -> isCharged ? tasks.pools().getWriteThrottle().callCharged(sort::get) : sort.get());
        batch.whenComplete((_, _) -> {
            releaseMemory.run();
            tasks.pools().addQueuedChunkBytes(-batchBytes);
        });
        batches.add(batch);
        startMergeIfDue();
    }

    /** Omits the derived keyspaces that a sorted batch lacks, because the commit cannot use their other runs. */
    private List<DeltaTarget> listPreparedTargets() {
        List<DeltaBatch> sorted = listSortedBatches();
        return table.getDeltaTargets().stream()
                .filter(target -> DeltaBatch.collectRuns(sorted, target.getId()) != null)
                .toList();
    }

    private List<DeltaBatch> listSortedBatches() {
        return batches.stream()
                .filter(StagedTable::isSorted)
                .map(Future::resultNow)
                .toList();
    }

    private void startMergeIfDue() {
        if (merging || closed) {
            return;
        }
        List<DeltaBatch> inputs = DeltaBatch.selectMergeInputs(listSortedBatches());
        long inputBytes = inputs.stream().mapToLong(DeltaBatch::getByteCount).sum();
        if (!inputs.isEmpty() && tasks.pools().getDiskSpace().getRoomBytes() >= MERGE_ROOM_FACTOR * inputBytes) {
            merging = true;
            List<DeltaTarget> targets = table.getDeltaTargets();
            tasks.executeTask(
                    tasks.pools().getMergePool(inputBytes),
                    () -> finishMerge(inputs, DeltaBatch.merge(tasks.directory(), targets, inputs)));
        }
    }

    private synchronized void finishMerge(List<DeltaBatch> inputs, DeltaBatch output) {
        merging = false;
        if (closed) {
            output.releaseRuns(tasks.directory());
            return;
        }
        batches.removeIf(batch -> isSorted(batch) && inputs.contains(batch.resultNow()));
        batches.add(CompletableFuture.completedFuture(output));
        inputs.forEach(input -> input.releaseRuns(tasks.directory()));
        startMergeIfDue();
    }

    private static boolean isSorted(Future<DeltaBatch> batch) {
        return batch.state() == Future.State.SUCCESS;
    }
}
