package dev.tidemark.transport;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import io.netty.util.Timeout;
import io.netty.util.Timer;
import io.netty.util.TimerTask;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One call and its result. A hashed timer wheel enforces the timeout, because almost every timeout is cancelled. */
final class Call<Q, R> extends CompletableFuture<R> implements TimerTask {
    private final NodeAddress target;
    private final Endpoint<Q, R> endpoint;
    private final Q request;
    private final long timeoutMillis;
    private final int logTag;
    private volatile @Nullable Timeout timeout;
    private long writeNanos;

    Call(NodeAddress target, Endpoint<Q, R> endpoint, Q request, long timeoutMillis, int logTag) {
        this.logTag = logTag;
        this.target = target;
        this.endpoint = endpoint;
        this.request = request;
        this.timeoutMillis = timeoutMillis;
    }

    void startTimeout(Timer timer) {
        timeout = timer.newTimeout(this, timeoutMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public void run(Timeout expired) {
        fail("no response within " + timeoutMillis + " ms", true);
    }

    /** Passes the request by reference to its handler in {@code registry}, on the calling thread. */
    @SuppressWarnings("unchecked")
    void invokeLocally(HandlerRegistry registry, Timer timer) {
        var handler = (HandlerRegistry.Handler<Q, R>) registry.findHandler(HandlerRegistry.getEndpointId(endpoint));
        if (handler == null) {
            fail(Frames.NO_HANDLER_REASON, false);
            return;
        }
        CompletableFuture<R> result = handler.invoke(request);
        if (!result.isDone()) {
            startTimeout(timer);
        }
        result.whenComplete((response, failure) -> {
            if (failure == null) {
                succeed(response);
            } else {
                fail(handler.translateFailure(failure));
            }
        });
    }

    void writeRequest(ByteWriter writer) {
        writer.writeFixedInt(HandlerRegistry.getEndpointId(endpoint));
        writer.writeFixedInt(logTag);
        endpoint.requestCodec().write(writer, request);
    }

    /** Notes when the request was written. Only the connection's event loop may call this and {@link #getWriteNanos}. */
    void setWriteNanos(long nanos) {
        writeNanos = nanos;
    }

    long getWriteNanos() {
        return writeNanos;
    }

    void readResponse(ByteReader reader) {
        succeed(endpoint.responseCodec().read(reader));
    }

    void fail(String reason, boolean possiblyDelivered) {
        fail(new TransportException(endpoint.name() + " on " + target + ": " + reason, possiblyDelivered));
    }

    void fail(RuntimeException failure) {
        cancelTimeout();
        completeExceptionally(failure);
    }

    private void succeed(R response) {
        cancelTimeout();
        complete(response);
    }

    private void cancelTimeout() {
        Timeout current = timeout;
        if (current != null) {
            current.cancel();
        }
    }
}
