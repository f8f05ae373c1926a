package dev.tidemark.gateway.admission;

import io.micrometer.core.instrument.MeterRegistry;

/**
 * The capacity of one gateway. Each kind of work has its own pool, so that a flood of one kind, or clients that stop reading,
 * cannot stop corrections and point reads. Only streams and large results hold a permit while they wait for their client.
 *
 * @param statements the commit rounds and the queries by key that are running on the coordinator
 * @param scans the other queries of tables, until their first rows are known
 * @param largeResults the queries that are still producing rows after those
 * @param tableFreeQueries the queries that read no table, so that operators can read system views under overload
 * @param streams the COPY and SUBSCRIBE statements that run for as long as their client sends or reads
 * @param memory the blocks that {@link MemoryAccount}s draw on
 * @param planningMemory the blocks that long texts take while they are parsed and planned
 */
public record Admission(
        CapacityPool statements,
        CapacityPool scans,
        CapacityPool largeResults,
        CapacityPool tableFreeQueries,
        CapacityPool streams,
        CapacityPool memory,
        CapacityPool planningMemory) {
    /** Enough to fill every replication round, and few enough that no queue behind the gateway reaches a timeout. */
    private static final int MAX_RUNNING_STATEMENTS = 1024;

    private static final int MAX_TABLE_FREE_QUERIES = 256;
    private static final int MAX_RUNNING_STREAMS = 256;
    private static final long MAX_WAIT_MILLIS = 5_000;

    /** A large result waits while it holds the permit that it started with, so it gives up sooner. */
    private static final int LARGE_RESULT_WAIT_DIVISOR = 10;

    /** An open scan holds a page from each partition: up to about 6 MB of objects with 12 partitions. */
    private static final long SCAN_BYTES = 8 << 20;

    private static final int HEAP_FRACTION_DIVISOR = 4;

    /** Returns the default limits. Each pool that stands for memory may take a quarter of the heap. */
    public static Admission createDefault(MeterRegistry meters) {
        return create(
                MAX_RUNNING_STATEMENTS,
                Runtime.getRuntime().maxMemory() / HEAP_FRACTION_DIVISOR,
                MAX_WAIT_MILLIS,
                meters);
    }

    public static Admission create(int maxStatementCount, long poolBytes, long maxWaitMillis, MeterRegistry meters) {
        int blockCount = Math.toIntExact(poolBytes / MemoryAccount.BLOCK_BYTES);
        int scanCount = Math.clamp(poolBytes / SCAN_BYTES, 1, MAX_RUNNING_STATEMENTS);
        return new Admission(
                new CapacityPool("concurrent statements", maxStatementCount, maxWaitMillis, meters),
                new CapacityPool("concurrent scans", scanCount, maxWaitMillis, meters),
                new CapacityPool("open large results", scanCount, maxWaitMillis / LARGE_RESULT_WAIT_DIVISOR, meters),
                new CapacityPool("concurrent queries without tables", MAX_TABLE_FREE_QUERIES, maxWaitMillis, meters),
                new CapacityPool("concurrent streams", MAX_RUNNING_STREAMS, maxWaitMillis, meters),
                new CapacityPool("input blocks of 64 KiB", blockCount, maxWaitMillis, meters),
                new CapacityPool("planning blocks of 64 KiB", blockCount, maxWaitMillis, meters));
    }
}
