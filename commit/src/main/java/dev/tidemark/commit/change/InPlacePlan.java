package dev.tidemark.commit.change;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.ExpressionCompiler;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.plan.StatementPlan;
import dev.tidemark.sql.view.LinearPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE or DELETE in which the change of each row is a function of that row alone. It evaluates single rows, without a
 * dataflow. It is immutable.
 */
public final class InPlacePlan {
    private final TableDefinition table;
    private final List<Operation> operations;
    /** The columns of the primary key and of the unique constraints. */
    private final int[] keyColumns;

    /** A filter or a projection, of which exactly one is present. */
    private record Operation(
            @Nullable Evaluator filter, @Nullable Evaluator projection) {}

    private InPlacePlan(TableDefinition table, List<Operation> operations) {
        this.table = table;
        this.operations = operations;
        keyColumns = Stream.concat(
                        table.primaryKey().stream(),
                        table.uniqueConstraints().stream().flatMap(constraint -> constraint.columns().stream()))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    /** Returns whether {@code plan} is a write that only filters and projects the rows that it replaces. */
    static boolean isInPlace(StatementPlan plan) {
        if (!(plan instanceof StatementPlan.Write write)
                || !(write.source() instanceof Plan.Project outputs)
                || !(outputs.expressions().get(StatementPlan.Write.OLD_ROW) instanceof Expression.Tuple)) {
            return false;
        }
        Plan node = outputs;
        while (node instanceof Plan.Project || node instanceof Plan.Filter) {
            node = Plans.getInputs(node).getFirst();
        }
        return node instanceof Plan.Scan scan && scan.tableId() == write.tableId();
    }

    /** Compiles {@code plan}, which must have {@link ExecutablePlan#isInPlace}. */
    public static InPlacePlan compile(ExecutablePlan plan) {
        List<Operation> operations = new ArrayList<>();
        Plan node = plan.getPlan().source();
        for (; !(node instanceof Plan.Scan); node = Plans.getInputs(node).getFirst()) {
            operations.addFirst(
                    node instanceof Plan.Project project
                            ? new Operation(
                                    null,
                                    ExpressionCompiler.compile(
                                            new Expression.Tuple(project.expressions(), SqlType.RECORD)))
                            : new Operation(ExpressionCompiler.compile(((Plan.Filter) node).predicate()), null));
        }
        Expression scanFilter = LinearPlan.collapse(node).getFilter();
        if (scanFilter != null) {
            operations.addFirst(new Operation(ExpressionCompiler.compile(scanFilter), null));
        }
        return new InPlacePlan(Objects.requireNonNull(plan.getTargetTable()), operations);
    }

    /**
     * Returns the output row, as {@link StatementPlan.Write} describes it, for a {@code row} that satisfies the key condition
     * of the statement, or null if a filter rejects it.
     *
     * @throws SqlException if the statement fails on {@code row}
     */
    public @Nullable Row evaluate(Row row, StatementContext context) {
        Row current = row;
        for (Operation operation : operations) {
            if (operation.projection() != null) {
                current = (Row) Objects.requireNonNull(operation.projection().evaluate(current, context));
            } else if (!Objects.requireNonNull(operation.filter()).isTrue(current, context)) {
                return null;
            }
        }
        return current;
    }

    /** Returns whether replacing {@code oldRow} by {@code newRow} inserts no key and changes no unique constraint. */
    public boolean preservesKeys(Row oldRow, @Nullable Row newRow) {
        if (newRow == null) {
            return table.uniqueConstraints().isEmpty();
        }
        for (int column : keyColumns) {
            if (!Objects.equals(oldRow.get(column), newRow.get(column))) {
                return false;
            }
        }
        return true;
    }
}
