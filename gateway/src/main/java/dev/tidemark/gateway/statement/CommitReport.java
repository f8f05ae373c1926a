package dev.tidemark.gateway.statement;

import dev.tidemark.core.SqlError;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a commit ended, if it is known.
 *
 * @param results one for each buffered write and each statement before the first failure, including those that rolled back
 * @param timestamps the commit timestamp of each committed transaction
 * @param error the failure of the statement at index {@code results.size()}, or of the commit itself if there is no such statement
 * @param errorTimestamp the timestamp at which a data-dependent {@code error} holds, or 0
 */
public record CommitReport(
        List<StatementResult> results,
        List<Long> timestamps,
        @Nullable SqlError error,
        long errorTimestamp,
        Statistics statistics) {
    /** That of a transaction that had nothing to commit. */
    public static final CommitReport EMPTY = new CommitReport(List.of(), List.of(), null, 0);

    /** The work that a commit took, for EXPLAIN ANALYZE. */
    public record Statistics(
            int attemptCount,
            long scannedRowCount,
            long caughtUpUpdateCount,
            long foldedUpdateCount,
            int reservationCount,
            long stagedChunkCount) {
        public static final Statistics NONE = new Statistics(0, 0, 0, 0, 0, 0);

        /** Returns the concurrent updates that the gateway or the sequencer had to apply. */
        public long countConflictingUpdates() {
            return caughtUpUpdateCount + foldedUpdateCount;
        }

        public Statistics subtract(Statistics earlier) {
            return new Statistics(
                    attemptCount - earlier.attemptCount,
                    scannedRowCount - earlier.scannedRowCount,
                    caughtUpUpdateCount - earlier.caughtUpUpdateCount,
                    foldedUpdateCount - earlier.foldedUpdateCount,
                    reservationCount - earlier.reservationCount,
                    stagedChunkCount - earlier.stagedChunkCount);
        }
    }

    public CommitReport(
            List<StatementResult> results, List<Long> timestamps, @Nullable SqlError error, long errorTimestamp) {
        this(results, timestamps, error, errorTimestamp, Statistics.NONE);
    }

    /** Returns the report of a commit that has written nothing, with an {@code error} that does not depend on the data. */
    public static CommitReport createFailed(SqlError error, List<StatementResult> results) {
        return new CommitReport(results, List.of(), error, 0);
    }

    public CommitReport withResults(List<StatementResult> newResults) {
        return new CommitReport(newResults, timestamps, error, errorTimestamp, statistics);
    }

    public CommitReport withStatistics(Statistics work) {
        return new CommitReport(results, timestamps, error, errorTimestamp, work);
    }

    /** Returns the first {@link StatementResult#unavailableError} of the results in a range, or null. */
    public @Nullable SqlError findUnavailableResult(int startIndex, int endIndex) {
        for (StatementResult result : results.subList(startIndex, endIndex)) {
            if (result.unavailableError() != null) {
                return result.unavailableError();
            }
        }
        return null;
    }

    /** Returns this report, which has no error, followed by {@code later}. */
    public CommitReport append(CommitReport later) {
        return timestamps.isEmpty()
                ? later
                : new CommitReport(
                        Stream.concat(results.stream(), later.results.stream()).toList(),
                        Stream.concat(timestamps.stream(), later.timestamps.stream())
                                .toList(),
                        later.error,
                        later.errorTimestamp);
    }
}
