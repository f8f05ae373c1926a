package dev.tidemark.gateway.transaction;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.UpdateBatch;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.admission.CapacityPool;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Reads a small result completely, which frees its resources however slow the client is. A larger one needs a permit. */
final class ReadAheadCursor implements UpdateCursor {
    private static final int MAX_SMALL_ROW_COUNT = 2048;

    private static final int MAX_SMALL_BYTES = 2 << 20;

    private final Queue<List<Update>> batches;
    private final UpdateCursor rest;
    private final CapacityPool largeResults;
    private final MemoryContext memory;

    private ReadAheadCursor(
            Queue<List<Update>> batches, UpdateCursor rest, CapacityPool largeResults, MemoryContext memory) {
        this.memory = memory;
        this.batches = batches;
        this.rest = rest;
        this.largeResults = largeResults;
    }

    /** Takes ownership of {@code rows}, and returns a cursor over the same rows. */
    static UpdateCursor open(
            UpdateCursor rows, CapacityPool largeResults, MemoryContext parentMemory, Cancellation cancellation) {
        MemoryContext memory = parentMemory.createChild();
        Queue<List<Update>> batches = new ArrayDeque<>(1);
        try {
            long sizeBytes = 0;
            // A result of one wide row is small too, so the size of the first batch does not end the loop.
            for (int rowCount = 0;
                    rowCount <= MAX_SMALL_ROW_COUNT && (sizeBytes <= MAX_SMALL_BYTES || batches.size() == 1); ) {
                List<Update> batch = rows.next();
                if (batch == null) {
                    rows.close();
                    memory.close();
                    return UpdateCursor.of(
                            batches.size() == 1
                                    ? batches.remove()
                                    : batches.stream().flatMap(List::stream).toList());
                }
                if (!batch.isEmpty()) {
                    // A cursor may reuse its list for the next batch.
                    batches.add(List.copyOf(batch));
                    rowCount += batch.size();
                    long batchBytes = UpdateBatch.estimateHeapBytes(batch);
                    sizeBytes += batchBytes;
                    memory.addBytes(batchBytes);
                }
            }
            largeResults.acquire(1, cancellation);
            return new ReadAheadCursor(batches, rows, largeResults, memory);
        } catch (RuntimeException e) {
            memory.close();
            rows.close();
            throw e;
        }
    }

    @Override
    public @Nullable List<Update> next() {
        if (batches.isEmpty()) {
            memory.close();
            return rest.next();
        }
        return batches.remove();
    }

    @Override
    public void close() {
        memory.close();
        largeResults.release(1);
        rest.close();
    }
}
