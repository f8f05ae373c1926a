package dev.tidemark.gateway.pipeline;

import dev.tidemark.commit.change.QueryEnvironment;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.Dataflow;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.gateway.cluster.HistoryHold;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.ddl.DdlStep;
import dev.tidemark.sql.expression.StatementContext;
import java.util.ArrayList;
import java.util.List;

/** Evaluates the {@link DdlStep.Result#violationCounts} of a step. As plain queries, they neither catch up nor defer any write. */
public final class ViolationCounter {
    private ViolationCounter() {}

    /** Returns whether there are {@code queries}, and all return 0 at a timestamp from after the commit of {@code catalog}. */
    public static boolean areAllZero(
            List<DdlStep.ViolationCount> queries,
            Catalog catalog,
            StatementContext context,
            Coordinator coordinator,
            Cancellation cancellation) {
        if (queries.isEmpty()) {
            return false;
        }
        long timestamp = coordinator.readLatestTimestamp(cancellation);
        DataflowLimits limits = coordinator.getResources().openLimits(() -> cancellation);
        try (MemoryContext memory = limits.memory();
                HistoryHold _ = coordinator.holdHistory(timestamp)) {
            Environment environment = new QueryEnvironment(
                    coordinator.openSource(cancellation).withCatalog(catalog).withMemory(memory),
                    context,
                    cancellation,
                    (name, _) -> {
                        throw new IllegalStateException("a count of violations reads the system relation " + name);
                    },
                    sequenceId -> {
                        throw new IllegalStateException("a count of violations uses the sequence " + sequenceId);
                    },
                    limits);
            return queries.stream()
                    .allMatch(count -> isZero(DataflowPlan.compile(count.query(), catalog), environment, timestamp));
        } catch (SqlException _) {
            // The writes handle concurrent DDL and the loss of history, and report any other error again.
            cancellation.throwIfCancelled();
            return false;
        }
    }

    private static boolean isZero(DataflowPlan query, Environment environment, long timestamp) {
        try (Dataflow dataflow = query.start(environment, DataflowPlan.Mode.ONE_SHOT)) {
            List<Row> rows = new ArrayList<>(1);
            dataflow.hydrate(timestamp).drain(update -> rows.add(update.row()));
            return dataflow.getErrors().isEmpty() && rows.equals(List.of(Row.of(0L)));
        }
    }
}
