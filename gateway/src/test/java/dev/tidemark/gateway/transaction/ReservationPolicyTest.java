package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.protocol.SequencerResponse;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class ReservationPolicyTest {
    private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(600);
    private static final long FAST_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    @Test
    void largeTransactionWhoseCatchUpsFitNoReservationFailsAfterOne() {
        assertThat(countReservations(_ -> SLOW_NANOS, false)).isEqualTo(1);
    }

    @Test
    void largeTransactionWhoseCatchUpsGetShorterGetsAllReservations() {
        assertThat(countReservations(attempt -> (long) (10 * SLOW_NANOS * Math.pow(0.97, attempt)), false))
                .isEqualTo(25);
    }

    @Test
    void otherTransactionsGetAllReservations() {
        assertThat(countReservations(attempt -> attempt % 2 == 0 ? FAST_NANOS : SLOW_NANOS, false))
                .isEqualTo(25);
        assertThat(countReservations(_ -> SLOW_NANOS, true)).isEqualTo(25);
    }

    /** Returns the reservations of a round in which every attempt gets a mismatch. */
    private static int countReservations(IntToLongFunction catchUpNanosByAttempt, boolean isSmall) {
        ReservationPolicy policy = new ReservationPolicy(1);
        int reservationCount = 0;
        for (int attempt = 0; !policy.isExhausted(); attempt++) {
            boolean isReserved = policy.createRequest(catchUpNanosByAttempt.applyAsLong(attempt), isSmall)
                            .timeoutMicros()
                    > 0;
            policy.recordMismatch(new SequencerResponse.Mismatch(attempt, isReserved, 0), 1_000);
            reservationCount += isReserved ? 1 : 0;
        }
        return reservationCount;
    }
}
