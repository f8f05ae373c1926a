package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.protocol.CommitRequest.ReservationRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the reservations that one round asks for. One that times out delays other commits for no gain, and uses up the
 * share of its tables, so the timeout follows the duration of the last catch-up. Not thread-safe.
 */
final class ReservationPolicy {
    private static final long MIN_TIMEOUT_MICROS = 20_000;
    private static final int MAX_GRANTED_COUNT = 24;

    /** A reservation must last through a catch-up, and the time of one call to the sequencer. Both vary. */
    private static final int CATCH_UP_FACTOR = 3;

    private static final int CALL_FACTOR = 2;

    /** After this many attempts without a reservation, a slow catch-up is taken to be permanent. */
    private static final int MAX_SKIPPED_COUNT = 8;

    /** A large transaction fails after this many consecutive catch-ups that outlast the longest reservation and do not get shorter, if one of them had one. */
    private static final int MAX_SLOW_COUNT = 12;

    /** A catch-up below this share of the first counted one's duration restarts that count. */
    private static final double CONVERGING_RATIO = 0.9;

    /** After this many requests with an outdated catalog, the round asks to defer other DDL. */
    private static final int MAX_UNRESERVED_CATALOG_MISMATCH_COUNT = 2;

    /** A round that has taken this long does so at once, because it would probably lose two more races with DDL. */
    private static final long MIN_SLOW_ROUND_MICROS = 250_000;

    /** Until it has measured that, a round assumes that planning again takes as long as the round has, up to this time. */
    private static final long MAX_ASSUMED_PLANNING_MICROS = 1_000_000;

    private final long ownerId;

    /** The shortest call to the sequencer so far, because a deferred one says nothing about the log's latency; or 0. */
    private long callMicros;

    private int grantedCount;
    private int skippedCount;
    private int slowCount;
    private long firstSlowMicros;
    private int catalogMismatchCount;

    /** The longest time from the start of a request's construction to a response that its catalog was outdated. */
    private long maxOutdatedMicros;

    private boolean hasOutlastedReservation;
    private boolean isReserved;

    ReservationPolicy(long ownerId) {
        this.ownerId = ownerId;
    }

    /** Returns whether the longest reservation safely outlasts a large transaction's catch-up of {@code catchUpNanos}. */
    static boolean fitsReservation(long catchUpNanos) {
        return CATCH_UP_FACTOR * TimeUnit.NANOSECONDS.toMicros(catchUpNanos) <= ReservationRequest.MAX_TIMEOUT_MICROS;
    }

    /** Returns terms that reserve nothing. The sequencer still examines as much of the tail as for any other terms. */
    ReservationRequest createEmptyRequest() {
        return new ReservationRequest(ownerId, 0, false, 0);
    }

    /** Returns the terms for an attempt whose catch-up took {@code catchUpNanos}, of a transaction that is small or not. */
    ReservationRequest createRequest(long catchUpNanos, boolean isSmall) {
        long catchUpMicros = TimeUnit.NANOSECONDS.toMicros(catchUpNanos);
        boolean isSlow = !isSmall && catchUpMicros > ReservationRequest.MAX_TIMEOUT_MICROS;
        if (slowCount == 0 || catchUpMicros < CONVERGING_RATIO * firstSlowMicros) {
            slowCount = 0;
            firstSlowMicros = catchUpMicros;
        }
        slowCount = isSlow ? slowCount + 1 : 0;
        hasOutlastedReservation = isSlow && (hasOutlastedReservation || isReserved);
        isReserved = false;
        long neededMicros = CATCH_UP_FACTOR * catchUpMicros;
        boolean hasReachedSkipLimit = skippedCount >= MAX_SKIPPED_COUNT;
        // The catch-ups of a large transaction get shorter by themselves, and those of a small one do not.
        if ((isSmall ? catchUpMicros > ReservationRequest.MAX_TIMEOUT_MICROS : !fitsReservation(catchUpNanos))
                && !hasReachedSkipLimit) {
            return createEmptyRequest();
        }
        return new ReservationRequest(
                ownerId,
                (MIN_TIMEOUT_MICROS << grantedCount) + neededMicros + CALL_FACTOR * callMicros,
                hasReachedSkipLimit,
                0);
    }

    /** Returns {@code terms}, with a reservation of the catalog if DDL is likely to keep preceding the requests of a round that has taken {@code roundNanos}. */
    @Nullable
    ReservationRequest addCatalogTimeout(@Nullable ReservationRequest terms, long roundNanos) {
        int doublingCount = catalogMismatchCount - MAX_UNRESERVED_CATALOG_MISMATCH_COUNT;
        long roundMicros = TimeUnit.NANOSECONDS.toMicros(roundNanos);
        if (doublingCount < 0 && roundMicros < MIN_SLOW_ROUND_MICROS) {
            return terms;
        }
        long outdatedMicros =
                Math.max(maxOutdatedMicros, doublingCount < 0 ? Math.min(roundMicros, MAX_ASSUMED_PLANNING_MICROS) : 0);
        long timeoutMicros = (MIN_TIMEOUT_MICROS << Math.clamp(doublingCount, 0, MAX_GRANTED_COUNT))
                + CATCH_UP_FACTOR * outdatedMicros;
        return terms == null
                ? new ReservationRequest(ownerId, 0, false, timeoutMicros)
                : new ReservationRequest(ownerId, terms.timeoutMicros(), terms.evenIfFarBehind(), timeoutMicros);
    }

    /** Notes a request with an outdated catalog. Building it for that catalog and sending it took {@code requestNanos}. */
    void recordCatalogMismatch(long requestNanos) {
        catalogMismatchCount++;
        maxOutdatedMicros = Math.max(maxOutdatedMicros, TimeUnit.NANOSECONDS.toMicros(requestNanos));
    }

    /** Notes the {@code mismatch} that a call returned after {@code callNanos}. */
    void recordMismatch(SequencerResponse.Mismatch mismatch, long callNanos) {
        long micros = TimeUnit.NANOSECONDS.toMicros(callNanos);
        callMicros = callMicros == 0 ? micros : Math.min(callMicros, micros);
        isReserved = mismatch.reserved();
        if (isReserved) {
            grantedCount++;
            skippedCount = 0;
        } else if (mismatch.retryDelayMicros() == 0) {
            skippedCount++;
        }
    }

    /** Returns whether the round has had half of the slow catch-ups after which it {@linkplain #isExhausted must fail}. */
    boolean isHalfExhausted() {
        return slowCount >= MAX_SLOW_COUNT / 2;
    }

    /** Returns whether the round has had so many reservations or slow catch-ups that it must fail. */
    boolean isExhausted() {
        return grantedCount > MAX_GRANTED_COUNT || (hasOutlastedReservation && slowCount >= MAX_SLOW_COUNT);
    }
}
