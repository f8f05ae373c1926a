package dev.tidemark.dataflow.sort;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterators;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.source.LargeRowCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A multiset of rows, ordered by key, that needs bounded memory however large it grows. One thread at a time uses it.
 *
 * <p>Additions fill a buffer. Other threads sort each full buffer into a run in a temporary file. One pass over ascending
 * keys merges the runs as it reads them, which is all that a query needs. Any other access first compacts the runs to a
 * logarithmic number, so that a live dataflow reads a few blocks for each change.
 */
public final class SpillStore implements AutoCloseable {
    /** Memory is counted in steps of this size. */
    private static final long RESERVATION_STEP_BYTES = 1 << 14;

    /** While memory is scarce, a buffer of this size is sorted at once, on the calling thread. */
    private static final int SCARCE_BUFFER_BYTES = 1 << 20;

    private static final int MIN_MERGE_BYTES = 4 << 20;

    /** The most full buffers that are sorted at the same time. */
    private static final int MAX_PENDING_RUN_COUNT = 3;

    /** A smaller buffer is not worth a hand-off to another thread. */
    private static final int MIN_BACKGROUND_SORT_BYTES = 1 << 16;

    /** A reader keeps the block of its current entry. That entry is copied to a merged run, or its row is copied and decoded. */
    private static final int READ_COPY_COUNT = 4;

    private final MemoryContext memory;
    private final Executor executor;

    /** The limit on the current blocks of all runs of one merge. Wide rows have large blocks, and need several passes. */
    private final long maxMergeBytes;

    private final Cancellation cancellation;
    private final long maxBufferBytes;
    private final List<SortedRun> runs = new ArrayList<>();
    private final Deque<CompletableFuture<SortedRun>> pendingRuns = new ArrayDeque<>(MAX_PENDING_RUN_COUNT);
    private SortBuffer buffer = new SortBuffer();
    private @Nullable SpillFile file;
    private @Nullable MergeReader reader;
    private boolean modified;

    /** The heap of {@link #runs}, and of the blocks that {@link #reader} holds. */
    private long runHeapBytes;

    private long reservedBytes;
    private long maxEntryBytes;

    /** Counts the copies that readers make of entries of up to {@link #admittedEntryBytes}. */
    private MemoryContext readHeadroom = MemoryContext.UNTRACKED;

    private long admittedEntryBytes = LargeRowCursor.MIN_ROW_BYTES;

    public SpillStore(DataflowLimits limits, Cancellation cancellation) {
        this.memory = limits.memory();
        this.executor = limits.executors().compute();
        this.maxMergeBytes = Math.max(MIN_MERGE_BYTES, limits.sortRunBytes());
        this.cancellation = cancellation;
        this.maxBufferBytes = Math.min(SortBuffer.MAX_BYTES, limits.sortRunBytes() / (MAX_PENDING_RUN_COUNT + 1));
    }

    MemoryContext getMemory() {
        return memory;
    }

    /** Adds {@code diff} copies of {@code row}. No key may be a proper prefix of another. */
    public void add(Bytes key, Row row, long diff) {
        addEntry(key.getArray(), key.getLength(), row, diff);
    }

    /** As {@link #add(Bytes, Row, long)}, with the bytes that {@code key} holds now. */
    public void add(ByteWriter key, Row row, long diff) {
        addEntry(key.getArray(), key.getLength(), row, diff);
    }

    /**
     * Returns a reader of the rows whose key starts with {@code prefix}, by key and then by encoding. It is valid until the
     * next call of any method of this store.
     */
    public MergeReader findRows(Bytes prefix) {
        return findRows(prefix, prefix);
    }

    /** As {@link #findRows(Bytes)}, for all prefixes from {@code lowerPrefix} to {@code upperPrefix}, both included. */
    public MergeReader findRows(Bytes lowerPrefix, Bytes upperPrefix) {
        MergeReader current = reader;
        if (current == null || modified || (current.isBehind(lowerPrefix) && findCompactionStart() < runs.size())) {
            prepareRuns(current != null);
            current = new MergeReader(runs);
            reader = current;
            modified = false;
        }
        current.seek(lowerPrefix, upperPrefix);
        return current;
    }

    /** Returns the rows whose key starts with one of {@code prefixes}. Iterators are independent, and no other call may follow. */
    public Iterator<Update> iteratePrefixes(SortedSet<Bytes> prefixes) {
        MergeReader ownReader = createIndependentReader();
        return Iterators.concat(Iterators.transform(prefixes.iterator(), prefix -> {
            ownReader.seek(prefix, prefix);
            return ownReader.iterateUpdates();
        }));
    }

    /** As {@link #iteratePrefixes}, for all prefixes from {@code lowerPrefix} on. */
    public Iterator<Update> iterateFrom(Bytes lowerPrefix) {
        MergeReader ownReader = createIndependentReader();
        ownReader.seek(lowerPrefix, Bytes.EMPTY);
        return ownReader.iterateUpdates();
    }

    private MergeReader createIndependentReader() {
        if (modified) {
            prepareRuns(true);
            modified = false;
        }
        return new MergeReader(runs);
    }

    /** {@code isCompacting} is whether more than one pass follows. */
    private void prepareRuns(boolean isCompacting) {
        if (maxEntryBytes > admittedEntryBytes) {
            readHeadroom.close();
            readHeadroom = memory.acquireHeadroom(READ_COPY_COUNT * maxEntryBytes);
            admittedEntryBytes = maxEntryBytes;
        }
        finishRuns();
        if (isCompacting) {
            compactRuns();
        }
        while (runs.size() > 2 && sumMergeBytes(runs) > maxMergeBytes) {
            mergeRunGroups();
        }
        runHeapBytes = sumMergeBytes(runs)
                + runs.stream().mapToLong(SortedRun::heapBytes).sum();
        updateReservation();
    }

    private void addEntry(byte[] key, int keyLength, Row row, long diff) {
        modified = true;
        maxEntryBytes = Math.max(maxEntryBytes, (long) keyLength + row.getEncoded().length);
        buffer.add(key, keyLength, row.getEncoded(), diff);
        if (buffer.getSizeBytes() >= maxBufferBytes
                || (buffer.getSizeBytes() >= SCARCE_BUFFER_BYTES && memory.isUnderPressure())) {
            spillBuffer();
        }
        updateReservation();
    }

    private void spillBuffer() {
        SortBuffer fullBuffer = buffer;
        SpillFile target = openFile();
        buffer = new SortBuffer();
        long sizeBytes = fullBuffer.getSizeBytes();
        if (sizeBytes < MIN_BACKGROUND_SORT_BYTES || sizeBytes > 2 * maxBufferBytes || memory.isUnderPressure()) {
            awaitPendingRuns();
            addRun(fullBuffer.sortEntries(target));
            return;
        }
        if (pendingRuns.size() == MAX_PENDING_RUN_COUNT) {
            awaitOldestRun();
        }
        pendingRuns.add(CompletableFuture.supplyAsync(() -> fullBuffer.sortEntries(target), executor));
    }

    private void addRun(SortedRun run) {
        runs.add(run);
        runHeapBytes += run.heapBytes();
    }

    private void awaitPendingRuns() {
        while (!pendingRuns.isEmpty()) {
            awaitOldestRun();
        }
    }

    private void awaitOldestRun() {
        try {
            addRun(pendingRuns.remove().join());
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNullElse(e.getCause(), e));
            throw e;
        }
    }

    private void finishRuns() {
        SortedRun lastRun = buffer.getSizeBytes() == 0 ? null : buffer.sortEntries(null);
        buffer = new SortBuffer();
        awaitPendingRuns();
        if (lastRun != null) {
            runs.add(lastRun);
        }
    }

    /** Returns the index of the oldest run that is no larger than the later ones together, or the number of runs. */
    private int findCompactionStart() {
        int startIndex = runs.size();
        long laterBytes = 0;
        for (int index = runs.size() - 1; index > 0; index--) {
            laterBytes += runs.get(index).sizeBytes();
            startIndex = runs.get(index - 1).sizeBytes() <= laterBytes ? index - 1 : startIndex;
        }
        return startIndex;
    }

    /** A merge of all runs starts a new file, which frees the space of all earlier ones. */
    private void compactRuns() {
        List<SortedRun> inputs = runs.subList(findCompactionStart(), runs.size());
        if (inputs.isEmpty() || sumMergeBytes(inputs) > maxMergeBytes) {
            return;
        }
        try (SpillFile _ = inputs.size() == runs.size() ? detachFile() : null) {
            SortedRun output = mergeRuns(inputs);
            inputs.clear();
            runs.add(output);
        }
    }

    /** Replaces each group of runs that can be merged within {@link #maxMergeBytes} by one run in a new file. */
    private void mergeRunGroups() {
        List<SortedRun> inputs = List.copyOf(runs);
        runs.clear();
        try (SpillFile _ = detachFile()) {
            for (int start = 0, end = 0; start < inputs.size(); start = end) {
                long groupBytes = 0;
                while (end < inputs.size()
                        && (end - start < 2 || groupBytes + inputs.get(end).maxBlockBytes() <= maxMergeBytes)) {
                    groupBytes += inputs.get(end++).maxBlockBytes();
                }
                runs.add(mergeRuns(inputs.subList(start, end)));
            }
        }
    }

    private SortedRun mergeRuns(List<SortedRun> inputs) {
        try (MemoryContext blocks = memory.createChild()) {
            blocks.reserveBytes(sumMergeBytes(inputs));
            SortedRun.Builder output = new SortedRun.Builder(sumSizes(inputs) < maxBufferBytes ? null : openFile());
            MergeReader merged = new MergeReader(inputs);
            merged.seek(Bytes.EMPTY, Bytes.EMPTY);
            while (merged.moveToNext()) {
                cancellation.throwIfCancelled();
                output.append(merged.getEntry());
            }
            return output.build();
        }
    }

    private static long sumMergeBytes(List<SortedRun> runs) {
        return runs.stream().mapToLong(SortedRun::maxBlockBytes).sum();
    }

    private static long sumSizes(List<SortedRun> runs) {
        return runs.stream().mapToLong(SortedRun::sizeBytes).sum();
    }

    private SpillFile openFile() {
        if (file == null) {
            file = new SpillFile();
        }
        return file;
    }

    private @Nullable SpillFile detachFile() {
        SpillFile detached = file;
        file = null;
        return detached;
    }

    private void updateReservation() {
        // An array that grows by doubling is on average half as large again as its contents.
        long bufferBytes = (buffer.getSizeBytes() + pendingRuns.size() * maxBufferBytes) * 3 / 2;
        long changeBytes = bufferBytes + runHeapBytes - reservedBytes;
        if (Math.abs(changeBytes) >= RESERVATION_STEP_BYTES) {
            reservedBytes += changeBytes;
            memory.reserveBytes(changeBytes);
        }
    }

    /** Frees the memory and the file. A sort that is still running then fails at its next block. */
    @Override
    public void close() {
        readHeadroom.close();
        memory.addBytes(-reservedBytes);
        reservedBytes = 0;
        if (detachFile() instanceof SpillFile detached) {
            detached.close();
        }
    }
}
