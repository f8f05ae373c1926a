package dev.tidemark.gateway.feed;

import dev.tidemark.commit.format.FeedPhase;
import dev.tidemark.commit.protocol.ChangePage.KeyChange;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.commit.slot.UpdateOrder;
import dev.tidemark.core.Row;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.gateway.read.ChangePageCursor;
import dev.tidemark.gateway.read.ClusterSource;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SystemTables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Reads the rows that transactions insert into published tables and delete again. A slot must hold those tables. One thread uses it. */
public final class TransientRowReader {
    private static final int PAGE_BYTES = 64 << 10;
    private static final long MAX_RANGE_BYTES = 8 << 20;
    private static final int ROW_OBJECT_BYTES = 128;

    private final ClusterSource source;
    private final Catalog catalog;
    private final int partitionCount;
    private final Set<Integer> tableIds;
    private final MemoryContext memory;
    private long reservedBytes;

    /**
     * The rows of the transactions up to {@code endTimestamp}.
     *
     * @param rowsByTimestamp by table id, every version of each row as it was stored
     */
    public record Range(long endTimestamp, NavigableMap<Long, Map<Integer, List<Row>>> rowsByTimestamp) {}

    private record TableRow(int tableId, Row row) {}

    public TransientRowReader(
            ClusterSource source, Catalog catalog, int partitionCount, Set<Integer> tableIds, MemoryContext memory) {
        this.source = source;
        this.catalog = catalog;
        this.partitionCount = partitionCount;
        this.tableIds = Set.copyOf(tableIds);
        this.memory = memory;
    }

    /** Reads a range that starts after {@code afterTimestamp} and ends by {@code timestamp}. It stops counting the previous one. */
    public Range readRange(long afterTimestamp, long timestamp) {
        memory.addBytes(-reservedBytes);
        reservedBytes = 0;
        NavigableMap<Long, Map<Integer, List<Row>>> rowsByTimestamp = new TreeMap<>();
        try (PartitionChanges changes = openChanges(afterTimestamp, timestamp)) {
            while (changes.startNextTimestamp() instanceof Long next) {
                if (reservedBytes > MAX_RANGE_BYTES) {
                    return new Range(next - 1, rowsByTimestamp);
                }
                Map<Integer, List<Row>> rows = readTransaction(changes);
                if (!rows.isEmpty()) {
                    rowsByTimestamp.put(next, rows);
                }
            }
        }
        return new Range(timestamp, rowsByTimestamp);
    }

    private PartitionChanges openChanges(long afterTimestamp, long timestamp) {
        return new PartitionChanges(IntStream.range(0, tableIds.isEmpty() ? 0 : partitionCount)
                .mapToObj(partition -> new ChangePageCursor(
                        source,
                        catalog,
                        partition,
                        (cursor, largeChanges) -> new WorkerProtocol.ReadChanges(
                                List.of(SystemTables.STATEMENT_CHANGES.id()),
                                tableIds,
                                Map.of(),
                                null,
                                afterTimestamp,
                                timestamp,
                                PAGE_BYTES,
                                cursor,
                                Map.of(),
                                largeChanges)))
                .toList());
    }

    /** Follows each inserted row through its updates. */
    private Map<Integer, List<Row>> readTransaction(PartitionChanges changes) {
        Map<Integer, List<Row>> deletedRows = new HashMap<>();
        Map<TableRow, List<Row>> versionsByLastRow = new HashMap<>();
        while (changes.pollChange() instanceof KeyChange change) {
            if (change.part() == UpdateOrder.Part.DELETION || change.phase() == FeedPhase.OPERATION) {
                // The other part of a split update has both rows too, and an operation repeats other changes.
                continue;
            }
            List<Row> versions = change.oldRow() instanceof Row oldRow
                    ? versionsByLastRow.remove(new TableRow(change.tableId(), oldRow))
                    : new ArrayList<>(1);
            if (versions == null || change.phase().isMarker()) {
                continue;
            }
            if (change.newRow() instanceof Row newRow) {
                long rowBytes = ROW_OBJECT_BYTES + newRow.estimateHeapBytes();
                memory.reserveBytes(rowBytes);
                reservedBytes += rowBytes;
                versions.add(newRow);
                versionsByLastRow.put(new TableRow(change.tableId(), newRow), versions);
            } else {
                deletedRows
                        .computeIfAbsent(change.tableId(), _ -> new ArrayList<>())
                        .addAll(versions);
            }
        }
        return deletedRows;
    }
}
