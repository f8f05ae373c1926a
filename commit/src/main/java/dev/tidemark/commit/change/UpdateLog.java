package dev.tidemark.commit.change;

import com.google.common.collect.Lists;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.dataflow.source.KeyCondition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The updates that the statements of a staged transaction keep in memory, by key, with the corrections of every catch-up. A
 * {@link PartialPass} takes from it only the keys that it needs. Not thread-safe.
 */
final class UpdateLog {
    /** Entries are sorted by some columns once the reads by those have scanned this many times all entries of the table. */
    private static final int MAX_SCAN_COUNT = 16;

    private final Map<Integer, TableEntries> entriesByTable = new HashMap<>(2);

    /** An update that the statement at {@code statementIndex} made at {@code timestamp}. {@code previous} has the same key. */
    static final class Entry {
        final int statementIndex;
        final long timestamp;
        final TableUpdate update;
        private @Nullable Entry previous;

        Entry(int statementIndex, long timestamp, TableUpdate update) {
            this.statementIndex = statementIndex;
            this.timestamp = timestamp;
            this.update = update;
        }
    }

    /** Adds {@code entry}, whose timestamp must not precede that of another. */
    void addEntry(Entry entry) {
        TableEntries table = getTable(entry.update.tableId());
        entry.previous = table.lastEntryByKey.put(entry.update.key(), entry);
        table.entries.add(entry);
    }

    /** Returns the entries of one key, oldest first. */
    List<Entry> listEntries(int tableId, Bytes key) {
        List<Entry> entries = new ArrayList<>(2);
        for (Entry entry = getTable(tableId).lastEntryByKey.get(key); entry != null; entry = entry.previous) {
            entries.add(entry);
        }
        return entries.reversed();
    }

    List<Entry> listEntriesAfter(long timestamp) {
        return entriesByTable.values().stream()
                .flatMap(table -> table.entries.reversed().stream().takeWhile(entry -> entry.timestamp > timestamp))
                .toList();
    }

    /** Passes {@code visitor} at least the entries of the table {@code tableId} whose row satisfies {@code condition}. */
    void visitCandidates(int tableId, KeyCondition condition, Consumer<Entry> visitor) {
        TableEntries table = getTable(tableId);
        if (condition.getColumns().isEmpty()) {
            table.entries.forEach(visitor);
        } else {
            table.indexes
                    .computeIfAbsent(condition.getColumns(), columns -> new SortedPrefix(table.entries, columns))
                    .visitCandidates(KeyCondition.removeHashes(condition), visitor);
        }
    }

    private TableEntries getTable(int tableId) {
        return entriesByTable.computeIfAbsent(tableId, _ -> new TableEntries());
    }

    private static final class TableEntries {
        final List<Entry> entries = new ArrayList<>();
        final Map<Bytes, Entry> lastEntryByKey = new HashMap<>();
        final Map<List<Integer>, SortedPrefix> indexes = new HashMap<>(0);
    }

    /** The leading entries of a table in the order of some columns. It retains no keys, and scans the later entries. */
    private static final class SortedPrefix {
        private final List<Entry> entries;
        private final List<Integer> columns;
        private List<Entry> sorted = List.of();
        private long scannedCount;

        SortedPrefix(List<Entry> entries, List<Integer> columns) {
            this.entries = entries;
            this.columns = columns;
        }

        void visitCandidates(KeyCondition condition, Consumer<Entry> visitor) {
            scannedCount += entries.size() - sorted.size();
            if (scannedCount > (long) MAX_SCAN_COUNT * entries.size()) {
                scannedCount = 0;
                sorted = entries.stream()
                        .map(entry -> Map.entry(encodeKey(entry), entry))
                        .sorted(Map.Entry.comparingByKey())
                        .map(Map.Entry::getValue)
                        .toList();
            }
            if (condition instanceof KeyCondition.Range range) {
                visitFrom(range.lower(), key -> key.compareTo(range.upper()) < 0, visitor);
            } else {
                ((KeyCondition.Equal) condition).keys().forEach(key -> visitFrom(key, key::equals, visitor));
            }
            entries.subList(sorted.size(), entries.size()).forEach(visitor);
        }

        private void visitFrom(Bytes lowerKey, Predicate<Bytes> isSelected, Consumer<Entry> visitor) {
            List<Bytes> keys = Lists.transform(sorted, this::encodeKey);
            // No key compares as equal, so the search ends at the first that is not below lowerKey.
            int index =
                    -1 - Collections.binarySearch(keys, lowerKey, (key, lower) -> key.compareTo(lower) < 0 ? -1 : 1);
            for (; index < keys.size() && isSelected.test(keys.get(index)); index++) {
                visitor.accept(sorted.get(index));
            }
        }

        private Bytes encodeKey(Entry entry) {
            return KeyCodec.encodeColumns(entry.update.row(), columns);
        }
    }
}
