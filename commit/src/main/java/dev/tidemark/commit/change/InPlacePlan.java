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

/**
 * An UPDATE or DELETE in which the change of each row is a function of that row alone. It evaluates single rows, without a
 * dataflow. It is immutable.
 */
public final class InPlacePlan {
    private final TableDefinition table;
    private final Evaluator evaluator;
    private final int resultTypeHash;

    private InPlacePlan(ExecutablePlan plan, Evaluator evaluator) {
        table = Objects.requireNonNull(plan.getTargetTable());
        resultTypeHash = plan.getResultTypeHash();
        this.evaluator = evaluator;
    }

    /** Compiles {@code plan}, whose strategy must be {@link WriteStrategy.InPlace}. */
    public static InPlacePlan compile(ExecutablePlan plan) {
        return new InPlacePlan(
                plan, RowLocalWrite.compileSteps(((WriteStrategy.InPlace) plan.getWriteStrategy()).steps()));
    }

    /**
     * Returns the output row, as {@link StatementPlan.Write} describes it, for a {@code row} that satisfies the key condition
     * of the statement, or null if a filter rejects it.
     *
     * @throws SqlException if the statement fails on {@code row}
     */
    public @Nullable Row evaluateRow(Row row, StatementContext context) {
        return (Row) evaluator.evaluate(row, context);
    }

    public StatementOutput createOutput(long rowCount, List<Update> resultRows) {
        return new StatementOutput(rowCount, resultRows, false, resultTypeHash);
    }

    public TableDefinition getTable() {
        return table;
    }
}
