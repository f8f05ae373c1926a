package dev.tidemark.log.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The most recently added entries, bounded by bytes. One thread at a time modifies it, and any thread may read. */
public final class EntryCache {
    private static final long CAPACITY_BYTES = 32L << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private final Map<Long, StoredEntry> entriesByIndex = new ConcurrentHashMap<>();
    private final Deque<StoredEntry> evictionOrder = new ArrayDeque<>();
    private long sizeBytes;

    /** Adds {@code entry}, which stays until the next call even if it exceeds the capacity by itself. */
    public void addEntry(StoredEntry entry) {
        sizeBytes += getWeight(entry);
        while (sizeBytes > CAPACITY_BYTES && !evictionOrder.isEmpty()) {
            StoredEntry evicted = evictionOrder.removeFirst();
            entriesByIndex.remove(evicted.index());
            sizeBytes -= getWeight(evicted);
        }
        evictionOrder.addLast(entry);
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
