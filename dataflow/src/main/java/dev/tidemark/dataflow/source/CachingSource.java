package dev.tidemark.dataflow.source;

import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the small results of the reads of one computation of a view's change. That computation has no state, so each level of a
 * nested view repeats the reads of the levels below it. It is as thread-safe as its source.
 */
public final class CachingSource extends ForwardingSource {
    /** A computation with no more reads than this pays nothing for the cache. */
    private static final int UNCACHED_READ_COUNT = 8;

    private static final int MAX_KEY_COUNT = 256;
    private static final int MAX_RESULT_BYTES = 64 << 10;
    private static final int MAX_TOTAL_BYTES = 4 << 20;
    private static final int ENTRY_BYTES = 160;

    private record Request(ReadSpec spec, @Nullable Long afterTimestamp, long timestamp) {}

    private final MemoryContext memory;
    private final Map<Request, CompletableFuture<List<Update>>> results = new ConcurrentHashMap<>();
    private final AtomicLong readCount = new AtomicLong();
    private final AtomicLong offeredBytes = new AtomicLong();

    /** The results count in {@code memory} until the caller closes it. Until then, no row of {@code source} may change at a timestamp that was read. */
    public CachingSource(DataSource source, MemoryContext memory) {
        super(source);
        this.memory = memory;
    }

    @Override
    public UpdateCursor read(ReadSpec spec, long timestamp) {
        return readCached(new Request(spec, null, timestamp), () -> super.read(spec, timestamp));
    }

    @Override
    public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        return readCached(
                new Request(spec, afterTimestamp, timestamp), () -> super.readChanges(spec, afterTimestamp, timestamp));
    }

    private UpdateCursor readCached(Request request, Supplier<UpdateCursor> opener) {
        if (readCount.incrementAndGet() <= UNCACHED_READ_COUNT
                || (request.spec().condition() instanceof KeyCondition.Equal equal
                        && equal.keys().size() > MAX_KEY_COUNT)) {
            return opener.get();
        }
        if (results.get(request) instanceof CompletableFuture<List<Update>> result) {
            // The cursor of the first read is usually drained before this one. Otherwise this one reads by itself.
            return Cursors.defer(Cursors.EMPTY, () -> result.isDone() ? UpdateCursor.of(result.join()) : opener.get());
        }
        UpdateCursor cursor = opener.get();
        if (offeredBytes.get() > MAX_TOTAL_BYTES
                || !tryReserveBytes(ENTRY_BYTES + request.spec().estimateHeapBytes())) {
            return cursor;
        }
        CompletableFuture<List<Update>> result = new CompletableFuture<>();
        results.put(request, result);
        return Cursors.defer(
                cursor,
                () -> Cursors.retainIfSmall(cursor, MAX_RESULT_BYTES, rows -> {
                    if (tryReserveBytes(UpdateBatch.estimateHeapBytes(rows))) {
                        result.complete(List.copyOf(rows));
                    }
                    return rows;
                }));
    }

    private boolean tryReserveBytes(long byteCount) {
        boolean hasRoom = offeredBytes.addAndGet(byteCount) <= MAX_TOTAL_BYTES && memory.hasCapacityFor(byteCount);
        memory.addBytes(hasRoom ? byteCount : 0);
        return hasRoom;
    }
}
