package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.syntax.QueryNode;
import java.util.List;

/** Builds the relation of a VALUES list. */
final class ValuesBinder {
    private final PlanningContext planning;
    private final DeferredColumns deferred;
    private final ExpressionBinder binder;

    ValuesBinder(BindContext context, Scope scope) {
        planning = context.getPlanning();
        deferred = new DeferredColumns(context);
        binder = new ExpressionBinder(context, scope, new Clause("VALUES", deferred, false, List.of()));
    }

    static int getWidth(QueryNode.ValuesList values) {
        int width = values.rows().getFirst().size();
        SelectList.checkColumnCount(width);
        if (values.rows().stream().anyMatch(row -> row.size() != width)) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "VALUES lists must all be the same length");
        }
        return width;
    }

    ExpressionBinder getExpressionBinder() {
        return binder;
    }

    /** See {@link SessionCalls#expandSequenceCalls}. */
    Expression expandSequenceCalls(Expression value) {
        return binder.getContext().getSessionCalls().expandSequenceCalls(value, binder.getContext(), deferred);
    }

    /** All {@code rows} have the same types. If one has a subquery, the result is a union of single rows. */
    Projection buildRelation(List<List<Expression>> rows) {
        List<Column> columns = planning.createColumnsFor(rows.getFirst());
        if (rows.stream().noneMatch(row -> row.stream().anyMatch(deferred::isReadBy))) {
            return new Projection(new Relation.Values(columns, rows), columns);
        }
        List<Projection> inputs = rows.stream()
                .map(row -> planning.materialize(deferred.attachColumns(Relation.UNIT, row), row))
                .toList();
        return inputs.size() == 1 ? inputs.getFirst() : Projection.createUnion(inputs, columns);
    }
}
