package dev.tidemark.gateway.admission;

import dev.tidemark.core.memory.MemoryPool;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The capacity of one gateway. Each kind of work has its own pool, so that a flood of one kind, or clients that stop reading,
 * cannot stop corrections and point reads. Only streams and large results hold a permit while they wait for their client.
 *
 * @param pointStatements the running writes and queries that only access rows by primary key
 * @param statements the other commit rounds and queries by equality that are running on the coordinator
 * @param scans the other queries of tables, until their first rows are known
 * @param largeResults the queries that are still producing rows after those
 * @param tableFreeQueries the queries that read no table, so that operators can read system views under overload
 * @param streams the COPY and SUBSCRIBE statements that run for as long as their client sends or reads
 * @param bulkWrites the large batches that yield to point statements under overload
 * @param memory what sessions, planning and statements count their bytes in
 * @param transactionInputBytes the texts and parameters that large open transactions keep, which also count in {@code memory}
 * @param maxWaitMillis the timeout of a wait for a permit or for the memory of a message. Large work has a multiple of it.
 */
public record Admission(
        CapacityPool pointStatements,
        CapacityPool statements,
        CapacityPool scans,
        CapacityPool largeResults,
        CapacityPool tableFreeQueries,
        CapacityPool streams,
        BulkQueue bulkWrites,
        MemoryPool memory,
        AtomicLong transactionInputBytes,
        long maxWaitMillis) {
    /** Enough to fill every replication round, and few enough that no queue behind the gateway reaches a timeout. */
    private static final int MAX_RUNNING_STATEMENTS = 1024;

    private static final int MAX_TABLE_FREE_QUERIES = 256;
    private static final int MAX_RUNNING_STREAMS = 256;
    private static final long MAX_WAIT_MILLIS = 5_000;

    /** Large statements free their permits and memory less often. */
    private static final int LARGE_WORK_WAIT_FACTOR = 6;

    /** Scans may fill half of the pool with a page from each of 12 partitions before they wait for memory. */
    private static final long SCAN_BYTES = 13 << 20;

    /** Returns the default limits for {@code memory}. */
    public static Admission createDefault(MemoryPool memory, MeterRegistry meters) {
        return create(MAX_RUNNING_STATEMENTS, memory, MAX_WAIT_MILLIS, meters);
    }

    public static Admission create(int maxStatementCount, MemoryPool memory, long maxWaitMillis, MeterRegistry meters) {
        int scanCount = Math.clamp(memory.getCapacityBytes() / SCAN_BYTES, 1, MAX_RUNNING_STATEMENTS);
        long largeWaitMillis = LARGE_WORK_WAIT_FACTOR * maxWaitMillis;
        Tags tags = Tags.of("resource", "memory bytes");
        meters.gauge("tidemark.gateway.admission.used", tags, memory, MemoryPool::getUsedBytes);
        meters.gauge("tidemark.gateway.admission.waiting", tags, memory, MemoryPool::getWaiterCount);
        meters.more().counter("tidemark.gateway.admission.refusals", tags, memory, MemoryPool::getRefusalCount);
        return new Admission(
                new CapacityPool("concurrent point statements", maxStatementCount, maxWaitMillis, null, meters),
                new CapacityPool("concurrent statements", maxStatementCount, largeWaitMillis, memory, meters),
                new CapacityPool("concurrent scans", scanCount, largeWaitMillis, memory, meters),
                new CapacityPool("open large results", scanCount, maxWaitMillis, memory, meters),
                new CapacityPool(
                        "concurrent queries without tables", MAX_TABLE_FREE_QUERIES, maxWaitMillis, null, meters),
                new CapacityPool("concurrent streams", MAX_RUNNING_STREAMS, maxWaitMillis, memory, meters),
                new BulkQueue(largeWaitMillis, memory, meters),
                memory,
                new AtomicLong(),
                maxWaitMillis);
    }

    /** Returns how long a statement waits for memory while no other waiter gets any. */
    public long getLargeWorkWaitMillis() {
        return LARGE_WORK_WAIT_FACTOR * maxWaitMillis;
    }
}
