package dev.tidemark.transport.loop;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The timeouts of a loop's threads. Most statements set several and cancel them all, which costs two tasks and a promise each in Netty's
 * scheduler. Here it costs one queue entry and one store. Any thread may add and cancel timeouts; only the loop may call the other methods.
 */
final class TimeoutQueue {
    static final long NO_TIMEOUT = 0;

    private final Queue<Timeout> addedTimeouts = new ConcurrentLinkedQueue<>();

    /** A cancelled timeout stays until it is the earliest. */
    private final PriorityQueue<Timeout> pendingTimeouts =
            new PriorityQueue<>((first, second) -> Long.signum(first.deadlineNanos - second.deadlineNanos));

    private volatile boolean closed;

    /** An action that may still run while it is being cancelled. */
    static final class Timeout {
        private final long deadlineNanos;
        private volatile @Nullable Runnable action;

        private Timeout(Runnable action, long deadlineNanos) {
            this.action = action;
            this.deadlineNanos = deadlineNanos;
        }

        void cancel() {
            action = null;
        }

        private void runAction() {
            if (action instanceof Runnable current) {
                current.run();
            }
        }
    }

    /** Returns null, and never runs {@code action}, if the queue is closed. */
    @Nullable
    Timeout addTimeout(Runnable action, long deadlineNanos) {
        Timeout timeout = new Timeout(action, deadlineNanos);
        addedTimeouts.add(timeout);
        return closed && addedTimeouts.remove(timeout) ? null : timeout;
    }

    /** Returns whether the last result of {@link #computeWaitNanos} may be too long. */
    boolean hasAddedTimeouts() {
        return !addedTimeouts.isEmpty();
    }

    /** Returns the positive time until the earliest deadline, or {@link #NO_TIMEOUT}. */
    long computeWaitNanos(long nowNanos) {
        return findEarliest() instanceof Timeout earliest ? Math.max(1, earliest.deadlineNanos - nowNanos) : NO_TIMEOUT;
    }

    void runExpired(long nowNanos) {
        while (findEarliest() instanceof Timeout earliest && earliest.deadlineNanos - nowNanos <= 0) {
            pendingTimeouts.remove().runAction();
        }
    }

    /** Runs all actions early, because their threads would otherwise wait forever. */
    void close() {
        closed = true;
        while (findEarliest() != null) {
            pendingTimeouts.remove().runAction();
        }
    }

    private @Nullable Timeout findEarliest() {
        while (addedTimeouts.poll() instanceof Timeout added) {
            if (added.action != null) {
                pendingTimeouts.add(added);
            }
        }
        while (pendingTimeouts.peek() instanceof Timeout earliest && earliest.action == null) {
            pendingTimeouts.remove();
        }
        return pendingTimeouts.peek();
    }
}
