package dev.tidemark.worker.read;

import dev.tidemark.commit.control.PartitionStatus;
import dev.tidemark.transport.loop.CarrierLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests that arrived before their timestamp was applied. The apply thread releases them; nothing polls. Each continues on
 * the event loop on which it arrived: on the apply thread they would delay the next entries, so that still more requests wait.
 */
public final class FrontierWaiters {
    private static final int MAX_WAITER_COUNT = 65_536;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final PriorityQueue<Waiter> waiters = new PriorityQueue<>(Comparator.comparingLong(Waiter::timestamp));
    private volatile long frontier;
    private volatile long firstWaiterTimestamp = Long.MAX_VALUE;

    private record Waiter(long timestamp, long deadlineNanos, Runnable action, Consumer<String> refusal) {}

    /** Returns the timestamp that all serving replicas have applied. */
    public long getFrontier() {
        return frontier;
    }

    /** Sets the frontier, and releases actions. Those that came from no event loop run on the calling thread. */
    public void setFrontier(long timestamp) {
        frontier = timestamp;
        releaseWaiters();
    }

    /** Refuses the requests that have waited too long. */
    public void expireWaiters() {
        long nowNanos = System.nanoTime();
        List<Waiter> expired = new ArrayList<>();
        synchronized (this) {
            waiters.removeIf(waiter -> nowNanos - waiter.deadlineNanos() > 0 && expired.add(waiter));
            updateFirstWaiterTimestamp();
        }
        expired.forEach(waiter -> waiter.refusal().accept(describeLag(waiter.timestamp())));
    }

    /** Runs {@code action} once the frontier reaches {@code timestamp}, or else {@code refusal}. Neither may block or throw. */
    void runWhenApplied(long timestamp, Runnable action, Consumer<String> refusal) {
        if (frontier >= timestamp) {
            action.run();
        } else if (timestamp - frontier <= PartitionStatus.MAX_LAG_MICROS
                && tryAdd(
                        new Waiter(timestamp, System.nanoTime() + TIMEOUT_NANOS, bindToCurrentLoop(action), refusal))) {
            // The frontier may have advanced before the apply thread could see the new waiter.
            releaseWaiters();
        } else {
            refusal.accept(describeLag(timestamp));
        }
    }

    private static Runnable bindToCurrentLoop(Runnable action) {
        return CarrierLoop.findCurrent() instanceof CarrierLoop loop ? () -> loop.runAfterTurn(action) : action;
    }

    private void releaseWaiters() {
        while (firstWaiterTimestamp <= frontier) {
            Waiter waiter = pollReleasedWaiter();
            if (waiter != null) {
                waiter.action().run();
            }
        }
    }

    private synchronized boolean tryAdd(Waiter waiter) {
        boolean added = waiters.size() < MAX_WAITER_COUNT && waiters.add(waiter);
        updateFirstWaiterTimestamp();
        return added;
    }

    private synchronized @Nullable Waiter pollReleasedWaiter() {
        Waiter waiter = firstWaiterTimestamp <= frontier ? waiters.poll() : null;
        updateFirstWaiterTimestamp();
        return waiter;
    }

    private void updateFirstWaiterTimestamp() {
        Waiter first = waiters.peek();
        firstWaiterTimestamp = first == null ? Long.MAX_VALUE : first.timestamp();
    }

    private String describeLag(long timestamp) {
        return "this worker has applied timestamp " + frontier + ", but the request needs " + timestamp;
    }
}
