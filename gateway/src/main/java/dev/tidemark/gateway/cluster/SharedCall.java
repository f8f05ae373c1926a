package dev.tidemark.gateway.cluster;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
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
    private final int maxInFlightCount;

    /** The result of the call that has not been sent, if it has callers. */
    private @Nullable CompletableFuture<T> nextResult;

    private boolean isSendScheduled;
    private int inFlightCount;

    /** {@code sender} starts each call. The callers that arrive until it does still share that call. */
    SharedCall(Supplier<CompletableFuture<T>> call, Executor sender, int maxInFlightCount) {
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
        boolean mustSend = nextResult != null && !isSendScheduled && inFlightCount < maxInFlightCount;
        isSendScheduled |= mustSend;
        return mustSend;
    }

    private void sendCall() {
        CompletableFuture<T> result;
        synchronized (this) {
            result = Objects.requireNonNull(nextResult);
            nextResult = null;
            isSendScheduled = false;
            inFlightCount++;
        }
        call.get().whenComplete((response, failure) -> {
            finishCall();
            if (failure == null) {
                result.complete(response);
            } else {
                result.completeExceptionally(failure);
            }
        });
    }

    private void finishCall() {
        boolean mustSend;
        synchronized (this) {
            inFlightCount--;
            mustSend = tryScheduleSend();
        }
        if (mustSend) {
            sender.execute(this::sendCall);
        }
    }
}
