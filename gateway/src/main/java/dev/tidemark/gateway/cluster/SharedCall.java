package dev.tidemark.gateway.cluster;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets concurrent callers share a call that is sent after all of them have arrived. Any thread may use it.
 *
 * @param <T> the type of the result
 */
final class SharedCall<T> {
    private final Supplier<CompletableFuture<T>> call;
    private final Executor sender;
    private final IntSupplier maxInFlightCount;
    private final LongSupplier clock;

    /** The result of the call that has not been sent, if it has callers. */
    private @Nullable CompletableFuture<T> nextResult;

    private boolean isSendScheduled;
    private int inFlightCount;
    private long lastSendNanos;
    private long lastLatencyNanos;

    /** {@code sender} starts each call. The callers that arrive until it does still share that call. */
    SharedCall(Supplier<CompletableFuture<T>> call, Executor sender, IntSupplier maxInFlightCount, LongSupplier clock) {
        this.clock = clock;
        this.call = call;
        this.sender = sender;
        this.maxInFlightCount = maxInFlightCount;
    }

    CompletableFuture<T> joinNextCall() {
        CompletableFuture<T> result;
        boolean mustSend;
        synchronized (this) {
            result = nextResult == null ? new CompletableFuture<>() : nextResult;
            nextResult = result;
            mustSend = tryScheduleSend();
        }
        if (mustSend) {
            sender.execute(this::sendCall);
        }
        return result;
    }

    private boolean tryScheduleSend() {
        boolean mustSend = nextResult != null && !isSendScheduled && (inFlightCount == 0 || mayOverlap());
        isSendScheduled |= mustSend;
        return mustSend;
    }

    /** Calls that left together would all return together, and the callers in between would wait as long as with one. */
    private boolean mayOverlap() {
        int maxCount = maxInFlightCount.getAsInt();
        return inFlightCount < maxCount && clock.getAsLong() - lastSendNanos >= lastLatencyNanos / maxCount;
    }

    private void sendCall() {
        long startNanos = clock.getAsLong();
        CompletableFuture<T> result;
        synchronized (this) {
            result = Objects.requireNonNull(nextResult);
            nextResult = null;
            isSendScheduled = false;
            inFlightCount++;
            lastSendNanos = startNanos;
        }
        call.get().whenComplete((response, failure) -> {
            finishCall(clock.getAsLong() - startNanos);
            if (failure == null) {
                result.complete(response);
            } else {
                result.completeExceptionally(failure);
            }
        });
    }

    private void finishCall(long latencyNanos) {
        boolean mustSend;
        synchronized (this) {
            inFlightCount--;
            lastLatencyNanos = latencyNanos;
            mustSend = tryScheduleSend();
        }
        if (mustSend) {
            sender.execute(this::sendCall);
        }
    }
}
