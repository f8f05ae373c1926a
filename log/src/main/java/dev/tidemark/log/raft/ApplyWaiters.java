package dev.tidemark.log.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a read wait until the leader has applied every entry whose commit a follower may know of. Without it, a worker
 * could show an entry that a later read misses. Any thread may call any method.
 */
final class ApplyWaiters {
    private final List<Waiter> waiters = new ArrayList<>();
    private long appliedIndex;
    private int inFlightCount;

    private record Waiter(long index, CompletableFuture<Boolean> isApplied) {}

    synchronized int getInFlightCount() {
        return inFlightCount;
    }

    /** Returns the index of the last applied entry that this replica proposed. */
    synchronized long getAppliedIndex() {
        return appliedIndex;
    }

    synchronized void recordProposal() {
        inFlightCount++;
    }

    /** Records the end of a proposal, which was applied at {@code index} unless that is 0. */
    void recordOutcome(long index) {
        List<Waiter> released;
        synchronized (this) {
            inFlightCount--;
            appliedIndex = Math.max(appliedIndex, index);
            if (waiters.isEmpty()) {
                return;
            }
            released = waiters.stream()
                    .filter(waiter -> index == 0 || isApplied(waiter.index()))
                    .toList();
            waiters.removeIf(waiter -> index == 0 || isApplied(waiter.index()));
        }
        released.forEach(waiter -> waiter.isApplied().complete(index != 0));
    }

    /** Completes with true once {@code index} is applied, or with false if a proposal fails first. */
    synchronized CompletableFuture<Boolean> awaitIndex(long index) {
        if (isApplied(index)) {
            return CompletableFuture.completedFuture(true);
        }
        waiters.add(new Waiter(index, new CompletableFuture<>()));
        return waiters.getLast().isApplied();
    }

    /** With no proposal in flight, only membership entries can lie between the applied index and {@code index}. */
    private boolean isApplied(long index) {
        return appliedIndex >= index || inFlightCount == 0;
    }
}
