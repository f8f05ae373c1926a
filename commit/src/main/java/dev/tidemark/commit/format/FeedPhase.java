package dev.tidemark.commit.format;

import dev.tidemark.core.Row;
import org.jspecify.annotations.Nullable;

/** The parts of a transaction in the change feed, in the order of their delivery. Three hold net changes, and two {@link StatementChange}s. */
public enum FeedPhase {
    DELETE,
    UPDATE,
    /** The changes of rows that the transaction both inserts and deletes. */
    TRANSIENT,
    INSERT,
    /** The changes of a table after the transaction has rewritten it. The copy of its rows is not delivered. */
    AFTER_REWRITE;

    public static FeedPhase classifyNetChange(@Nullable Row oldRow, @Nullable Row newRow) {
        return oldRow == null ? INSERT : newRow == null ? DELETE : UPDATE;
    }
}
