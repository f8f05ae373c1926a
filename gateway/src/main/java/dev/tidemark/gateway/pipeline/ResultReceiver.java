package dev.tidemark.gateway.pipeline;

import dev.tidemark.gateway.monitor.GatewayMetrics;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.CommittedResults;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.gateway.wire.ConnectionClosedException;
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

    /** Runs {@code sender}, which sends results of a committed transaction, and throws 40003 if that fails. */
    static void sendCommitted(Runnable sender) {
        try {
            sender.run();
        } catch (ConnectionClosedException e) {
            throw e;
        } catch (RuntimeException | StackOverflowError e) {
            throw CommittedResults.createError(GatewayMetrics.convertFailure(e)).toException();
        }
    }

    /** The timestamp of a statement's transaction, and the work of the round that committed it. */
    record Commit(long timestamp, CommitReport.Statistics statistics) {}
}
