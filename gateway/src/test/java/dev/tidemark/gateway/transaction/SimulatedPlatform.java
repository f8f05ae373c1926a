package dev.tidemark.gateway.transaction;

import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.cluster.Platform;
import dev.tidemark.transport.Empty;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * A seeded event loop in simulated time. Actors are threads that run blocking code, but only one of them or the loop runs
 * at any moment, so a seed determines the whole execution.
 */
final class SimulatedPlatform implements Platform {
    private final SplittableRandom random;
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
    private final Semaphore loopPermit = new Semaphore(0);
    private final Set<Thread> actors = new HashSet<>();
    private Semaphore actorPermit = new Semaphore(0);
    private Runnable waitListener = () -> {};
    private long nanos;
    private long eventCount;
    private Throwable actorFailure;

    private record Event(long nanos, long sequence, Runnable action) {}

    SimulatedPlatform(long seed) {
        random = new SplittableRandom(seed);
    }

    SplittableRandom getRandom() {
        return random;
    }

    boolean drawChance(double probability) {
        return random.nextDouble() < probability;
    }

    /** Returns a delay that is usually below {@code typicalNanos} and sometimes 30 times as long. */
    long drawDelayNanos(long typicalNanos) {
        return random.nextLong(typicalNanos) * (drawChance(0.03) ? 30 : 1);
    }

    /** Runs {@code listener} whenever an actor is about to wait. */
    void setWaitListener(Runnable listener) {
        waitListener = listener;
    }

    void schedule(long delayNanos, Runnable action) {
        events.add(new Event(nanos + delayNanos, eventCount++, action));
    }

    /** Runs events until every actor has finished. Fails if that takes longer than {@code timeoutNanos} of simulated time. */
    void runUntilIdle(long timeoutNanos) {
        long deadlineNanos = nanos + timeoutNanos;
        try {
            while (!actors.isEmpty()) {
                Event event = events.remove();
                nanos = event.nanos();
                event.action().run();
                if (actorFailure != null) {
                    throw new AssertionError("an actor failed", actorFailure);
                }
                if (nanos > deadlineNanos) {
                    throw new AssertionError(actors.size() + " actors made no progress");
                }
            }
        } finally {
            List.copyOf(actors).forEach(Thread::interrupt);
        }
    }

    /** Suspends the calling actor until {@code future} is complete, and returns it. */
    <T> CompletableFuture<T> suspendUntil(CompletableFuture<T> future) {
        waitListener.run();
        Semaphore ownPermit = actorPermit;
        future.whenComplete((_, _) -> schedule(0, () -> resume(ownPermit)));
        loopPermit.release();
        acquirePermit(ownPermit);
        return future;
    }

    @Override
    public long getNanos() {
        return nanos;
    }

    @Override
    public void sleep(long delayNanos, Cancellation cancellation) {
        CompletableFuture<Empty> timer = new CompletableFuture<>();
        schedule(delayNanos, () -> timer.complete(Empty.INSTANCE));
        suspendUntil(timer);
        cancellation.throwIfCancelled();
    }

    @Override
    public void awaitCompletion(CompletableFuture<?> future, Cancellation cancellation) {
        cancellation.await(suspendUntil(future));
    }

    @Override
    public long generateRandom() {
        return random.nextLong();
    }

    @Override
    public void runInBackground(Runnable task) {
        Semaphore ownPermit = new Semaphore(0);
        actors.add(Thread.startVirtualThread(() -> {
            try {
                acquirePermit(ownPermit);
                task.run();
                actors.remove(Thread.currentThread());
            } catch (RuntimeException | Error e) {
                actorFailure = e;
            } finally {
                loopPermit.release();
            }
        }));
        schedule(0, () -> resume(ownPermit));
    }

    private void resume(Semaphore turn) {
        actorPermit = turn;
        turn.release();
        loopPermit.acquireUninterruptibly();
    }

    private static void acquirePermit(Semaphore turn) {
        try {
            turn.acquire();
        } catch (InterruptedException e) {
            throw new AssertionError("the simulation has ended", e);
        }
    }
}
