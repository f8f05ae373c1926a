package dev.tidemark.commit.change;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.StatementContext;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntToLongFunction;

/** The environment of a dataflow that has no streamed input. */
public record QueryEnvironment(
        DataSource source,
        StatementContext context,
        Cancellation cancellation,
        BiFunction<String, Row, List<Row>> systemRelations,
        IntToLongFunction sequences,
        DataflowLimits limits)
        implements Environment {
    /** Creates an environment with {@link DataflowLimits#DEFAULT}. */
    public QueryEnvironment(
            DataSource source,
            StatementContext context,
            Cancellation cancellation,
            BiFunction<String, Row, List<Row>> systemRelations,
            IntToLongFunction sequences) {
        this(source, context, cancellation, systemRelations, sequences, DataflowLimits.DEFAULT);
    }

    @Override
    public DataflowLimits getLimits() {
        return limits;
    }

    @Override
    public DataSource getSource() {
        return source;
    }

    @Override
    public StatementContext getContext() {
        return context;
    }

    @Override
    public Cancellation getCancellation() {
        return cancellation;
    }

    @Override
    public UpdateCursor openInput() {
        throw new IllegalStateException("the statement has no input rows");
    }

    @Override
    public List<Row> readSystemRelation(String name, Row arguments) {
        return systemRelations.apply(name, arguments);
    }

    @Override
    public long allocateSequenceValue(int sequenceId) {
        return sequences.applyAsLong(sequenceId);
    }
}
