package dev.tidemark.commit.sequencer;

import static dev.tidemark.commit.sequencer.SequencerFixture.selectAll;
import static dev.tidemark.commit.sequencer.SequencerFixture.selectKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.disk.ChangeSize;
import dev.tidemark.commit.format.ChunkData;
import dev.tidemark.commit.format.ChunkReference;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowReference;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.commit.protocol.SequencerResponse.Committed;
import dev.tidemark.commit.protocol.SequencerResponse.Mismatch;
import dev.tidemark.commit.protocol.SequencerResponse.Refused;
import dev.tidemark.commit.sequencer.SequencerFixture.RequestDraft;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.source.ReadSpec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SequencerTest {
    private static final TransactionId REQUEST_ID = new TransactionId.Request("request");

    private final SequencerFixture log = new SequencerFixture();

    @Test
    void timestampsIncreaseUnderFrozenClock() {
        List<Long> timestamps = LongStream.range(0, 5)
                .mapToObj(id -> ((Committed) log.draftInsert(id).submit().join())
                        .timestamps()
                        .getFirst())
                .toList();
        assertThat(timestamps).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void onlyUpdatesInTheReadSetConflict() {
        RequestDraft readsAbsentKey = log.draftInsert(10).withRead(selectKey(1));
        RequestDraft readsOtherKey = log.draftInsert(11).withRead(selectKey(2));
        RequestDraft readsEmptyTable = log.draftInsert(12).withRead(selectAll());
        log.draftInsert(1).submit();
        assertResponse(readsAbsentKey, Mismatch.class);
        assertResponse(readsOtherKey, Committed.class);
        assertResponse(readsEmptyTable, Mismatch.class);
    }

    @Test
    void commitWithoutAConflictOvertakesQueuedFoldsWhichThenSeeIt() {
        log.exhaustFoldSlice();
        CompletableFuture<SequencerResponse> overtaken =
                log.draftInsert(10).withRead(selectKey(1)).submit();
        CompletableFuture<SequencerResponse> unaffected =
                log.draftInsert(11).withRead(selectKey(2)).submit();
        CompletableFuture<SequencerResponse> stopped =
                log.draftInsert(12).withRead(selectKey(2)).withId(REQUEST_ID).submit();

        assertResponse(log.draftInsert(1), Committed.class);
        log.submit(new SequencerRequest.Barrier(List.of(REQUEST_ID)));
        assertThat(List.of(overtaken, unaffected, stopped)).noneMatch(CompletableFuture::isDone);

        log.advanceClock(0);
        assertThat(overtaken.getNow(null)).isInstanceOf(Mismatch.class);
        assertThat(unaffected.getNow(null)).isInstanceOf(Committed.class);
        assertThat(stopped.getNow(null)).isInstanceOf(Mismatch.class);
    }

    @Test
    void holderOfAReservationSkipsTheFoldQueueWhoseRequestsAreAbandonedWithTheSequencer() {
        reserve(selectKey(1), 7);
        log.exhaustFoldSlice();
        CompletableFuture<SequencerResponse> queued =
                log.draftInsert(10).withRead(selectKey(2)).submit();

        assertResponse(log.draftInsert(3).withRead(selectKey(1)).withReservation(7), Committed.class);
        assertThat(log.abandonRequests()).containsExactly(queued);
    }

    @Test
    void requestFromBeforeNewLeaderIsMismatch() {
        RequestDraft stale = log.draftInsert(1).withRead(selectKey(1));
        log.draftInsert(1).submit();
        log.changeLeader();
        assertResponse(stale, Mismatch.class);
        assertResponse(log.draftInsert(2).withRead(selectKey(2)), Committed.class);
    }

    @Test
    void requestOfOlderCatalogIsNotAppended() {
        assertResponse(log.draftInsert(1).withCatalogVersion(0), SequencerResponse.CatalogMismatch.class);
        assertThat(log.listRecords()).isEmpty();
    }

    @Test
    void catalogReservationDefersOnlyDdlUntilItsHolderReturns() {
        assertResponse(
                log.draftInsert(1).withCatalogVersion(0).withCatalogTimeout(7, 20_000),
                SequencerResponse.CatalogMismatch.class);
        CompletableFuture<SequencerResponse> ddl =
                log.draftInsert(0).withCatalogChange().submit();
        assertResponse(log.draftInsert(2), Committed.class);
        assertThat(ddl).isNotDone();

        assertResponse(log.draftInsert(1).withCatalogTimeout(7, 40_000), Committed.class);

        assertThat(ddl.getNow(null)).isInstanceOf(Committed.class);
    }

    @Test
    void catalogReservationTimesOut() {
        log.draftInsert(1).withCatalogVersion(0).withCatalogTimeout(7, 500_000).submit();
        CompletableFuture<SequencerResponse> ddl =
                log.draftInsert(0).withCatalogChange().submit();
        log.advanceClock(499_999);
        assertThat(ddl).isNotDone();

        log.advanceClock(1);

        assertThat(ddl.getNow(null)).isInstanceOf(Committed.class);
    }

    @Test
    void longCatalogReservationDefersDdlOnItsGatewayUntilItTimesOut() {
        log.draftInsert(1)
                .withCatalogVersion(0)
                .withCatalogTimeout(7, Long.MAX_VALUE)
                .submit();
        log.advanceClock(4_999_999);
        assertResponse(log.draftInsert(0).withCatalogChange(), SequencerResponse.Deferred.class);
        assertResponse(log.draftInsert(2), Committed.class);

        log.advanceClock(1);

        assertResponse(log.draftInsert(0).withCatalogChange(), Committed.class);
    }

    @Test
    void ddlThatHasWaitedYieldsOnlyToOlderHoldersOfTheCatalog() {
        log.draftInsert(1)
                .withCatalogVersion(0)
                .withArrivalTimestamp(20)
                .withCatalogTimeout(7, Long.MAX_VALUE)
                .submit();
        RequestDraft ddl = log.draftInsert(0).withCatalogChange().withCatalogTimeout(8, 20_000);

        assertResponse(ddl.withArrivalTimestamp(30), SequencerResponse.Deferred.class);
        assertResponse(ddl.withArrivalTimestamp(10), Committed.class);
    }

    @Test
    void catalogReservationOutlastsMismatch() {
        RequestDraft stale = log.draftInsert(1).withRead(selectKey(2)).withCatalogTimeout(7, 20_000);
        assertResponse(log.draftInsert(2), Committed.class);
        log.draftInsert(1).withCatalogVersion(0).withCatalogTimeout(7, 20_000).submit();

        assertResponse(stale, Mismatch.class);

        assertThat(log.draftInsert(0).withCatalogChange().submit()).isNotDone();
    }

    @Test
    void reservationOfRowsOutlastsCatalogMismatch() {
        reserve(selectKey(1), 7);
        assertResponse(
                log.draftInsert(3).withCatalogVersion(0).withReservation(7), SequencerResponse.CatalogMismatch.class);

        assertThat(log.draftInsert(1).submit()).isNotDone();
    }

    @Test
    void duplicateDeliveryCommitsOnce() {
        RequestDraft request = log.draftInsert(1);
        assertResponse(request, Committed.class);
        assertResponse(request, Mismatch.class);
    }

    @Test
    void requestThatReadsInsideAPipelineCannotReuseItsIds() {
        List<Long> timestamps = ((Committed) log.draftInsert(1)
                        .withId(REQUEST_ID)
                        .withFollowers(2)
                        .submit()
                        .join())
                .timestamps();

        for (TransactionId id : List.of(REQUEST_ID, REQUEST_ID.findFollower(1), REQUEST_ID.findFollower(2))) {
            assertResponse(log.draftInsert(2).withId(id).withReadTimestamp(timestamps.get(1)), Mismatch.class);
        }
        assertThat(log.listRecords()).as("the insertion and one outcome row").hasSize(2);
    }

    @Test
    void barrierAndFenceStopDelayedRequests() {
        RequestDraft delayed = log.draftInsert(1).withId(REQUEST_ID);
        log.submit(new SequencerRequest.Barrier(List.of(REQUEST_ID)));
        assertResponse(delayed, Mismatch.class);
        assertThat(log.listRecords()).isEmpty();

        RequestDraft retried = log.draftInsert(1).withId(REQUEST_ID);
        log.submit(new SequencerRequest.Fence(REQUEST_ID, log.getTimestamp()));
        assertResponse(retried, Mismatch.class);
    }

    @Test
    void barrierStopsAnUnprobedRequestWhoseIdIsAheadOfTheCluster() {
        TransactionId id = new TransactionId.Request("timed:" + (log.getTimestamp() / 1_000 + 300) + ":a");
        RequestDraft delayed = log.draftInsert(1).withId(id).withoutProbe();
        log.submit(new SequencerRequest.Barrier(List.of(id)));
        assertResponse(delayed, Mismatch.class);
        assertResponse(log.draftInsert(1).withId(id), Committed.class);
    }

    @Test
    void fenceDoesNotOverwriteConcurrentCommit() {
        long readTimestamp = log.getTimestamp();
        log.draftInsert(1).withId(REQUEST_ID).submit();
        assertThat(log.submit(new SequencerRequest.Fence(REQUEST_ID, readTimestamp))
                        .join())
                .isInstanceOf(Mismatch.class);
    }

    @Test
    void fencedSessionCannotCommitUnderAnyLeader() {
        log.submit(new SequencerRequest.Propose(new ControlRecord.SessionFenced("session")));
        log.changeLeader();
        assertResponse(log.draftInsert(1), Refused.class);
    }

    @Test
    void timedIdIsCheckedAgainstTheHorizonAtCommit() {
        long millis = log.getTimestamp() / 1_000 + 1;
        TransactionId id = new TransactionId.Request("timed:" + millis + ":a/2");
        RequestDraft delayed = log.draftInsert(1).withId(id);
        log.submit(new SequencerRequest.Propose(new ControlRecord.RetentionAdvanced(0, 0, millis * 1_000 + 1, 0)));
        assertRefusal(delayed.submit().join(), SqlState.REQUEST_TOO_OLD);
        assertRefusal(
                log.submit(new SequencerRequest.Fence(id, log.getTimestamp())).join(), SqlState.REQUEST_TOO_OLD);
        assertResponse(
                log.draftInsert(1).withId(new TransactionId.Request("timed:" + (millis + 1) + ":a")), Committed.class);
        assertResponse(log.draftInsert(2).withId(REQUEST_ID), Committed.class);
    }

    @Test
    void timedIdThatWouldOutliveItsOutcomeIsRefused() {
        long maxMillis = (log.getTimestamp() + OutcomeHorizon.MAX_ID_LEAD_MICROS) / 1_000;
        TransactionId id = new TransactionId.Request("timed:" + (maxMillis + 1_000) + ":a");
        assertRefusal(log.draftInsert(1).withId(id).submit().join(), SqlState.INVALID_PARAMETER_VALUE);
        assertRefusal(
                log.submit(new SequencerRequest.Fence(id, log.getTimestamp())).join(),
                SqlState.INVALID_PARAMETER_VALUE);
        assertResponse(
                log.draftInsert(1).withId(new TransactionId.Request("timed:" + maxMillis + ":a")), Committed.class);
    }

    private static void assertRefusal(SequencerResponse response, SqlState expected) {
        assertThat(response)
                .isInstanceOfSatisfying(
                        Refused.class,
                        refused -> assertThat(refused.error().state()).isEqualTo(expected));
    }

    @Test
    void repeatedChunkIsAppendedOnce() {
        long stageId = log.openStage();
        appendChunk(stageId, 0);
        log.changeLeader();
        appendChunk(stageId, 0);
        assertThat(log.listRecords()).hasSize(1);
    }

    @Test
    void referenceToDiscardedHistoryIsRefused() {
        long stageId = log.openStage();
        log.submit(new SequencerRequest.Propose(ControlRecord.RetentionAdvanced.ofHistory(stageId)));
        KeyBounds keys = new KeyBounds(Bytes.EMPTY, Bytes.EMPTY);
        LongFunction<SequencerResponse> appender = timestamp -> log.submit(new SequencerRequest.AppendChunk(
                        stageId,
                        0,
                        List.of(),
                        List.of(new ChunkReference(
                                0,
                                SequencerFixture.TABLE.id(),
                                new RowReference(timestamp, List.of(0), keys, keys, 0, Bytes.EMPTY, 1, 0, 0))),
                        false,
                        ChangeSize.ZERO))
                .getNow(null);

        assertThat(appender.apply(stageId - 1)).isInstanceOf(Refused.class);
        assertThat(log.listRecords()).isEmpty();
        assertThat(appender.apply(stageId)).isInstanceOf(SequencerResponse.Done.class);
        assertThat(log.listRecords()).hasSize(1);
    }

    @Test
    void stageWithMissingChunkOrDropRecordCannotCommit() {
        long stageId = log.openStage();
        appendChunk(stageId, 1);
        assertResponse(log.draftInsert(0).withStage(stageId, 2), Refused.class);
        appendChunk(stageId, 0);
        log.submit(new SequencerRequest.Propose(new ControlRecord.StageDropped(stageId)));
        assertResponse(log.draftInsert(0).withStage(stageId, 2), Refused.class);
    }

    @Test
    void stagedCommitInvalidatesEarlierReadsOfItsTable() {
        long stageId = log.openStage();
        RequestDraft earlier = log.draftInsert(1).withRead(selectKey(1));
        assertResponse(log.draftInsert(0).withStage(stageId, 0), Committed.class);
        assertResponse(earlier, Mismatch.class);
    }

    @Test
    void reservationDefersOnlyMatchingCommitsUntilItsHolderCommits() {
        reserve(selectKey(1), 7);
        CompletableFuture<SequencerResponse> matching = log.draftInsert(1).submit();
        assertResponse(log.draftInsert(2), Committed.class);
        assertThat(matching).isNotDone();
        assertResponse(log.draftInsert(3).withRead(selectKey(1)).withReservation(7), Committed.class);
        assertThat(matching.getNow(null)).isInstanceOf(Committed.class);
    }

    @Test
    void endOfAReservationResumesOnlyItsOwnWaiters() {
        reserve(selectKey(1), 1);
        SequencerFixture.RequestDraft secondHolder =
                log.draftInsert(8).withRead(selectKey(2)).withReservation(2);
        assertResponse(log.draftInsert(2), Committed.class);
        assertResponse(secondHolder, Mismatch.class);
        CompletableFuture<SequencerResponse> first = log.draftInsert(1).submit();
        CompletableFuture<SequencerResponse> second = log.draftInsert(2).submit();

        assertResponse(log.draftInsert(9).withRead(selectKey(1)).withReservation(1), Committed.class);

        assertThat(first).isDone();
        assertThat(second).isNotDone();
        assertThat(log.getDeferralCount()).isEqualTo(2);
    }

    @Test
    void waitersCatchUpTogetherOnceASuccessorHasCommittedNoChange() {
        List<CompletableFuture<SequencerResponse>> waiters = queueForReservation(2, 3, 4);
        CompletableFuture<SequencerResponse> deferred = log.draftInsert(1).submit();

        assertResponse(log.draftInsert(1).withRead(selectKey(1)).withReservation(1), Committed.class);
        assertThat(waiters).map(SequencerTest::hasReservation).containsExactly(true, false, false);

        assertResponse(log.draftInsert(1).withoutChanges().withReservation(2), Committed.class);
        assertThat(waiters).allMatch(SequencerTest::hasReservation);

        CompletableFuture<SequencerResponse> lateWaiter = log.draftInsert(1)
                .withRead(selectKey(1))
                .withReadTimestamp(0)
                .withReservation(5)
                .submit();
        assertResponse(log.draftInsert(1).withoutChanges().withReservation(4), Committed.class);
        assertThat(List.of(deferred, lateWaiter)).noneMatch(CompletableFuture::isDone);
        assertResponse(log.draftInsert(1).withoutChanges().withReservation(3), Committed.class);
        assertThat(deferred.getNow(null)).as("after two hand-overs").isInstanceOf(Committed.class);
    }

    @Test
    void waitersThatKeepTheirChangesReserveOneByOne() {
        List<CompletableFuture<SequencerResponse>> waiters = queueForReservation(2, 3, 4);
        CompletableFuture<SequencerResponse> deferred = log.draftInsert(1).submit();

        assertResponse(log.draftInsert(1).withRead(selectKey(1)).withReservation(1), Committed.class);
        assertResponse(log.draftInsert(1).withRead(selectKey(1)).withReservation(2), Committed.class);

        assertThat(deferred.getNow(null)).isInstanceOf(Committed.class);
        assertThat(waiters).map(SequencerTest::hasReservation).containsExactly(true, true, false);
    }

    /** Reserves the key 1 for the owner 1, and submits a stale request that reads and writes it for each of {@code ownerIds}. */
    private List<CompletableFuture<SequencerResponse>> queueForReservation(long... ownerIds) {
        List<RequestDraft> drafts = LongStream.of(ownerIds)
                .mapToObj(ownerId -> log.draftInsert(1).withRead(selectKey(1)).withReservation(ownerId))
                .toList();
        reserve(selectKey(1), 1);
        return drafts.stream().map(RequestDraft::submit).toList();
    }

    private static boolean hasReservation(CompletableFuture<SequencerResponse> response) {
        return response.getNow(null) instanceof Mismatch mismatch && mismatch.reserved();
    }

    @Test
    void requestFromBeforeStagedCommitGetsNoReservation() {
        long stageId = log.openStage();
        RequestDraft earlier = log.draftInsert(1).withRead(selectAll()).withReservation(7);
        assertResponse(log.draftInsert(0).withStage(stageId, 0), Committed.class);
        assertThat(((Mismatch) earlier.submit().getNow(null)).reserved()).isFalse();
    }

    @Test
    void youngerStageWaitsUntilTheOlderOneCommits() {
        long olderStageId = enqueueStage();
        long youngerStageId = log.openStage();
        assertResponse(log.draftInsert(0).withStage(youngerStageId, 0), SequencerResponse.Deferred.class);
        assertResponse(log.draftInsert(2), Committed.class);
        assertResponse(log.draftInsert(0).withRead(selectAll()).withStage(olderStageId, 0), Committed.class);
        assertResponse(log.draftInsert(0).withStage(youngerStageId, 0), Committed.class);
    }

    @Test
    void stageStaysQueuedWhileItGrows() {
        long olderStageId = enqueueStage();
        long youngerStageId = log.openStage();
        log.advanceClock(CommitScheduler.STAGE_IDLE_TIMEOUT_MICROS - 1);
        appendChunk(olderStageId, 0);
        log.advanceClock(CommitScheduler.STAGE_IDLE_TIMEOUT_MICROS - 1);
        assertResponse(log.draftInsert(0).withStage(youngerStageId, 0), SequencerResponse.Deferred.class);
        log.advanceClock(1);
        assertResponse(log.draftInsert(0).withStage(youngerStageId, 0), Committed.class);
    }

    @Test
    void claimLastsUntilItsStageIsDroppedOrIdle() {
        List<Long> stageIds = List.of(log.openStage(), log.openStage(), log.openStage(), log.openStage());
        claimRows(stageIds.get(0), 1);
        claimRows(stageIds.get(1), 1);
        assertThat(claimRows(stageIds.get(2), 2)).isEmpty();
        assertThat(claimRows(stageIds.get(3), 1)).isEqualTo(stageIds.subList(0, 2));

        log.submit(new SequencerRequest.Propose(new ControlRecord.StageDropped(stageIds.get(0))));
        log.advanceClock(CommitScheduler.STAGE_IDLE_TIMEOUT_MICROS - 1);
        appendChunk(stageIds.get(1), 0);
        log.advanceClock(CommitScheduler.STAGE_IDLE_TIMEOUT_MICROS - 1);
        assertThat(claimRows(stageIds.get(3), 1)).containsExactly(stageIds.get(1));
        log.advanceClock(1);
        assertThat(claimRows(stageIds.get(3), 1)).isEmpty();
    }

    @Test
    void committedClaimConcernsOnlyEarlierReaders() {
        long olderStageId = log.openStage();
        long youngerStageId = log.openStage();
        claimRows(youngerStageId, 1);
        assertResponse(log.draftInsert(0).withStage(youngerStageId, 0), Committed.class);
        assertThat(claimRows(olderStageId, 1)).containsExactly(youngerStageId);
        assertThat(log.submit(new SequencerRequest.ClaimRows(olderStageId, 1, log.getTimestamp(), Bytes.EMPTY))
                        .join())
                .isEqualTo(new SequencerResponse.OlderClaims(List.of()));
    }

    private List<Long> claimRows(long stageId, int tableId) {
        SequencerResponse response = log.submit(new SequencerRequest.ClaimRows(stageId, tableId, 0, Bytes.EMPTY))
                .join();
        return ((SequencerResponse.OlderClaims) response)
                .claims().stream().map(SequencerRequest.ClaimRows::stageId).toList();
    }

    @Test
    void droppedStageLeavesTheQueue() {
        log.submit(new SequencerRequest.Propose(new ControlRecord.StageDropped(enqueueStage())));
        long youngerStageId = log.openStage();
        assertResponse(log.draftInsert(0).withStage(youngerStageId, 0), Committed.class);
    }

    @Test
    void reservationOfDeadHolderTimesOut() {
        reserve(selectKey(1), 7);
        CompletableFuture<SequencerResponse> matching = log.draftInsert(1).submit();
        log.advanceClock(9_999);
        assertThat(matching).isNotDone();
        log.advanceClock(1);
        assertThat(matching.getNow(null)).isInstanceOf(Committed.class);
    }

    @Test
    void wholeTableReservationsTakeOneTwentiethOfTheTimeAfterTheirBurst() {
        long reservedMicros = 0;
        long elapsedMicros = 0;
        while (elapsedMicros < 20_000_000) {
            Mismatch mismatch = provokeMismatch(selectAll(), 7);
            assertThat(mismatch.reserved() || reservedMicros >= 200_000)
                    .as("reserved without a delay during the burst")
                    .isTrue();
            assertThat(mismatch.retryDelayMicros()).isLessThanOrEqualTo(100_000);
            long durationMicros = mismatch.reserved() ? 10_000 : mismatch.retryDelayMicros();
            log.draftInsert(2).submit();
            log.advanceClock(durationMicros);
            elapsedMicros += durationMicros;
            reservedMicros += mismatch.reserved() ? durationMicros : 0;
        }
        assertThat(reservedMicros - 200_000).isBetween(elapsedMicros / 20 - 10_000, elapsedMicros / 20 + 10_000);
    }

    @Test
    void oldestWaiterGetsTheNextWholeTableReservation() {
        Mismatch mismatch = provokeMismatch(selectAll(), 7);
        for (; mismatch.reserved(); mismatch = provokeMismatch(selectAll(), 7)) {
            log.draftInsert(2).submit();
            log.advanceClock(10_000);
            // The bucket then runs out so slowly that it recovers within one retry delay.
            log.advanceClock(140_000);
        }
        log.advanceClock(mismatch.retryDelayMicros());
        assertThat(provokeMismatch(selectAll(), 8).reserved())
                .as("a younger transaction")
                .isFalse();
    }

    /** Returns the id of a stage whose transaction has read the whole table and had a mismatch. */
    private long enqueueStage() {
        long stageId = log.openStage();
        RequestDraft request = log.draftInsert(0).withRead(selectAll()).withStage(stageId, 0);
        log.draftInsert(1).submit();
        assertResponse(request, Mismatch.class);
        return stageId;
    }

    private void reserve(ReadSpec spec, long ownerId) {
        assertThat(provokeMismatch(spec, ownerId).reserved()).isTrue();
    }

    private Mismatch provokeMismatch(ReadSpec spec, long ownerId) {
        RequestDraft request = log.draftInsert(100).withRead(spec).withReservation(ownerId);
        log.draftInsert(1).submit();
        return (Mismatch) request.submit().getNow(null);
    }

    private void appendChunk(long stageId, int sequence) {
        log.submit(new SequencerRequest.AppendChunk(
                stageId,
                sequence,
                List.of(new ChunkData(0, SequencerFixture.TABLE.id(), Bytes.EMPTY)),
                List.of(),
                false,
                ChangeSize.ZERO));
    }

    private static void assertResponse(RequestDraft request, Class<? extends SequencerResponse> expectedType) {
        assertThat(request.submit().getNow(null)).isInstanceOf(expectedType);
    }
}
