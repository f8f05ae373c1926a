package dev.tidemark.commit.sequencer;

import static dev.tidemark.commit.sequencer.SequencerFixture.TABLE;
import static dev.tidemark.commit.sequencer.SequencerFixture.selectKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.protocol.ReservationId;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerRequest.LeaseRows;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.commit.protocol.SequencerResponse.Committed;
import dev.tidemark.commit.protocol.SequencerResponse.Done;
import dev.tidemark.commit.protocol.SequencerResponse.Mismatch;
import dev.tidemark.commit.sequencer.SequencerFixture.RequestDraft;
import dev.tidemark.core.KeyCodec;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowLeasesTest {
    private static final ReservationId LEASE_ID = new ReservationId(ReservationId.Kind.KEYS, 7);

    private final SequencerFixture log = new SequencerFixture();

    @Test
    void leaseDelaysOnlyOtherWritersOfItsRowsUntilItEnds() {
        leaseRows(7, 1, 3);

        assertDelayed(log.draftInsert(1));
        assertDelayed(log.draftInsert(3));
        assertDelayed(log.draftInsert(0).withStage(log.openStage(), 0));
        assertCommitted(log.draftInsert(2));
        assertCommitted(log.draftInsert(3).withReservation(7));

        CompletableFuture<SequencerResponse> timedOutWait = awaitLease();
        log.advanceClock(ReservationTable.MAX_AWAIT_MICROS);
        assertThat(((Done) timedOutWait.getNow(null)).value()).isOne();
        CompletableFuture<SequencerResponse> wait = awaitLease();
        leaseRows(7, 1, 3);
        assertThat(wait).isNotDone();

        log.submit(new LeaseRows(7, 0, Map.of()));
        assertThat(((Done) wait.getNow(null)).value()).isZero();
        assertThat(((Done) awaitLease().getNow(null)).value()).isZero();
        assertCommitted(log.draftInsert(1));
    }

    @Test
    void leaseTimesOutAfterItsLastRenewal() {
        leaseRows(7, 1);
        log.advanceClock(LeaseRows.TIMEOUT_MICROS - 1);
        leaseRows(7, 1);
        log.advanceClock(LeaseRows.TIMEOUT_MICROS - 1);
        assertDelayed(log.draftInsert(1));

        log.advanceClock(1);

        assertCommitted(log.draftInsert(1));
    }

    @Test
    void holderYieldsOnlyToOlderHolders() {
        leaseRows(7, 1);
        leaseRows(8, 2);

        assertDelayed(log.draftInsert(1).withReservation(8));
        assertCommitted(log.draftInsert(2).withReservation(7));
    }

    @Test
    void delayedWriterWithAConflictGetsNoReservation() {
        leaseRows(7, 1);
        RequestDraft writer = log.draftInsert(1).withRead(selectKey(2)).withReservation(8);
        assertCommitted(log.draftInsert(2));

        assertDelayed(writer);
    }

    @Test
    void holderDoesNotWaitForAnOlderStage() {
        RequestDraft older = log.draftInsert(0).withRead(selectKey(1)).withStage(log.openStage(), 0);
        assertCommitted(log.draftInsert(1));
        assertThat(older.submit().getNow(null)).isInstanceOf(Mismatch.class);
        leaseRows(7, 1);

        assertCommitted(log.draftInsert(0).withStage(log.openStage(), 0).withReservation(7));
    }

    private CompletableFuture<SequencerResponse> awaitLease() {
        return log.submit(new SequencerRequest.AwaitReservation(LEASE_ID, 0));
    }

    private void leaseRows(long ownerId, long... rowIds) {
        log.submit(new LeaseRows(
                ownerId,
                log.getTimestamp(),
                Map.of(
                        TABLE.id(),
                        LongStream.of(rowIds).mapToObj(KeyCodec::encode).toList())));
    }

    private static void assertCommitted(RequestDraft request) {
        assertThat(request.submit().getNow(null)).isInstanceOf(Committed.class);
    }

    private static void assertDelayed(RequestDraft request) {
        assertThat(request.submit().getNow(null)).isEqualTo(new SequencerResponse.Deferred(LEASE_ID));
    }
}
