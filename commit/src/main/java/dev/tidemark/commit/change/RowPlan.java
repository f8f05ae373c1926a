package dev.tidemark.commit.change;

import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A write with a {@link RowShape}, compiled to evaluate single rows without a dataflow. It is immutable. */
public final class RowPlan {
    private final TableDefinition table;
    private final int resultTypeHash;
    private final Evaluator evaluator;
    private final Evaluator numberedEvaluator;
    private final List<Integer> guardColumns;

    /** Compiles {@code plan}, which must have a {@link RowShape}. */
    public RowPlan(ExecutablePlan plan) {
        RowShape shape = Objects.requireNonNull(plan.getRowShape());
        table = Objects.requireNonNull(plan.getTargetTable());
        resultTypeHash = plan.getResultTypeHash();
        evaluator = RowLocalWrite.compileSteps(shape.steps());
        numberedEvaluator = RowLocalWrite.compileSteps(
                shape instanceof RowShape.Copying copying ? copying.numberedSteps() : List.of());
        guardColumns = shape instanceof RowShape.Guarded guarded ? List.copyOf(guarded.guardColumns()) : List.of();
    }

    /**
     * Returns the output row, as {@link StatementPlan.Write} describes it, for a {@code row} that satisfies the key condition
     * and the guards of the statement, or null if a filter rejects it.
     *
     * @throws SqlException if the statement fails on {@code row}
     */
    public @Nullable Row evaluateRow(Row row, StatementContext context) {
        return (Row) evaluator.evaluate(row, context);
    }

    /** The same for a {@link RowShape.Copying}. The row id of the new row derives from {@code ordinal}. */
    public @Nullable Row evaluateCopy(Row row, long ordinal, StatementContext context) {
        return evaluateRow(row, context) instanceof Row selected
                ? (Row) numberedEvaluator.evaluate(selected.concat(Row.of(ordinal)), context)
                : null;
    }

    /** Returns whether the guards give both rows the same result, whatever the other tables hold. */
    public boolean hasEqualGuardInputs(Row left, Row right) {
        return guardColumns.stream()
                .allMatch(column -> left.slice(column, column + 1).equals(right.slice(column, column + 1)));
    }

    /** Returns {@code row} of the target table with NULL in place of its hidden row id. */
    public Row removeRowId(Row row) {
        @Nullable Object[] values = row.getValues().clone();
        values[table.primaryKey().getFirst()] = null;
        return Row.of(values);
    }

    public StatementOutput createOutput(long rowCount, List<Update> resultRows) {
        return new StatementOutput(rowCount, resultRows, false, resultTypeHash);
    }

    public TableDefinition getTable() {
        return table;
    }
}
