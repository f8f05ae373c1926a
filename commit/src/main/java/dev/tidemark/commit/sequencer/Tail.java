package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.change.Updates;
import dev.tidemark.commit.format.EncodedChange;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.ColumnBounds;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.sql.catalog.TableDefinition;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The most recent changes, including those that are still being replicated, bounded in bytes.
 *
 * <p>An equality read costs one hash look-up per key. Any other read scans the table's changes since its timestamp, and
 * skips the large statements whose {@link ColumnBounds} exclude it. A read that the tail cannot answer throws {@link TooLargeException}.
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
    private final IdMarkers ids;
    private long evictedTimestamp;

    /** The least recently used comes first. */
    private final LinkedHashMap<IndexKey, ColumnIndex> indexes = new LinkedHashMap<>();

    private record IndexKey(int tableId, List<Integer> columns) {}

    Tail(long startTimestamp, long maxBytes) {
        this.startTimestamp = startTimestamp;
        ring = new ChangeRing(maxBytes, this::recordEviction);
        ids = new IdMarkers(startTimestamp, maxBytes);
        evictedTimestamp = startTimestamp;
    }

    /** Appends the changes of {@code effect}. An additive one only invalidates its table. */
    void appendChanges(long timestamp, EncodedEffect effect) {
        ChangeCursor changes = new ChangeCursor(effect.changes());
        for (boolean hasChange = changes.advance(); hasChange; ) {
            int tableId = changes.getTableId();
            TableTail table = getTable(tableId);
            long previousSequence = table.newestSequence;
            do {
                if (changes.isAdditive()) {
                    invalidateTable(tableId, timestamp);
                } else {
                    table.newestSequence = ring.append(timestamp, changes, table.newestSequence);
                }
                hasChange = changes.advance();
            } while (hasChange && changes.getTableId() == tableId);
            if (!effect.bounds().isEmpty()) {
                addBounds(tableId, previousSequence, effect.bounds());
            }
        }
    }

    /** Keeps those of {@code bounds} that describe the changes of the table after {@code previousSequence}. */
    private void addBounds(int tableId, long previousSequence, List<ColumnBounds> bounds) {
        TableTail table = getTable(tableId);
        List<ColumnBounds> tableBounds = new ArrayList<>(bounds);
        tableBounds.removeIf(columnBounds -> columnBounds.tableId() != tableId);
        if (!tableBounds.isEmpty() && table.newestSequence > previousSequence) {
            table.boundedChanges.addFirst(new BoundedChanges(previousSequence, table.newestSequence, tableBounds));
        }
    }

    private void recordEviction(int tableId, long timestamp) {
        TableTail table = getTable(tableId);
        table.horizon = Math.max(table.horizon, timestamp);
        evictedTimestamp = Math.max(evictedTimestamp, timestamp);
        while (table.boundedChanges.peekLast() instanceof BoundedChanges oldest
                && oldest.lastSequence() < ring.getOldestSequence()) {
            table.boundedChanges.removeLast();
        }
    }

    /** Notes that a transaction id with {@code idHash} has got an outcome or a barrier at {@code timestamp}. */
    void markId(int idHash, long timestamp) {
        ids.markId(idHash, timestamp);
    }

    boolean mayHaveMarkedId(int idHash, long afterTimestamp) {
        return ids.mayHaveMarkedId(idHash, afterTimestamp);
    }

    /** Returns the timestamp after which no change has been evicted. */
    long getEvictedTimestamp() {
        return evictedTimestamp;
    }

    /** Notes that the table changed at {@code timestamp} in ways that the tail does not hold. */
    void invalidateTable(int tableId, long timestamp) {
        TableTail table = getTable(tableId);
        table.horizon = Math.max(table.horizon, timestamp);
    }

    /**
     * Notes a staged commit, whose changes the tail does not hold. Reads of primary keys outside {@code bounds} stay
     * answerable, so deleting the oldest rows of a table does not send every concurrent insertion back to its gateway.
     */
    void invalidateKeys(int tableId, long timestamp, KeyBounds bounds) {
        ArrayDeque<StagedCommit> commits = getTable(tableId).stagedCommits;
        getTable(tableId).stagedTimestamp = timestamp;
        commits.addFirst(new StagedCommit(timestamp, bounds));
        if (commits.size() > MAX_STAGED_COMMIT_COUNT) {
            invalidateTable(tableId, commits.removeLast().timestamp());
        }
    }

    /** Returns whether any row of the table may have changed after {@code afterTimestamp}. */
    boolean mayHaveChangedTable(int tableId, long afterTimestamp) {
        TableTail table = getTable(tableId);
        return table.lacksAnyChange(afterTimestamp) || ring.isAfter(table.newestSequence, afterTimestamp);
    }

    /** Returns whether a row whose primary key has the hash {@code keyHash} may have changed after {@code afterTimestamp}. */
    boolean mayHaveChangedKey(int tableId, int keyHash, long afterTimestamp) {
        return lacksAnyChange(tableId, afterTimestamp)
                || ring.containsHash(tableId, keyHash, ring.findFirstSequenceAfter(afterTimestamp));
    }

    /** The same for any of {@code keyHashes}, which it overwrites. */
    boolean mayHaveChangedKeys(int tableId, int[] keyHashes, long afterTimestamp) {
        if (keyHashes.length == 1) {
            return mayHaveChangedKey(tableId, keyHashes[0], afterTimestamp);
        }
        return lacksAnyChange(tableId, afterTimestamp)
                || ring.containsAnyHash(tableId, keyHashes, ring.findFirstSequenceAfter(afterTimestamp));
    }

    /** The same for a row whose {@code columns} have a key with one of {@code keyHashes} before or after the change. */
    boolean mayHaveChangedColumns(
            int tableId, List<Integer> columns, int[] keyHashes, long afterTimestamp, WorkBudget scanBudget) {
        if (!mayHaveChangedTable(tableId, afterTimestamp)) {
            return false;
        }
        long minSequence = ring.findFirstSequenceAfter(afterTimestamp);
        ColumnIndex index =
                lacksAnyChange(tableId, afterTimestamp) ? null : findIndex(tableId, columns, minSequence, scanBudget);
        for (int keyHash : keyHashes) {
            if (index == null || index.containsHash(keyHash, minSequence)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the table has changes after {@code afterTimestamp} that were staged or have been evicted. */
    boolean lacksAnyChange(int tableId, long afterTimestamp) {
        return getTable(tableId).lacksAnyChange(afterTimestamp);
    }

    /** Returns a view of the newest change of {@code key} after {@code afterTimestamp} that the tail holds, if any. */
    @Nullable
    EncodedChange findNewestChange(int tableId, Bytes key, long afterTimestamp) {
        long sequence = ring.findNewest(tableId, key, ring.findFirstSequenceAfter(afterTimestamp));
        return sequence == ChangeRing.NONE ? null : ring.getChange(sequence);
    }

    /** Returns whether it holds a change after {@code afterTimestamp} of the key of the current change of {@code changes}. */
    boolean hasChange(ChangeCursor changes, long afterTimestamp) {
        long minSequence = ring.findFirstSequenceAfter(afterTimestamp);
        return ring.containsHash(changes.getTableId(), changes.getKeyHash(), minSequence)
                && ring.findNewest(changes.getTableId(), changes.getChange().readKey(), minSequence) != ChangeRing.NONE;
    }

    /** Returns the row at {@code timestamp} of {@code key}, or null if it was absent. The tail must hold all its later changes, and at least one. */
    @Nullable
    Row findRowAt(int tableId, Bytes key, long timestamp) {
        return Objects.requireNonNull(ring.findChange(tableId, key, ring.findFirstSequenceAfter(timestamp)))
                .oldRow();
    }

    /**
     * Returns at least the primary keys of the rows that satisfy {@code condition} at {@code afterTimestamp} or now, and that
     * have a change in between that the tail holds.
     *
     * @param scanBudget bounds the changes that it examines, and so the time for which it delays other commits
     */
    Set<Bytes> findCandidateKeys(
            KeyCondition condition, TableDefinition definition, long afterTimestamp, WorkBudget scanBudget) {
        long minSequence = ring.findFirstSequenceAfter(afterTimestamp);
        Set<Bytes> keys = findKeysByEquality(condition, definition, minSequence, scanBudget);
        if (keys != null) {
            return keys;
        }
        Set<Bytes> matchingKeys = new LinkedHashSet<>();
        List<Update> matches = new ArrayList<>();
        listCandidateChanges(definition.id(), condition, minSequence, scanBudget)
                .forEach((long sequence) -> {
                    RowChange change = ring.getChange(sequence).decode();
                    Updates.addMatches(change, condition::matches, matches);
                    if (!matches.isEmpty()) {
                        matchingKeys.add(change.key());
                        matches.clear();
                    }
                });
        return matchingKeys;
    }

    /** Returns whether {@code spec} may select changes after {@code afterTimestamp} that were staged or have been evicted. */
    boolean lacksChanges(ReadSpec spec, TableDefinition definition, long afterTimestamp) {
        return getTable(spec.tableId())
                .lacksChanges(afterTimestamp, bounds -> bounds.mayOverlap(spec.condition(), definition.primaryKey()));
    }

    /**
     * Returns the retractions and insertions after {@code afterTimestamp} that {@code spec} selects, ignoring its reduction.
     *
     * @param scanBudget bounds the changes that it examines, and so the time for which it delays other commits
     */
    List<Update> selectUpdates(ReadSpec spec, TableDefinition definition, long afterTimestamp, WorkBudget scanBudget) {
        return selectUpdates(spec, spec.condition(), definition, afterTimestamp, scanBudget);
    }

    /**
     * The same, but examines the changes that satisfy {@code searchCondition}, which that of {@code spec} must imply. A range
     * within one group of rows thus costs the changes of that group, and not those of the table.
     */
    List<Update> selectUpdates(
            ReadSpec spec,
            KeyCondition searchCondition,
            TableDefinition definition,
            long afterTimestamp,
            WorkBudget scanBudget) {
        TableTail table = getTable(spec.tableId());
        if (lacksChanges(spec, definition, afterTimestamp)) {
            throw new TooLargeException();
        }
        if (!ring.isAfter(table.newestSequence, afterTimestamp)) {
            return List.of();
        }
        long minSequence = ring.findFirstSequenceAfter(afterTimestamp);
        return scanBudget.run(() -> selectRetainedUpdates(spec, searchCondition, definition, minSequence, scanBudget));
    }

    private List<Update> selectRetainedUpdates(
            ReadSpec spec,
            KeyCondition searchCondition,
            TableDefinition definition,
            long minSequence,
            WorkBudget scanBudget) {
        Set<Bytes> keys = findKeysByEquality(searchCondition, definition, minSequence, scanBudget);
        if (keys != null) {
            return lookUp(spec, keys, minSequence, Updates.findPrimaryKeys(spec, definition) != null);
        }
        List<Update> updates = new ArrayList<>(0);
        Predicate<Row> selector = RowSelector.compile(spec)::matches;
        listCandidateChanges(spec.tableId(), spec.condition(), minSequence, scanBudget)
                .forEach((long sequence) ->
                        Updates.addMatches(ring.getChange(sequence).decode(), selector, updates));
        return updates;
    }

    /** Returns the table's changes from {@code minSequence} on, newest first, except those whose bounds exclude {@code condition}. */
    private LongArrayList listCandidateChanges(
            int tableId, KeyCondition condition, long minSequence, WorkBudget scanBudget) {
        TableTail table = getTable(tableId);
        LongArrayList sequences = new LongArrayList();
        long newestSequence = table.newestSequence;
        for (BoundedChanges changes : table.boundedChanges) {
            if (changes.lastSequence() < minSequence) {
                break;
            }
            if (changes.excludes(condition)) {
                scanBudget.chargeSteps(FoldBudgets.STEPS_PER_CHANGE);
                ring.collectTableChanges(changes.lastSequence() + 1, newestSequence, scanBudget, sequences);
                newestSequence = changes.previousSequence();
            }
        }
        ring.collectTableChanges(minSequence, newestSequence, scanBudget, sequences);
        return sequences;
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

    /**
     * Returns at least the primary keys whose rows satisfy {@code condition} before {@code minSequence} or now, and changed,
     * or null if finding them takes a scan.
     */
    private @Nullable Set<Bytes> findKeysByEquality(
            KeyCondition condition, TableDefinition definition, long minSequence, WorkBudget scanBudget) {
        if (!(condition instanceof KeyCondition.Equal equal)) {
            return null;
        }
        if (equal.columns().equals(definition.primaryKey())) {
            return equal.keys();
        }
        ColumnIndex index = findIndex(definition.id(), equal.columns(), minSequence, scanBudget);
        if (index == null) {
            return null;
        }
        return index.findPrimaryKeys(equal.keys(), minSequence, scanBudget);
    }

    /** Returns an index that holds the table's changes from {@code minSequence} on, or null if they are too few for one. */
    private @Nullable ColumnIndex findIndex(
            int tableId, List<Integer> columns, long minSequence, WorkBudget scanBudget) {
        long newestSequence = getTable(tableId).newestSequence;
        if (newestSequence - minSequence < MIN_INDEXED_CHANGE_COUNT) {
            return null;
        }
        ColumnIndex index = getIndex(new IndexKey(tableId, columns));
        index.indexChanges(minSequence, newestSequence, scanBudget);
        return index;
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

        /** Newest first. */
        private final ArrayDeque<BoundedChanges> boundedChanges = new ArrayDeque<>(0);

        private long newestSequence = ChangeRing.NONE;
        /** The tail holds every change after this timestamp, except those of {@link #stagedCommits}. */
        private long horizon;

        /** That of the newest of {@link #stagedCommits}. */
        private long stagedTimestamp = Long.MIN_VALUE;

        TableTail(long horizon) {
            this.horizon = horizon;
        }

        boolean lacksAnyChange(long afterTimestamp) {
            return afterTimestamp < Math.max(horizon, stagedTimestamp);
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
