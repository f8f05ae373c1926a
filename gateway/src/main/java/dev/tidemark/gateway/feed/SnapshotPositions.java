package dev.tidemark.gateway.feed;

import dev.tidemark.commit.slot.FeedState;
import dev.tidemark.commit.slot.RestartPoint;
import dev.tidemark.commit.slot.Slot;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.sql.value.FeedPositions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the position that separates the transactions of a snapshot from the later ones in the feed of every slot. */
record SnapshotPositions(Coordinator coordinator, SlotClient slots, MemoryContext memory, Cancellation cancellation) {
    /** The positions of a transaction of up to 100 million changes lie within this time after its timestamp. */
    private static final long MAX_OVERRUN_MICROS = 50_000;

    /**
     * Returns the last position of {@code snapshotTimestamp}, or the end of a large transaction that exceeds it.
     *
     * @throws SqlException 40001 if a later transaction has a timestamp among those positions
     */
    long computePosition(long snapshotTimestamp) {
        FeedState feed = slots.fetchReport(cancellation).feed();
        long position = FeedPositions.getLastPosition(snapshotTimestamp);
        Set<List<Object>> readFeeds = new HashSet<>();
        for (Slot slot : listSlots(feed, snapshotTimestamp)) {
            RestartPoint start = selectStart(slot, snapshotTimestamp - MAX_OVERRUN_MICROS);
            if (readFeeds.add(List.of(slot.publicationNames(), start))) {
                position = Math.max(position, findEndPosition(feed, slot, start, snapshotTimestamp));
            }
        }
        if (position > FeedPositions.getLastPosition(snapshotTimestamp)) {
            checkNoTransactions(snapshotTimestamp, FeedPositions.getCompletedTimestamp(position - 1) + 1);
        }
        return position;
    }

    /** Another slot could give such a transaction a lower position than the large one has, and its consumer would then skip it. */
    private void checkNoTransactions(long afterTimestamp, long timestamp) {
        while (slots.allocateTimestamp(cancellation) < timestamp) {
            cancellation.throwIfCancelled();
        }
        FeedState feed = slots.fetchReport(cancellation).feed();
        for (Slot slot : listSlots(feed, afterTimestamp)) {
            if (findEndPosition(feed, slot, new RestartPoint(afterTimestamp, 0), timestamp) > 0) {
                throw SqlError.of(
                                SqlState.SERIALIZATION_FAILURE,
                                "could not serialize access: the snapshot has no position in the change feed")
                        .withDetail(
                                "It lies between a large transaction and one that has followed within its positions.")
                        .toException();
            }
        }
    }

    /** Returns the valid slots that can still start a stream at {@code timestamp}. */
    private static List<Slot> listSlots(FeedState feed, long timestamp) {
        return feed.slots().values().stream()
                .filter(slot -> slot.isValid() && slot.restart().timestamp() <= timestamp)
                .toList();
    }

    private static RestartPoint selectStart(Slot slot, long timestamp) {
        return slot.restart().timestamp() >= timestamp ? slot.restart() : RestartPoint.createAfter(timestamp);
    }

    private long findEndPosition(FeedState feed, Slot slot, RestartPoint start, long timestamp) {
        try (FeedReader reader = new FeedReader(coordinator, _ -> feed, slot, start, memory, cancellation)) {
            return reader.skipTransactions(Long.MAX_VALUE, timestamp).position();
        }
    }
}
