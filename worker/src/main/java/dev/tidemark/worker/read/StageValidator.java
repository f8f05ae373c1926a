package dev.tidemark.worker.read;

import dev.tidemark.commit.format.PartitionRecord;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DeltaLayer;
import dev.tidemark.worker.store.DiffList;
import dev.tidemark.worker.store.Snapshot;
import dev.tidemark.worker.table.ChangeHistory;
import dev.tidemark.worker.table.DeltaBatch;
import dev.tidemark.worker.table.StoredTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a staged insertion that would leave two rows with one primary key. As a backstop against defects of gateways, it also
 * refuses a stage that retracts a row that is not stored. Not thread-safe.
 */
final class StageValidator {
    private static final Logger LOGGER = LoggerFactory.getLogger(StageValidator.class);

    private final StoredTable table;
    private final Snapshot storedRows;
    private final DeltaLayer stage;
    private final List<Bytes> stagedKeys;
    private final long afterTimestamp;
    private @Nullable Row duplicate;
    private boolean hasInvalidChange;

    private StageValidator(StoredTable table, List<DeltaBatch> batches, WorkerProtocol.ValidateStage request) {
        this.table = table;
        this.storedRows = table.getKeyspace().openSnapshot(request.timestamp());
        this.stage = new DeltaLayer(
                Objects.requireNonNull(DeltaBatch.collectRuns(batches, table.getId())),
                table.getKeyspace().getOptions(),
                0);
        this.stagedKeys = request.stagedKeys();
        this.afterTimestamp = request.afterTimestamp();
    }

    /** Answers {@code request}, after waiting until the chunks are sorted. The caller must hold a pin. */
    static WorkerProtocol.Rows validateStage(PartitionReplica replica, WorkerProtocol.ValidateStage request) {
        StoredTable table = replica.resolveTable(request.tableId());
        List<DeltaBatch> batches = new ArrayList<>();
        Row duplicate = null;
        // The first part commits at its own timestamp, so the second must not cancel a duplicate in it.
        for (long partId : List.of(request.stageId(), PartitionRecord.Chunk.getSecondPartId(request.stageId()))) {
            CompletableFuture<List<DeltaBatch>> part = replica.captureStage(partId, request.tableId());
            if (duplicate == null && table != null && !table.isAdditive() && part != null) {
                batches.addAll(part.join());
                duplicate = new StageValidator(table, batches, request).checkStage(replica);
            }
        }
        List<Update> updates = duplicate == null ? List.of() : List.of(new Update(duplicate, 1));
        return new WorkerProtocol.Rows(updates, List.of(), List.of(), 0);
    }

    /** Returns a duplicate, which explains any invalid change of its key. */
    private @Nullable Row checkStage(PartitionReplica replica) {
        Row duplicateRow = findDuplicate(replica);
        if (duplicateRow == null && hasInvalidChange) {
            String message = "could not serialize access: the staged changes of table "
                    + table.getDefinition().name() + " do not match its rows at timestamp " + storedRows.getTimestamp();
            LOGGER.warn(message);
            throw new SqlException(SqlState.SERIALIZATION_FAILURE, message);
        }
        return duplicateRow;
    }

    private @Nullable Row findDuplicate(PartitionReplica replica) {
        if (afterTimestamp > 0 && afterTimestamp >= replica.getSince() && hasFewerChangesThanStage()) {
            checkChangedKeys();
            // The history may have been discarded while it was read.
            if (afterTimestamp >= replica.getSince()) {
                return duplicate;
            }
        }
        hasInvalidChange = false;
        Cursor sums = stage.openDeltaCursor();
        for (boolean found = sums.seek(new byte[0]); found && duplicate == null; found = sums.next()) {
            checkSum(sums);
        }
        return duplicate;
    }

    private boolean hasFewerChangesThanStage() {
        return table.getHistory().estimateChangeCount(afterTimestamp, storedRows.getTimestamp())
                <= stage.getEntryCount();
    }

    private void checkChangedKeys() {
        stagedKeys.forEach(key -> checkKey(key.getArray()));
        byte[] start = ChangeHistory.encodePosition(afterTimestamp + 1, new byte[0]);
        table.getHistory().scanChanges(start, storedRows.getTimestamp(), change -> {
            checkKey(ChangeHistory.getPrimaryKey(change));
            return duplicate == null;
        });
    }

    private void checkKey(byte[] key) {
        Cursor sum = stage.findDeltaSum(key);
        if (sum != null) {
            checkSum(sum);
        }
    }

    private void checkSum(Cursor sum) {
        long addedCount = DiffList.sumDiffs(sum.readValue());
        byte[] storedRow = storedRows.get(sum.copyKey());
        hasInvalidChange |= !table.isValidChange(sum.readValue(), storedRow);
        if (addedCount > 1 || (addedCount == 1 && storedRow != null)) {
            DiffList.forEach(sum.readValue(), (encoded, diff) -> {
                if (diff > 0) {
                    duplicate = table.decodeRow(encoded);
                }
            });
        }
    }
}
