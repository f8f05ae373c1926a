package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.format.EncodedChange;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.ChangedKeys;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The most recent changes, including those that are still being replicated, bounded in bytes. A read that it cannot answer throws
 * {@link TooLargeException}.
 *
 * <p>It consists of one or more {@link TailShard}s. A <em>view</em> holds only one of them, and answers as if no other key had changed. Each view can
 * be used by another thread, while no thread uses the whole tail for more than transaction ids and unsharded tables.
 */
final class Tail {
    /** The hashes of staged keys take this fraction of the size of the tail, in addition to it. */
    private static final int HASH_MEMORY_DIVISOR = 4;

    private final int shardCount;
    private final ShardRouter router;
    private final IdMarkers ids;

    /** By the index that {@link #router} returns. A view has null for the other shards. */
    private final @Nullable TailShard[] shardsByIndex;

    private final TailShard[] shards;
    private final TailShard[] hashShards;
    private final TailShard[] unshardedTables;

    /** Allocates the memory, which takes long. {@link #start} must follow. */
    Tail(long maxBytes, int shardCount) {
        this(shardCount, new ShardRouter(shardCount), new IdMarkers(maxBytes), maxBytes);
    }

    private Tail(int shardCount, ShardRouter router, IdMarkers ids, long maxBytes) {
        this(shardCount, router, ids, createShards(router, shardCount == 1 ? 1 : shardCount + 1, maxBytes));
    }

    private Tail(int shardCount, ShardRouter router, IdMarkers ids, @Nullable TailShard[] shardsByIndex) {
        this.shardCount = shardCount;
        this.router = router;
        this.ids = ids;
        this.shardsByIndex = shardsByIndex;
        shards = listPresentShards(0, shardsByIndex.length);
        hashShards = listPresentShards(0, shardCount);
        unshardedTables = listPresentShards(shardCount, shardsByIndex.length);
    }

    /** Makes the empty tail hold all changes after {@code timestamp}. */
    void start(long timestamp, Catalog catalog) {
        ids.start(timestamp);
        Arrays.stream(shards).forEach(shard -> shard.start(timestamp));
        router.assignTables(catalog, _ -> {});
    }

    /** Returns the view of one shard. The index {@link #getShardCount} is that of the unsharded tables. */
    Tail createView(int shardIndex) {
        @Nullable TailShard[] visible = new TailShard[shardsByIndex.length];
        visible[shardIndex] = shardsByIndex[shardIndex];
        return new Tail(shardCount, router, ids, visible);
    }

    boolean isView() {
        return shards.length < shardsByIndex.length;
    }

    int getShardCount() {
        return shardCount;
    }

    /** See {@link ShardRouter}. */
    boolean isUnsharded(int tableId) {
        return router.isUnsharded(tableId);
    }

    boolean ownsKey(int tableId, int keyHash) {
        return shardsByIndex[router.getShard(tableId, keyHash)] != null;
    }

    /** Appends the changes of {@code effect}. An additive one only invalidates its table. */
    void appendChanges(long timestamp, EncodedEffect effect) {
        if (shards.length == 1) {
            shards[0].appendChanges(timestamp, effect);
            return;
        }
        int shardMask = 0;
        for (ChangeCursor changes = new ChangeCursor(effect.changes()); changes.advance(); ) {
            shardMask |= 1 << router.getShard(changes.getTableId(), changes.getKeyHash());
        }
        for (; shardMask != 0; shardMask &= shardMask - 1) {
            shards[Integer.numberOfTrailingZeros(shardMask)].appendChanges(timestamp, effect);
        }
    }

    /** Makes the changes from now until {@link #endSpeculation} removable. */
    void startSpeculation() {
        for (TailShard shard : hashShards) {
            shard.startSpeculation();
        }
    }

    /** Removes the speculative changes after {@code lastTimestamp}, and keeps the others for good. */
    void endSpeculation(long lastTimestamp) {
        for (TailShard shard : hashShards) {
            shard.endSpeculation(lastTimestamp);
        }
    }

    /** Notes that a transaction id with {@code idHash} has got an outcome or a barrier at {@code timestamp}. */
    void markId(int idHash, long timestamp) {
        ids.markId(idHash, timestamp);
    }

    boolean mayHaveMarkedId(int idHash, long afterTimestamp) {
        return ids.mayHaveMarkedId(idHash, afterTimestamp);
    }

    /** Loads the hash buckets of a transaction id and, without shards, of a key. The result is meaningless. */
    int prefetchBuckets(int idHash, int tableId, int keyHash) {
        return ids.prefetchBucket(idHash) + (shardCount == 1 ? shards[0].prefetchBucket(tableId, keyHash) : 0);
    }

    /** Returns the timestamp after which no change has been evicted. */
    long getEvictedTimestamp() {
        long timestamp = Long.MIN_VALUE;
        for (TailShard shard : shards) {
            timestamp = Math.max(timestamp, shard.getEvictedTimestamp());
        }
        return timestamp;
    }

    /** Notes that {@code catalog} takes effect at {@code timestamp}. */
    void assignTables(Catalog catalog, long timestamp) {
        router.assignTables(catalog, tableId -> invalidateTable(tableId, timestamp));
    }

    /** Notes that the table changed at {@code timestamp} in ways that the tail does not hold. */
    void invalidateTable(int tableId, long timestamp) {
        for (TailShard shard : shards) {
            shard.invalidateTable(tableId, timestamp);
        }
    }

    /**
     * Notes a staged commit, whose changes the tail does not hold. Reads of primary keys outside {@code bounds} stay
     * answerable, and so do reads of other keys than {@code keys}, which are those of this table.
     */
    void invalidateKeys(int tableId, long timestamp, KeyBounds bounds, List<ChangedKeys> keys) {
        for (TailShard shard : shards) {
            shard.invalidateKeys(tableId, timestamp, bounds, keys);
        }
    }

    /** Returns whether any row of the table may have changed after {@code afterTimestamp}. */
    boolean mayHaveChangedTable(int tableId, long afterTimestamp) {
        for (TailShard shard : listShards(tableId)) {
            if (shard.mayHaveChangedTable(tableId, afterTimestamp)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a row whose primary key has the hash {@code keyHash} may have changed after {@code afterTimestamp}. */
    boolean mayHaveChangedKey(int tableId, int keyHash, long afterTimestamp) {
        return findShard(tableId, keyHash) instanceof TailShard shard
                && shard.mayHaveChangedKey(tableId, keyHash, afterTimestamp);
    }

    /** The same for any of {@code keyHashes}, which it overwrites. */
    boolean mayHaveChangedKeys(int tableId, int[] keyHashes, long afterTimestamp) {
        if (keyHashes.length == 1) {
            return mayHaveChangedKey(tableId, keyHashes[0], afterTimestamp);
        }
        TailShard[] tableShards = listShards(tableId);
        int[] ownHashes = tableShards.length == 1 ? keyHashes : new int[keyHashes.length];
        for (TailShard shard : tableShards) {
            int count = 0;
            for (int keyHash : keyHashes) {
                ownHashes[count] = keyHash;
                count += shard.ownsKey(tableId, keyHash) ? 1 : 0;
            }
            if (count > 0 && shard.mayHaveChangedKeys(tableId, ownHashes, count, afterTimestamp)) {
                return true;
            }
        }
        return false;
    }

    /** The same for a row whose {@code columns} have a key with one of {@code keyHashes} before or after the change. */
    boolean mayHaveChangedColumns(
            int tableId, List<Integer> columns, int[] keyHashes, long afterTimestamp, WorkBudget scanBudget) {
        for (TailShard shard : listShards(tableId)) {
            if (shard.mayHaveChangedColumns(tableId, columns, keyHashes, afterTimestamp, scanBudget)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the table has changes after {@code afterTimestamp} that were staged or have been evicted. */
    boolean lacksAnyChange(int tableId, long afterTimestamp) {
        for (TailShard shard : listShards(tableId)) {
            if (shard.lacksAnyChange(tableId, afterTimestamp)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code spec} may select changes after {@code afterTimestamp} that were staged or have been evicted. */
    boolean lacksChanges(ReadSpec spec, TableDefinition definition, long afterTimestamp) {
        return Arrays.stream(listShards(spec.tableId()))
                .anyMatch(shard -> shard.lacksChanges(spec, definition, afterTimestamp));
    }

    /** Returns a view of the newest change of {@code key} after {@code afterTimestamp} that the tail holds, if any. */
    @Nullable
    EncodedChange findNewestChange(int tableId, Bytes key, long afterTimestamp) {
        return findShard(tableId, key.hashCode()) instanceof TailShard shard
                ? shard.findNewestChange(tableId, key, afterTimestamp)
                : null;
    }

    /** Returns whether it holds a change after {@code afterTimestamp} of the key of the current change of {@code changes}. */
    boolean hasChange(ChangeCursor changes, long afterTimestamp) {
        return findShard(changes.getTableId(), changes.getKeyHash()) instanceof TailShard shard
                && shard.hasChange(changes, afterTimestamp);
    }

    /** Returns the row at {@code timestamp} of {@code key}, or null if it was absent. The tail must hold all its later changes, and at least one. */
    @Nullable
    Row findRowAt(int tableId, Bytes key, long timestamp) {
        return Objects.requireNonNull(findShard(tableId, key.hashCode())).findRowAt(tableId, key, timestamp);
    }

    /**
     * Returns at least the primary keys of the rows that satisfy {@code condition} at {@code afterTimestamp} or now, and that
     * have a change in between that the tail holds.
     *
     * @param scanBudget bounds the changes that it examines, and so the time for which it delays other commits
     */
    Set<Bytes> findCandidateKeys(
            KeyCondition condition, TableDefinition definition, long afterTimestamp, WorkBudget scanBudget) {
        TailShard[] tableShards = listShards(definition.id());
        if (tableShards.length == 1) {
            return tableShards[0].findCandidateKeys(condition, definition, afterTimestamp, scanBudget);
        }
        Set<Bytes> keys = new LinkedHashSet<>();
        for (TailShard shard : tableShards) {
            keys.addAll(shard.findCandidateKeys(condition, definition, afterTimestamp, scanBudget));
        }
        return keys;
    }

    /** Returns the retractions and insertions after {@code afterTimestamp} that {@code spec} selects, ignoring its reduction. */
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
        List<Update> updates = new ArrayList<>(0);
        for (TailShard shard : listShards(spec.tableId())) {
            updates.addAll(shard.selectUpdates(spec, searchCondition, definition, afterTimestamp, scanBudget));
        }
        return updates;
    }

    boolean mayHaveDeletedRow(int tableId, long afterTimestamp) {
        return Arrays.stream(listShards(tableId)).anyMatch(shard -> shard.mayHaveDeletedRow(tableId, afterTimestamp));
    }

    /** Returns the shards that a read of the table must examine. */
    private TailShard[] listShards(int tableId) {
        if (!router.isUnsharded(tableId)) {
            return hashShards;
        }
        if (unshardedTables.length == 0) {
            // No shard would check this read.
            throw new TooLargeException();
        }
        return unshardedTables;
    }

    private @Nullable TailShard findShard(int tableId, int keyHash) {
        return router.isUnsharded(tableId)
                ? listShards(tableId)[0]
                : shardsByIndex[ShardRouter.getHashShard(keyHash, shardCount)];
    }

    private TailShard[] listPresentShards(int startIndex, int endIndex) {
        return Arrays.stream(shardsByIndex, startIndex, endIndex)
                .filter(Objects::nonNull)
                .toArray(TailShard[]::new);
    }

    private static @Nullable TailShard[] createShards(ShardRouter router, int count, long maxBytes) {
        @Nullable TailShard[] shards = new TailShard[count];
        Arrays.setAll(shards, index -> new TailShard(router, index, maxBytes / count, maxBytes / HASH_MEMORY_DIVISOR));
        return shards;
    }
}
