package dev.tidemark.dataflow;

/**
 * The resource limits of dataflows.
 *
 * @param memoryPool shared by all dataflows that use these limits
 * @param maxStatementBytes the most memory that one dataflow may hold
 * @param maxJoinKeyCount the keys that a join tracks individually before it reads its right input differently
 * @param maxJoinRowCount the rows of one join input that stay in memory if they can also be looked up by index
 * @param topRowsSlack the rows past a LIMIT that a live dataflow reads, to absorb deletions without another read
 * @param maxViewLagRowCount the changed rows that a read of a materialized view catches up on before it seeks another way
 * @param sortRunBytes the memory of a sort and of each store of spilled rows. A join or an aggregate fills a few times as
 *     much before it spills.
 */
public record DataflowLimits(
        MemoryPool memoryPool,
        long maxStatementBytes,
        int maxJoinKeyCount,
        int maxJoinRowCount,
        int topRowsSlack,
        long maxViewLagRowCount,
        long sortRunBytes) {
    /** The limits of this process, in proportion to its heap. */
    public static final DataflowLimits DEFAULT =
            createForHeap(Runtime.getRuntime().maxMemory());

    /**
     * Returns the limits of each of {@code threadCount} threads that share the work of one statement. Each keeps its own copy
     * of a small join input, so the limits on that are only halved.
     */
    public DataflowLimits divideAmong(int threadCount) {
        return new DataflowLimits(
                memoryPool,
                maxStatementBytes,
                maxJoinKeyCount / threadCount,
                maxJoinRowCount / 2,
                topRowsSlack,
                maxViewLagRowCount,
                sortRunBytes / 2);
    }

    private static DataflowLimits createForHeap(long heapBytes) {
        long statementBytes = heapBytes / 3;
        int joinRowCount = Math.clamp(statementBytes / 4096, 1 << 14, 1 << 18);
        return new DataflowLimits(
                new MemoryPool(heapBytes * 2 / 5),
                statementBytes,
                joinRowCount / 4,
                joinRowCount,
                128,
                20_000,
                Math.min(64L << 20, heapBytes / 32));
    }
}
