package dev.tidemark.gateway.transaction;

import dev.tidemark.gateway.coordinator.CommitReport;
import dev.tidemark.gateway.coordinator.StatementResult;
import org.jspecify.annotations.Nullable;

/** Sends the result of one statement to the client, once it is known. */
@FunctionalInterface
public interface ResultReceiver {
    /**
     * Takes ownership of {@code result}'s rows.
     *
     * @param commit null unless the statement is committed
     */
    void receiveResult(StatementResult result, @Nullable Commit commit);

    /** The timestamp of a statement's transaction, and the work of the round that committed it. */
    record Commit(long timestamp, CommitReport.Statistics statistics) {}
}
