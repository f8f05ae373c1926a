package dev.tidemark.commit.change;

import dev.tidemark.commit.format.RowRange;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.FanOut;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.StatementContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link LiveTransaction} needs from the node that runs it. A host that lacks something throws {@link TooLargeException}. */
public interface TransactionHost {
    DataSource getSource();

    /** Returns a source whose rows keep the columns of {@code catalog}, for a cursor that stays open across DDL. */
    default DataSource getSource(Catalog catalog) {
        return getSource();
    }

    Cancellation getCancellation();

    RequestLimits getLimits();

    default DataflowLimits getDataflowLimits() {
        return DataflowLimits.DEFAULT;
    }

    /** Makes {@code update} part of the transaction's stage. It neither waits nor fails. */
    void stageUpdate(TableUpdate update);

    /** Waits until the updates of the stage are on their way to the log. After an exception they are still part of the stage. */
    default void sendStagedUpdates() {}

    /** Notes that the updates which are staged from now on belong to the second transaction. Repeating it has no effect. */
    default void beginSecondTransaction() {}

    /** Starts a read of {@code spec} whose rest the workers can evaluate. It is called only for transactions that may be staged. */
    default StageableScan openScan(ReadSpec spec, long timestamp) {
        UpdateCursor rows = getSource().read(spec, timestamp);
        return new StageableScan(rows, (_, _) -> rows);
    }

    /**
     * Makes the stage, which is empty, delete the rows of {@code range}. The updates that are staged later must be the negated changes of those rows.
     *
     * @param firstRows some of those rows at {@code timestamp}
     * @return their number at {@code timestamp}, or null if the stage is still empty, because the workers cannot delete them as a range
     */
    default @Nullable Long stageRange(TableDefinition table, RowRange range, long timestamp, List<Row> firstRows) {
        return null;
    }

    /** Returns the 23505 error that the staged updates would cause right after {@code timestamp}, if any. */
    @Nullable
    SqlError validateStage(long timestamp);

    /** As {@link dev.tidemark.dataflow.Environment#reportFanOut}. */
    default void reportFanOut(FanOut fanOut) {}

    /** {@code expectedCount} is how many values the statement is about to take, including this one. */
    long allocateSequenceValue(int sequenceId, long expectedCount);

    /** Reports that the statement of {@code context} uses {@code value}, which {@code isNew} unless an earlier evaluation has drawn it. A catch-up can retract one that {@code isTentative}. */
    default void reportSequenceValue(
            StatementContext context, int sequenceId, long value, boolean isNew, boolean isTentative) {}

    List<Row> readSystemRelation(String name, Row arguments);
}
