package dev.tidemark.transport;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a busy connection writes its calls. Each write costs a packet, and the log leader's packet rate limits a
 * large cluster; see journal/separate-machines.md. Confined to the connection's event loop.
 */
final class CallBatcher {
    static final long MAX_WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** By Little's law, a batch of a third of the unanswered calls fills within a third of their response time. */
    private static final int BATCHES_IN_FLIGHT = 3;

    /** Each response that is slower than the estimate of the round trip raises it by this fraction. */
    private static final int ROUND_TRIP_INCREASE_DIVISOR = 256;

    private final EventExecutor eventLoop;
    private final Runnable writer;
    private @Nullable Future<?> deferredWrite;
    private long lastWriteNanos;

    /** About the shortest recent response time. Unlike the average, it ignores calls that wait for a lock. */
    private long roundTripNanos = 2 * MAX_WRITE_INTERVAL_NANOS;

    CallBatcher(EventExecutor eventLoop, Runnable writer) {
        this.eventLoop = eventLoop;
        this.writer = writer;
        this.lastWriteNanos = eventLoop.ticker().nanoTime();
    }

    void recordResponseTime(long nanos) {
        roundTripNanos = Math.min(
                Math.min(nanos, 2 * MAX_WRITE_INTERVAL_NANOS),
                roundTripNanos + roundTripNanos / ROUND_TRIP_INCREASE_DIVISOR + 1);
    }

    /** Runs the writer now, or at most half a round trip and {@link #MAX_WRITE_INTERVAL_NANOS} after its previous run. */
    void requestWrite(int unsentCount, int unansweredCount) {
        long delayNanos =
                lastWriteNanos + roundTripNanos / 2 - eventLoop.ticker().nanoTime();
        if (unsentCount >= unansweredCount / BATCHES_IN_FLIGHT || delayNanos <= 0) {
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
