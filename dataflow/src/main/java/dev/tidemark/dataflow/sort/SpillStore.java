package dev.tidemark.dataflow.sort;

import com.google.common.base.Throwables;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.ByteWriter;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.MemoryPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * A multiset of rows, ordered by key, that needs bounded memory however large it grows. One thread at a time uses it.
 *
 * <p>Additions fill a buffer. Other threads sort each full buffer into a run in a temporary file. One pass over ascending
 * keys merges the runs as it reads them, which is all that a query needs. Any other access first compacts the runs to a
 * logarithmic number, so that a live dataflow reads a few blocks for each change.
 */
public final class SpillStore implements AutoCloseable {
    /** Memory is taken from the pool in steps of this size, and a smaller store takes none. */
    private static final long RESERVATION_STEP_BYTES = 1 << 18;

    /** The most full buffers that are sorted at the same time. */
    private static final int MAX_PENDING_RUN_COUNT = 3;

    /** A smaller buffer is not worth a hand-off to another thread. */
    private static final int MIN_BACKGROUND_SORT_BYTES = 1 << 16;

    private final MemoryPool memoryPool;
    private final Cancellation cancellation;
    private final long maxBufferBytes;
    private final List<SortedRun> runs = new ArrayList<>();
    private final Deque<CompletableFuture<SortedRun>> pendingRuns = new ArrayDeque<>(MAX_PENDING_RUN_COUNT);
    private SortBuffer buffer = new SortBuffer();
    private @Nullable SpillFile file;
    private @Nullable MergeReader reader;
    private boolean modified;
    private long residentRunBytes;
    private long reservedBytes;

    public SpillStore(DataflowLimits limits, Cancellation cancellation) {
        this.memoryPool = limits.memoryPool();
        this.cancellation = cancellation;
        this.maxBufferBytes = Math.min(SortBuffer.MAX_BYTES, limits.sortRunBytes() / (MAX_PENDING_RUN_COUNT + 1));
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
        MergeReader current = reader;
        if (current == null || modified || (current.isBehind(prefix) && findCompactionStart() < runs.size())) {
            finishRuns();
            if (current != null) {
                compactRuns();
            }
            residentRunBytes =
                    sumSizes(runs.stream().filter(SortedRun::inMemory).toList());
            updateReservation();
            current = new MergeReader(runs);
            reader = current;
            modified = false;
        }
        current.seek(prefix);
        return current;
    }

    private void addEntry(byte[] key, int keyLength, Row row, long diff) {
        modified = true;
        buffer.add(key, keyLength, row.getEncoded(), diff);
        if (buffer.getSizeBytes() >= maxBufferBytes) {
            spillBuffer();
        }
        updateReservation();
    }

    private void spillBuffer() {
        SortBuffer fullBuffer = buffer;
        SpillFile target = openFile();
        buffer = new SortBuffer();
        if (fullBuffer.getSizeBytes() < MIN_BACKGROUND_SORT_BYTES) {
            runs.add(fullBuffer.sortEntries(target));
            return;
        }
        if (pendingRuns.size() == MAX_PENDING_RUN_COUNT) {
            awaitOldestRun();
        }
        pendingRuns.add(CompletableFuture.supplyAsync(() -> fullBuffer.sortEntries(target)));
    }

    private void awaitOldestRun() {
        try {
            runs.add(pendingRuns.remove().join());
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNullElse(e.getCause(), e));
            throw e;
        }
    }

    private void finishRuns() {
        SortedRun lastRun = buffer.getSizeBytes() == 0 ? null : buffer.sortEntries(null);
        buffer = new SortBuffer();
        while (!pendingRuns.isEmpty()) {
            awaitOldestRun();
        }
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
        if (inputs.isEmpty()) {
            return;
        }
        try (SpillFile _ = inputs.size() == runs.size() ? detachFile() : null) {
            SortedRun.Builder output = new SortedRun.Builder(sumSizes(inputs) < maxBufferBytes ? null : openFile());
            MergeReader merged = new MergeReader(inputs);
            merged.seek(Bytes.EMPTY);
            while (merged.moveToNext()) {
                cancellation.throwIfCancelled();
                output.append(merged.getEntry());
            }
            inputs.clear();
            runs.add(output.build());
        }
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
        long changeBytes =
                buffer.getSizeBytes() + pendingRuns.size() * maxBufferBytes + residentRunBytes - reservedBytes;
        if (changeBytes >= RESERVATION_STEP_BYTES) {
            memoryPool.acquire(changeBytes);
            reservedBytes += changeBytes;
        } else if (changeBytes <= -RESERVATION_STEP_BYTES) {
            memoryPool.release(-changeBytes);
            reservedBytes += changeBytes;
        }
    }

    /** Frees the memory and the file. A sort that is still running then fails at its next block. */
    @Override
    public void close() {
        if (reservedBytes != 0) {
            memoryPool.release(reservedBytes);
            reservedBytes = 0;
        }
        if (detachFile() instanceof SpillFile detached) {
            detached.close();
        }
    }
}
