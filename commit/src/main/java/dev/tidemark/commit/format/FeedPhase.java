package dev.tidemark.commit.format;

import dev.tidemark.core.Row;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a transaction in the change feed, in the order of their delivery. The <em>markers</em> are {@link StatementChange}s without
 * rows, which say how to read the net changes of their table. They, {@link #UNIQUE_UPDATE} and {@link #OPERATION} need cluster version 6.
 */
public enum FeedPhase {
    /** A marker: the net changes are not delivered, because {@link #AFTER_REWRITE} has those of each statement. */
    SKIP_NET_CHANGES(5),
    /** A marker: no statement updates a row, so each net update is a deletion and an insertion. */
    SPLIT_NET_UPDATES(6),
    /** A marker: a stream of only some operations gets {@link #OPERATION} in place of all other changes. */
    USE_OPERATIONS(9),
    DELETE(0),
    UPDATE(1),
    /** The net updates that change a column of a unique key. Each takes two positions, because it may have to be split. */
    UNIQUE_UPDATE(7),
    /** The changes of rows that the transaction both inserts and deletes. */
    TRANSIENT(2),
    INSERT(3),
    /** The changes of each statement, for the tables whose net changes are not delivered, such as the copy of a rewrite. */
    AFTER_REWRITE(4),
    /** The {@link OperationRows} of each statement. */
    OPERATION(8);

    private static final FeedPhase[] PHASES_BY_CODE = new FeedPhase[values().length];

    static {
        for (FeedPhase phase : values()) {
            PHASES_BY_CODE[phase.code] = phase;
        }
    }

    private final int code;

    FeedPhase(int code) {
        this.code = code;
    }

    public static FeedPhase classifyNetChange(@Nullable Row oldRow, @Nullable Row newRow) {
        return oldRow == null ? INSERT : newRow == null ? DELETE : UPDATE;
    }

    /** Returns the number that stands for this phase in a page of changes. */
    public int getCode() {
        return code;
    }

    public static FeedPhase decode(int code) {
        return PHASES_BY_CODE[code];
    }

    public boolean isMarker() {
        return this == SKIP_NET_CHANGES || this == SPLIT_NET_UPDATES || this == USE_OPERATIONS;
    }
}
