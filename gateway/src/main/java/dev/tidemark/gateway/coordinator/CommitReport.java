package dev.tidemark.gateway.coordinator;

import dev.tidemark.core.SqlError;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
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

    /** Returns this report without those of the first {@code bufferedCount} statements that are not among {@code writeIndexes}. */
    CommitReport removeDiscardedResults(int bufferedCount, IntList writeIndexes) {
        int discardedCount = bufferedCount - writeIndexes.size();
        if (discardedCount == 0) {
            return this;
        }
        List<StatementResult> retained = new ArrayList<>();
        for (int index = 0; index < results.size(); index++) {
            boolean isWrite = retained.size() < writeIndexes.size() && writeIndexes.getInt(retained.size()) == index;
            if (isWrite || index >= bufferedCount) {
                retained.add(results.get(index));
            } else {
                results.get(index).rows().close();
            }
        }
        return new CommitReport(
                retained,
                Math.max(0, committedStatementCount - discardedCount),
                timestamps,
                error,
                errorTimestamp,
                statistics);
    }
}
