package dev.tidemark.gateway.read;

import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.gateway.cluster.Platform;

/** The changes and results that the readers of one gateway share. Any thread may use it. */
public record ReadCaches(RecentChanges recentChanges, ResultCache results, SharedCopies copies, SharedQueries queries) {
    public static ReadCaches create(MemoryPool memory, Platform platform) {
        RecentChanges recentChanges = new RecentChanges(memory);
        return new ReadCaches(
                recentChanges,
                new ResultCache(memory, recentChanges),
                new SharedCopies(memory, platform),
                new SharedQueries(platform));
    }

    public long getHitCount() {
        return results.getHitCount() + copies.getHitCount();
    }

    /** Frees the state of the readers that have stopped before {@code timestamp}. */
    public void discardIdleEntries(long timestamp) {
        recentChanges.discardIdleWindows(timestamp);
        copies.discardIdleCopies(timestamp);
        queries.discardQueries(timestamp);
    }
}
