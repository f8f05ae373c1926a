package dev.tidemark.gateway.admission;

import io.micrometer.core.instrument.MeterRegistry;

/**
 * The capacity of one gateway. No statement permit is held while its session waits for the client.
 *
 * @param statements the calls that are running on the coordinator; a batch counts once
 * @param tableFreeQueries the queries that read no table, so that operators can read system views under overload
 * @param streams the COPY and SUBSCRIBE statements that run for as long as their client sends or reads
 * @param memory the blocks that {@link MemoryAccount}s draw on
 * @param planningMemory the blocks that long texts take while they are parsed and planned
 */
public record Admission(
        CapacityPool statements,
        CapacityPool tableFreeQueries,
        CapacityPool streams,
        CapacityPool memory,
        CapacityPool planningMemory) {
    /** Enough to fill every replication round, and few enough that no queue behind the gateway reaches a timeout. */
    private static final int MAX_RUNNING_STATEMENTS = 1024;

    private static final int MAX_TABLE_FREE_QUERIES = 256;
    private static final int MAX_RUNNING_STREAMS = 256;
    private static final long MAX_WAIT_MILLIS = 5_000;
    private static final int HEAP_FRACTION_DIVISOR = 4;

    /** Returns the default limits, with a quarter of the heap for client input and another for planning. */
    public static Admission createDefault(MeterRegistry meters) {
        long blockCount = Runtime.getRuntime().maxMemory() / HEAP_FRACTION_DIVISOR / MemoryAccount.BLOCK_BYTES;
        return create(MAX_RUNNING_STATEMENTS, Math.toIntExact(blockCount), MAX_WAIT_MILLIS, meters);
    }

    public static Admission create(
            int maxStatementCount, int memoryBlockCount, long maxWaitMillis, MeterRegistry meters) {
        return new Admission(
                new CapacityPool("concurrent statements", maxStatementCount, maxWaitMillis, meters),
                new CapacityPool("concurrent queries without tables", MAX_TABLE_FREE_QUERIES, maxWaitMillis, meters),
                new CapacityPool("concurrent streams", MAX_RUNNING_STREAMS, maxWaitMillis, meters),
                new CapacityPool("input blocks of 64 KiB", memoryBlockCount, maxWaitMillis, meters),
                new CapacityPool("planning blocks of 64 KiB", memoryBlockCount, maxWaitMillis, meters));
    }
}
