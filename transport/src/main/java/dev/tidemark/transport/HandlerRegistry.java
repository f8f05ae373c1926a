package dev.tidemark.transport;

import dev.tidemark.core.SqlException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The handlers of one node, by the identifier that stands for an endpoint's name on the wire. Thread-safe. */
final class HandlerRegistry {
    private static final Logger LOGGER = LoggerFactory.getLogger(HandlerRegistry.class);

    private final Map<Integer, Handler<?, ?>> handlers = new ConcurrentHashMap<>();

    /** Stands for the id of this node's log on the wire, or is 0 while the node has none. */
    private volatile int logTag;

    void bindToLog(String logId) {
        logTag = logId.hashCode() | 1;
    }

    int getLogTag() {
        return logTag;
    }

    boolean isOtherLog(int callerLogTag) {
        int ownLogTag = logTag;
        return callerLogTag != 0 && ownLogTag != 0 && callerLogTag != ownLogTag;
    }

    static int getEndpointId(Endpoint<?, ?> endpoint) {
        return endpoint.name().hashCode();
    }

    <Q, R> void register(
            Endpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> function, @Nullable ResponseBudget<R> budget) {
        Handler<?, ?> existing =
                handlers.putIfAbsent(getEndpointId(endpoint), new Handler<>(endpoint, function, budget));
        if (existing != null) {
            throw new IllegalStateException("endpoint %s has the same identifier as the registered endpoint %s"
                    .formatted(endpoint.name(), existing.endpoint().name()));
        }
    }

    void unregister(Endpoint<?, ?> endpoint) {
        handlers.remove(getEndpointId(endpoint));
    }

    @Nullable
    Handler<?, ?> findHandler(int endpointId) {
        return handlers.get(endpointId);
    }

    /** The function that serves one endpoint. */
    record Handler<Q, R>(
            Endpoint<Q, R> endpoint,
            Function<Q, CompletableFuture<R>> function,
            @Nullable ResponseBudget<R> budget) {
        /** Runs the function, and reports an exception that it throws through the future. */
        CompletableFuture<R> invoke(Q request) {
            try {
                return function.apply(request);
            } catch (RuntimeException | StackOverflowError failure) {
                return CompletableFuture.failedFuture(failure);
            }
        }

        /** Converts a failure of the function to the exception that the caller receives. */
        RuntimeException translateFailure(Throwable failure) {
            Throwable cause =
                    failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
            if (cause instanceof SqlException sqlException) {
                return sqlException;
            }
            if (!(cause instanceof TransportException)) {
                LOGGER.warn("the handler of {} failed", endpoint.name(), cause);
            }
            return new TransportException("the handler of " + endpoint.name() + " failed: " + cause, true);
        }
    }
}
