package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.protocol.ChangedKeys;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.sql.catalog.TableDefinition;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link TailShard} knows about the recent staged commits of all tables, whose changes it does not hold. It is bounded in bytes:
 * the oldest commits lose the hashes of their keys first, and later their bounds. One thread at a time uses it.
 */
final class StagedCommits {
    /** Between these limits, it keeps one commit for each {@link #HASH_BYTES_PER_COMMIT} of its limit on hashes. */
    private static final int MIN_COUNT = 64;

    private static final int MAX_COUNT = 4096;
    private static final int HASH_BYTES_PER_COMMIT = 8 << 10;
    private static final int MAX_BOUND_BYTES = 256;

    /** The lists are newest first, and not empty. */
    private final Int2ObjectMap<Deque<Commit>> commitsByTableId = new Int2ObjectOpenHashMap<>();

    private final Queue<Commit> commits = new ArrayDeque<>();
    private final Queue<Commit> hashedCommits = new ArrayDeque<>();
    private final long maxHashBytes;
    private final ChangeRing.EvictionListener listener;
    private long hashBytes;

    private static final class Commit {
        private final int tableId;
        private final long timestamp;
        private final KeyBounds bounds;
        private List<ChangedKeys> keys;

        Commit(int tableId, long timestamp, KeyBounds bounds, List<ChangedKeys> keys) {
            this.tableId = tableId;
            this.timestamp = timestamp;
            this.bounds = bounds;
            this.keys = keys;
        }

        long measureHashes() {
            return keys.stream()
                    .mapToLong(changed -> changed.hashes().sorted().getLength())
                    .sum();
        }
    }

    /** {@code listener} learns of the commits that it forgets altogether. */
    StagedCommits(long maxHashBytes, ChangeRing.EvictionListener listener) {
        this.maxHashBytes = maxHashBytes;
        this.listener = listener;
    }

    /** {@code keys} are those of the table {@code tableId}. */
    void addCommit(int tableId, long timestamp, KeyBounds bounds, List<ChangedKeys> keys) {
        Commit commit = new Commit(tableId, timestamp, bounds.truncateKeys(MAX_BOUND_BYTES), keys);
        commits.add(commit);
        commitsByTableId.computeIfAbsent(tableId, _ -> new ArrayDeque<>(1)).addFirst(commit);
        if (commit.measureHashes() > maxHashBytes) {
            commit.keys = List.of();
        } else if (!keys.isEmpty()) {
            hashedCommits.add(commit);
            hashBytes += commit.measureHashes();
        }
        while (hashBytes > maxHashBytes) {
            removeOldestHashes();
        }
        if (commits.size() > Math.clamp(maxHashBytes / HASH_BYTES_PER_COMMIT, MIN_COUNT, MAX_COUNT)) {
            removeOldestCommit();
        }
    }

    /** Returns whether a commit after {@code afterTimestamp} may have changed a row of {@code table} that satisfies {@code condition}. */
    boolean mayHaveChangedRows(TableDefinition table, KeyCondition condition, long afterTimestamp) {
        if (!containsCommit(table.id(), afterTimestamp, _ -> true)) {
            return false;
        }
        HashCodeProbe probe = HashCodeProbe.create(condition);
        return containsCommit(
                table.id(),
                afterTimestamp,
                commit -> (probe == null || mayHaveHashCode(commit, condition.getColumns(), probe))
                        && commit.bounds.mayOverlap(condition, table.primaryKey())
                        && !ChangedKeys.excludesCondition(commit.keys, table.id(), condition));
    }

    /** The same for a row whose key has one of the first {@code count} of {@code hashCodes}. Null {@code columns} mean the primary key. */
    boolean mayHaveChangedKeys(
            int tableId, @Nullable List<Integer> columns, int[] hashCodes, int count, long afterTimestamp) {
        HashCodeProbe probe = new HashCodeProbe(hashCodes, count);
        return containsCommit(tableId, afterTimestamp, commit -> mayHaveHashCode(commit, columns, probe));
    }

    private static boolean mayHaveHashCode(Commit commit, @Nullable List<Integer> columns, HashCodeProbe probe) {
        for (ChangedKeys keys : commit.keys) {
            if (columns == null ? keys.isPrimaryKey() : keys.columns().equals(columns)) {
                return probe.intersects(keys.hashes());
            }
        }
        return true;
    }

    /** Returns the size of the bounds and hashes that it holds. */
    long measureBytes() {
        return commits.stream()
                .mapToLong(commit -> commit.measureHashes()
                        + commit.bounds.minKey().getLength()
                        + commit.bounds.maxKey().getLength())
                .sum();
    }

    private boolean containsCommit(int tableId, long afterTimestamp, Predicate<Commit> predicate) {
        Deque<Commit> tableCommits = commitsByTableId.get(tableId);
        for (Commit commit : tableCommits == null ? List.<Commit>of() : tableCommits) {
            if (commit.timestamp <= afterTimestamp) {
                return false;
            }
            if (predicate.test(commit)) {
                return true;
            }
        }
        return false;
    }

    private void removeOldestHashes() {
        Commit oldest = hashedCommits.remove();
        hashBytes -= oldest.measureHashes();
        oldest.keys = List.of();
    }

    private void removeOldestCommit() {
        Commit oldest = commits.remove();
        if (!oldest.keys.isEmpty()) {
            removeOldestHashes();
        }
        Deque<Commit> tableCommits = commitsByTableId.get(oldest.tableId);
        tableCommits.removeLast();
        if (tableCommits.isEmpty()) {
            commitsByTableId.remove(oldest.tableId);
        }
        listener.recordEviction(oldest.tableId, oldest.timestamp);
    }
}
