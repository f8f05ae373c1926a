package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.change.Updates;
import dev.tidemark.commit.format.EncodedChange;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.ChangedKeys;
import dev.tidemark.commit.protocol.ColumnBounds;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.KeyHashes;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The changes in the {@link Tail} of the keys that a {@link ShardRouter} assigns to one shard. {@link Tail} describes the methods of the same names.
 * One thread at a time uses it.
 *
 * <p>An equality read costs one hash look-up per key. Any other read scans the table's changes since its timestamp, and skips the large
 * statements whose {@link ColumnBounds} exclude it.
 */
final class TailShard {
    private static final int MAX_INDEX_COUNT = 16;
    /** The slots of the ring for each slot of a {@link ColumnIndex}. */
    private static final int INDEX_SIZE_DIVISOR = 4;
    /** Scanning fewer changes is cheaper than keeping an index for them. */
    private static final int MIN_INDEXED_CHANGE_COUNT = 8;

    /** Looking a hash up in the ring costs this fraction of examining a change. */
    private static final int PROBES_PER_CHANGE = 4;

    private final Int2ObjectOpenHashMap<TableTail> tables = new Int2ObjectOpenHashMap<>();
    private final ShardRouter router;
    private final int shardIndex;
    private final ChangeRing ring;
    private final StagedCommits stagedCommits;
    private long startTimestamp;

    private long lastAppendTimestamp;
    private long evictedTimestamp;

    /** The least recently used comes first. */
    private final LinkedHashMap<IndexKey, ColumnIndex> indexes = new LinkedHashMap<>();

    private record IndexKey(int tableId, List<Integer> columns) {}

    /** All shards refer to the same hashes of staged keys, which take up to {@code maxHashBytes}. */
    TailShard(ShardRouter router, int shardIndex, long maxBytes, long maxHashBytes) {
        stagedCommits = new StagedCommits(maxHashBytes, this::invalidateTable);
        this.router = router;
        this.shardIndex = shardIndex;
        ring = new ChangeRing(maxBytes, this::recordEviction);
    }

    void start(long timestamp) {
        startTimestamp = timestamp;
        evictedTimestamp = timestamp;
    }

    boolean ownsKey(int tableId, int keyHash) {
        return router.getShard(tableId, keyHash) == shardIndex;
    }

    /** Appends those changes of {@code effect} that it owns. */
    void appendChanges(long timestamp, EncodedEffect effect) {
        lastAppendTimestamp = timestamp;
        TableTail table = null;
        long previousSequence = ChangeRing.NONE;
        for (ChangeCursor changes = new ChangeCursor(effect.changes()); changes.advance(); ) {
            if (!ownsKey(changes.getTableId(), changes.getKeyHash())) {
                continue;
            }
            if (table == null || table.tableId != changes.getTableId()) {
                addBounds(table, previousSequence, effect.bounds());
                table = getTable(changes.getTableId());
                previousSequence = table.newestSequence;
            }
            if (changes.isAdditive()) {
                invalidateTable(table.tableId, timestamp);
            } else {
                table.newestSequence = ring.append(timestamp, changes, table.newestSequence);
                table.deletionTimestamp =
                        changes.hasNewRow() ? table.deletionTimestamp : Math.max(table.deletionTimestamp, timestamp);
            }
        }
        addBounds(table, previousSequence, effect.bounds());
    }

    /** Makes the changes from now until {@link #endSpeculation} removable. */
    void startSpeculation() {
        ring.startSpeculation();
    }

    /** Removes the changes after {@code lastTimestamp}, which were all appended since {@link #startSpeculation}, and keeps the others for good. */
    void endSpeculation(long lastTimestamp) {
        ring.endSpeculation();
        if (lastAppendTimestamp <= lastTimestamp) {
            return;
        }
        lastAppendTimestamp = lastTimestamp;
        ring.removeChangesAfter(lastTimestamp, (tableId, previous) -> getTable(tableId).newestSequence = previous);
        indexes.values().forEach(ColumnIndex::removeMissingChanges);
        evictedTimestamp = Math.min(evictedTimestamp, lastTimestamp);
        for (TableTail table : tables.values()) {
            table.horizon = Math.min(table.horizon, lastTimestamp);
            while (table.boundedChanges.peekFirst() instanceof BoundedChanges newest
                    && newest.lastSequence() > ring.getNewestSequence()) {
                table.boundedChanges.removeFirst();
            }
        }
    }

    /** Keeps those of {@code bounds} that describe the changes of the table after {@code previousSequence}. */
    private static void addBounds(@Nullable TableTail table, long previousSequence, List<ColumnBounds> bounds) {
        if (table == null || bounds.isEmpty() || table.newestSequence == previousSequence) {
            return;
        }
        List<ColumnBounds> tableBounds = new ArrayList<>(bounds);
        tableBounds.removeIf(columnBounds -> columnBounds.tableId() != table.tableId);
        if (!tableBounds.isEmpty()) {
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

    int prefetchBucket(int tableId, int keyHash) {
        return ring.prefetchBucket(tableId, keyHash);
    }

    long getEvictedTimestamp() {
        return evictedTimestamp;
    }

    void invalidateTable(int tableId, long timestamp) {
        TableTail table = getTable(tableId);
        table.horizon = Math.max(table.horizon, timestamp);
    }

    void invalidateKeys(int tableId, long timestamp, KeyBounds bounds, List<ChangedKeys> keys) {
        getTable(tableId).stagedTimestamp = timestamp;
        stagedCommits.addCommit(tableId, timestamp, bounds, keys);
    }

    boolean mayHaveChangedTable(int tableId, long afterTimestamp) {
        TableTail table = getTable(tableId);
        return table.lacksAnyChange(afterTimestamp) || ring.isAfter(table.newestSequence, afterTimestamp);
    }

    boolean mayHaveDeletedRow(int tableId, long afterTimestamp) {
        TableTail table = getTable(tableId);
        return table.lacksAnyChange(afterTimestamp) || table.deletionTimestamp > afterTimestamp;
    }

    boolean mayHaveChangedKey(int tableId, int keyHash, long afterTimestamp) {
        return (lacksAnyChange(tableId, afterTimestamp)
                        && mayLackKeys(tableId, null, new int[] {keyHash}, 1, afterTimestamp))
                || ring.containsHash(tableId, keyHash, ring.findFirstSequenceAfter(afterTimestamp));
    }

    /** Examines the first {@code count} of {@code keyHashes}. */
    boolean mayHaveChangedKeys(int tableId, int[] keyHashes, int count, long afterTimestamp) {
        return mayLackKeys(tableId, null, keyHashes, count, afterTimestamp)
                || ring.containsAnyHash(tableId, keyHashes, count, ring.findFirstSequenceAfter(afterTimestamp));
    }

    boolean mayHaveChangedColumns(
            int tableId, List<Integer> columns, int[] keyHashes, long afterTimestamp, WorkBudget scanBudget) {
        if (!mayHaveChangedTable(tableId, afterTimestamp)) {
            return false;
        }
        long minSequence = ring.findFirstSequenceAfter(afterTimestamp);
        ColumnIndex index = mayLackKeys(tableId, columns, keyHashes, keyHashes.length, afterTimestamp)
                ? null
                : findIndex(tableId, columns, minSequence, scanBudget);
        for (int keyHash : keyHashes) {
            if (index == null || index.containsHash(keyHash, minSequence)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a change that the ring does not hold may have one of the keys that {@link StagedCommits#mayHaveChangedKeys} describes. */
    private boolean mayLackKeys(
            int tableId, @Nullable List<Integer> columns, int[] keyHashes, int count, long afterTimestamp) {
        TableTail table = getTable(tableId);
        return afterTimestamp < table.horizon
                || (afterTimestamp < table.stagedTimestamp
                        && stagedCommits.mayHaveChangedKeys(tableId, columns, keyHashes, count, afterTimestamp));
    }

    boolean lacksAnyChange(int tableId, long afterTimestamp) {
        return getTable(tableId).lacksAnyChange(afterTimestamp);
    }

    @Nullable
    EncodedChange findNewestChange(int tableId, Bytes key, long afterTimestamp) {
        long sequence = ring.findNewest(tableId, key, ring.findFirstSequenceAfter(afterTimestamp));
        return sequence == ChangeRing.NONE ? null : ring.getChange(sequence);
    }

    boolean hasChange(ChangeCursor changes, long afterTimestamp) {
        long minSequence = ring.findFirstSequenceAfter(afterTimestamp);
        return ring.containsHash(changes.getTableId(), changes.getKeyHash(), minSequence)
                && ring.findNewest(changes.getTableId(), changes.getChange().readKey(), minSequence) != ChangeRing.NONE;
    }

    @Nullable
    Row findRowAt(int tableId, Bytes key, long timestamp) {
        return Objects.requireNonNull(ring.findChange(tableId, key, ring.findFirstSequenceAfter(timestamp)))
                .oldRow();
    }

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

    boolean lacksChanges(ReadSpec spec, TableDefinition definition, long afterTimestamp) {
        return afterTimestamp < getTable(spec.tableId()).horizon
                || stagedCommits.mayHaveChangedRows(definition, spec.condition(), afterTimestamp);
    }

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
            RowChange change =
                    ownsKey(spec.tableId(), key.hashCode()) ? ring.findChange(spec.tableId(), key, minSequence) : null;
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
        boolean isPrimaryKey = condition.getColumns().equals(definition.primaryKey());
        int[] hashCodes;
        if (condition instanceof KeyCondition.Equal equal) {
            if (isPrimaryKey) {
                return equal.keys();
            }
            hashCodes = equal.keys().stream().mapToInt(Bytes::hashCode).toArray();
        } else if (condition instanceof KeyCondition.Hashed(KeyCondition.Range _, KeyHashes hashes)) {
            if (isPrimaryKey) {
                return findHashedKeys(definition.id(), hashes, minSequence, scanBudget);
            }
            hashCodes = IntStream.range(0, hashes.getCount())
                    .map(hashes::getHashCode)
                    .toArray();
        } else {
            return null;
        }
        ColumnIndex index = findIndex(definition.id(), condition.getColumns(), minSequence, scanBudget);
        return index == null ? null : index.findPrimaryKeys(hashCodes, minSequence, scanBudget);
    }

    /** Returns at least the changed primary keys that have one of {@code hashes}. It examines those or the changes, whichever is cheaper. */
    private Set<Bytes> findHashedKeys(int tableId, KeyHashes hashes, long minSequence, WorkBudget scanBudget) {
        long newestSequence = getTable(tableId).newestSequence;
        LongArrayList sequences = new LongArrayList();
        if (PROBES_PER_CHANGE * (newestSequence - minSequence) < hashes.getCount()) {
            ring.collectTableChanges(minSequence, newestSequence, scanBudget, sequences);
            sequences.removeIf((long sequence) -> !hashes.mayContainHashCode(ring.getKeyHash(sequence)));
        } else {
            scanBudget.chargeSteps((long) FoldBudgets.STEPS_PER_CHANGE * hashes.getCount() / PROBES_PER_CHANGE);
            for (int index = 0; index < hashes.getCount(); index++) {
                ring.collectHashChanges(tableId, hashes.getHashCode(index), minSequence, scanBudget, sequences);
            }
        }
        Set<Bytes> keys = new LinkedHashSet<>();
        sequences.forEach((long sequence) -> keys.add(ring.getChange(sequence).readKey()));
        return keys;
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
            table = new TableTail(tableId, startTimestamp);
            tables.put(tableId, table);
        }
        return table;
    }

    private static final class TableTail {
        private final int tableId;

        /** Newest first. */
        private final ArrayDeque<BoundedChanges> boundedChanges = new ArrayDeque<>(0);

        private long newestSequence = ChangeRing.NONE;
        /** The tail holds every change after this timestamp, except those of {@link TailShard#stagedCommits}. */
        private long horizon;

        /** No change after this timestamp deletes a row. */
        private long deletionTimestamp = Long.MIN_VALUE;

        /** That of the newest staged commit. */
        private long stagedTimestamp = Long.MIN_VALUE;

        TableTail(int tableId, long horizon) {
            this.tableId = tableId;
            this.horizon = horizon;
        }

        boolean lacksAnyChange(long afterTimestamp) {
            return afterTimestamp < Math.max(horizon, stagedTimestamp);
        }
    }
}
