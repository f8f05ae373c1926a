package dev.tidemark.gateway.feed;

import dev.tidemark.commit.format.FeedPhase;
import dev.tidemark.commit.protocol.ChangePage;
import dev.tidemark.commit.protocol.ChangePage.KeyChange;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.gateway.read.ChangePageCursor;
import dev.tidemark.gateway.read.ClusterSource;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SystemTables;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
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
    record Scope(ClusterSource source, Catalog catalog, int partitionCount, FeedTables tables) {
        Scope withTables(SortedMap<Integer, PublishedTable> tablesById, Set<Integer> operationTableIds) {
            return new Scope(source, catalog, partitionCount, new FeedTables(tablesById, operationTableIds));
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
                            tables.getTablesById().values().stream()
                                    .filter(table -> !table.hasCopiedRows())
                                    .map(PublishedTable::id))
                    .toList();
            Set<Integer> publishedIds = Set.copyOf(tables.getTablesById().keySet());
            return IntStream.range(0, publishedIds.isEmpty() || afterTimestamp == timestamp ? 0 : partitionCount)
                    .mapToObj(partition -> new ChangePageCursor(
                            source,
                            catalog,
                            partition,
                            (cursor, largeChanges) -> new WorkerProtocol.ReadChanges(
                                    tableIds,
                                    publishedIds,
                                    tables.getAddedKeys(),
                                    phase,
                                    afterTimestamp,
                                    timestamp,
                                    pageBytes,
                                    cursor,
                                    tables.getUniqueColumns(),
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
