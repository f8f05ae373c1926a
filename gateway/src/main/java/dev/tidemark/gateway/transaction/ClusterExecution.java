package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.outcome.OutcomeSignature.UndoneWrite;
import dev.tidemark.core.Cancellation;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.PendingTransaction;
import dev.tidemark.gateway.statement.Progress;
import dev.tidemark.gateway.statement.Statement;
import java.util.List;

/**
 * Runs statements on the cluster, for one thread at a time. Unless it is a {@link Transaction}, it runs one query or one commit. It owns
 * the memory of its results, so it is closed after them.
 */
public interface ClusterExecution extends AutoCloseable {
    /**
     * Runs a query at the snapshot, which the first call takes.
     *
     * @return the rows in order; a diff above 1 repeats its row
     */
    UpdateCursor executeQuery(Statement statement, Cancellation cancellation);

    /**
     * Commits {@code transactions} in order, normally in one replication round. Each statement sees the earlier ones, and evaluation
     * stops at the first that fails. A query among them is evaluated at the commit timestamp.
     *
     * @param transactions the last of which is a commit point
     * @param unorderedWrites those of the request outside these transactions, which the first outcome lists with a negative index
     * @throws SqlException 40003 if the outcome is unknown; any other state means that nothing was written
     */
    CommitReport commit(
            List<PendingTransaction> transactions, List<UndoneWrite> unorderedWrites, Cancellation cancellation);

    /** Any thread may call this method. */
    Progress getProgress();

    /** Returns the timestamp of the snapshot, or 0 before it is taken. */
    long getReadTimestamp();

    @Override
    void close();
}
