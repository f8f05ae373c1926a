package dev.tidemark.gateway.feed;

import org.jspecify.annotations.Nullable;

/** The changes of one transaction, in the order of their delivery. */
interface TransactionCursor extends AutoCloseable {
    /** Returns the number of positions for its changes, which may leave some unused. */
    long getPositionCount();

    /** Returns the next change, or null after the last. */
    @Nullable
    FeedChange readChange();

    @Override
    default void close() {}
}
