package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.change.Updates;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.KeyBounds;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.sql.catalog.TableDefinition;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The most recent changes, including those that are still being replicated, bounded in bytes.
 *
 * <p>An equality read costs one hash look-up per key. Any other read scans the table's changes since its timestamp, which
 * are few for a request that is nearly caught up. A read that the tail cannot answer throws {@link TooLargeException}.
 */
final class Tail {
    private static final int MAX_INDEX_COUNT = 16;
    /** The slots of the ring for each slot of a {@link ColumnIndex}. */
    private static final int INDEX_SIZE_DIVISOR = 4;
    /** Scanning fewer changes is cheaper than keeping an index for them. */
    private static final int MIN_INDEXED_CHANGE_COUNT = 8;

    private static final int MAX_STAGED_COMMIT_COUNT = 64;

    private final Int2ObjectOpenHashMap<TableTail> tables = new Int2ObjectOpenHashMap<>();
    private final long startTimestamp;
    private final ChangeRing ring;

    /** The least recently used comes first. */
    private final LinkedHashMap<IndexKey, ColumnIndex> indexes = new LinkedHashMap<>();

    private record IndexKey(int tableId, List<Integer> columns) {}

    Tail(long startTimestamp, long maxBytes) {
        this.startTimestamp = startTimestamp;
        ring = new ChangeRing(maxBytes, this::invalidate);
    }

    void append(long timestamp, TableChanges changes) {
        TableTail table = getTable(changes.tableId());
        for (RowChange change : changes.changes()) {
            table.newestSequence = ring.append(changes.tableId(), timestamp, change, table.newestSequence);
        }
    }

    /** Notes that the table changed at {@code timestamp} in ways that the tail does not hold. */
    void invalidate(int tableId, long timestamp) {
        TableTail table = getTable(tableId);
        table.horizon = Math.max(table.horizon, timestamp);
    }

    /**
     * Notes a staged commit, whose changes the tail does not hold. Reads of primary keys outside {@code bounds} stay
     * answerable, so deleting the oldest rows of a table does not send every concurrent insertion back to its gateway.
     */
    void invalidateKeys(int tableId, long timestamp, KeyBounds bounds) {
        ArrayDeque<StagedCommit> commits = getTable(tableId).stagedCommits;
        commits.addFirst(new StagedCommit(timestamp, bounds));
        if (commits.size() > MAX_STAGED_COMMIT_COUNT) {
            invalidate(tableId, commits.removeLast().timestamp());
        }
    }

    /** Returns whether the row with {@code key} may have changed after {@code afterTimestamp}. */
    boolean mayHaveChanged(int tableId, Bytes key, long afterTimestamp) {
        return getTable(tableId).lacksChanges(afterTimestamp, bounds -> bounds.contains(key))
                || ring.findChange(tableId, key, ring.findFirstSequenceAfter(afterTimestamp)) != null;
    }

    /** Returns whether {@code spec} may select changes after {@code afterTimestamp} that were staged or have been evicted. */
    boolean lacksChanges(ReadSpec spec, TableDefinition definition, long afterTimestamp) {
        return getTable(spec.tableId())
                .lacksChanges(afterTimestamp, bounds -> bounds.mayOverlap(spec.condition(), definition.primaryKey()));
    }

    /**
     * Returns the retractions and insertions after {@code afterTimestamp} that {@code spec} selects, ignoring its reduction.
     *
     * @param maxDecodedCount bounds the changes that it examines, and so the time for which it delays other commits
     */
    List<Update> select(ReadSpec spec, TableDefinition definition, long afterTimestamp, int maxDecodedCount) {
        TableTail table = getTable(spec.tableId());
        if (lacksChanges(spec, definition, afterTimestamp)) {
            throw new TooLargeException();
        }
        if (!ring.isAfter(table.newestSequence, afterTimestamp)) {
            return List.of();
        }
        long minSequence = ring.findFirstSequenceAfter(afterTimestamp);
        Set<Bytes> keys = Updates.findPrimaryKeys(spec, definition);
        if (keys != null) {
            return lookUp(spec, keys, minSequence, true);
        }
        if (spec.condition() instanceof KeyCondition.Equal equal
                && table.newestSequence - minSequence >= MIN_INDEXED_CHANGE_COUNT) {
            ColumnIndex index = getIndex(new IndexKey(spec.tableId(), equal.columns()));
            index.extend(minSequence, table.newestSequence, maxDecodedCount);
            return lookUp(spec, findChangedKeys(index, equal, minSequence, maxDecodedCount), minSequence, false);
        }
        List<Update> updates = new ArrayList<>(0);
        Predicate<Row> selector = RowSelector.compile(spec)::matches;
        ring.listTableChanges(minSequence, table.newestSequence, maxDecodedCount)
                .forEach((long sequence) -> Updates.addMatches(ring.readChange(sequence), selector, updates));
        return updates;
    }

    /** Selects from the net changes of the primary keys {@code keys}, so the cost hardly depends on how often they changed. */
    private List<Update> lookUp(ReadSpec spec, Set<Bytes> keys, long minSequence, boolean keysSatisfyCondition) {
        List<Update> updates = new ArrayList<>(0);
        RowSelector selector = null;
        for (Bytes key : keys) {
            RowChange change = ring.findChange(spec.tableId(), key, minSequence);
            if (change != null) {
                selector = selector == null ? RowSelector.compile(spec) : selector;
                Updates.addMatches(change, keysSatisfyCondition ? selector::matchesFilter : selector::matches, updates);
            }
        }
        return updates;
    }

    /** Returns at least the primary keys whose rows satisfy {@code condition} before {@code minSequence} or now, and changed. */
    private Set<Bytes> findChangedKeys(
            ColumnIndex index, KeyCondition.Equal condition, long minSequence, int maxCount) {
        Set<Bytes> primaryKeys = new LinkedHashSet<>();
        for (Bytes key : condition.keys()) {
            index.findChanges(key, minSequence, sequence -> {
                if (!ring.isIntermediate(sequence, minSequence)) {
                    primaryKeys.add(ring.readKey(sequence));
                }
            });
            if (primaryKeys.size() > maxCount) {
                throw new TooLargeException();
            }
        }
        return primaryKeys;
    }

    /** Past the limit, it reuses the memory of the least recently used index. */
    private ColumnIndex getIndex(IndexKey key) {
        ColumnIndex index = indexes.remove(key);
        if (index == null) {
            index = indexes.size() < MAX_INDEX_COUNT
                    ? new ColumnIndex(ring, Math.ceilDiv(ring.getSlotCount(), INDEX_SIZE_DIVISOR))
                    : indexes.pollFirstEntry().getValue();
            index.reset(key.columns());
        }
        indexes.putLast(key, index);
        return index;
    }

    private TableTail getTable(int tableId) {
        TableTail table = tables.get(tableId);
        if (table == null) {
            table = new TableTail(startTimestamp);
            tables.put(tableId, table);
        }
        return table;
    }

    private record StagedCommit(long timestamp, KeyBounds bounds) {}

    private static final class TableTail {
        /** Newest first. */
        private final ArrayDeque<StagedCommit> stagedCommits = new ArrayDeque<>(0);

        private long newestSequence = ChangeRing.NONE;
        /** The tail holds every change after this timestamp, except those of {@link #stagedCommits}. */
        private long horizon;

        TableTail(long horizon) {
            this.horizon = horizon;
        }

        /** Returns whether a read, whose keys {@code overlapsRead} tests, may select a change that the tail does not hold. */
        boolean lacksChanges(long afterTimestamp, Predicate<KeyBounds> overlapsRead) {
            for (StagedCommit commit : stagedCommits) {
                if (commit.timestamp() <= afterTimestamp) {
                    break;
                }
                if (overlapsRead.test(commit.bounds())) {
                    return true;
                }
            }
            return afterTimestamp < horizon;
        }
    }
}
