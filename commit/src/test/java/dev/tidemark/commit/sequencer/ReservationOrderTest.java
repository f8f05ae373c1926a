package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.ReservationId;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.commit.sequencer.SequencerFixture.RequestDraft;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The order in which transactions get the reservations of a whole table, on a manual clock. */
class ReservationOrderTest {
    private static final long FAST_TIMEOUT_MICROS = 10_000;
    private static final long SLOW_TIMEOUT_MICROS = 1_200_000;

    private final SequencerFixture log = new SequencerFixture();
    private final RangeLimiter limiter = new RangeLimiter();
    private long lastOwnerId;

    @Test
    void slowWaiterKeepsItsPositionDuringItsCatchUp() {
        RequestDraft slow = enqueueWaiter(SLOW_TIMEOUT_MICROS);

        log.advanceClock(SLOW_TIMEOUT_MICROS / 3);

        assertThat(isGranted(draftStaleRequest(FAST_TIMEOUT_MICROS))).isFalse();
        assertThat(isGranted(slow)).isTrue();
    }

    @Test
    void waiterThatNeverReturnsLosesItsPosition() {
        enqueueWaiter(Long.MAX_VALUE);

        log.advanceClock(3_200_000);

        assertThat(isGranted(draftStaleRequest(FAST_TIMEOUT_MICROS))).isTrue();
    }

    @Test
    void waiterThatCommitsWithoutAReservationBlocksNoOther() {
        RequestDraft slow = enqueueWaiter(SLOW_TIMEOUT_MICROS);

        assertThat(slow.withReadTimestamp(log.getTimestamp()).submit().getNow(null))
                .isInstanceOf(SequencerResponse.Committed.class);

        assertThat(isGranted(draftStaleRequest(FAST_TIMEOUT_MICROS))).isTrue();
    }

    @Test
    void holderThatTimedOutQueuesBehindEarlierWaiters() {
        RequestDraft slow = draftStaleRequest(SLOW_TIMEOUT_MICROS);
        RequestDraft younger = draftStaleRequest(FAST_TIMEOUT_MICROS);
        slow.withReadTimestamp(log.getTimestamp());
        RequestDraft youngest = draftStaleRequest(FAST_TIMEOUT_MICROS);
        assertThat(isGranted(slow)).isTrue();
        log.advanceClock(SLOW_TIMEOUT_MICROS);
        assertThat(isGranted(youngest)).isTrue();
        assertThat(isGranted(younger)).isFalse();

        log.advanceClock(FAST_TIMEOUT_MICROS);

        assertThat(isGranted(slow)).isFalse();
        assertThat(isGranted(younger)).isTrue();
    }

    @Test
    void waiterKeepsItsPositionForOneTableWhileItWaitsForAnother() {
        ReadSpec otherTable = ReadSpec.of(SequencerFixture.TABLE.id() + 1, KeyCondition.ALL);
        CommitRequest bothReader = draftStaleRequest(FAST_TIMEOUT_MICROS)
                .withReads(List.of(SequencerFixture.selectAll(), otherTable))
                .buildRequest();
        CommitRequest firstReader = draftStaleRequest(SLOW_TIMEOUT_MICROS).buildRequest();
        CommitRequest otherReader =
                draftStaleRequest(SLOW_TIMEOUT_MICROS).withRead(otherTable).buildRequest();
        Reservation first = createReservation(firstReader, 0);
        Reservation other = createReservation(otherReader, 0);
        assertThat(limiter.tryAdmit(first, SLOW_TIMEOUT_MICROS, 0)).isZero();
        assertThat(tryAdmit(bothReader, 0)).isPositive();
        assertThat(limiter.tryAdmit(other, SLOW_TIMEOUT_MICROS, 0)).isZero();
        limiter.recordEnd(first, 0);

        for (long nowMicros = 0; nowMicros <= 400_000; nowMicros += 50_000) {
            assertThat(tryAdmit(bothReader, nowMicros)).isPositive();
            assertThat(tryAdmit(firstReader, nowMicros)).isPositive();
        }
        limiter.recordEnd(other, 400_000);

        assertThat(tryAdmit(bothReader, 400_000)).isZero();
    }

    /** Returns a request that was refused a reservation because of another one, which has ended since. */
    private RequestDraft enqueueWaiter(long timeoutMicros) {
        RequestDraft waiter = draftStaleRequest(timeoutMicros);
        assertThat(isGranted(draftStaleRequest(FAST_TIMEOUT_MICROS))).isTrue();
        assertThat(isGranted(waiter)).isFalse();
        log.advanceClock(FAST_TIMEOUT_MICROS);
        return waiter;
    }

    /** Returns the request of a new transaction that read the whole table before its last change. */
    private RequestDraft draftStaleRequest(long timeoutMicros) {
        RequestDraft request = log.draftInsert(100)
                .withoutChanges()
                .withRead(SequencerFixture.selectAll())
                .withArrivalTimestamp(log.getTimestamp())
                .withReservation(++lastOwnerId, timeoutMicros);
        log.draftInsert(1).submit();
        return request;
    }

    private static boolean isGranted(RequestDraft request) {
        return ((SequencerResponse.Mismatch) request.submit().getNow(null)).reserved();
    }

    private long tryAdmit(CommitRequest request, long nowMicros) {
        return limiter.tryAdmit(
                createReservation(request, nowMicros), request.reservation().timeoutMicros(), 0);
    }

    private static Reservation createReservation(CommitRequest request, long nowMicros) {
        return new Reservation(
                new ReservationId(
                        ReservationId.Kind.READS, request.reservation().ownerId()),
                request.arrivalTimestamp(),
                new ReadScope(new PendingCommit(request, new CompletableFuture<>(), 0, nowMicros)),
                nowMicros,
                request.reservation().timeoutMicros());
    }
}
