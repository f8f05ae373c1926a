package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.protocol.CarriedReads;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.CommitRequest.Folding;
import dev.tidemark.commit.protocol.Program;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What {@link ShardedOrdering} needs of a commit request, so that a thread reads only the requests that concern it.
 *
 * @param shardMask a bit for each shard whose keys the request reads or changes
 * @param planHash identifies the requests that are likely to be declined together; 0 for those that fold by row
 * @param changedTableIds those of the changes at the read timestamp
 */
record ShardRoute(int shardMask, int transactionCount, int planHash, int[] changedTableIds) {
    /** Returns null unless {@code request} is small, commits all its transactions, and needs nothing but the tail. */
    static @Nullable ShardRoute find(CommitRequest request, int shardCount) {
        if (!isPlain(request)) {
            return null;
        }
        MaskCollector shards = new MaskCollector(shardCount, request.reads().folding() == Folding.BY_ROW);
        if (request.reads().carried().mayHaveChanged(shards)) {
            return null;
        }
        IntArraySet tableIds = new IntArraySet(2);
        int planHash = 0;
        for (CommitRequest.StatementRequest statement : request.statements()) {
            ChangeCursor changes =
                    new ChangeCursor(Objects.requireNonNull(statement.effect()).changes());
            while (changes.advance()) {
                shards.addKey(changes.getKeyHash());
                tableIds.add(changes.getTableId());
            }
            if (planHash == 0 && !shards.foldsByRow && statement.program() != null) {
                planHash = Program.decode(statement.program()).plan().hashCode();
            }
        }
        // The first shard at least must register the plans.
        return new ShardRoute(
                shards.mask == 0 ? 1 : shards.mask, request.transactions().size(), planHash, tableIds.toIntArray());
    }

    boolean includesShard(int shardIndex) {
        return (shardMask >>> shardIndex & 1) != 0;
    }

    private static boolean isPlain(CommitRequest request) {
        CommitRequest.Reads reads = request.reads();
        return (reads.folding() == Folding.BY_ROW || reads.folding() == Folding.REEVALUATE)
                && reads.live().isEmpty()
                && reads.validated().isEmpty()
                && reads.head() == null
                && reads.refills().isEmpty()
                && request.error() == null
                && request.stage() == null
                && request.newCatalog() == null
                && request.reservation() == null
                && request.locks() == null
                && !request.transactions().isEmpty()
                && request.transactions().getLast().commitPoint()
                && request.transactions().getLast().endIndex()
                        == request.statements().size();
    }

    /** Collects the shards of the reads. It answers true for a read that the shards would nearly always decline. */
    private static final class MaskCollector implements CarriedReads.ChangeFilter {
        private final int shardCount;
        private final boolean foldsByRow;
        private int mask;

        MaskCollector(int shardCount, boolean foldsByRow) {
            this.shardCount = shardCount;
            this.foldsByRow = foldsByRow;
        }

        @Override
        public boolean mayHaveChangedTable(int tableId) {
            addAllShards();
            return !foldsByRow;
        }

        @Override
        public boolean mayHaveChangedKeys(int tableId, int[] hashes) {
            for (int hash : hashes) {
                addKey(hash);
            }
            return false;
        }

        @Override
        public boolean mayHaveChangedColumns(int tableId, List<Integer> columns, int[] hashes) {
            addAllShards();
            return false;
        }

        private void addKey(int keyHash) {
            mask |= 1 << ShardRouter.getHashShard(keyHash, shardCount);
        }

        private void addAllShards() {
            mask = (1 << shardCount) - 1;
        }
    }
}
