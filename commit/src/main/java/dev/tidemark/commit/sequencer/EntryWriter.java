package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ChunkData;
import dev.tidemark.commit.format.ChunkReference;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.OutcomeRow;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.CommitRequest.TransactionEnd;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.commit.slot.FeedState;
import dev.tidemark.commit.slot.Slot;
import dev.tidemark.commit.slot.SlotChange;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sequencer's picture of the log: the cluster state and the tail as they will be once its entries commit, and those
 * entries. Every write goes through this class, which keeps the three consistent.
 */
final class EntryWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(EntryWriter.class);

    /** An entry ends after the request that takes it past this size. */
    private static final int TARGET_ENTRY_BYTES = 1 << 20;

    /** A client whose clock is ahead causes one control record in this period, during which all ids are probed. */
    private static final long EARLY_ID_PERIOD_MICROS = 10_000_000;

    /** About what an outcome row takes besides its results. */
    static final int OUTCOME_BYTES = 96;

    private final BatchBuilder builder;
    private final Tail tail;
    private final Queue<Batch> finishedBatches = new ArrayDeque<>();
    private final FeedSizeLimit feedSizeLimit = new FeedSizeLimit();
    private ClusterState state;
    private boolean mustEndEntry;

    EntryWriter(ClusterState state, BatchBuilder builder, Tail tail) {
        this.state = state;
        this.builder = builder;
        this.tail = tail;
        // Release 0.5.0 had no such limit.
        if (invalidateExcessSlots()) {
            appendHolds();
        }
    }

    ClusterState getState() {
        return state;
    }

    long takeTimestamp() {
        return builder.takeTimestamp();
    }

    /** See {@link BatchBuilder#skipToClock}. */
    void skipToClock() {
        builder.skipToClock();
    }

    /** See {@link BatchBuilder#startConsecutiveTimestamps}. */
    long startConsecutiveTimestamps() {
        return builder.startConsecutiveTimestamps();
    }

    void endConsecutiveTimestamps() {
        builder.endConsecutiveTimestamps();
    }

    long getLastTimestamp() {
        return builder.getLastTimestamp();
    }

    void appendControl(ControlRecord record) {
        if (record instanceof ControlRecord.CatalogChanged(Catalog catalog, var _)) {
            invalidateAlteredTables(catalog);
            tail.assignTables(catalog, getLastTimestamp());
        }
        FeedState feed = state.getFeed();
        applyRecord(record);
        if (!state.getFeed().equals(feed)) {
            appendFeedEffects(record);
        }
        // These records take effect at the last timestamp of their entry.
        mustEndEntry |=
                record instanceof ControlRecord.CatalogChanged || record instanceof ControlRecord.StageCommitted;
    }

    private void applyRecord(ControlRecord record) {
        state = state.applyRecords(getLastTimestamp(), List.of(record));
        builder.addControl(record);
    }

    /** Appends what follows from {@code record}, which has changed the state of the feed. */
    private void appendFeedEffects(ControlRecord record) {
        if (record instanceof ControlRecord.SlotChanged(SlotChange(String name, long _, SlotChange.Confirm _))) {
            if (state.catalog().hasReached(ClusterVersion.V0_6)
                    && state.getFeed().slots().get(name) instanceof Slot slot
                    && slot.isValid()) {
                builder.addControl(
                        new ControlRecord.SlotHistoryHeld(name, state.getFeed().computeHolds(slot)));
                return;
            }
        } else {
            invalidateExcessSlots();
        }
        appendHolds();
    }

    private void appendHolds() {
        builder.addControl(new ControlRecord.HistoryHeld(state.getFeed().computeHolds()));
    }

    /** Invalidates the oldest slots until the definitions that the others need fit, and returns whether there were any. */
    private boolean invalidateExcessSlots() {
        boolean hasInvalidated = false;
        while (feedSizeLimit.isExceeded(state.getFeed()) && state.getFeed().findOldestSlot() instanceof Slot slot) {
            LOGGER.warn("invalidating replication slot {}, whose table definitions exceed their limit", slot.name());
            applyRecord(new ControlRecord.SlotChanged(
                    new SlotChange(slot.name(), slot.id(), new SlotChange.Invalidate(Slot.Invalidation.SCHEMA_LIMIT))));
            hasInvalidated = true;
        }
        return hasInvalidated;
    }

    /**
     * Removes the retired names, which replicas derive, and the publications' entries of the tables that earlier changes have dropped. The
     * feed needs those of the tables that {@code newCatalog} drops.
     */
    private Catalog normalizeCatalog(Catalog newCatalog) {
        return newCatalog
                .withRetiredNames(Map.of())
                .withPublications(newCatalog
                        .getPublications()
                        .retainTables(tableId -> newCatalog.tables().containsKey(tableId)
                                || state.catalog().tables().containsKey(tableId)));
    }

    /** The tail holds rows as they were written, and a transaction can have a snapshot from before DDL that it has planned with. */
    private void invalidateAlteredTables(Catalog newCatalog) {
        state.catalog().tables().forEach((tableId, table) -> {
            TableDefinition altered = newCatalog.tables().get(tableId);
            if (altered != null && !altered.columns().equals(table.columns())) {
                tail.invalidateTable(tableId, getLastTimestamp());
            }
        });
    }

    void appendChunks(long stageId, List<ChunkData> chunks) {
        chunks.forEach(chunk -> builder.addPart(
                writer -> writer.addChunk(stageId, chunk), chunk.updates().getLength()));
    }

    void appendReferences(long stageId, List<ChunkReference> references) {
        references.forEach(reference -> builder.addPart(
                writer -> writer.addReference(stageId, reference),
                reference.rows().skippedRows().getLength()));
    }

    /**
     * Appends the transactions of {@code request} up to its last commit point that {@code result} reaches, and returns their timestamps.
     *
     * @param target the part of the tail that lacks their changes, if any
     */
    List<Long> appendTransactions(CommitRequest request, FoldEvaluator.Result result, @Nullable Tail target) {
        List<TransactionEnd> transactions = request.transactions();
        int committedCount = transactions.size();
        while (committedCount > 0 && !isReached(transactions.get(committedCount - 1), result)) {
            committedCount--;
        }
        CommitRequest.StageCommit stage = request.stage();
        List<Long> timestamps = new ArrayList<>(committedCount);
        long sizeBytes = 0;
        int statementIndex = 0;
        int markedCount = 0;
        for (int index = 0; index < committedCount; index++) {
            TransactionEnd transaction = transactions.get(index);
            long timestamp = takeTimestamp();
            for (; statementIndex < transaction.endIndex(); statementIndex++) {
                if (!request.statements().get(statementIndex).isDiscarded()) {
                    EncodedEffect effect = result.effects().get(statementIndex);
                    if (target != null) {
                        target.appendChanges(timestamp, effect);
                    }
                    sizeBytes += effect.changes().getLength() + effect.output().getLength();
                }
            }
            if (transaction.firstId() != null) {
                announceIfEarly(transaction.idTime(), timestamp);
            }
            if (index + 1 == committedCount || transactions.get(index + 1).firstId() != null) {
                // A read at an earlier timestamp does not see the row, even if it sees the changes of some
                // transactions.
                for (; markedCount <= index; markedCount++) {
                    int idHash = transactions.get(markedCount).idHash();
                    if (markedCount == index
                            || idHash != transactions.get(markedCount + 1).idHash()) {
                        markTransactionId(idHash, timestamp);
                    }
                }
            }
            timestamps.add(timestamp);
        }
        if (committedCount > 0) {
            builder.addPart(
                    new TransactionRecords(
                            request,
                            result,
                            state.catalog(),
                            timestamps.getFirst(),
                            committedCount,
                            getPartitionCount()),
                    sizeBytes + (long) OUTCOME_BYTES * committedCount);
        }
        if (result.error() == null && stage != null) {
            commitStage(stage, timestamps.size() > 1 ? timestamps.getFirst() : null, result.corrections());
        }
        if (result.error() == null && request.newCatalog() != null) {
            appendControl(
                    new ControlRecord.CatalogChanged(normalizeCatalog(request.newCatalog()), request.writtenTables()));
        }
        return timestamps;
    }

    /** Records that {@code id} will never commit. */
    void appendFence(TransactionId id, long timestamp) {
        announceIfEarly(id.parseTimeMicros().orElse(0), timestamp);
        // An unused cluster may yet receive the id's write from a backup.
        RowChange insertion = OutcomeRow.createFence(
                id,
                timestamp,
                getState().getOutcomeHorizon().mayBeForgotten(id)
                        || getState().catalog().isUnused());
        int partitionCount = getPartitionCount();
        builder.addPart(
                writer -> writer.addOutcome(timestamp, id.getOutcomeTable().id(), insertion, partitionCount),
                OUTCOME_BYTES);
        markTransactionId(insertion.key().hashCode(), timestamp);
    }

    /** Makes the requests that read before {@code timestamp}, and have an id with the hash {@code idHash}, end in a mismatch. */
    void markTransactionId(int idHash, long timestamp) {
        tail.markId(idHash, timestamp);
    }

    /**
     * Returns a timestamp at which an id with the time {@code idTime} and its followers had no outcome, judging by that time
     * alone, or else -1. {@code idTime} is 0 for an id that is not timed.
     */
    long computeAbsentTimestamp(long idTime) {
        return idTime > state.maxEarlyIdTime() ? OutcomeHorizon.computeEarliestOutcome(idTime) - 1 : -1;
    }

    /** Records in the log that an id with the time {@code idTime} gets an outcome at {@code timestamp}, if that is early. */
    private void announceIfEarly(long idTime, long timestamp) {
        if (timestamp <= computeAbsentTimestamp(idTime)) {
            appendControl(new ControlRecord.EarlyOutcomesAllowed(idTime + EARLY_ID_PERIOD_MICROS));
        }
    }

    /** Returns whether an id with the hash {@code idHash} may have been marked after {@code readTimestamp}. */
    boolean mayHaveOutcome(int idHash, long readTimestamp) {
        // A purge and a restore write permanent outcomes like other rows.
        int tableId = SystemTables.PERMANENT_OUTCOMES.id();
        return tail.mayHaveMarkedId(idHash, readTimestamp)
                || (tail.mayHaveChangedTable(tableId, readTimestamp)
                        && tail.mayHaveChangedKey(tableId, idHash, readTimestamp));
    }

    /** Sends {@code response} when everything appended so far has committed. */
    void sendAfterCommit(CompletableFuture<SequencerResponse> recipient, SequencerResponse response) {
        builder.addReply(recipient, response);
        if (mustEndEntry || builder.getSizeBytes() >= TARGET_ENTRY_BYTES) {
            finishedBatches.add(builder.build());
            mustEndEntry = false;
        }
    }

    /** Returns how many bytes the current entry takes before it is three quarters full. */
    long getBulkAllowanceBytes() {
        return TARGET_ENTRY_BYTES / 4 * 3 - builder.getSizeBytes();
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

    private int getPartitionCount() {
        return state.topology().getPartitionCount();
    }

    private void commitStage(
            CommitRequest.StageCommit stage, @Nullable Long firstPartTimestamp, List<ChunkData> corrections) {
        ControlRecord.StageCommitted record = new ControlRecord.StageCommitted(stage.stageId(), firstPartTimestamp);
        appendChunks(record.getLastPartId(), stage.finalChunks());
        appendChunks(record.getLastPartId(), corrections);
        appendControl(record);
        stage.keyBounds()
                .forEach((tableId, bounds) -> tail.invalidateKeys(
                        tableId,
                        getLastTimestamp(),
                        bounds,
                        stage.changedKeys().stream()
                                .filter(keys -> keys.tableId() == tableId)
                                .toList()));
        corrections.forEach(chunk -> tail.invalidateTable(chunk.tableId(), getLastTimestamp()));
    }

    private static boolean isReached(TransactionEnd transaction, FoldEvaluator.Result result) {
        return transaction.commitPoint()
                && transaction.endIndex() <= result.effects().size();
    }
}
