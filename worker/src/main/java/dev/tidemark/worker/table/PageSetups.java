package dev.tidemark.worker.table;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what the pages of a read of one table would otherwise each compute again. All tables of the process share one limit. A value for
 * which there is no room is refused, so that readers do not displace each other's values for ever. Any thread may use it.
 */
public final class PageSetups {
    private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 32;
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private static final Cache<OwnedKey, Entry> ENTRIES = Caffeine.newBuilder()
            .maximumWeight(MAX_BYTES)
            .weigher((OwnedKey _, Entry entry) -> entry.heapBytes())
            .expireAfterAccess(Duration.ofMinutes(1))
            .scheduler(Scheduler.systemScheduler())
            .executor(Runnable::run)
            .build();

    private final LongAdder missCount = new LongAdder();

    /** Identifies an immutable value of the type {@code V}, by {@link Object#equals}. */
    public interface Key<V> {
        Class<V> getValueType();
    }

    private record OwnedKey(PageSetups owner, Key<?> key) {}

    private record Entry(Object value, int heapBytes) {}

    public <V> @Nullable V findValue(Key<V> key) {
        Entry entry = ENTRIES.getIfPresent(new OwnedKey(this, key));
        if (entry == null) {
            missCount.increment();
            return null;
        }
        return key.getValueType().cast(entry.value());
    }

    /** Returns false if there is no room for {@code heapBytes}. A part of the limit is left to values without a size. */
    public <V> boolean tryRetainValue(Key<V> key, V value, int heapBytes) {
        long usedBytes =
                ENTRIES.policy().eviction().orElseThrow().weightedSize().orElseThrow();
        if (heapBytes > 0 && usedBytes + heapBytes > MAX_BYTES / 8 * 7) {
            return false;
        }
        ENTRIES.put(new OwnedKey(this, key), new Entry(value, ENTRY_OVERHEAD_BYTES + heapBytes));
        return true;
    }

    public void removeValue(Key<?> key) {
        ENTRIES.invalidate(new OwnedKey(this, key));
    }

    /** Returns how often a reader has had to compute a value. */
    public long getMissCount() {
        return missCount.sum();
    }
}
