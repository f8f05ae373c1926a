package dev.tidemark.commit.sequencer;

import com.google.common.collect.Lists;
import dev.tidemark.commit.change.Effect;
import dev.tidemark.commit.change.Overlay;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The sequencer's picture of the log: the cluster state and the tail as they will be once its entries commit, and those
 * entries. Every write goes through this class, which keeps the three consistent.
 */
final class Ledger {
    /** An entry ends after the request that takes it past this size. */
    private static final int TARGET_ENTRY_BYTES = 1 << 20;

    private final BatchBuilder builder;
    private final Tail tail;
    private final Queue<Batch> finishedBatches = new ArrayDeque<>();
    private ClusterState state;
    private boolean mustEndEntry;

    Ledger(ClusterState state, BatchBuilder builder, Tail tail) {
        this.state = state;
        this.builder = builder;
        this.tail = tail;
    }

    ClusterState getState() {
        return state;
    }

    long takeTimestamp() {
        return builder.takeTimestamp();
    }

    long getLastTimestamp() {
        return builder.getLastTimestamp();
    }

    void appendControl(ControlRecord record) {
        state = state.apply(record);
        builder.addControl(record);
        // These records take effect at the last timestamp of their entry.
        mustEndEntry |=
                record instanceof ControlRecord.CatalogChanged || record instanceof ControlRecord.StageCommitted;
    }

    void appendChanges(long timestamp, TableChanges changes) {
        builder.addChanges(timestamp, changes, state.topology().getPartitionCount());
        if (changes.additive()) {
            tail.invalidate(changes.tableId(), timestamp);
        } else {
            tail.append(timestamp, changes);
        }
    }

    void appendChunks(long stageId, List<SequencerRequest.ChunkData> chunks) {
        chunks.forEach(chunk -> builder.addChunk(stageId, chunk));
    }

    /** Appends the transactions of {@code request} up to its last commit point that {@code result} reaches, and returns their timestamps. */
    List<Long> appendTransactions(CommitRequest request, Folder.Result result) {
        List<CommitRequest.Boundary> boundaries = request.boundaries();
        int committedCount = boundaries.size();
        while (committedCount > 0 && !isReached(boundaries.get(committedCount - 1), result)) {
            committedCount--;
        }
        CommitRequest.StageCommit stage = request.stage();
        List<Long> timestamps = new ArrayList<>(committedCount);
        int startIndex = 0;
        for (CommitRequest.Boundary boundary : boundaries.subList(0, committedCount)) {
            long timestamp = stage != null && !timestamps.isEmpty() ? timestamps.getFirst() : takeTimestamp();
            List<Effect> effects = result.effects().subList(startIndex, boundary.endIndex());
            Overlay.merge(effects).forEach(changes -> appendChanges(timestamp, changes));
            List<StatementOutput> outputs = Lists.transform(effects, Effect::output);
            appendChanges(
                    timestamp,
                    new Outcome(boundary.id(), timestamp, true, outputs, stage == null ? 0 : stage.stageId())
                            .toChanges());
            timestamps.add(timestamp);
            startIndex = boundary.endIndex();
        }
        if (result.error() == null && stage != null) {
            commitStage(stage, result.corrections());
        }
        if (result.error() == null && request.newCatalog() != null) {
            appendControl(new ControlRecord.CatalogChanged(request.newCatalog()));
        }
        return timestamps;
    }

    /** Makes requests for {@code id} that read before {@code timestamp} end in a mismatch, without recording an outcome. */
    void markOutcomeKey(TransactionId id, long timestamp) {
        tail.append(timestamp, Outcome.createFence(id, timestamp).toChanges());
    }

    /** Sends {@code response} when everything appended so far has committed. */
    void reply(CompletableFuture<SequencerResponse> recipient, SequencerResponse response) {
        builder.addReply(recipient, response);
        if (mustEndEntry || builder.getSectionBytes() >= TARGET_ENTRY_BYTES) {
            finishedBatches.add(builder.build());
            mustEndEntry = false;
        }
    }

    boolean hasFinishedBatch() {
        return !finishedBatches.isEmpty();
    }

    /** Returns the next entry, or null if there is nothing to append and {@code evenIfEmpty} is false. */
    @Nullable
    Batch pollBatch(boolean evenIfEmpty) {
        if (!finishedBatches.isEmpty()) {
            return finishedBatches.remove();
        }
        return evenIfEmpty || !builder.isEmpty() ? builder.build() : null;
    }

    private void commitStage(CommitRequest.StageCommit stage, List<SequencerRequest.ChunkData> corrections) {
        appendChunks(stage.stageId(), stage.finalChunks());
        appendChunks(stage.stageId(), corrections);
        appendControl(new ControlRecord.StageCommitted(stage.stageId()));
        stage.keyBounds().forEach((tableId, bounds) -> tail.invalidateKeys(tableId, getLastTimestamp(), bounds));
        corrections.forEach(chunk -> tail.invalidate(chunk.tableId(), getLastTimestamp()));
    }

    private static boolean isReached(CommitRequest.Boundary boundary, Folder.Result result) {
        return boundary.commitPoint() && boundary.endIndex() <= result.effects().size();
    }
}
