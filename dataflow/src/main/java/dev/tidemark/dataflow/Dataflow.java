package dev.tidemark.dataflow;

import dev.tidemark.core.Multiset;
import dev.tidemark.core.SqlError;
import dev.tidemark.dataflow.source.UpdateCursor;

/**
 * A running plan, used by one thread at a time. Each cursor must be drained before the next call.
 *
 * <p>Evaluation errors are data: they accumulate in {@link #getErrors} and are retracted with the rows that caused them.
 * The result is valid only while there are none. Cancellation, resource limits and failed reads are thrown.
 */
public interface Dataflow extends AutoCloseable {
    /** Returns the result at {@code timestamp}. All diffs are positive. */
    UpdateCursor hydrate(long timestamp);

    /**
     * Returns the change of the result from the previous timestamp to {@code timestamp}. It reads only at those two
     * timestamps, and the result depends only on rows that the specs passed to {@link DataSource#read} so far select.
     */
    UpdateCursor advance(long timestamp);

    /**
     * As {@link #advance(long)}, from {@code afterTimestamp}. The caller knows that its reads of changes have none between the previous
     * timestamp and that one. If both arguments are equal, it still makes those reads, and no others.
     */
    UpdateCursor advance(long afterTimestamp, long timestamp);

    Multiset<SqlError> getErrors();

    @Override
    void close();
}
