package dev.tidemark.gateway.coordinator;

import dev.tidemark.core.SqlError;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a commit ended, if it is known.
 *
 * @param results one for each statement before the first failure, including those that rolled back
 * @param committedStatementCount how many leading statements are committed
 * @param timestamps the commit timestamp of each committed transaction
 * @param error the failure of the statement at index {@code results.size()}, or of the commit itself if there is no such statement
 * @param errorTimestamp the timestamp at which a data-dependent {@code error} holds, or 0
 */
public record CommitReport(
        List<StatementResult> results,
        int committedStatementCount,
        List<Long> timestamps,
        @Nullable SqlError error,
        long errorTimestamp,
        Statistics statistics) {
    /** The work that a commit took, for EXPLAIN ANALYZE. */
    public record Statistics(
            int attemptCount,
            long scannedRowCount,
            long caughtUpUpdateCount,
            long foldedUpdateCount,
            int reservationCount,
            long stagedChunkCount) {}
}
