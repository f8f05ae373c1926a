package dev.tidemark.transport;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a busy connection writes its calls. Each write costs a packet, and the log leader's packet rate limits a
 * large cluster; see journal/full-scale.md. Confined to the connection's event loop.
 */
final class CallBatcher {
    /** Below this number of unanswered calls, no write is deferred. */
    static final int MIN_UNANSWERED_CALLS = 32;

    static final long MAX_WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** By Little's law, a batch of a quarter of the unanswered calls fills within a quarter of their response time. */
    private static final int BATCHES_IN_FLIGHT = 4;

    private final EventExecutor eventLoop;
    private final Runnable writer;
    private @Nullable Future<?> deferredWrite;
    private long lastWriteNanos;

    CallBatcher(EventExecutor eventLoop, Runnable writer) {
        this.eventLoop = eventLoop;
        this.writer = writer;
        this.lastWriteNanos = eventLoop.ticker().nanoTime();
    }

    /** Runs the writer now, or at most {@link #MAX_WRITE_INTERVAL_NANOS} after its previous run. */
    void requestWrite(int unsentCount, int unansweredCount) {
        long delayNanos =
                lastWriteNanos + MAX_WRITE_INTERVAL_NANOS - eventLoop.ticker().nanoTime();
        if (unansweredCount < MIN_UNANSWERED_CALLS
                || unsentCount >= unansweredCount / BATCHES_IN_FLIGHT
                || delayNanos <= 0) {
            writeBatch();
        } else if (deferredWrite == null) {
            deferredWrite = eventLoop.schedule(this::writeDeferredBatch, delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void writeDeferredBatch() {
        deferredWrite = null;
        writeBatch();
    }

    private void writeBatch() {
        if (deferredWrite != null) {
            deferredWrite.cancel(false);
            deferredWrite = null;
        }
        lastWriteNanos = eventLoop.ticker().nanoTime();
        writer.run();
    }
}
