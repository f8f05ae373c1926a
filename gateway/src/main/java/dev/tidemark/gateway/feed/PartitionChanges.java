package dev.tidemark.gateway.feed;

import com.google.common.collect.Maps;
import dev.tidemark.commit.format.FeedPhase;
import dev.tidemark.commit.protocol.ChangePage;
import dev.tidemark.commit.protocol.ChangePage.KeyChange;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.commit.slot.UniqueKeys;
import dev.tidemark.commit.slot.UpdateOrder;
import dev.tidemark.gateway.read.ChangePageCursor;
import dev.tidemark.gateway.read.ClusterSource;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SystemTables;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The changes of all partitions in a range of timestamps. One thread uses it. */
final class PartitionChanges implements AutoCloseable {
    private static final int MAX_TOTAL_PAGE_BYTES = 4 << 20;
    private static final int MAX_PAGE_BYTES = 256 << 10;

    private final List<ChangePageCursor> cursors;
    private long currentTimestamp;
    private int cursorIndex;

    /** The tables of one window, and where to read them. */
    static final class Scope {
        private final ClusterSource source;
        private final Catalog catalog;
        private final int partitionCount;
        private final SortedMap<Integer, PublishedTable> tables;
        private final Map<Integer, List<PublishedTable.PublishedColumn>> addedKeys;
        private final Map<Integer, List<PublishedTable.PublishedColumn>> uniqueColumns;
        private final Map<Integer, UniqueKeys> uniqueKeysByTableId = new HashMap<>();

        Scope(ClusterSource source, Catalog catalog, int partitionCount, SortedMap<Integer, PublishedTable> tables) {
            this.source = source;
            this.catalog = catalog;
            this.partitionCount = partitionCount;
            this.tables = tables;
            addedKeys = collectColumns(tables, PublishedTable::addedKey);
            uniqueColumns = collectColumns(tables, PublishedTable::listUniqueColumns);
        }

        private static Map<Integer, List<PublishedTable.PublishedColumn>> collectColumns(
                Map<Integer, PublishedTable> tables,
                Function<PublishedTable, List<PublishedTable.PublishedColumn>> selector) {
            return Map.copyOf(
                    Maps.filterValues(Maps.transformValues(tables, selector::apply), columns -> !columns.isEmpty()));
        }

        SortedMap<Integer, PublishedTable> getTables() {
            return tables;
        }

        Scope withTables(SortedMap<Integer, PublishedTable> newTables) {
            return new Scope(source, catalog, partitionCount, newTables);
        }

        FeedChange resolveChange(KeyChange change, UpdateOrder.Part part) {
            return new FeedChange(
                    getTable(change.tableId()).getStatementTable(change.versionIndex()),
                    change.oldRow(),
                    change.newRow(),
                    part);
        }

        /** Returns the greatest number of unique keys that a table has. */
        int countMaxUniqueKeys() {
            return tables.values().stream()
                    .mapToInt(table -> table.uniqueKeys().size())
                    .reduce(0, Math::max);
        }

        UniqueKeys.Transfer computeTransfer(KeyChange update) {
            return uniqueKeysByTableId
                    .computeIfAbsent(update.tableId(), tableId -> new UniqueKeys(getTable(tableId)))
                    .computeTransfer(Objects.requireNonNull(update.oldRow()), Objects.requireNonNull(update.newRow()));
        }

        private PublishedTable getTable(int tableId) {
            return Objects.requireNonNull(tables.get(tableId));
        }

        /** Starts to read the changes in {@code (afterTimestamp, timestamp]}, or only those of {@code phase}. */
        PartitionChanges readChanges(long afterTimestamp, long timestamp, @Nullable FeedPhase phase) {
            return new PartitionChanges(openCursors(
                    afterTimestamp, timestamp, phase, Math.min(MAX_PAGE_BYTES, MAX_TOTAL_PAGE_BYTES / partitionCount)));
        }

        /** Returns the number of changes at {@code timestamp}, for the phases that have any. */
        SortedMap<FeedPhase, Long> countChanges(long timestamp) {
            SortedMap<FeedPhase, Long> counts = new TreeMap<>();
            try (PartitionChanges counters = new PartitionChanges(openCursors(timestamp - 1, timestamp, null, 0))) {
                Queue<ChangePageCursor> unfinished = new ArrayDeque<>(counters.cursors);
                while (unfinished.poll() instanceof ChangePageCursor counter) {
                    if (counter.readPage() instanceof ChangePage page) {
                        page.counts().forEach((phase, count) -> counts.merge(phase, count, Long::sum));
                        unfinished.add(counter);
                    }
                }
            }
            counts.values().removeIf(count -> count == 0);
            return counts;
        }

        private List<ChangePageCursor> openCursors(
                long afterTimestamp, long timestamp, @Nullable FeedPhase phase, int pageBytes) {
            List<Integer> tableIds = Stream.concat(
                            Stream.of(SystemTables.STATEMENT_CHANGES.id()),
                            tables.values().stream()
                                    .filter(table -> !table.hasCopiedRows())
                                    .map(PublishedTable::id))
                    .toList();
            Set<Integer> publishedIds = Set.copyOf(tables.keySet());
            return IntStream.range(0, tables.isEmpty() || afterTimestamp == timestamp ? 0 : partitionCount)
                    .mapToObj(partition -> new ChangePageCursor(
                            source,
                            catalog,
                            partition,
                            (cursor, largeChanges) -> new WorkerProtocol.ReadChanges(
                                    tableIds,
                                    publishedIds,
                                    addedKeys,
                                    phase,
                                    afterTimestamp,
                                    timestamp,
                                    pageBytes,
                                    cursor,
                                    uniqueColumns,
                                    largeChanges)))
                    .toList();
        }
    }

    PartitionChanges(List<ChangePageCursor> cursors) {
        this.cursors = cursors;
    }

    /** Moves to the earliest unread timestamp and returns it, or null if there is none. */
    @Nullable
    Long startNextTimestamp() {
        currentTimestamp = Long.MAX_VALUE;
        cursorIndex = 0;
        for (ChangePageCursor cursor : cursors) {
            currentTimestamp = Math.min(currentTimestamp, cursor.peekTimestamp());
        }
        return currentTimestamp == Long.MAX_VALUE ? null : currentTimestamp;
    }

    /** Returns the next change of the current timestamp, in the order of partition, table and key, or null after the last. */
    @Nullable
    KeyChange pollChange() {
        for (; cursorIndex < cursors.size(); cursorIndex++) {
            if (cursors.get(cursorIndex).pollChange(currentTimestamp) instanceof KeyChange change) {
                return change;
            }
        }
        return null;
    }

    @Override
    public void close() {
        cursors.forEach(ChangePageCursor::close);
    }
}
