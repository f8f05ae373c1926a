package dev.tidemark.gateway.view;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats an action on its own thread until it is closed. A failure is logged, and the action tried again. */
public final class PeriodicTask implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);
    private static final Duration FAILURE_DELAY = Duration.ofSeconds(1);

    private final String name;
    private final Cancellation cancellation = new Cancellation();
    private final CountDownLatch closed = new CountDownLatch(1);

    public PeriodicTask(String name) {
        this.name = name;
    }

    /** Returns what the action must pass to its blocking calls. */
    public Cancellation getCancellation() {
        return cancellation;
    }

    public void start(Duration delay, Runnable action, Runnable cleanUp) {
        Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                Duration nextDelay = Duration.ZERO;
                while (!Uninterruptibles.awaitUninterruptibly(closed, nextDelay)) {
                    nextDelay = tryAction(action) ? delay : FAILURE_DELAY;
                }
            } finally {
                cleanUp.run();
            }
        });
    }

    private boolean tryAction(Runnable action) {
        try {
            action.run();
            return true;
        } catch (SqlException e) {
            if (!cancellation.isCancelled() && !ProgressWriter.isLostRace(e)) {
                LOG.warn(
                        "{} failed with {} and will be retried: {}",
                        name,
                        e.getState().getCode(),
                        e.getMessage());
            }
        } catch (RuntimeException | StackOverflowError e) {
            LOG.error("{} failed and will be retried", name, e);
        }
        return false;
    }

    @Override
    public void close() {
        cancellation.cancel(SqlError.of(SqlState.ADMIN_SHUTDOWN, name + " was stopped"));
        closed.countDown();
    }
}
