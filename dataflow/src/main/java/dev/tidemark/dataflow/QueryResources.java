package dev.tidemark.dataflow;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import java.util.function.Supplier;

/**
 * What a node gives to the statements of its gateway.
 *
 * @param cacheBytes the heap for cached parse trees and plans
 */
public record QueryResources(MemoryPool memory, long cacheBytes, QueryExecutors executors) {
    private static final long MAX_MEMORY_WAIT_MILLIS = 30_000;
    private static final long MAX_CACHE_BYTES = 100 << 20;
    private static final int CACHE_DIVISOR = 16;

    /** Divides {@code heapBytes} between the pool and the caches. */
    public static QueryResources create(long heapBytes, QueryExecutors executors) {
        long cacheBytes = Math.min(MAX_CACHE_BYTES, heapBytes / CACHE_DIVISOR);
        return new QueryResources(new MemoryPool(heapBytes - cacheBytes), cacheBytes, executors);
    }

    /** Returns the resources of a process that is no node, such as a command-line tool: half of its heap, and no threads. */
    public static QueryResources createStandalone() {
        return create(Runtime.getRuntime().maxMemory() / 2, QueryExecutors.INLINE);
    }

    /** Returns the limits of one transaction or stream. The caller must close their context, which is a child of the current one or else a new root. */
    public DataflowLimits openLimits(Supplier<Cancellation> cancellation) {
        MemoryContext current = MemoryContext.getCurrent();
        return DataflowLimits.create(
                current.equals(MemoryContext.UNTRACKED)
                        ? openSeparateContext(cancellation)
                        : current.createNestedRoot(),
                executors,
                memory.getCapacityBytes());
    }

    /** Returns a context that shares no cancellation with the current one. The caller closes it. */
    public MemoryContext openSeparateContext(Supplier<Cancellation> cancellation) {
        return memory.openContext(cancellation, MAX_MEMORY_WAIT_MILLIS);
    }
}
