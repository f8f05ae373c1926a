package dev.tidemark.commit.cluster;

import com.google.common.collect.Sets;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.Sequences;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Stands for the counters of sequences that the cluster state has discarded, because the catalog did not use them. An open transaction or
 * a statement with an old catalog may still use such a counter, so it continues above all discarded counts and repeats no value.
 */
public record DiscardedCounters(int maxCounterId, long maxAllocatedCount) {
    static final DiscardedCounters NONE = new DiscardedCounters(0, 0);

    /** The newest unused counters remain, so that those of open transactions have no gap. */
    static final int MAX_UNUSED_COUNT = 4_096;

    long getAllocatedCount(Map<Integer, Long> countsById, int counterId) {
        return countsById.getOrDefault(counterId, counterId <= maxCounterId ? maxAllocatedCount : 0);
    }

    /** Updates {@code countsById}, which then has the count of each counter of {@code catalog} that needs one, and returns the successor of this. */
    DiscardedCounters discardUnusedCounters(Map<Integer, Long> countsById, Catalog catalog) {
        Set<Integer> usedIds = Sequences.listCounterIds(catalog);
        List<Integer> unusedIds =
                Sets.difference(countsById.keySet(), usedIds).stream().sorted().toList();
        DiscardedCounters next = this;
        for (int counterId : unusedIds.subList(0, Math.max(0, unusedIds.size() - MAX_UNUSED_COUNT))) {
            next = new DiscardedCounters(
                    Math.max(next.maxCounterId, counterId),
                    Math.max(next.maxAllocatedCount, getAllocatedCount(countsById, counterId)));
            countsById.remove(counterId);
        }
        for (int counterId : usedIds) {
            if (counterId <= next.maxCounterId) {
                countsById.put(counterId, getAllocatedCount(countsById, counterId));
            }
        }
        return next;
    }
}
