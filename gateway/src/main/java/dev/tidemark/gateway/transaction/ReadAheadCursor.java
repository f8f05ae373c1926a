package dev.tidemark.gateway.transaction;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.admission.CapacityPool;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Reads a small result completely, which frees its resources however slow the client is. A larger one needs a permit. */
final class ReadAheadCursor implements UpdateCursor {
    private static final int MAX_SMALL_ROW_COUNT = 2048;

    /** A batch is bounded in bytes, so this bounds a result with large rows. */
    private static final int MAX_SMALL_BATCH_COUNT = 32;

    private final Queue<List<Update>> batches;
    private final UpdateCursor rest;
    private final CapacityPool largeResults;

    private ReadAheadCursor(Queue<List<Update>> batches, UpdateCursor rest, CapacityPool largeResults) {
        this.batches = batches;
        this.rest = rest;
        this.largeResults = largeResults;
    }

    /** Takes ownership of {@code rows}, and returns a cursor over the same rows. */
    static UpdateCursor open(UpdateCursor rows, CapacityPool largeResults, Cancellation cancellation) {
        Queue<List<Update>> batches = new ArrayDeque<>(1);
        try {
            for (int rowCount = 0; rowCount <= MAX_SMALL_ROW_COUNT && batches.size() <= MAX_SMALL_BATCH_COUNT; ) {
                List<Update> batch = rows.next();
                if (batch == null) {
                    rows.close();
                    return UpdateCursor.of(
                            batches.size() == 1
                                    ? batches.remove()
                                    : batches.stream().flatMap(List::stream).toList());
                }
                if (!batch.isEmpty()) {
                    // A cursor may reuse its list for the next batch.
                    batches.add(List.copyOf(batch));
                    rowCount += batch.size();
                }
            }
            largeResults.acquire(1, cancellation);
            return new ReadAheadCursor(batches, rows, largeResults);
        } catch (RuntimeException e) {
            rows.close();
            throw e;
        }
    }

    @Override
    public @Nullable List<Update> next() {
        return batches.isEmpty() ? rest.next() : batches.remove();
    }

    @Override
    public void close() {
        largeResults.release(1);
        rest.close();
    }
}
