package dev.tidemark.commit.change;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query of a transaction that ran once, without keeping its rows or any state, as a query outside a transaction does. It gets a
 * dataflow only if what it read changes before the commit. Not thread-safe.
 */
public final class StreamedQuery {
    private final int statementIndex;
    /** Null if only the reads are retained, so that any change to them is a conflict. */
    private final @Nullable ExecutablePlan plan;

    private final StatementContext context;
    private final ReadSet reads;
    /** Present until the end of a result that needs a digest. */
    private @Nullable ResultHasher hasher;

    private long rowCount;
    private @Nullable ReceivedResult received;
    private @Nullable LiveStatement statement;
    private boolean abandoned;
    private boolean hasReturnedRows;
    /** Whether a row that caused the received error is gone, so that only a new evaluation tells whether another one causes it. */
    private boolean hasRetractedError;

    private long countedReadBytes;

    /** The query sees the first {@code statementIndex} statements of its transaction. */
    StreamedQuery(int statementIndex, @Nullable ExecutablePlan plan, StatementContext context) {
        this(statementIndex, plan, context, new ReadSet());
    }

    StreamedQuery(int statementIndex, @Nullable ExecutablePlan plan, StatementContext context, ReadSet reads) {
        this.reads = reads;
        this.statementIndex = statementIndex;
        this.plan = plan;
        this.context = context;
        hasher = plan != null && needsDigest() ? new ResultHasher(plan.getPlan()) : null;
    }

    /** Notes a batch of the result before it is sorted, or with null the end of the result. */
    public void recordBatch(@Nullable List<Update> batch) {
        if (hasher == null) {
            return;
        }
        if (batch == null) {
            received = new ReceivedResult(hasher.computeDigest(rowCount), null, statementIndex);
            hasher = null;
            return;
        }
        for (Update update : batch) {
            hasher.addRow(update.row(), update.diff());
            rowCount += update.diff();
        }
    }

    /** Notes that the client may receive rows, even if an error follows. */
    public void markRowsReturned() {
        hasReturnedRows = true;
    }

    /** Notes that the data made the query fail. */
    public void recordError(SqlError error) {
        received = new ReceivedResult(null, error, statementIndex);
    }

    /** Exempts the query from validation, because a timeout or a resource error ended it before it returned a row. */
    public void abandon() {
        abandoned = plan != null;
    }

    public boolean hasPlan() {
        return plan != null;
    }

    int getStatementIndex() {
        return statementIndex;
    }

    boolean isAbandoned() {
        return abandoned;
    }

    boolean hasDataflow() {
        return statement != null;
    }

    ReadSet getReads() {
        return reads;
    }

    /** Returns the reads whose changes the next catch-up starts with, unless a dataflow decides that. */
    List<ReadSpec> listUnchangedReads() {
        return abandoned || statement != null ? List.of() : reads.toSpecs();
    }

    /** Returns by how much the size of the reads has changed since the last call. */
    long takeReadGrowthBytes() {
        long previousBytes = countedReadBytes;
        countedReadBytes = reads.getSizeBytes();
        return countedReadBytes - previousBytes;
    }

    /** Returns whether the result at {@code timestamp} is still that at {@code previousTimestamp}. */
    boolean advanceTimestamp(
            DataSource source, Catalog catalog, long previousTimestamp, long timestamp, TransactionHost host) {
        if (statement == null && !reads.hasChanges(source, previousTimestamp, timestamp)) {
            return true;
        }
        if (plan == null || (needsDigest() && received == null)) {
            return false;
        }
        if (statement == null) {
            statement = LiveStatement.create(plan, context, null);
            statement.setStoredCatalog(catalog);
            statement.setSource(source);
            if (needsDigest()) {
                statement.setReceived(received);
                statement.hydrate(timestamp, host, ChangeListener.NONE);
                return statement.givesReceivedResult(statement.findDataflowError());
            }
            // A resumed dataflow yields only the changes of the rows and errors, so the expected result is empty.
            statement.setReceived(new ReceivedResult(ResultDigest.EMPTY, null, statementIndex));
            statement.resume(previousTimestamp, host);
        }
        statement.setSource(source);
        statement.advanceTimestamp(previousTimestamp, timestamp, ChangeListener.NONE);
        if (!needsDigest() && !hasReturnedRows && received != null && received.error() instanceof SqlError error) {
            hasRetractedError = statement.countError(error) < 0;
            if (!hasRetractedError) {
                return true;
            }
            statement.close();
            statement = null;
            return advanceTimestamp(source, catalog, previousTimestamp, timestamp, host);
        }
        return statement.givesReceivedResult(statement.findDataflowError());
    }

    void close() {
        if (statement != null) {
            statement.close();
        }
    }

    /** Returns whether validation must evaluate the query again, because the changes of its inputs do not tell enough. */
    private boolean needsDigest() {
        return plan != null
                && (hasRetractedError
                        || !plan.getDataflow().isStateless()
                        || ResultHasher.hasHiddenSortKeys(plan.getPlan()));
    }
}
