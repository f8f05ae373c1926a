package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.protocol.CommitRequest.ReservationRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the reservations that one round asks for. One that times out delays other commits for no gain, and uses up the
 * share of its tables, so the timeout follows the duration of the last catch-up. Not thread-safe.
 */
final class ReservationPolicy {
    private static final long MIN_TIMEOUT_MICROS = 20_000;
    private static final int MAX_GRANTED_COUNT = 24;

    /** A reservation must last through a catch-up and two network calls, all of which vary. */
    private static final int CATCH_UP_FACTOR = 3;

    /** After this many attempts without a reservation, a slow catch-up is taken to be permanent. */
    private static final int MAX_SKIPPED_COUNT = 8;

    private final long ownerId;
    private int grantedCount;
    private int skippedCount;

    ReservationPolicy(long ownerId) {
        this.ownerId = ownerId;
    }

    /** Returns the terms for an attempt whose catch-up took {@code catchUpNanos}. */
    ReservationRequest createRequest(long catchUpNanos) {
        long neededMicros = CATCH_UP_FACTOR * TimeUnit.NANOSECONDS.toMicros(catchUpNanos);
        boolean isOverdue = skippedCount >= MAX_SKIPPED_COUNT;
        if (neededMicros > ReservationRequest.MAX_TIMEOUT_MICROS && !isOverdue) {
            return new ReservationRequest(ownerId, 0, false);
        }
        return new ReservationRequest(ownerId, (MIN_TIMEOUT_MICROS << grantedCount) + neededMicros, isOverdue);
    }

    void recordMismatch(SequencerResponse.Mismatch mismatch) {
        if (mismatch.reserved()) {
            grantedCount++;
            skippedCount = 0;
        } else if (mismatch.retryDelayMicros() == 0) {
            skippedCount++;
        }
    }

    /** Returns whether the round has had so many reservations that it must fail. */
    boolean isExhausted() {
        return grantedCount > MAX_GRANTED_COUNT;
    }
}
