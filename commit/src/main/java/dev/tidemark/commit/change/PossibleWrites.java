package dev.tidemark.commit.change;

import dev.tidemark.sql.catalog.Publication.Operation;
import dev.tidemark.sql.catalog.Publications;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.Set;

/** What a statement may do to the rows of one table, judged by its plan alone. */
record PossibleWrites(Set<Operation> operations, boolean mayChangeKey) {
    private static final PossibleWrites ANY = new PossibleWrites(Set.of(Operation.values()), true);

    /** An expression over the output of the operator that has {@code depth} others above it. */
    private record Origin(int depth, Expression expression) {}

    /** {@code table} is one of the written tables of {@code plan}. */
    static PossibleWrites analyzePlan(ExecutablePlan plan, TableDefinition table) {
        if (plan.listWrittenTables().stream().skip(1).anyMatch(other -> other.id() == table.id())
                || !(plan.getPlan().source() instanceof Plan.Project outputs)) {
            return ANY;
        }
        Expression oldRow = outputs.expressions().get(StatementPlan.Write.OLD_ROW);
        Expression newRow = outputs.expressions().get(StatementPlan.Write.NEW_ROW);
        if (isNull(oldRow) || isNull(newRow)) {
            return new PossibleWrites(Set.of(isNull(oldRow) ? Operation.INSERT : Operation.DELETE), false);
        }
        if (!(oldRow instanceof Expression.Tuple oldValues && newRow instanceof Expression.Tuple newValues)) {
            return ANY;
        }
        return new PossibleWrites(
                Set.of(Operation.UPDATE),
                Publications.listKeyColumns(table).stream()
                        .anyMatch(column -> !traceColumn(
                                        outputs.input(), oldValues.elements().get(column), 0)
                                .equals(traceColumn(
                                        outputs.input(), newValues.elements().get(column), 0))));
    }

    private static boolean isNull(Expression row) {
        return row instanceof Expression.Constant constant && constant.value() == null;
    }

    private static Origin traceColumn(Plan input, Expression expression, int depth) {
        if (expression instanceof Expression.Column column) {
            if (input instanceof Plan.Project project) {
                return traceColumn(project.input(), project.expressions().get(column.index()), depth + 1);
            }
            if (input instanceof Plan.Filter filter) {
                return traceColumn(filter.input(), column, depth + 1);
            }
        }
        return new Origin(depth, expression);
    }
}
