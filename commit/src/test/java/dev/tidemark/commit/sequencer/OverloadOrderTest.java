package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.disk.ChangeSize;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.Row;
import dev.tidemark.log.AppendResult;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OverloadOrderTest {
    private final SequencerFixture log = new SequencerFixture();
    private final SubmissionQueue queue = new SubmissionQueue();

    @Test
    void smallCommitsAndRetriesPassBulkCommitsButDoNotStarveThem() {
        List<Submission> bulk = addSubmissions(3, 20_000);
        List<Submission> small = addSubmissions(6, 10);
        Submission retry =
                createSubmission(draftInsert(1, 20_000).withReservation(1).buildRequest());
        queue.add(retry);

        assertThat(queue.pollSubmissions(4, 1 << 20))
                .containsExactly(small.get(0), small.get(1), small.get(2), small.get(3), bulk.get(0));
        assertThat(queue.pollSubmissions(4, 0)).containsExactly(small.get(4), small.get(5), retry);
        assertThat(queue.pollSubmissions(4, 1 << 20)).containsExactly(bulk.get(1), bulk.get(2));
    }

    /** The log takes one entry at a time, and more ingest waits than many entries hold. */
    @Test
    void smallCommitIsInTheNextEntryHoweverMuchIngestWaits() {
        Sequencer sequencer = createSequencer();
        addSubmissions(300, 20_000);
        for (int entry = 0; entry < 5; entry++) {
            orderQueue(sequencer);
            Submission small = addSubmissions(1, 10).getFirst();
            orderQueue(sequencer);
            Batch batch = sequencer.pollBatch();
            batch.completeRequests(new AppendResult.Committed());

            assertThat(small.getRecipient().getNow(null)).isInstanceOf(SequencerResponse.Committed.class);
            assertThat(batch.estimateBytes()).isGreaterThan(700_000);
        }
    }

    @Test
    void chunkIsAppendedAlthoughCommitsFillEveryEntry() {
        long stageId = log.openStage();
        Sequencer sequencer = createSequencer();
        CompletableFuture<SequencerResponse> response = new CompletableFuture<>();
        sequencer.submitRequest(
                new SequencerRequest.AppendChunk(stageId, 0, List.of(), List.of(), false, ChangeSize.ZERO), response);
        addSubmissions(2_000, 6_000);
        for (int entry = 0; entry < 6; entry++) {
            orderQueue(sequencer);
            assertThat(sequencer.isBacklogged()).isTrue();
            sequencer.pollBatch().completeRequests(new AppendResult.Committed());
        }
        assertThat(response.getNow(null)).isInstanceOf(SequencerResponse.Done.class);
    }

    /** An early outcome would cost the other requests in flight a mismatch, and all writes of the next seconds a probe. */
    @Test
    void entryThatStaysOpenMakesNoTimedIdEarly() {
        log.advanceBothClocks(1_000_000);
        Sequencer sequencer = createSequencer();
        addSubmissions(1, 10);
        orderQueue(sequencer);
        long readTimestamp = sequencer.getLastTimestamp();
        log.advanceBothClocks(300_000);
        List<Submission> timed = LongStream.of(1, 2)
                .mapToObj(id -> createSubmission(log.draftInsert(id)
                        .withId(new TransactionId.Request("timed:" + log.getWallMicros() / 1_000 + ":" + id))
                        .withReadTimestamp(readTimestamp)
                        .withoutProbe()
                        .buildRequest()))
                .toList();

        sequencer.submitRequests(timed);
        Batch batch = sequencer.pollBatch();
        batch.completeRequests(new AppendResult.Committed());

        assertThat(timed)
                .allSatisfy(submission -> assertThat(submission.getRecipient().getNow(null))
                        .isInstanceOf(SequencerResponse.Committed.class));
        assertThat(LogFormat.decodeControl(batch.assembleEntry().control())).isEmpty();
    }

    private void orderQueue(Sequencer sequencer) {
        while (!sequencer.isBacklogged()) {
            List<Submission> polled = queue.pollSubmissions(64, sequencer.getBulkAllowanceBytes());
            if (polled.isEmpty()) {
                return;
            }
            sequencer.submitRequests(polled);
        }
    }

    private Sequencer createSequencer() {
        return new Sequencer(
                log.getState(),
                0,
                Sequencer.Resources.createSerial(4 << 20),
                log,
                SequencerMetrics.register(new SimpleMeterRegistry()));
    }

    private List<Submission> addSubmissions(int count, int rowBytes) {
        List<Submission> submissions = LongStream.range(0, count)
                .mapToObj(id -> createSubmission(draftInsert(id, rowBytes).buildRequest()))
                .toList();
        submissions.forEach(queue::add);
        return submissions;
    }

    private SequencerFixture.RequestDraft draftInsert(long id, int rowBytes) {
        return log.draftInsert(id).withRows(null, Row.of(id, "x".repeat(rowBytes)));
    }

    private static Submission createSubmission(CommitRequest request) {
        return new Submission(request, new CompletableFuture<>(), 1);
    }
}
