package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.QueryEnvironment;
import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.change.TableUpdate;
import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.change.TransactionHost;
import dev.tidemark.commit.change.Updates;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.Update;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Offers the tail, and nothing else, to an evaluation inside the sequencer. Whatever would need I/O ends the evaluation. */
final class TailHost implements TransactionHost, DataSource {
    private final Tail tail;
    private final Catalog catalog;
    private final WorkBudget scanBudget;
    private final Cancellation cancellation;
    private long updateCount;

    TailHost(Tail tail, Catalog catalog, FoldBudgets budgets) {
        this.tail = tail;
        this.catalog = catalog;
        scanBudget = budgets.scan();
        cancellation = new Cancellation(budgets.evaluation());
    }

    /** Returns how many updates {@link #readChanges} has delivered. */
    long getUpdateCount() {
        return updateCount;
    }

    /** Returns the environment of a dataflow that only consumes changes. */
    Environment createEnvironment(StatementContext context) {
        return new QueryEnvironment(
                this,
                context,
                cancellation,
                this::readSystemRelation,
                sequenceId -> allocateSequenceValue(sequenceId, 1));
    }

    @Override
    public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        List<Update> updates = tail.selectUpdates(spec, catalog.getTable(spec.tableId()), afterTimestamp, scanBudget);
        updateCount += updates.size();
        return UpdateCursor.of(Updates.accumulate(spec, updates));
    }

    @Override
    public UpdateCursor read(ReadSpec spec, long timestamp) {
        throw new TooLargeException();
    }

    @Override
    public DataSource getSource() {
        return this;
    }

    @Override
    public Cancellation getCancellation() {
        return cancellation;
    }

    @Override
    public RequestLimits getLimits() {
        return RequestLimits.DEFAULT;
    }

    @Override
    public void stageUpdate(TableUpdate update) {
        throw new TooLargeException();
    }

    @Override
    public @Nullable SqlError validateStage(long timestamp) {
        throw new TooLargeException();
    }

    @Override
    public long allocateSequenceValue(int sequenceId, long expectedCount) {
        throw new TooLargeException();
    }

    @Override
    public List<Row> readSystemRelation(String name, Row arguments) {
        throw new TooLargeException();
    }
}
