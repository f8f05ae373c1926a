package dev.tidemark.commit.sequencer;

import com.google.common.collect.Maps;
import dev.tidemark.commit.protocol.SequenceProtocol;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.log.LeaderClient;
import dev.tidemark.transport.Empty;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Hands out sequence values in ascending order on the log leader, during one term. Any thread may call it, and it does not block.
 *
 * <p>It uses only values whose reservation has committed in its term, so the next leader starts above all of them. A deposed
 * leader may still have such values: its callers must confirm the term, as for a read. See journal/ordered-identity-values.md.
 */
public final class SequenceAllocator {
    /** A leader change skips the unused part of at most two reservations. */
    private static final int MIN_RESERVATION_SIZE = 32;

    private static final int MAX_RESERVATION_SIZE = 65_536;

    /** A larger reservation is at most the number of earlier values divided by {@link #GROWTH_DIVISOR}, which bounds the relative gap. */
    private static final int MAX_INITIAL_RESERVATION_SIZE = 256;

    private static final int GROWTH_DIVISOR = 8;

    /** A reservation that is used within this time is followed by one of twice the size. */
    private static final long BUSY_RESERVATION_MICROS = 250_000;

    /** Beyond this, the least recently used counter, which has normally been dropped, skips its reserved values. */
    private static final int MAX_COUNTER_COUNT = 65_536;

    private final Function<SequencerRequest, CompletableFuture<SequencerResponse>> sequencer;
    private final SequencerClock clock;
    private final LinkedHashMap<Integer, Counter> counters = new LinkedHashMap<>(16, 0.75f, true);
    private boolean isClosed;

    /** The reserved values of one sequence: from {@code nextValue} up to {@code endValue}, exclusive. */
    private static final class Counter {
        long nextValue;
        long endValue;
        int reservationSize;
        long reservationMicros;

        @Nullable
        CompletableFuture<Empty> pendingReservation;
    }

    public SequenceAllocator(
            Function<SequencerRequest, CompletableFuture<SequencerResponse>> sequencer, SequencerClock clock) {
        this.sequencer = sequencer;
        this.clock = clock;
    }

    /** The result fails if the term has ended, or a reservation is not known to be committed. */
    public CompletableFuture<SequenceProtocol.Response> allocateValues(SequenceProtocol.Request request) {
        Map<Integer, CompletableFuture<Long>> firstValues = new TreeMap<>();
        request.countsBySequenceId()
                .forEach((sequenceId, count) -> firstValues.put(sequenceId, allocateRange(sequenceId, count)));
        return CompletableFuture.allOf(firstValues.values().toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        _ -> new SequenceProtocol.Response(Maps.transformValues(firstValues, CompletableFuture::join)));
    }

    /** Ends the term. A reservation that is still pending could commit in a later one. */
    public synchronized void close() {
        isClosed = true;
    }

    private synchronized CompletableFuture<Long> allocateRange(int sequenceId, int count) {
        if (isClosed) {
            return CompletableFuture.failedFuture(LeaderClient.createNotLeaderError());
        }
        Counter counter = counters.computeIfAbsent(sequenceId, _ -> new Counter());
        if (counters.size() > MAX_COUNTER_COUNT) {
            counters.pollFirstEntry();
        }
        // A count of 0 asks for the next value, which only a reservation tells.
        if (counter.endValue - counter.nextValue < Math.max(count, 1)) {
            return reserveValues(sequenceId, counter, count).thenCompose(_ -> allocateRange(sequenceId, count));
        }
        long firstValue = counter.nextValue;
        counter.nextValue += count;
        if (counter.endValue - counter.nextValue < counter.reservationSize / 2) {
            reserveValues(sequenceId, counter, 0);
        }
        return CompletableFuture.completedFuture(firstValue);
    }

    /** Returns the pending reservation, or starts one of more than {@code requiredCount} values. */
    private CompletableFuture<Empty> reserveValues(int sequenceId, Counter counter, int requiredCount) {
        if (counter.pendingReservation instanceof CompletableFuture<Empty> pending) {
            return pending;
        }
        long nowMicros = clock.getMonotonicMicros();
        boolean isBusy = nowMicros - counter.reservationMicros < BUSY_RESERVATION_MICROS;
        counter.reservationMicros = nowMicros;
        counter.reservationSize = Math.clamp(
                isBusy ? 2L * counter.reservationSize : counter.reservationSize / 2,
                MIN_RESERVATION_SIZE,
                Math.clamp(counter.nextValue / GROWTH_DIVISOR, MAX_INITIAL_RESERVATION_SIZE, MAX_RESERVATION_SIZE));
        int count = Math.addExact(requiredCount, counter.reservationSize);
        CompletableFuture<Empty> reservation = new CompletableFuture<>();
        counter.pendingReservation = reservation;
        sequencer
                .apply(new SequencerRequest.AllocateSequence(sequenceId, count))
                .whenComplete((response, _) -> {
                    if (finishReservation(counter, response, count)) {
                        reservation.complete(Empty.INSTANCE);
                    } else {
                        reservation.completeExceptionally(LeaderClient.createNotLeaderError());
                    }
                });
        return reservation;
    }

    private synchronized boolean finishReservation(Counter counter, @Nullable SequencerResponse response, int count) {
        counter.pendingReservation = null;
        if (!(response instanceof SequencerResponse.Done done)) {
            return false;
        }
        if (done.value() != counter.endValue) {
            counter.nextValue = done.value();
        }
        counter.endValue = done.value() + count;
        return true;
    }
}
