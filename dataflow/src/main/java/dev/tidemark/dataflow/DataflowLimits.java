package dev.tidemark.dataflow;

import dev.tidemark.core.memory.MemoryContext;

/**
 * The resource limits of dataflows.
 *
 * @param memory counts what the dataflows with these limits hold
 * @param maxStatementBytes the most memory that one dataflow may hold
 * @param maxJoinKeyCount the keys that a join tracks individually before it reads its right input differently
 * @param maxJoinRowCount the rows of one join input that stay in memory if they can also be looked up by index
 * @param topRowsSlack the rows past a LIMIT that a live dataflow reads, to absorb deletions without another read
 * @param maxViewLagRowCount the changed rows that a read of a materialized view catches up on before it seeks another way
 * @param sortRunBytes the memory of a sort and of each store of spilled rows. A join or an aggregate fills a few times as
 *     much before it spills.
 */
public record DataflowLimits(
        MemoryContext memory,
        QueryExecutors executors,
        long maxStatementBytes,
        int maxJoinKeyCount,
        int maxJoinRowCount,
        int topRowsSlack,
        long maxViewLagRowCount,
        long sortRunBytes) {
    private static final long MAX_SORT_RUN_BYTES = 64 << 20;
    private static final int SORT_RUNS_IN_MEMORY = 4;

    /** The limits of work that its caller keeps small, such as a fold. It is counted in no pool, and never waits. */
    public static final DataflowLimits DEFAULT = create(MemoryContext.UNTRACKED, QueryExecutors.INLINE, 128 << 20);

    /** Returns what a join input or the groups of an aggregate may fill before they spill. Large heaps do not enlarge sort runs. */
    public long getOperatorBytes() {
        return sortRunBytes < MAX_SORT_RUN_BYTES ? SORT_RUNS_IN_MEMORY * sortRunBytes : maxStatementBytes / 2;
    }

    public DataflowLimits withMemory(MemoryContext newMemory) {
        return new DataflowLimits(
                newMemory,
                executors,
                maxStatementBytes,
                maxJoinKeyCount,
                maxJoinRowCount,
                topRowsSlack,
                maxViewLagRowCount,
                sortRunBytes);
    }

    /**
     * Returns the limits of each of {@code threadCount} threads that share the work of one statement. Each keeps its own copy
     * of a small join input, so the limit on that is only quartered.
     */
    public DataflowLimits divideAmong(int threadCount) {
        return new DataflowLimits(
                memory,
                executors,
                maxStatementBytes,
                maxJoinKeyCount / threadCount,
                maxJoinRowCount / 4,
                topRowsSlack,
                maxViewLagRowCount,
                sortRunBytes / 2);
    }

    /** Returns limits in proportion to {@code poolBytes}. */
    static DataflowLimits create(MemoryContext memory, QueryExecutors executors, long poolBytes) {
        long statementBytes = poolBytes / 16 * 13;
        int joinRowCount = Math.clamp(statementBytes / 4096, 1 << 14, 1 << 18);
        return new DataflowLimits(
                memory,
                executors,
                statementBytes,
                joinRowCount / 4,
                joinRowCount,
                16,
                20_000,
                Math.min(MAX_SORT_RUN_BYTES, poolBytes / 13));
    }
}
