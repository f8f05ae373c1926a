package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.CarriedRead;
import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.QueueHead;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.dataflow.operator.OrderedPrefix;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first rows of contended selections, kept current from the tail.
 *
 * <p>With N concurrent claims of one queue, each needs a row about N positions past the first one of its snapshot. Carrying that
 * many, and applying the N claims before it, would cost every claim O(N). Here each change is applied once, for all of them.
 */
final class QueueHeadCache {
    private static final int MAX_ENTRY_COUNT = 256;
    private static final int MAX_TOTAL_BYTES = 8 << 20;
    private static final int MAX_ENTRY_BYTES = 512 << 10;
    private static final int ROW_OVERHEAD_BYTES = 128;
    private static final long MAX_LAG_MICROS = 1_000_000;

    private final Tail tail;

    /** By {@link QueueHead#hint}. The least recently used comes first. */
    private final LinkedHashMap<ReadSpec, Entry> entries = new LinkedHashMap<>();

    private long totalBytes;

    QueueHeadCache(Tail tail) {
        this.tail = tail;
    }

    /** Keeps the refills of {@code request}, if {@code catalog} is its catalog. */
    void addRefill(CommitRequest request, Catalog catalog) {
        if (request.catalogVersion() != catalog.version()) {
            return;
        }
        QueueHead head = request.reads().head();
        if (head != null && head.refill() != null) {
            replaceEntry(head.hint(), head.refill(), catalog, request.readTimestamp());
        }
        request.reads().refills().forEach((hint, refill) -> {
            // Many requests may send one at once, and an older one would have to catch up with the tail again.
            if (!(entries.get(hint) instanceof Entry entry
                    && entry.catalogVersion == catalog.version()
                    && entry.timestamp >= request.readTimestamp())) {
                replaceEntry(hint, refill, catalog, request.readTimestamp());
            }
        });
    }

    private void replaceEntry(ReadSpec hint, QueueHead.Refill refill, Catalog catalog, long timestamp) {
        Entry entry = new Entry(hint, refill, catalog, timestamp);
        removeEntry(hint);
        if (entry.byteCount <= MAX_ENTRY_BYTES) {
            addEntry(hint, entry);
        }
    }

    /**
     * Returns {@code hint} and the read of the prefix that it spans, with their rows at {@code lastTimestamp}, which is the end of
     * the tail. Returns null if too few rows are known.
     */
    @Nullable
    List<CarriedRead> findReads(ReadSpec hint, Catalog catalog, long lastTimestamp, WorkBudget scanBudget) {
        Entry entry = removeEntry(hint);
        if (entry == null || entry.catalogVersion != catalog.version() || !entry.advance(lastTimestamp, scanBudget)) {
            return null;
        }
        long limit = OrderedPrefix.getReduction(hint).limit();
        if (entry.rows.size() < limit && !entry.isWholeSelection) {
            return null;
        }
        addEntry(hint, entry);
        List<Row> firstRows = entry.rows.subList(0, (int) Math.min(limit, entry.rows.size()));
        OrderedPrefix prefix =
                new OrderedPrefix(hint, firstRows, firstRows.size() < limit ? null : firstRows.getLast());
        List<Update> rows =
                prefix.rows().stream().map(row -> new Update(row, 1)).toList();
        return List.of(new CarriedRead(hint, rows), new CarriedRead(prefix.createRead(entry.table), rows));
    }

    /** Returns whether the last {@link #findReads} of {@code hint} had enough rows, or a refill has followed it. */
    boolean hasRows(ReadSpec hint) {
        return entries.containsKey(hint);
    }

    /** Like {@link #findReads}, but returns null if advancing the entry may cost much more than advancing a read at {@code readTimestamp}. */
    @Nullable
    List<CarriedRead> findRecentReads(
            ReadSpec hint, long readTimestamp, Catalog catalog, long lastTimestamp, WorkBudget scanBudget) {
        return entries.get(hint) instanceof Entry entry && entry.timestamp >= readTimestamp - MAX_LAG_MICROS
                ? findReads(hint, catalog, lastTimestamp, scanBudget)
                : null;
    }

    private void addEntry(ReadSpec hint, Entry entry) {
        entries.putLast(hint, entry);
        totalBytes += entry.byteCount;
        while (entries.size() > MAX_ENTRY_COUNT || totalBytes > MAX_TOTAL_BYTES) {
            totalBytes -= entries.pollFirstEntry().getValue().byteCount;
        }
    }

    private @Nullable Entry removeEntry(ReadSpec hint) {
        Entry entry = entries.remove(hint);
        totalBytes -= entry == null ? 0 : entry.byteCount;
        return entry;
    }

    private final class Entry {
        private final TableDefinition table;
        private final long catalogVersion;
        private final KeyCondition selection;
        private final ReadSpec read;
        private final boolean isWholeSelection;

        private final RowOrder order;

        /** The result of {@link #read} at {@link #timestamp}, in {@link #order}. A row is decoded only when a search reaches it. */
        private final List<Row> rows;

        private long timestamp;
        private long byteCount;

        Entry(ReadSpec hint, QueueHead.Refill refill, Catalog catalog, long timestamp) {
            table = catalog.getTable(hint.tableId());
            catalogVersion = catalog.version();
            selection = hint.condition();
            read = refill.read();
            isWholeSelection = refill.isWholeSelection();
            order = new RowOrder(OrderedPrefix.getReduction(hint).order());
            rows = new ArrayList<>(refill.rows());
            rows.forEach(row -> byteCount += estimateBytes(row));
            this.timestamp = timestamp;
        }

        /** Returns false if the entry must be discarded. */
        boolean advance(long lastTimestamp, WorkBudget scanBudget) {
            List<Update> updates;
            try {
                updates = Cursors.consolidate(tail.selectUpdates(read, selection, table, timestamp, scanBudget));
            } catch (TooLargeException _) {
                return false;
            }
            updates.stream().filter(update -> update.diff() < 0).forEach(this::applyUpdate);
            updates.stream().filter(update -> update.diff() > 0).forEach(this::applyUpdate);
            timestamp = lastTimestamp;
            return byteCount <= MAX_ENTRY_BYTES;
        }

        private void applyUpdate(Update update) {
            // Nearly every change of a queue removes its first row.
            int index = !rows.isEmpty() && rows.getFirst().equals(update.row())
                    ? 0
                    : Collections.binarySearch(rows, update.row(), order);
            if ((index >= 0) == (update.diff() > 0)) {
                throw new IllegalStateException("an update of table " + table.id() + " contradicts its cached rows");
            }
            if (index >= 0) {
                rows.remove(index);
            } else {
                rows.add(-1 - index, update.row());
            }
            byteCount += update.diff() * estimateBytes(update.row());
        }

        private static long estimateBytes(Row row) {
            return ROW_OVERHEAD_BYTES + row.getEncoded().length;
        }
    }
}
