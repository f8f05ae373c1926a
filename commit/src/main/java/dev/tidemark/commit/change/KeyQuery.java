package dev.tidemark.commit.change;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Evaluates a query that returns columns of the row with one primary key, without a dataflow. Any thread may use it. */
public final class KeyQuery {
    /** A dataflow counts the copies of a larger row. */
    static final int MAX_ROW_BYTES = 32 << 10;

    private final TableDefinition table;
    private final @Nullable Evaluator filter;
    private final ReadSpec.Columns columns;
    /** Keeps the later executions from reading their row twice. */
    private volatile boolean hasSeenLargeRow;

    private KeyQuery(TableDefinition table, @Nullable Evaluator filter, ReadSpec.Columns columns) {
        this.table = table;
        this.filter = filter;
        this.columns = columns;
    }

    /** Returns null unless {@code query}, which must be deterministic and read only by primary key, has that shape. */
    static @Nullable KeyQuery tryCompile(StatementPlan.Query query, Catalog catalog) {
        Plan input = query.source() instanceof Plan.Project project ? project.input() : query.source();
        if (!(input instanceof Plan.Scan scan)) {
            return null;
        }
        LinearPlan linear = LinearPlan.collapse(query.source());
        if (!query.order().isEmpty() || !linear.outputs().stream().allMatch(Expression.Column.class::isInstance)) {
            return null;
        }
        Expression filter = linear.getFilter();
        return new KeyQuery(
                catalog.getTable(scan.tableId()),
                filter == null ? null : ExpressionCompiler.compile(filter),
                new ReadSpec.Columns(linear.outputs().stream()
                        .limit(query.outputWidth())
                        .map(Expressions::findColumn)
                        .toList()));
    }

    /** Returns the result at {@code timestamp}, or null if it needs a dataflow. {@code spec} is the initial read of that dataflow. */
    public @Nullable List<Update> tryEvaluate(
            DataSource source, ReadSpec spec, StatementContext context, long timestamp) {
        // The read of a long list may have only a prefix of the key, and so select many rows.
        Set<Bytes> primaryKeys = Updates.findPrimaryKeys(spec, table);
        if (hasSeenLargeRow || primaryKeys == null || primaryKeys.size() != 1) {
            return null;
        }
        List<Update> result = List.of();
        try (UpdateCursor cursor = source.read(spec, timestamp)) {
            for (List<Update> batch = cursor.next(); batch != null; batch = cursor.next()) {
                for (Update update : batch) {
                    if (update.row().estimateHeapBytes() > MAX_ROW_BYTES) {
                        hasSeenLargeRow = true;
                        return null;
                    }
                    if (filter == null || filter.isTrue(update.row(), context)) {
                        result = List.of(new Update(columns.projectRow(update.row()), 1));
                    }
                }
            }
        }
        return result;
    }
}
