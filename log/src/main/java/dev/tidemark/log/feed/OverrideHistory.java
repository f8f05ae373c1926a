package dev.tidemark.log.feed;

import dev.tidemark.log.LogFeed;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** Recognizes the cursors that follow entries which an override has lost. The state machine thread records, and any thread may read. */
final class OverrideHistory {
    /** By the last timestamp of the first entry after each override that this process has applied. */
    private final ConcurrentNavigableMap<Long, LogFeed.Batch.Diverged> divergences = new ConcurrentSkipListMap<>();

    /** By the last timestamp of the entry or snapshot that has raised the term. */
    private final ConcurrentNavigableMap<Long, Long> termsByTimestamp = new ConcurrentSkipListMap<>();

    private long lastTerm;

    void recordDivergence(LogFeed.Batch.Diverged divergence, long nextTimestamp) {
        divergences.put(nextTimestamp, divergence);
    }

    void recordTerm(long timestamp, long overrideTerm) {
        if (overrideTerm > lastTerm) {
            termsByTimestamp.put(timestamp, overrideTerm);
            lastTerm = overrideTerm;
        }
    }

    /** Returns the override term of the entry that ends at {@code timestamp}. */
    long getTerm(long timestamp) {
        Map.Entry<Long, Long> entry = termsByTimestamp.floorEntry(timestamp);
        return entry == null ? 0 : entry.getValue();
    }

    /** Returns the batch that ends a cursor after {@code afterTimestamp}, or null if no override has lost its entries. */
    LogFeed.@Nullable Batch findRefusal(long afterTimestamp, long overrideTerm) {
        for (Map.Entry<Long, Long> override : termsByTimestamp.entrySet()) {
            if (override.getValue() > overrideTerm) {
                LogFeed.Batch.Diverged divergence = divergences.get(override.getKey());
                if (divergence == null) {
                    // The override precedes a snapshot, so this replica lacks the state at the end of the surviving
                    // log.
                    return new LogFeed.Batch.Truncated();
                }
                if (divergence.lastTimestamp() < afterTimestamp) {
                    return divergence;
                }
                break;
            }
        }
        // An override below cluster version 6 has no term, and an archiver does not know the term of its last segment.
        Map.Entry<Long, LogFeed.Batch.Diverged> next = divergences.higherEntry(afterTimestamp);
        return next != null && next.getValue().lastTimestamp() < afterTimestamp ? next.getValue() : null;
    }
}
