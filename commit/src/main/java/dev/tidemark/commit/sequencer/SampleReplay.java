package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.Effect;
import dev.tidemark.commit.change.PlanDigest;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.protocol.CarriedReads;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.CommitRequest.Selection;
import dev.tidemark.commit.protocol.CommitRequest.StatementRequest;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.core.Bytes;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.log.AppendResult;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Orders variants of one sampled commit request in a sequencer of its own, whose entries are discarded. One thread calls one of its
 * methods, once.
 */
final class SampleReplay {
    private static final int MAX_COPY_COUNT = 40;
    private static final int FOLDED_COPY_COUNT = 10;
    private static final int MAX_COPIED_BYTES = 128 << 10;
    private static final long TAIL_BYTES = 256 << 10;

    /** The tail starts this long before a sample's read, so that it covers the time of its request id. */
    private static final long TAIL_LEAD_MICROS = 1_000_000;

    private final CommitRequest sample;
    private final int shardCount;
    private final Sequencer sequencer;
    private int copyCount;

    SampleReplay(CommitRequest sample, ClusterState state, int shardCount, SequencerMetrics metrics) {
        this.sample = sample;
        this.shardCount = shardCount;
        sequencer = new Sequencer(
                state.applyEntry(Math.max(0, sample.readTimestamp() - TAIL_LEAD_MICROS), Bytes.EMPTY),
                sample.readTimestamp(),
                new Sequencer.Resources(
                        new SequencerOptions(TAIL_BYTES, 1).withForcedShards(shardCount), ShardRunner.INLINE),
                SequencerClock.SYSTEM,
                metrics);
    }

    /** Returns a sample of {@code request} that carries {@code plans}, and has no stage, DDL, reservation or locks. */
    static CommitRequest createSample(CommitRequest request, Map<PlanDigest, Bytes> plans) {
        return copyRequest(request, request.readTimestamp(), plans, request.transactions());
    }

    /** Returns whether {@code sample} is one UPDATE or DELETE by primary key that changes its row, and so suits {@link #orderAsStage}. */
    static boolean isStageable(CommitRequest sample) {
        StatementRequest statement =
                sample.statements().size() == 1 ? sample.statements().getFirst() : null;
        return statement != null
                && statement.selection() instanceof Selection.ByKey
                && statement.received() == null
                && statement.effect() instanceof EncodedEffect effect
                && effect.changes().getLength() > 0;
    }

    /**
     * Orders the sample, and then copies of it: some that conflict with its changes, and more that read after them. One execution per sample would
     * never reach the optimizing compiler.
     */
    void orderCopies() {
        Submission first = new Submission(sample, new CompletableFuture<>(), shardCount);
        // The shards fold the repeated request too, and roll it back.
        sequencer.submitRequests(Collections.nCopies(Math.min(shardCount, 2), first));
        int totalCount = Math.clamp(MAX_COPIED_BYTES / (first.getChangeBytes() + 1), 1, MAX_COPY_COUNT);
        boolean foldsByRow = sample.statements().stream().allMatch(statement -> statement.selection() != null);
        while (copyCount < totalCount) {
            boolean conflicts = copyCount < (foldsByRow ? FOLDED_COPY_COUNT : 1);
            orderCopy(conflicts ? sample.readTimestamp() : sequencer.getLastTimestamp());
        }
        assembleEntries();
    }

    /** Commits the sample as if it were a sweep: as a stage that must be folded, and that causes a mismatch for a concurrent write. */
    void orderAsStage() {
        sequencer.submitRequest(sample, new CompletableFuture<>());
        sequencer.submitRequest(new SequencerRequest.OpenStage(0), new CompletableFuture<>());
        long stageId = sequencer.getLastTimestamp();
        Selection.ByKey selection = (Selection.ByKey)
                Objects.requireNonNull(sample.statements().getFirst().selection());
        sequencer.submitRequest(
                new SequencerRequest.ClaimRows(stageId, selection.tableId(), sample.readTimestamp(), Bytes.EMPTY),
                new CompletableFuture<>());
        while (copyCount < FOLDED_COPY_COUNT) {
            orderCopy(sample.readTimestamp());
        }
        // With an empty slice the request passes through the queue of folds, like the commits that follow a large fold.
        sequencer.resumeCommits(0);
        sequencer.submitRequest(createStagedRequest(stageId, selection), new CompletableFuture<>());
        sequencer.resumeCommits(Sequencer.FOLD_SLICE_STEPS);
        orderCopy(sample.readTimestamp());
        assembleEntries();
    }

    private CommitRequest createStagedRequest(long stageId, Selection.ByKey selection) {
        StatementRequest statement = sample.statements().getFirst();
        Effect effect = new Effect(
                List.of(), Objects.requireNonNull(statement.effect()).decode().output());
        return new CommitRequest(
                sample.readTimestamp(),
                sample.catalogVersion(),
                sample.arrivalTimestamp(),
                new CommitRequest.Reads(
                        CommitRequest.Folding.LINEAR,
                        CarriedReads.EMPTY,
                        List.of(ReadSpec.of(selection.tableId(), KeyCondition.ALL)),
                        List.of()),
                List.of(new StatementRequest(statement.program(), EncodedEffect.encode(effect), null, null)),
                Map.of(),
                null,
                renameTransactions(),
                new CommitRequest.StageCommit(
                        stageId,
                        0,
                        Map.of(selection.tableId(), new KeyBounds(selection.key(), selection.key())),
                        List.of()),
                null,
                null,
                null);
    }

    private void orderCopy(long readTimestamp) {
        CommitRequest copy = copyRequest(sample, readTimestamp, Map.of(), renameTransactions());
        sequencer.submitRequests(
                List.of(new Submission(copy, new CompletableFuture<>(), copyCount % 2 == 0 ? 1 : shardCount)));
        sequencer.resumeCommits(Sequencer.FOLD_SLICE_STEPS);
    }

    private void assembleEntries() {
        for (Batch batch = sequencer.pollBatch(); batch != null; batch = sequencer.pollBatch()) {
            batch.assembleEntry();
            batch.completeRequests(new AppendResult.Committed());
        }
    }

    /** Returns the transactions of the sample for its next copy, with ids that the sequencer takes for others. */
    private List<CommitRequest.TransactionEnd> renameTransactions() {
        int number = ++copyCount;
        return sample.transactions().stream()
                .map(end -> new CommitRequest.TransactionEnd(
                        end.endIndex(),
                        end.commitPoint(),
                        end.idHash() + number,
                        end.idTime(),
                        end.firstId(),
                        end.signature(),
                        end.skipsProbe()))
                .toList();
    }

    private static CommitRequest copyRequest(
            CommitRequest request,
            long readTimestamp,
            Map<PlanDigest, Bytes> plans,
            List<CommitRequest.TransactionEnd> transactions) {
        return new CommitRequest(
                readTimestamp,
                request.catalogVersion(),
                request.arrivalTimestamp(),
                request.reads(),
                request.statements(),
                plans,
                request.error(),
                transactions,
                null,
                null,
                null,
                null);
    }
}
