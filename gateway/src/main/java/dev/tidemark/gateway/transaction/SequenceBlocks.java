package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.cluster.SequenceClient;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.SequenceDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;

/**
 * The sequence values of one transaction. A statement gets only values that were requested after it arrived, so they are above those
 * of every statement that was acknowledged before. One thread at a time uses it.
 *
 * <p>A request is for as many values as the transaction is known to need. Only a statement that keeps asking gets more, and so leaves a gap.
 */
final class SequenceBlocks {
    private static final int EXACT_REQUEST_COUNT = 8;

    /** A later request is for at least the number of values so far, divided by this. */
    private static final int GROWTH_DIVISOR = 8;

    private final SequenceClient client;
    private final LiveTransaction liveTransaction;
    private final Int2ObjectMap<Block> blocks = new Int2ObjectArrayMap<>();

    /** The unused values of one sequence, and what the statement at {@code statementIndex} has used. */
    private static final class Block {
        final long cacheSize;
        long nextValue;
        long endValue;
        int statementIndex;
        int requestCount;
        long usedCount;

        Block(long cacheSize) {
            this.cacheSize = cacheSize;
        }
    }

    SequenceBlocks(SequenceClient client, LiveTransaction liveTransaction) {
        this.client = client;
        this.liveTransaction = liveTransaction;
    }

    /** {@code expectedCount} is how many values the current statement is about to take, including this one. */
    long allocateValue(int sequenceId, long expectedCount, Cancellation cancellation) {
        Block block = blocks.get(sequenceId);
        if (block == null) {
            block = new Block(findCacheSize(sequenceId, liveTransaction.getCatalog()));
            blocks.put(sequenceId, block);
        }
        if (block.statementIndex != liveTransaction.getSucceededCount()) {
            block.statementIndex = liveTransaction.getSucceededCount();
            block.requestCount = 0;
            block.usedCount = 0;
        }
        block.usedCount++;
        if (block.cacheSize > 0) {
            long size = Math.max(block.cacheSize, Math.max(expectedCount, block.usedCount / GROWTH_DIVISOR));
            return client.getCache().allocateValue(sequenceId, limitBlockSize(size), cancellation);
        }
        if (block.nextValue == block.endValue) {
            long ownCount = ++block.requestCount <= EXACT_REQUEST_COUNT
                    ? expectedCount
                    : Math.max(expectedCount, block.usedCount / GROWTH_DIVISOR);
            int size = limitBlockSize(ownCount
                    + (block.requestCount == 1
                            ? estimateLaterCount(sequenceId, block.usedCount - 1 + expectedCount)
                            : 0));
            block.nextValue = client.allocateBlock(sequenceId, size, cancellation);
            block.endValue = block.nextValue + size;
        }
        return block.nextValue++;
    }

    /** Must be called when a statement joins the transaction, because the unused values were requested before it arrived. */
    void discardUnusedValues() {
        blocks.values().forEach(block -> block.nextValue = block.endValue);
    }

    /** Returns false if the transaction has used cached values of a sequence that is ordered in {@code catalog}. */
    boolean areValid(Catalog catalog) {
        return blocks.int2ObjectEntrySet().stream()
                .allMatch(entry -> entry.getValue().cacheSize == 0 || findCacheSize(entry.getIntKey(), catalog) > 0);
    }

    /** Expects a repetition of the current statement to need {@code currentCount} values too, and any other INSERT one. */
    private long estimateLaterCount(int sequenceId, long currentCount) {
        List<LiveStatement> statements = liveTransaction.getStatements();
        int currentIndex = liveTransaction.getSucceededCount();
        long count = 0;
        for (int index = currentIndex + 1; index < statements.size(); index++) {
            if (statements.get(index).getPlan() instanceof ExecutablePlan plan && plan.usesSequence(sequenceId)) {
                count += plan == statements.get(currentIndex).getPlan() && !plan.readsTables() ? currentCount : 1;
            }
        }
        return count;
    }

    /** Returns 0 for an ordered sequence. */
    private long findCacheSize(int sequenceId, Catalog catalog) {
        for (SequenceDefinition sequence : catalog.sequences().values()) {
            if (sequence.counter().id() == sequenceId) {
                return sequence.cacheSize();
            }
        }
        for (LiveStatement statement : liveTransaction.getStatements()) {
            if (statement.getTargetTable() instanceof TableDefinition target
                    && catalog.tables().get(target.id()) instanceof TableDefinition table) {
                for (ColumnDefinition column : table.columns()) {
                    if (column.sequenceId() instanceof Integer id && id == sequenceId) {
                        return column.getNumbering().cacheSize();
                    }
                }
            }
        }
        return 0;
    }

    private static int limitBlockSize(long size) {
        return Math.clamp(size, 1, SequenceClient.MAX_BLOCK_SIZE);
    }
}
