package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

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
        PendingCommit bothReader = createCommit(
                draftStaleRequest(FAST_TIMEOUT_MICROS).withReads(List.of(SequencerFixture.selectAll(), otherTable)));
        PendingCommit firstReader = createCommit(draftStaleRequest(SLOW_TIMEOUT_MICROS));
        PendingCommit otherReader =
                createCommit(draftStaleRequest(SLOW_TIMEOUT_MICROS).withRead(otherTable));
        Reservations reservations = new Reservations();
        assertThat(reservations.tryGrant(firstReader, 0)).isZero();
        assertThat(reservations.tryGrant(bothReader, 0)).isPositive();
        assertThat(reservations.tryGrant(otherReader, 0)).isZero();
        reservations.releaseReservation(firstReader.request(), 0);

        for (long nowMicros = 0; nowMicros <= 400_000; nowMicros += 50_000) {
            assertThat(reservations.tryGrant(bothReader, nowMicros)).isPositive();
            assertThat(reservations.tryGrant(firstReader, nowMicros)).isPositive();
        }

        reservations.releaseReservation(otherReader.request(), 400_000);
        assertThat(reservations.tryGrant(bothReader, 400_000)).isZero();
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

    private static PendingCommit createCommit(RequestDraft request) {
        return new PendingCommit(request.buildRequest(), new CompletableFuture<>(), 0);
    }
}
