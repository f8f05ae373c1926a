package dev.tidemark.commit.change;

import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.KeyCondition;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The net changes of one table in an {@link Overlay}. Columns by which it is read often get an index, so that the cost of a
 * transaction is not quadratic in its statements. Several threads may read it while none changes it.
 */
final class IndexedChanges {
    /** Columns are indexed after this many scans of at least {@link #MIN_INDEXED_CHANGE_COUNT} changes. */
    private static final int MAX_SCAN_COUNT = 16;

    private static final int MIN_INDEXED_CHANGE_COUNT = 64;
    private static final int MAX_INDEX_COUNT = 4;
    private static final Comparator<IndexEntry> ENTRY_ORDER =
            Comparator.comparing(IndexEntry::key).thenComparing(IndexEntry::primaryKey);

    /** The indexes of an overlay exceed this size only while the pool has room. */
    private static final long MAX_SCARCE_INDEX_BYTES = 16 << 20;

    /** The node of the tree, the entry and the objects of its key. */
    private static final int ENTRY_OVERHEAD_BYTES = 96;

    private final Map<Bytes, RowChange> changes;
    private final MemoryContext memory;
    private final Map<IndexKey, Integer> scanCounts = new HashMap<>(0);
    private final Map<IndexKey, NavigableSet<IndexEntry>> indexes = new HashMap<>(0);
    private long indexBytes;

    /** Doubles whenever an index does not fit, so that few attempts are wasted. */
    private long maxScanCount = MAX_SCAN_COUNT;

    /** A change has one entry for its old row and one for its new row, unless they are equal. */
    private record IndexEntry(Bytes key, Bytes primaryKey) {}

    /** {@code columns} of a row or, if {@code computed} is present, of the keys that it computes. */
    private record IndexKey(List<Integer> columns, KeyCondition.@Nullable Computed computed) {
        Bytes encodeKey(Row row) {
            return KeyCodec.encodeColumns(computed == null ? row : computed.evaluateKeys(row), columns);
        }
    }

    /** The indexes count in {@code memory}. */
    IndexedChanges(Map<Bytes, RowChange> initialChanges, MemoryContext memory) {
        this.memory = memory;
        changes = new LinkedHashMap<>(initialChanges);
    }

    /** Returns the changes by primary key. The caller must not modify them. */
    Map<Bytes, RowChange> getChanges() {
        return changes;
    }

    void applyChange(RowChange change) {
        RowChange previous = indexes.isEmpty() ? null : changes.get(change.key());
        RowChange current = changes.merge(change.key(), change, IndexedChanges::composeChanges);
        if (indexes.isEmpty()) {
            return;
        }
        indexes.forEach((key, index) -> {
            streamEntries(previous, key).filter(index::remove).forEach(entry -> countEntry(entry, -1));
            addEntries(current, key, index);
        });
        if (isOverLimit()) {
            dropIndexes();
        }
    }

    /** Releases the memory of the indexes. Further reads may create them again. */
    synchronized void dropIndexes() {
        indexes.clear();
        scanCounts.clear();
        addIndexBytes(-indexBytes);
    }

    private void addEntries(@Nullable RowChange change, IndexKey key, NavigableSet<IndexEntry> index) {
        streamEntries(change, key).filter(index::add).forEach(entry -> countEntry(entry, 1));
    }

    private void countEntry(IndexEntry entry, long sign) {
        addIndexBytes(sign * (ENTRY_OVERHEAD_BYTES + entry.key().getLength()));
    }

    private void addIndexBytes(long byteCount) {
        indexBytes += byteCount;
        memory.addBytes(byteCount);
    }

    private boolean isOverLimit() {
        return memory.getUsedBytes() > MAX_SCARCE_INDEX_BYTES && memory.isUnderPressure();
    }

    /** Returns, once each, at least the changes whose old or new row satisfies {@code selection}. */
    Collection<RowChange> selectCandidates(KeyCondition selection) {
        KeyCondition condition = KeyCondition.removeHashes(
                selection instanceof KeyCondition.Computed computed ? computed.keyCondition() : selection);
        if (KeyCondition.countKeys(condition) > changes.size()) {
            return changes.values();
        }
        NavigableSet<IndexEntry> index = findOrCreateIndex(new IndexKey(
                condition.getColumns(),
                selection instanceof KeyCondition.Computed computed
                        ? new KeyCondition.Computed(computed.keys(), KeyCondition.ALL)
                        : null));
        if (index == null) {
            return changes.values();
        }
        Map<Bytes, RowChange> candidates = new LinkedHashMap<>();
        if (condition instanceof KeyCondition.Range range) {
            collectCandidates(index, range.lower(), key -> key.compareTo(range.upper()) < 0, candidates);
        } else {
            ((KeyCondition.Equal) condition)
                    .keys()
                    .forEach(key -> collectCandidates(index, key, key::equals, candidates));
        }
        return candidates.values();
    }

    private void collectCandidates(
            NavigableSet<IndexEntry> index,
            Bytes lowerKey,
            Predicate<Bytes> isSelected,
            Map<Bytes, RowChange> candidates) {
        for (IndexEntry entry : index.tailSet(new IndexEntry(lowerKey, Bytes.EMPTY), true)) {
            if (!isSelected.test(entry.key())) {
                return;
            }
            candidates.computeIfAbsent(entry.primaryKey(), changes::get);
        }
    }

    /** Returns null if a read by {@code key} must scan. */
    private synchronized @Nullable NavigableSet<IndexEntry> findOrCreateIndex(IndexKey key) {
        if (!key.columns().isEmpty()
                && changes.size() >= MIN_INDEXED_CHANGE_COUNT
                && indexes.size() < MAX_INDEX_COUNT
                && !indexes.containsKey(key)
                && scanCounts.merge(key, 1, Integer::sum) > maxScanCount) {
            NavigableSet<IndexEntry> index = new TreeSet<>(ENTRY_ORDER);
            long previousBytes = indexBytes;
            for (RowChange change : changes.values()) {
                addEntries(change, key, index);
                if (isOverLimit()) {
                    addIndexBytes(previousBytes - indexBytes);
                    maxScanCount *= 2;
                    return null;
                }
            }
            indexes.put(key, index);
        }
        return indexes.get(key);
    }

    private static Stream<IndexEntry> streamEntries(@Nullable RowChange change, IndexKey key) {
        return change == null
                ? Stream.empty()
                : Stream.concat(Stream.ofNullable(change.oldRow()), Stream.ofNullable(change.newRow()))
                        .map(row -> new IndexEntry(key.encodeKey(row), change.key()));
    }

    private static @Nullable RowChange composeChanges(RowChange earlier, RowChange later) {
        return Objects.equals(earlier.oldRow(), later.newRow())
                ? null
                : new RowChange(later.key(), earlier.oldRow(), later.newRow());
    }
}
