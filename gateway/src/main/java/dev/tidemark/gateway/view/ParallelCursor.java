package dev.tidemark.gateway.view;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionService;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** Merges cursors in no order, and computes the next batch of each on its own thread. One thread uses it. */
final class ParallelCursor implements UpdateCursor {
    private final List<UpdateCursor> cursors;
    private final BlockingQueue<Future<Batch>> finishedBatches = new LinkedBlockingQueue<>();
    private final CompletionService<Batch> batches;
    private int pendingCount;

    private record Batch(UpdateCursor cursor, @Nullable List<Update> updates) {}

    /** The calling thread computes the batches that {@code executor} rejects. */
    ParallelCursor(List<UpdateCursor> cursors, Executor executor) {
        this.cursors = cursors;
        batches = new ExecutorCompletionService<>(
                task -> {
                    try {
                        executor.execute(task);
                    } catch (RejectedExecutionException _) {
                        task.run();
                    }
                },
                finishedBatches);
        cursors.forEach(this::requestBatch);
    }

    @Override
    public @Nullable List<Update> next() {
        while (pendingCount > 0) {
            Future<Batch> finished = awaitBatch();
            if (finished.state() == Future.State.FAILED) {
                Throwables.throwIfUnchecked(finished.exceptionNow());
            }
            Batch batch = finished.resultNow();
            if (batch.updates() != null) {
                requestBatch(batch.cursor());
                return batch.updates();
            }
        }
        return null;
    }

    /** Waits for the batches that are being computed. */
    @Override
    public void close() {
        while (pendingCount > 0) {
            var _ = awaitBatch();
        }
        cursors.forEach(UpdateCursor::close);
    }

    private void requestBatch(UpdateCursor cursor) {
        pendingCount++;
        // A cursor may reuse its list for the next batch.
        var _ = batches.submit(() ->
                new Batch(cursor, cursor.next() instanceof List<Update> updates ? List.copyOf(updates) : null));
    }

    private Future<Batch> awaitBatch() {
        pendingCount--;
        return Uninterruptibles.takeUninterruptibly(finishedBatches);
    }
}
