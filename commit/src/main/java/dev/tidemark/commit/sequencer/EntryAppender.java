package dev.tidemark.commit.sequencer;

import dev.tidemark.core.FailStop;
import dev.tidemark.log.AppendResult;
import dev.tidemark.log.ReplicatedLog;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Assembles the entries of batches and hands them to the log, in order. Large ones go through a thread of its own, so that the
 * sequencer can order the next requests meanwhile. Only the sequencer thread may call it.
 */
final class EntryAppender implements AutoCloseable {
    /** Up to this size, assembling an entry takes less time than waking the other thread. */
    private static final long MAX_INLINE_BYTES = 8 << 10;

    private final ExecutorService executor;

    /** The batches that {@link #executor} has yet to hand to the log. The append window bounds them. */
    private final AtomicInteger queuedCount = new AtomicInteger();

    EntryAppender(ThreadFactory threadFactory) {
        executor = Executors.newSingleThreadExecutor(threadFactory);
    }

    CompletableFuture<AppendResult> appendBatch(ReplicatedLog log, long term, Batch batch, WriteRing ring) {
        if (queuedCount.get() == 0 && batch.estimateBytes() <= MAX_INLINE_BYTES) {
            ring.addBatch(batch);
            return log.compareAndAppend(term, batch.assembleEntry());
        }
        queuedCount.incrementAndGet();
        return CompletableFuture.supplyAsync(() -> appendQueuedBatch(log, term, batch, ring), executor)
                .thenCompose(Function.identity());
    }

    @Override
    public void close() {
        executor.close();
    }

    private CompletableFuture<AppendResult> appendQueuedBatch(
            ReplicatedLog log, long term, Batch batch, WriteRing ring) {
        try {
            ring.addBatch(batch);
            return log.compareAndAppend(term, batch.assembleEntry());
        } catch (RuntimeException | Error e) {
            FailStop.halt("cannot assemble a log entry", e);
            throw e;
        } finally {
            queuedCount.decrementAndGet();
        }
    }
}
