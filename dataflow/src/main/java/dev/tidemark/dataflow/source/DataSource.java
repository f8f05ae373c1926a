package dev.tidemark.dataflow.source;

import dev.tidemark.core.Update;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored tables at any retained timestamp. Opening a cursor starts the read without blocking, so a caller overlaps
 * reads by opening several cursors before it consumes one.
 */
public interface DataSource {
    /** Returns the selected rows at {@code timestamp}, each once and with a diff of 1. */
    UpdateCursor read(ReadSpec spec, long timestamp);

    /** Returns what {@link #read(ReadSpec, long)} does, from {@code shortcut} as far as the rows are committed. */
    default UpdateCursor read(ReadSpec spec, long timestamp, ReadShortcut shortcut) {
        return servesCommittedHistory() ? shortcut.opener().apply(this) : read(spec, timestamp);
    }

    /** Returns {@code columns} of the rows that {@code spec}, which has no reduction, selects, as {@link PackedRows}. */
    default List<Update> readPacked(ReadSpec spec, ReadSpec.Columns columns, long timestamp) {
        return PackedRows.packRows(read(spec, timestamp), columns);
    }

    /**
     * Returns updates whose sum is the selected rows at {@code timestamp} minus those at {@code afterTimestamp}. They are
     * in no order and need not be consolidated. The cost follows the number of changes, not the size of the table, or the
     * number of keys of {@code spec} if that is lower. Those keys may be a view that stays unchanged until the first update is returned.
     */
    UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp);

    /** Like {@link #readChanges}, for a short range that many concurrent readers of other keys ask for too. */
    default UpdateCursor readRecentChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        return readChanges(spec, afterTimestamp, timestamp);
    }

    /**
     * Returns whether reads see exactly the committed data, at any timestamp, and wait for a timestamp that lies ahead.
     */
    default boolean servesCommittedHistory() {
        return false;
    }

    /**
     * Returns a source for reading the stored rows of views at {@code timestamp} and the changes since they were stored, or
     * null if there is none. It has this source's rows at {@code timestamp}, and only committed rows before it. Whatever it
     * reads of base tables counts as read from this source.
     */
    default @Nullable DataSource openViewSource(long timestamp) {
        return servesCommittedHistory() ? this : null;
    }

    /**
     * Returns the stored copy {@code copyId} with committed corrections that concurrent readers share, or null. The result is as
     * of {@code timestamp} only if reading nothing more is exact and leaves no dependency unrecorded, and otherwise slightly earlier.
     */
    default @Nullable CorrectedCopy findSharedCopy(int copyId, long timestamp, CorrectedCopy.Corrector corrector) {
        return null;
    }

    /** Returns whether several threads may open cursors at the same time, and each use its own. */
    default boolean isThreadSafe() {
        return false;
    }
}
