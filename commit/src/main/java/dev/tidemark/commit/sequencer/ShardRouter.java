package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.WriteExpansion;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SystemTables;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntConsumer;

/**
 * Assigns each key to a shard of the tail. Shards 0 to {@code shardCount - 1} own ranges of key hashes. If there are several, shard
 * {@code shardCount} owns the <em>unsharded</em> tables, and only the ordering thread uses it. These are the tables into which a fold may
 * insert any key without a check, and the table that the check of a transaction id reads.
 */
final class ShardRouter {
    private final int shardCount;
    private IntSet unshardedTableIds = IntSet.of();

    ShardRouter(int shardCount) {
        this.shardCount = shardCount;
    }

    /** Uses the high bits of {@code keyHash}, because a shard's buckets use the low ones. */
    static int getHashShard(int keyHash, int shardCount) {
        return (int) (Integer.toUnsignedLong(keyHash) * shardCount >>> Integer.SIZE);
    }

    int getShard(int tableId, int keyHash) {
        return isUnsharded(tableId) ? shardCount : getHashShard(keyHash, shardCount);
    }

    boolean isUnsharded(int tableId) {
        return shardCount > 1 && unshardedTableIds.contains(tableId);
    }

    /** Passes the tables of {@code catalog} whose keys get other shards to {@code movedTableIds}. No other thread may be using the router. */
    void assignTables(Catalog catalog, IntConsumer movedTableIds) {
        if (shardCount == 1) {
            return;
        }
        IntSet tableIds = new IntOpenHashSet();
        catalog.tables().forEach((tableId, table) -> {
            if (tableId == SystemTables.PERMANENT_OUTCOMES.id() || !WriteExpansion.hasChosenKeys(table)) {
                tableIds.add(table.id());
            }
            if (tableIds.contains(table.id()) != isUnsharded(table.id())) {
                movedTableIds.accept(table.id());
            }
        });
        unshardedTableIds = tableIds;
    }
}
