package dev.tidemark.sql.value;

import dev.tidemark.core.TypeKind;

/**
 * Relates positions in the change feed, which clients know as LSNs, to timestamps.
 *
 * <p>The messages of a transaction take consecutive positions, from the first one of its timestamp, or after those of the previous
 * transaction if that is later. So no transaction has a position below that of its timestamp, and only a large one exceeds its own.
 */
public final class FeedPositions {
    /** Keeps positions positive until the year 2112. */
    private static final int INDEX_BITS = 11;

    private FeedPositions() {}

    public static long getFirstPosition(long timestamp) {
        return timestamp << INDEX_BITS;
    }

    /** Returns a position below those of all transactions after {@code timestamp}. */
    public static long getLastPosition(long timestamp) {
        if (timestamp < 0 || timestamp > Long.MAX_VALUE >> INDEX_BITS) {
            throw ValueErrors.createOutOfRange(TypeKind.PG_LSN);
        }
        return getFirstPosition(timestamp + 1) - 1;
    }

    /** Returns the greatest timestamp whose {@link #getLastPosition} is at most {@code position}. */
    public static long getCompletedTimestamp(long position) {
        return ((position + 1) >>> INDEX_BITS) - 1;
    }
}
