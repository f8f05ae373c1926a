package dev.tidemark.commit.change;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.source.DataSource;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a {@link LiveTransaction} needs from the node that runs it. A host that lacks something throws {@link TooLargeException}. */
public interface TransactionHost {
    DataSource getSource();

    Cancellation getCancellation();

    RequestLimits getLimits();

    default DataflowLimits getDataflowLimits() {
        return DataflowLimits.DEFAULT;
    }

    /** Appends {@code update} to the transaction's stage. */
    void stageUpdate(TableUpdate update);

    /** Notes that the updates which are staged from now on belong to the second transaction. Repeating it has no effect. */
    default void beginSecondTransaction() {}

    /**
     * Lets workers evaluate {@code write} on further pages of its scan, until {@link #endDelegation}. The host stages their
     * changes and passes them to {@code listener}. A host that does nothing keeps delivering all rows.
     */
    default void startDelegation(RowLocalWrite write, Consumer<EncodedChanges> listener) {}

    default void endDelegation() {}

    /** Returns the 23505 error that the staged updates would cause right after {@code timestamp}, if any. */
    @Nullable
    SqlError validateStage(long timestamp);

    long allocateSequenceValue(int sequenceId);

    List<Row> readSystemRelation(String name, Row arguments);
}
