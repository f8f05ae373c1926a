package dev.tidemark.commit.slot;

import dev.tidemark.sql.value.FeedPositions;

/** A transaction boundary of one slot's feed: the transactions up to {@code timestamp} have no position above {@code position}, and all later ones only such. */
public record RestartPoint(long timestamp, long position) {
    /** Returns the boundary after {@code timestamp} in a feed that has not assigned positions. */
    public static RestartPoint createAfter(long timestamp) {
        return new RestartPoint(timestamp, FeedPositions.getLastPosition(timestamp));
    }
}
