package dev.tidemark.sql.optimizer;

import dev.tidemark.sql.expression.DeferredErrors;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.EquiCondition;
import dev.tidemark.sql.logical.Relation;
import java.util.BitSet;
import java.util.List;

/**
 * The columns by which {@link DeferredErrors#CATCH_FUNCTION} assigns an error to an outer row, traced from the top of a relation down.
 * The error of a join's left row has no right columns, so the input that has these columns must come first.
 */
final class CatchKeys {
    private final BitSet ids = new BitSet();

    /** Makes the input that has {@code columns} come first for another reason. */
    void addColumns(List<Expression.Column> columns) {
        ids.or(ColumnSets.collectIds(columns));
    }

    boolean intersects(BitSet columnIds) {
        return ids.intersects(columnIds);
    }

    /** Adds the input columns of {@code relation} that it catches errors by, or from which it computes such columns. */
    void traceOperator(Relation relation) {
        switch (relation) {
            case Relation.FlatMap flatMap
            when flatMap.function().equals(DeferredErrors.CATCH_FUNCTION) ->
                ids.or(Expressions.collectColumns(flatMap.arguments().getFirst()));
            case Relation.Union union ->
                union.inputColumns().forEach(sources -> traceColumns(union.columns(), sources));
            case Relation.Extend extend -> traceColumns(extend.columns(), extend.expressions());
            default -> {}
        }
    }

    /** Adds those of {@code inputIds} that one of {@code conditions} equates with a key. */
    void traceConditions(List<Expression> conditions, BitSet inputIds) {
        for (Expression condition : conditions) {
            if (!ids.isEmpty()
                    && EquiCondition.match(condition, inputIds) instanceof EquiCondition key
                    && intersects(Expressions.collectColumns(key.outer()))) {
                ids.or(Expressions.collectColumns(key.inner()));
            }
        }
    }

    private void traceColumns(List<Column> columns, List<? extends Expression> sources) {
        for (int index = 0; index < columns.size(); index++) {
            if (ids.get(columns.get(index).index())) {
                ids.or(Expressions.collectColumns(sources.get(index)));
            }
        }
    }
}
