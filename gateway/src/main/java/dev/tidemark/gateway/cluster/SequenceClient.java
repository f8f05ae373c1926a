package dev.tidemark.gateway.cluster;

import dev.tidemark.commit.protocol.SequenceProtocol;
import dev.tidemark.core.Cancellation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Gets sequence values from the log leader. Callers that arrive during a call share the next one, so each call is sent after its
 * callers began. Any thread may use it. It takes no lock, for the reason that {@link SequenceCache} gives.
 */
public final class SequenceClient {
    public static final int MAX_BLOCK_SIZE = 65_536;

    /** Keeps the sum of the counts in one call within an {@code int}. */
    private static final int MAX_WAITERS_PER_CALL = 8_192;

    private static final long CALL_TIMEOUT_MILLIS = 2_000;

    private final LeaderCaller leader;
    private final Platform platform;
    private final SequenceCache cache;
    private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isCallInFlight = new AtomicBoolean();

    private record Waiter(int sequenceId, int count, CompletableFuture<Long> firstValue) {}

    public SequenceClient(LeaderCaller leader, Platform platform) {
        this.leader = leader;
        this.platform = platform;
        cache = new SequenceCache(this::allocateBlock, platform);
    }

    /** Returns the blocks that the sessions of this gateway share for sequences with {@code CACHE n}. */
    public SequenceCache getCache() {
        return cache;
    }

    /** Returns the first of {@code count} consecutive values, which are above all that any gateway had received before the call. */
    public long allocateBlock(int sequenceId, int count, Cancellation cancellation) {
        return new RetryPolicy(platform, cancellation).repeatUntilAnswered(() -> {
            Waiter waiter = new Waiter(sequenceId, count, new CompletableFuture<>());
            waiters.add(waiter);
            callIfIdle();
            platform.awaitCompletion(waiter.firstValue(), cancellation);
            return waiter.firstValue();
        });
    }

    /** Returns how many values of the sequence are used or skipped, and uses none. A leader of release 0.5.0 may answer 0 instead. */
    public long fetchUsedCount(int sequenceId, Cancellation cancellation) {
        return Math.max(allocateBlock(sequenceId, 0, cancellation) - 1, 0);
    }

    private void callIfIdle() {
        while (!waiters.isEmpty() && isCallInFlight.compareAndSet(false, true)) {
            List<Waiter> callers = new ArrayList<>();
            while (callers.size() < MAX_WAITERS_PER_CALL && waiters.poll() instanceof Waiter waiter) {
                callers.add(waiter);
            }
            if (!callers.isEmpty()) {
                callLeader(callers);
                return;
            }
            isCallInFlight.set(false);
        }
    }

    private void callLeader(List<Waiter> callers) {
        Map<Integer, Integer> counts = new TreeMap<>();
        callers.forEach(caller -> counts.merge(caller.sequenceId(), caller.count(), Math::addExact));
        leader.readState(SequenceProtocol.ALLOCATE_VALUES, new SequenceProtocol.Request(counts), CALL_TIMEOUT_MILLIS)
                .whenComplete((response, failure) -> {
                    isCallInFlight.set(false);
                    callIfIdle();
                    if (failure == null) {
                        distributeValues(callers, response);
                    } else {
                        callers.forEach(caller -> caller.firstValue().completeExceptionally(failure));
                    }
                });
    }

    private static void distributeValues(List<Waiter> callers, SequenceProtocol.Response response) {
        Map<Integer, Long> nextValues = new HashMap<>(response.firstValuesBySequenceId());
        for (Waiter caller : callers) {
            long firstValue = Objects.requireNonNull(nextValues.get(caller.sequenceId()));
            nextValues.put(caller.sequenceId(), firstValue + caller.count());
            caller.firstValue().complete(firstValue);
        }
    }
}
