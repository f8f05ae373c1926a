package dev.tidemark.transport;

import dev.tidemark.core.ByteWriter;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Bounds the heap of one endpoint's responses that wait for their callers' connections. Its handler stops producing large
 * responses while it is full. A caller that has stopped reading cannot keep it full: its calls then fail. Thread-safe.
 *
 * @param <R> the type of the responses
 */
public final class ResponseBudget<R> {
    /** A smaller response is not counted, because the calls that a connection has in flight bound those. */
    private static final int MIN_COUNTED_BYTES = 16 << 10;

    private static final String DISCARD_REASON =
            "the response was discarded, because the caller did not read it in time";

    private final long capacityBytes;
    private final long timeoutNanos;
    private final ToLongFunction<R> sizeFunction;

    /** Oldest first. */
    private final SequencedSet<UnsentResponse> responses = new LinkedHashSet<>();

    private final AtomicLong usedBytes = new AtomicLong();

    /** A response that has waited for {@code timeout} is discarded if its memory is needed. */
    public ResponseBudget(long capacityBytes, Duration timeout, ToLongFunction<R> sizeFunction) {
        this.capacityBytes = capacityBytes;
        this.timeoutNanos = timeout.toNanos();
        this.sizeFunction = sizeFunction;
    }

    /** Returns whether {@code response} may be sent without {@link #awaitCapacity}. */
    public boolean allowsResponse(R response) {
        return usedBytes.get() < capacityBytes || sizeFunction.applyAsLong(response) < MIN_COUNTED_BYTES;
    }

    /** Blocks until the waiting responses are below the capacity. */
    public synchronized void awaitCapacity() throws InterruptedException {
        while (usedBytes.get() >= capacityBytes) {
            UnsentResponse oldest = responses.getFirst();
            long remainingNanos = oldest.startNanos + timeoutNanos - System.nanoTime();
            if (remainingNanos > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
            } else {
                takeEncoder(oldest);
            }
        }
    }

    /** Counts {@code response} until the result, which stands for its {@code encoder}, is called. */
    Consumer<ByteWriter> trackResponse(R response, Consumer<ByteWriter> encoder) {
        long byteCount = sizeFunction.applyAsLong(response);
        if (byteCount < MIN_COUNTED_BYTES) {
            return encoder;
        }
        UnsentResponse unsent = new UnsentResponse(byteCount, encoder);
        synchronized (this) {
            responses.add(unsent);
            usedBytes.addAndGet(byteCount);
        }
        return writer -> takeEncoder(unsent).accept(writer);
    }

    private synchronized Consumer<ByteWriter> takeEncoder(UnsentResponse response) {
        Consumer<ByteWriter> encoder = response.encoder;
        if (responses.remove(response)) {
            response.encoder = writer -> Frames.writeFailure(writer, new TransportException(DISCARD_REASON, true));
            usedBytes.addAndGet(-response.byteCount);
            notifyAll();
        }
        return encoder;
    }

    private static final class UnsentResponse {
        private final long byteCount;
        private final long startNanos = System.nanoTime();
        private Consumer<ByteWriter> encoder;

        UnsentResponse(long byteCount, Consumer<ByteWriter> encoder) {
            this.byteCount = byteCount;
            this.encoder = encoder;
        }
    }
}
