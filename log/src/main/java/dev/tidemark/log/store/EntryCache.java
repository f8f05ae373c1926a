package dev.tidemark.log.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The most recently added entries: those of {@link #BASE_BYTES}, and within a larger limit all of the last second. One thread at a
 * time modifies it, and any thread may read.
 */
public final class EntryCache {
    static final long BASE_BYTES = 32L << 20;
    static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private final Map<Long, StoredEntry> entriesByIndex = new ConcurrentHashMap<>();
    private final Deque<CachedEntry> evictionOrder = new ArrayDeque<>();
    private final long maxBytes;
    private long sizeBytes;

    private record CachedEntry(StoredEntry entry, long addedNanos) {}

    public EntryCache(long maxBytes) {
        this.maxBytes = Math.max(BASE_BYTES, maxBytes);
    }

    /** Adds {@code entry}, which stays until the next call even if it exceeds the capacity by itself. */
    public void addEntry(StoredEntry entry, long nowNanos) {
        sizeBytes += getWeight(entry);
        while (sizeBytes > BASE_BYTES
                && !evictionOrder.isEmpty()
                && (sizeBytes > maxBytes || nowNanos - evictionOrder.getFirst().addedNanos() > RETENTION_NANOS)) {
            StoredEntry evicted = evictionOrder.removeFirst().entry();
            entriesByIndex.remove(evicted.index());
            sizeBytes -= getWeight(evicted);
        }
        evictionOrder.addLast(new CachedEntry(entry, nowNanos));
        entriesByIndex.put(entry.index(), entry);
    }

    public @Nullable StoredEntry findEntry(long index) {
        return entriesByIndex.get(index);
    }

    void clear() {
        entriesByIndex.clear();
        evictionOrder.clear();
        sizeBytes = 0;
    }

    private static long getWeight(StoredEntry entry) {
        return entry.payload().length + ENTRY_OVERHEAD_BYTES;
    }
}
