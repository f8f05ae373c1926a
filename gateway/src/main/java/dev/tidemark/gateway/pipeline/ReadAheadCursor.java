package dev.tidemark.gateway.pipeline;

import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateBatch;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.admission.CapacityPool;
import dev.tidemark.gateway.admission.WorkAccount;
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
    private final Runnable releasePermit;
    private final MemoryContext memory;

    private ReadAheadCursor(
            Queue<List<Update>> batches, UpdateCursor rest, Runnable releasePermit, MemoryContext memory) {
        this.memory = memory;
        this.batches = batches;
        this.rest = rest;
        this.releasePermit = releasePermit;
    }

    /** Takes ownership of {@code rows}, and returns a cursor over the same rows. */
    static UpdateCursor open(UpdateCursor rows, CapacityPool largeResults, WorkAccount work) {
        MemoryContext memory = work.getResultMemory().createChild();
        Queue<List<Update>> batches = new ArrayDeque<>(1);
        try {
            long sizeBytes = 0;
            // A result of one wide row is small too, so the size of the first batch does not end the loop.
            for (int rowCount = 0;
                    rowCount <= MAX_SMALL_ROW_COUNT && (sizeBytes <= MAX_SMALL_BYTES || batches.size() == 1); ) {
                List<Update> batch = rows.next();
                if (batch == null) {
                    rows.close();
                    if (batches.size() > 1) {
                        List<Update> allRows =
                                batches.stream().flatMap(List::stream).toList();
                        batches.clear();
                        batches.add(allRows);
                    }
                    return new ReadAheadCursor(batches, Cursors.EMPTY, () -> {}, memory);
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
            return new ReadAheadCursor(batches, rows, work.acquireStreamingPermit(largeResults), memory);
        } catch (RuntimeException | StackOverflowError e) {
            memory.close();
            rows.close();
            throw e;
        }
    }

    @Override
    public @Nullable List<Update> next() {
        if (batches.size() <= 1) {
            // The caller counts the batch that it holds.
            memory.close();
        }
        return batches.isEmpty() ? rest.next() : batches.remove();
    }

    @Override
    public void close() {
        memory.close();
        releasePermit.run();
        rest.close();
    }
}
