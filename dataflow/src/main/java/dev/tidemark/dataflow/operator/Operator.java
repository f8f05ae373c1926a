package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a {@link Node}.
 *
 * <p>Opening a cursor starts its reads and does not block. Several cursors of {@link #loadRows} may be open at one timestamp,
 * and are drained in the order of opening. A cursor of {@link #advance} is drained before the next call.
 */
public interface Operator {
    /**
     * Returns rows at {@code timestamp}, and tracks them from then on.
     *
     * @param keys values of the node's key columns, possibly repeated, none of which was loaded before; or null, once, for all rows
     */
    UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp);

    /**
     * As {@link #loadRows(List, long)}. A load that turns out large enough for helper threads first asks {@code sinks} where those
     * may put their rows, which the cursor then omits.
     */
    default UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp, Supplier<@Nullable ConcurrentSink> sinks) {
        return loadRows(keys, timestamp);
    }

    /** Consumes rows on any thread. */
    interface ConcurrentSink {
        /** Returns those of {@code updates} that it leaves to the thread of the statement. */
        List<Update> addAll(List<Update> updates);
    }

    /** Returns the changes of the tracked rows. They need not be consolidated. */
    UpdateCursor advance(long afterTimestamp, long timestamp);

    /**
     * As {@link #resume}, but it need only track the rows that the result is told. {@link #advance} may also return some of the changes of
     * other keys. Whatever loads those rows must execute the same node with {@code joins}, to which this method adds.
     */
    default KeyTracker resumeByKeys(LookupTrackers joins) {
        resume();
        return KeyTracker.NONE;
    }

    /** Tracks all rows without loading them. Only operators that can work without state support it. */
    default void resume() {
        throw new IllegalStateException(getClass().getSimpleName() + " cannot advance without loading its rows");
    }
}
