package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.protocol.ColumnBounds;
import dev.tidemark.dataflow.source.KeyCondition;
import java.util.List;

/**
 * The changes that one statement made to one table: those after {@code previousSequence} and up to {@code lastSequence} in its chain.
 *
 * @param bounds those of this table
 */
record BoundedChanges(long previousSequence, long lastSequence, List<ColumnBounds> bounds) {
    /** Returns whether none of the changes has a row that satisfies {@code condition}. */
    boolean excludes(KeyCondition condition) {
        for (ColumnBounds columnBounds : bounds) {
            if (columnBounds.excludes(condition)) {
                return true;
            }
        }
        return false;
    }
}
