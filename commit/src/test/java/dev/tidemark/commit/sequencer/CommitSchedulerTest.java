package dev.tidemark.commit.sequencer;

import static dev.tidemark.commit.sequencer.SequencerFixture.selectAll;
import static dev.tidemark.commit.sequencer.SequencerFixture.selectKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.commit.sequencer.SequencerFixture.RequestDraft;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The bounds of waits, and the sharing of reservations, on a manual clock. */
class CommitSchedulerTest {
    private static final long TIMEOUT_MICROS = 400_000;
    private static final long STEP_MICROS = 100_000;

    private final SequencerFixture log = new SequencerFixture();
    private long lastOwnerId;

    @Test
    void overlappingReservationsDeferACommitForASecondAtMost() {
        assertThat(isGranted(draftReaderOfKey(1))).isTrue();
        CompletableFuture<SequencerResponse> deferred = log.draftInsert(1).submit();

        for (long waitMicros = 0; !deferred.isDone(); waitMicros += STEP_MICROS) {
            assertThat(waitMicros).isLessThan(1_000_000);
            draftReaderOfKey(1).submit();
            log.advanceClock(STEP_MICROS);
        }

        assertThat(deferred.join()).isInstanceOf(SequencerResponse.Committed.class);
        assertThat(isGranted(draftReaderOfKey(1))).isTrue();
    }

    @Test
    void requestThatNeedsAReservationGetsAResponseInTime() {
        List<RequestDraft> drafts = Stream.generate(
                        () -> log.draftInsert(1).withRead(selectKey(1)).withReservation(++lastOwnerId, TIMEOUT_MICROS))
                .limit(20)
                .toList();
        log.draftInsert(1).submit();
        List<CompletableFuture<SequencerResponse>> responses =
                drafts.stream().map(RequestDraft::submit).toList();

        for (long waitMicros = 0; waitMicros < 2_500_000; waitMicros += STEP_MICROS) {
            log.advanceClock(STEP_MICROS);
        }

        assertThat(responses).allMatch(CompletableFuture::isDone);
    }

    @Test
    void smallReadersOfATableShareOneReservationAndItsCost() {
        List<RequestDraft> readers =
                Stream.generate(this::draftReaderOfTable).limit(10).toList();
        log.draftInsert(1).submit();
        assertThat(readers).allMatch(CommitSchedulerTest::isGranted);
        CompletableFuture<SequencerResponse> deferred = log.draftInsert(2).submit();
        assertThat(isGranted(draftReaderOfTable()
                        .withReadTimestamp(readers.getLast().buildRequest().readTimestamp())
                        .withArrivalTimestamp(log.getTimestamp())))
                .as("a transaction that started after the first grant")
                .isFalse();

        log.advanceClock(STEP_MICROS);
        for (RequestDraft reader : readers) {
            assertThat(deferred).isNotDone();
            assertThat(reader.withReadTimestamp(log.getTimestamp()).submit().getNow(null))
                    .isInstanceOf(SequencerResponse.Committed.class);
        }

        assertThat(deferred).isDone();
        log.advanceClock(1_000_000);
        RequestDraft next = draftReaderOfTable();
        log.draftInsert(1).submit();
        assertThat(isGranted(next))
                .as("within the burst, because the ten have paid once")
                .isTrue();
    }

    @Test
    void readerSharesNoReservationWithAHolderThatChangesItsRows() {
        RequestDraft writer =
                log.draftInsert(5).withCarriedRead(selectAll()).withReservation(++lastOwnerId, TIMEOUT_MICROS);
        RequestDraft reader = draftReaderOfTable();
        log.draftInsert(1).submit();

        assertThat(isGranted(writer)).isTrue();
        assertThat(isGranted(reader)).isFalse();
    }

    /** Returns a request without changes that reads {@code id}, and a key of its own that has changed since. */
    private RequestDraft draftReaderOfKey(long id) {
        long ownId = 1_000 + ++lastOwnerId;
        RequestDraft reader = log.draftInsert(0)
                .withoutChanges()
                .withReads(List.of(selectKey(id), selectKey(ownId)))
                .withReservation(lastOwnerId, TIMEOUT_MICROS);
        log.draftInsert(ownId).submit();
        return reader;
    }

    private RequestDraft draftReaderOfTable() {
        return log.draftInsert(0)
                .withoutChanges()
                .withCarriedRead(selectAll())
                .withReservation(++lastOwnerId, TIMEOUT_MICROS);
    }

    private static boolean isGranted(RequestDraft request) {
        return ((SequencerResponse.Mismatch) request.submit().getNow(null)).reserved();
    }
}
