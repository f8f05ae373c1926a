package dev.tidemark.sql.view;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import java.util.List;

/**
 * Recognizes <em>key joins</em>: plain columns of inner and left joins of whole tables, each on the primary key of one
 * side. Such a result is about as large as an input, and indexes on the inputs yield any part of it at the cost of one
 * look-up per input and row, so a view does not store it.
 */
final class KeyJoins {
    private KeyJoins() {}

    static boolean isKeyJoin(Plan plan, Catalog catalog) {
        return LinearPlan.collapse(plan).source() instanceof Plan.Join && isTableOrKeyJoin(plan, catalog);
    }

    private static boolean isTableOrKeyJoin(Plan plan, Catalog catalog) {
        LinearPlan linear = LinearPlan.collapse(plan);
        if (!linear.conjuncts().isEmpty()
                || linear.outputs().stream().anyMatch(output -> Expressions.findColumn(output) < 0)) {
            return false;
        }
        if (!(linear.source() instanceof Plan.Join join)) {
            return linear.source() instanceof Plan.Scan;
        }
        List<Integer> leftColumns =
                join.keys().stream().map(Plan.JoinKey::leftColumn).toList();
        List<Integer> rightColumns =
                join.keys().stream().map(Plan.JoinKey::rightColumn).toList();
        return (join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.LEFT)
                && join.residual() == null
                && isTableOrKeyJoin(join.left(), catalog)
                && isTableOrKeyJoin(join.right(), catalog)
                && (containsPrimaryKey(join.left(), leftColumns, catalog)
                        || containsPrimaryKey(join.right(), rightColumns, catalog));
    }

    private static boolean containsPrimaryKey(Plan input, List<Integer> columns, Catalog catalog) {
        return KeyTracer.traceColumns(input, columns).stream()
                .anyMatch(target -> target.columns()
                        .containsAll(catalog.getTable(target.relationId()).primaryKey()));
    }
}
