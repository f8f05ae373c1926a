package dev.tidemark.gateway.statement;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.function.Supplier;

/** Between a commit and its acknowledgment, an ordinary error would claim that nothing was written. */
public final class CommittedResults {
    private CommittedResults() {}

    /** Returns the value of {@code computation}, and throws 40003 if that fails. */
    public static <T> T computeResult(Supplier<T> computation) {
        try {
            return computation.get();
        } catch (SqlException e) {
            throw createError(e.getError()).toException();
        }
    }

    /** Returns what the client receives instead of {@code cause}. */
    public static SqlError createError(SqlError cause) {
        return SqlError.of(
                        SqlState.STATEMENT_COMPLETION_UNKNOWN,
                        "a transaction has committed, but its results cannot be delivered: " + cause.message())
                .withHint("Do not send it again without its request id.");
    }
}
