package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.change.Updates;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.KeyBounds;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.sql.catalog.TableDefinition;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The most recent changes, including those that are still being replicated, bounded in bytes.
 *
 * <p>A read by primary key costs one hash look-up per key. Any other read scans the table's changes since its timestamp,
 * which are few for a request that is nearly caught up. A read that the tail cannot answer throws {@link TooLargeException}.
 */
final class Tail {
    /** Bounds the time for which one read can delay other commits. */
    private static final int MAX_SCANNED_COUNT = 16_384;

    private static final int MAX_STAGED_COMMIT_COUNT = 64;

    private final Int2ObjectOpenHashMap<TableTail> tables = new Int2ObjectOpenHashMap<>();
    private final long startTimestamp;
    private final ChangeRing ring;

    /** Numbers the lists of columns that equality reads have used, from 1. */
    private final Map<List<Integer>, Integer> columnListIds = new HashMap<>();

    /** Per slot of the ring, the columns whose key hashes the first scan by those columns computed for later ones. */
    private final int[] hashedColumnListIds;

    private final int[] oldKeyHashes;
    private final int[] newKeyHashes;

    Tail(long startTimestamp, long maxBytes) {
        this.startTimestamp = startTimestamp;
        ring = new ChangeRing(maxBytes, this::invalidate);
        hashedColumnListIds = new int[ring.getSlotCount()];
        oldKeyHashes = new int[ring.getSlotCount()];
        newKeyHashes = new int[ring.getSlotCount()];
    }

    void append(long timestamp, TableChanges changes) {
        TableTail table = getTable(changes.tableId());
        for (RowChange change : changes.changes()) {
            table.newestSequence = ring.append(changes.tableId(), timestamp, change, table.newestSequence);
            hashedColumnListIds[ring.getSlot(table.newestSequence)] = 0;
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
                || ring.findChange(tableId, key, afterTimestamp) != null;
    }

    /** Returns the retractions and insertions after {@code afterTimestamp} that {@code spec} selects, ignoring its reduction. */
    List<Update> select(ReadSpec spec, TableDefinition definition, long afterTimestamp) {
        TableTail table = getTable(spec.tableId());
        if (table.lacksChanges(
                afterTimestamp, bounds -> bounds.mayOverlap(spec.condition(), definition.primaryKey()))) {
            throw new TooLargeException();
        }
        if (!ring.isAfter(table.newestSequence, afterTimestamp)) {
            return List.of();
        }
        Set<Bytes> keys = Updates.findPrimaryKeys(spec, definition);
        return keys == null ? scan(table, spec, afterTimestamp) : lookUp(spec, keys, afterTimestamp);
    }

    private List<Update> lookUp(ReadSpec spec, Set<Bytes> keys, long afterTimestamp) {
        List<Update> updates = new ArrayList<>(0);
        RowSelector selector = null;
        for (Bytes key : keys) {
            RowChange change = ring.findChange(spec.tableId(), key, afterTimestamp);
            if (change != null) {
                selector = selector == null ? RowSelector.compile(spec) : selector;
                Updates.addMatches(change, selector::matchesFilter, updates);
            }
        }
        return updates;
    }

    private List<Update> scan(TableTail table, ReadSpec spec, long afterTimestamp) {
        List<Update> updates = new ArrayList<>(0);
        Predicate<Row> selector = RowSelector.compile(spec)::matches;
        LongPredicate mayMatch =
                spec.condition() instanceof KeyCondition.Equal equal ? createHashFilter(equal) : _ -> true;
        int scannedCount = 0;
        for (long sequence = table.newestSequence;
                ring.isAfter(sequence, afterTimestamp);
                sequence = ring.getPreviousInTable(sequence)) {
            if (++scannedCount > MAX_SCANNED_COUNT) {
                throw new TooLargeException();
            }
            if (mayMatch.test(sequence)) {
                Updates.addMatches(ring.readChange(sequence), selector, updates);
            }
        }
        return updates;
    }

    /** Returns a test that rejects most changes that {@code condition} does not select, without decoding their rows. */
    private LongPredicate createHashFilter(KeyCondition.Equal condition) {
        int columnListId = columnListIds.computeIfAbsent(condition.columns(), _ -> columnListIds.size() + 1);
        IntOpenHashSet hashes = new IntOpenHashSet(condition.keys().size());
        condition.keys().forEach(key -> hashes.add(key.hashCode()));
        return sequence -> {
            int slot = ring.getSlot(sequence);
            if (hashedColumnListIds[slot] != columnListId) {
                RowChange change = ring.readChange(sequence);
                oldKeyHashes[slot] = hashKey(change.oldRow(), condition.columns());
                newKeyHashes[slot] = hashKey(change.newRow(), condition.columns());
                hashedColumnListIds[slot] = columnListId;
            }
            return hashes.contains(oldKeyHashes[slot]) || hashes.contains(newKeyHashes[slot]);
        };
    }

    private static int hashKey(@Nullable Row row, List<Integer> columns) {
        return row == null ? 0 : KeyCodec.encodeColumns(row, columns).hashCode();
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
