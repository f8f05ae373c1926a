package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlType;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.PendingTransaction;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.transaction.ClusterExecution;
import dev.tidemark.gateway.transaction.TransactionOptions;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.List;
import java.util.function.Function;

/** Builds and commits the writes that the system makes by itself, without SQL text, defaults or CHECK constraints. */
public final class SystemWrites {
    public static final Expression NO_ROW = new Expression.Constant(null, SqlType.RECORD);

    private SystemWrites() {}

    /** Returns a statement that inserts {@code rows}, which have all columns of the table. */
    public static Statement createInsertion(int tableId, UpdateCursor rows) {
        return createWrite(tableId, rows, true);
    }

    /** Returns a statement that deletes {@code rows} without reading them. The caller must ensure that they are stored at its commit. */
    public static Statement createDeletion(int tableId, UpdateCursor rows) {
        return createWrite(tableId, rows, false);
    }

    /** As {@link #createInsertion}, for inputs whose only value is the row. It therefore keeps its encoding. */
    public static Statement createNestedInsertion(int tableId, UpdateCursor inputs) {
        Plan input = new Plan.Input(List.of(SqlType.RECORD));
        Expression row = new Expression.Column(0, SqlType.RECORD);
        return new Statement(
                catalog -> compileWrite(input, NO_ROW, row, tableId, catalog), StatementContext.EMPTY, inputs);
    }

    private static Statement createWrite(int tableId, UpdateCursor rows, boolean inserts) {
        Function<Catalog, ExecutablePlan> planner = catalog -> {
            Plan input = new Plan.Input(catalog.getTable(tableId).getColumnTypes());
            Expression row = createWholeRow(input.types());
            return compileWrite(input, inserts ? NO_ROW : row, inserts ? row : NO_ROW, tableId, catalog);
        };
        return new Statement(planner, StatementContext.EMPTY, rows);
    }

    /** Commits {@code statements} as one transaction, or throws the error. */
    public static void commitStatements(
            Coordinator coordinator, List<Statement> statements, TransactionId id, Cancellation cancellation) {
        try (ClusterExecution execution = coordinator.beginDirectExecution(
                new TransactionOptions(null, null, Long.MAX_VALUE, (_, _) -> List.of()))) {
            CommitReport report =
                    execution.commit(List.of(new PendingTransaction(id, statements, true)), List.of(), cancellation);
            report.results().forEach(result -> result.rows().close());
            if (report.error() != null) {
                throw report.error().toException();
            }
        }
    }

    public static Expression createWholeRow(List<SqlType> types) {
        return new Expression.Tuple(LinearPlan.createColumns(types), SqlType.RECORD);
    }

    public static ExecutablePlan compileWrite(
            Plan source, Expression oldRow, Expression newRow, int tableId, Catalog catalog) {
        return ExecutablePlan.compile(
                new StatementPlan.Write(new Plan.Project(source, List.of(oldRow, newRow, NO_ROW)), tableId, List.of()),
                catalog);
    }
}
