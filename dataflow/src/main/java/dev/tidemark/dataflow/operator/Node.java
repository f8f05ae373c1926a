package dev.tidemark.dataflow.operator;

import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.expression.StatementContext;
import java.util.List;

/** A compiled operator, with the key columns by which it can be loaded fixed. Any thread may start it. */
public interface Node {
    Operator start(Execution execution);

    /** Adds the reads by key or key range that loading all rows certainly starts with. */
    default void collectInitialReads(StatementContext context, List<ReadSpec> reads) {}
}
