package dev.tidemark.sql.expression;

import dev.tidemark.core.Cancellation;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * {@code pg_sleep}. Its value is constant, so only the session that sent it has to wait. Workers and the sequencer evaluate
 * it without a delay, and no statement can stall their threads.
 */
public final class Sleep {
    /** The identifier of the function. Calls to it are never folded. */
    public static final String FUNCTION_NAME = "pg_sleep";

    /** Bound on a session's thread to the cancellation of its current statement. */
    public static final ScopedValue<Supplier<Cancellation>> SESSION_CANCELLATION = ScopedValue.newInstance();

    private Sleep() {}

    /** Waits for {@code seconds} or until the statement is cancelled, and returns the value of type {@code void}. */
    public static String sleepSeconds(Double seconds) {
        if (SESSION_CANCELLATION.isBound() && seconds > 0) {
            CompletableFuture<Boolean> timer = new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, (long) (seconds * 1e9), TimeUnit.NANOSECONDS);
            try {
                SESSION_CANCELLATION.get().get().await(timer);
            } finally {
                timer.complete(false);
            }
        }
        return "";
    }

    public static boolean isCall(Expression node) {
        return node instanceof Expression.Call call && call.function().startsWith(FUNCTION_NAME + "(");
    }
}
