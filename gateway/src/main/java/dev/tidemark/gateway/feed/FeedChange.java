package dev.tidemark.gateway.feed;

import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.commit.slot.UpdateOrder;
import dev.tidemark.core.Row;
import org.jspecify.annotations.Nullable;

/** One position of a transaction: a {@code part} of the change from {@code oldRow} to {@code newRow}, with the version of {@code table} that it has. */
public record FeedChange(
        PublishedTable table,
        @Nullable Row oldRow,
        @Nullable Row newRow,
        UpdateOrder.Part part,
        Recipients recipients) {
    /** The streams that may send a change, by the operations that they publish of its table. */
    public enum Recipients {
        EVERY_STREAM,
        ALL_OPERATIONS,
        SOME_OPERATIONS,
        NO_STREAM;

        public boolean includesStream(boolean omitsOperations) {
            return this == EVERY_STREAM || this == (omitsOperations ? SOME_OPERATIONS : ALL_OPERATIONS);
        }
    }
}
