package dev.tidemark.workload.client;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The final result of a write request of one or more transactions.
 *
 * @param committedCount how many leading transactions are known to have committed. After a permanent error this omits
 *     the transactions of the last attempt, because the driver discards the results of a failed pipeline.
 * @param results the statement results; for a transaction resolved by look-up, one result with only its row count
 * @param error the permanent error, or the last retryable error if the retry timeout elapsed
 */
public record WriteResult(
        int committedCount,
        List<ClientResult> results,
        @Nullable SQLException error) {
    /** Returns the last statement result, or throws the error. */
    public ClientResult getLastResult() throws SQLException {
        if (error != null) {
            throw error;
        }
        return results.getLast();
    }
}
