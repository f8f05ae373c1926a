package dev.tidemark.commit.change;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.source.DataSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads {@code getSource} within {@code memory}, and discards staged updates. */
record LimitedHost(DataSource getSource, MemoryContext memory) implements TransactionHost {
    @Override
    public Cancellation getCancellation() {
        return new Cancellation();
    }

    @Override
    public RequestLimits getLimits() {
        return RequestLimits.DEFAULT;
    }

    @Override
    public DataflowLimits getDataflowLimits() {
        return DataflowLimits.DEFAULT.withMemory(memory);
    }

    @Override
    public void stageUpdate(TableUpdate update) {
        // No test commits.
    }

    @Override
    public @Nullable SqlError validateStage(long timestamp) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long allocateSequenceValue(int sequenceId, long expectedCount) {
        throw new UnsupportedOperationException();
    }

    @Override
    public List<Row> readSystemRelation(String name, Row arguments) {
        throw new UnsupportedOperationException();
    }
}
