package dev.tidemark.worker.read;

import com.google.common.primitives.Longs;
import dev.tidemark.commit.format.FeedPhase;
import dev.tidemark.commit.format.OperationRows;
import dev.tidemark.commit.format.StatementChange;
import dev.tidemark.commit.protocol.ChangePage;
import dev.tidemark.commit.protocol.ChangePage.KeyChange;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.commit.slot.UpdateOrder.Part;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DiffList;
import dev.tidemark.worker.table.ChangeHistory;
import dev.tidemark.worker.table.StoredTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Merges the histories of several tables into one {@link ChangePage}, whose order is the same on every replica. Not thread-safe. */
final class ChangePageReader {
    private static final int VISITS_PER_CLOCK_READ = 64;
    private static final byte[] NO_KEY = {};

    private final WorkerProtocol.ReadChanges request;
    private final long deadlineNanos;
    private final ByteWriter changes = new ByteWriter(0);
    private final PriorityQueue<Head> heads =
            new PriorityQueue<>(Comparator.comparingLong(Head::getTimestamp).thenComparingInt(Head::tableId));

    private final long[] countsByPhase = new long[FeedPhase.values().length];
    private long visitCount;
    private boolean isExhausted;

    /** The changes of the history entry that is being visited. */
    private final List<KeyChange> entryChanges = new ArrayList<>(2);

    private ChangePage.@Nullable DeferredChange deferred;

    /** The unread changes of a table are at or after {@code position} in its history. */
    private record Head(int tableId, Bytes position) {
        static Head createAt(int tableId, long timestamp) {
            return new Head(tableId, Bytes.wrap(ChangeHistory.encodePosition(timestamp, NO_KEY)));
        }

        long getTimestamp() {
            return Longs.fromByteArray(position.getArray());
        }

        /** Returns the first timestamp at which the changes of {@code otherTableId} follow this head. */
        long getFollowingTimestamp(int otherTableId) {
            return otherTableId < tableId ? getTimestamp() + 1 : getTimestamp();
        }
    }

    ChangePageReader(WorkerProtocol.ReadChanges request, long timeSliceNanos) {
        this.request = request;
        this.deadlineNanos = System.nanoTime() + timeSliceNanos;
    }

    WorkerProtocol.Rows readPage(ReplicaLookup replicas) {
        Head start = PageToken.decode(request.cursor().token()) instanceof PageToken token
                ? new Head(token.keyspaceId(), token.position())
                : Head.createAt(0, request.afterTimestamp() + 1);
        for (int tableId : request.tableIds()) {
            heads.add(
                    tableId == start.tableId() ? start : Head.createAt(tableId, start.getFollowingTimestamp(tableId)));
        }
        // The slot may have been confirmed past the earlier pages.
        return ReplicaAccess.read(
                replicas,
                request.cursor().partition(),
                this::getSince,
                start.getTimestamp() - 1,
                request.timestamp(),
                this::mergeHistories);
    }

    private long getSince(PartitionReplica replica) {
        long since = 0;
        for (int tableId : request.tableIds()) {
            since = Math.max(
                    since,
                    replica.findRetainedTable(tableId) == null ? Long.MAX_VALUE : replica.getTableSince(tableId));
        }
        // The statements' changes of a table stay only for a slot that holds that table.
        for (int tableId : request.publishedIds()) {
            since = Math.max(since, replica.getTableSince(tableId));
        }
        return since;
    }

    private WorkerProtocol.Rows mergeHistories(PartitionReplica replica) {
        while (!heads.isEmpty() && !isExhausted) {
            Head head = heads.remove();
            StoredTable table = replica.findRetainedTable(head.tableId());
            if (table == null) {
                throw new ReadRefusal(new WorkerProtocol.HistoryDiscarded(replica.getSince()));
            }
            long endTimestamp =
                    heads.isEmpty() ? Long.MAX_VALUE : heads.element().getFollowingTimestamp(head.tableId());
            byte[] position = table.getHistory()
                    .scanChanges(
                            head.position().getArray(),
                            request.timestamp(),
                            change -> change.getTimestamp() < endTimestamp && tryAddChange(head.tableId(), change));
            if (position != null) {
                heads.add(new Head(head.tableId(), Bytes.wrap(position)));
            }
        }
        return new ChangePage(
                        Arrays.stream(FeedPhase.values())
                                .filter(phase -> countsByPhase[phase.ordinal()] > 0)
                                .collect(Collectors.toMap(phase -> phase, phase -> countsByPhase[phase.ordinal()])),
                        Bytes.wrap(changes.toByteArray()),
                        deferred)
                .toResponse(
                        heads.stream()
                                .filter(_ -> deferred == null)
                                .min(heads.comparator())
                                .map(next -> new WorkerProtocol.PartitionCursor(
                                        replica.getPartition(),
                                        PageToken.of(
                                                        next.tableId(),
                                                        next.position().getArray())
                                                .encode()))
                                .stream()
                                .toList(),
                        visitCount);
    }

    private boolean tryAddChange(int tableId, Cursor change) {
        if (isExhausted) {
            return false;
        }
        @Nullable Row[] rows = new Row[2];
        DiffList.forEach(change.readValue(), (row, diff) -> rows[diff < 0 ? 0 : 1] = Row.wrapEncoded(row));
        if (tableId != SystemTables.STATEMENT_CHANGES.id()) {
            addNetChange(change.getTimestamp(), tableId, rows[0], rows[1]);
        } else if (rows[1] != null) {
            for (StatementChange logged : OperationRows.isOperationRow(rows[1])
                    ? decodeOperations(change)
                    : List.of(StatementChange.decodeInsertion(rows[1]))) {
                if (request.publishedIds().contains(logged.tableId())) {
                    addStatementChange(change.getTimestamp(), logged);
                }
            }
        }
        if (isDeferred()) {
            deferred = new ChangePage.DeferredChange(
                    change.getTimestamp(),
                    PageToken.of(tableId, change.copyKey()).encode());
            isExhausted = true;
            return false;
        }
        entryChanges.forEach(entryChange -> ChangePage.writeChange(changes, entryChange));
        entryChanges.clear();
        isExhausted = changes.getLength() > request.maxPageBytes()
                || (++visitCount % VISITS_PER_CLOCK_READ == 0 && System.nanoTime() - deadlineNanos > 0);
        return true;
    }

    private static List<StatementChange> decodeOperations(Cursor change) {
        List<Update> entry = new ArrayList<>(2);
        DiffList.forEach(change.readValue(), (row, diff) -> entry.add(new Update(Row.wrapEncoded(row), diff)));
        return OperationRows.decodeEntry(entry);
    }

    private boolean isDeferred() {
        long byteCount = 0;
        for (KeyChange change : entryChanges) {
            byteCount += change.getByteCount();
        }
        return byteCount > request.maxPageBytes()
                && request.largeChanges() != null
                && (request.largeChanges() == ChangePage.LargeChanges.DEFER_ALL || changes.getLength() > 0);
    }

    private void addNetChange(long timestamp, int tableId, @Nullable Row oldRow, @Nullable Row newRow) {
        // Whether a replica stores an update that changes nothing depends on how it has applied the transaction.
        if (Objects.equals(oldRow, newRow)) {
            return;
        }
        if (changesColumns(request.addedKeys().get(tableId), oldRow, newRow)) {
            addChange(new KeyChange(timestamp, tableId, oldRow, null));
            addChange(new KeyChange(timestamp, tableId, null, newRow));
        } else if (changesColumns(request.uniqueColumns().get(tableId), oldRow, newRow)) {
            addChange(new KeyChange(timestamp, FeedPhase.UNIQUE_UPDATE, tableId, 0, oldRow, newRow, Part.WHOLE));
        } else {
            addChange(new KeyChange(timestamp, tableId, oldRow, newRow));
        }
    }

    private void addStatementChange(long timestamp, StatementChange change) {
        if (change.phase() != FeedPhase.OPERATION
                && changesColumns(request.addedKeys().get(change.tableId()), change.oldRow(), change.newRow())) {
            if (change.part() != Part.INSERTION) {
                addStatementRows(timestamp, change, change.oldRow(), null, Part.WHOLE);
            }
            if (change.part() != Part.DELETION) {
                addStatementRows(timestamp, change, null, change.newRow(), Part.WHOLE);
            }
        } else if (change.phase().isMarker() || !Objects.equals(change.oldRow(), change.newRow())) {
            addStatementRows(timestamp, change, change.oldRow(), change.newRow(), change.part());
        }
    }

    private void addStatementRows(
            long timestamp, StatementChange change, @Nullable Row oldRow, @Nullable Row newRow, Part part) {
        addChange(new KeyChange(
                timestamp, change.phase(), change.tableId(), change.versionIndex(), oldRow, newRow, part));
    }

    private void addChange(KeyChange change) {
        countsByPhase[change.phase().ordinal()]++;
        if (request.maxPageBytes() > 0 && (request.phase() == null || request.phase() == change.phase())) {
            entryChanges.add(change);
        }
    }

    private static boolean changesColumns(
            @Nullable List<PublishedTable.PublishedColumn> columns, @Nullable Row oldRow, @Nullable Row newRow) {
        return columns != null
                && oldRow != null
                && newRow != null
                && PublishedTable.changesColumns(columns, oldRow, newRow);
    }
}
