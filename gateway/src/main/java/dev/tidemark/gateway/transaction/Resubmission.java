package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.core.SqlError;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;

/** A {@link Transaction} whose request id has committed. Each of its statements gets its first result, or TM001. */
public interface Resubmission {
    Outcome getOutcome();

    /** Returns the result of the next statement, which is {@code query}. It may be {@linkplain StatementResult#unavailableError unavailable}. */
    StatementResult replayQuery(Statement query);

    /** Returns how many of the next recorded writes have {@code digest}. */
    int countNextWrites(long digest);

    /** Throws TM002 if the request is not that of the user with {@code submitterHash}. */
    void checkSubmitter(int submitterHash);

    /** Returns TM001. {@code reason} completes a sentence that starts with "but". */
    SqlError createUnavailableError(String reason);
}
