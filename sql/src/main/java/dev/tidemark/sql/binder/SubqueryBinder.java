package dev.tidemark.sql.binder;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.binder.GroupedPredicates.Marker;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Comparison;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.RelationProperties;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.logical.Repeatability;
import dev.tidemark.sql.logical.RowOrders;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.QueryNode;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the subqueries of an expression. Each becomes an expression over {@link DeferredColumns}. */
final class SubqueryBinder {
    private static final SqlError TOO_MANY_ROWS = SqlError.of(
            SqlState.CARDINALITY_VIOLATION, "more than one row returned by a subquery used as an expression");

    private final ExpressionBinder binder;
    private final BindContext context;
    private final PlanningContext planning;
    private final DeferredColumns deferred;

    SubqueryBinder(ExpressionBinder binder) {
        this.binder = binder;
        this.context = binder.getContext();
        this.planning = context.getPlanning();
        this.deferred = binder.getClause().requireDeferred();
    }

    static <T> T getOnlyColumn(List<T> columns) {
        if (columns.size() != 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
        }
        return columns.getFirst();
    }

    Expression bindExists(QueryNode query) {
        return deferred.addExists(bindQuery(query).relation());
    }

    /** Returns the columns of the subquery's only row. With several rows they raise an error, but only if they are evaluated. */
    List<Expression> bindRow(QueryNode query) {
        Projection subquery = bindQuery(query).materialize(context);
        boolean hasOneRow = RelationProperties.hasExactlyOneRow(subquery.relation());
        if (hasOneRow || hasAtMostOneRow(subquery.relation())) {
            deferred.addRow(subquery, !hasOneRow);
            return List.copyOf(subquery.columns());
        }
        Column rowCount = planning.createColumn(SqlType.INT8);
        List<Column> values = planning.createColumnsFor(subquery.columns());
        List<AggregateCall> calls =
                subquery.columns().stream().map(AggregateCall::createAnyValue).toList();
        deferred.addRow(new Relation.Aggregate(
                subquery.relation(),
                List.of(),
                Relations.concat(values, List.of(rowCount)),
                Relations.concat(calls, List.of(AggregateCall.COUNT_ROWS))));
        return Relations.mapAll(
                values,
                value -> Guards.raiseIf(
                        new Comparison(ComparisonOperator.GREATER, rowCount, new Constant(1L, SqlType.INT8)),
                        TOO_MANY_ROWS,
                        value));
    }

    private static boolean hasAtMostOneRow(Relation relation) {
        return switch (relation) {
            case Relation.Extend extend -> hasAtMostOneRow(extend.input());
            case Relation.Filter filter ->
                RelationProperties.isUniqueOn(
                        filter, RelationProperties.findEquatedColumns(filter, filter.predicates()));
            default -> RelationProperties.isUniqueOn(relation, new BitSet());
        };
    }

    Expression bindArray(QueryNode query) {
        BoundQuery subquery = bindQuery(query);
        RowOrders.Ordered rows = context.getRowOrders().deriveTotalOrder(subquery.relation());
        Expression element = context.resolveUnknown(getOnlyColumn(subquery.outputs()));
        Column array = planning.createColumn(ExpressionBinder.toArrayType(element.type()));
        deferred.addRow(new Relation.Aggregate(
                rows.relation(),
                List.of(),
                List.of(array),
                List.of(new AggregateCall("array_agg", List.of(element), false, null, array.type(), subquery.order())
                        .withInputOrder(rows.order()))));
        return new Expression.Coalesce(List.of(array, new Constant(Row.EMPTY, array.type())), array.type());
    }

    /** Returns the query with whose rows {@code node} compares, if any. An array of those rows would be searched once for each left value. */
    static @Nullable QueryNode findQuantifiedQuery(ExpressionNode.Quantified node) {
        return switch (node.right()) {
            case ExpressionNode.Subquery subquery -> subquery.query();
            case ExpressionNode.ArraySubquery array
            when node.operator().equals(node.isAll() ? "<>" : "=")
                    && !(node.left() instanceof ExpressionNode.RowConstructor) -> array.query();
            default -> null;
        };
    }

    /**
     * {@code x op ANY (S)} is true if a row of S compares true, else NULL if one compares NULL, else false; ALL is its dual. Both tests are
     * EXISTS. In a WHERE clause the second one simplifies away for IN, and for NOT IN if no operand can be NULL.
     */
    Expression bindQuantified(ExpressionNode.Quantified node, QueryNode query) {
        // As in PostgreSQL, the subquery types a parameter before the left operand does.
        Projection subquery = bindQuery(query).materialize(context);
        List<Expression> left = Relations.mapAll(binder.bindElements(node.left()), deferred::addComputed);
        if (binder.getScope().hasGroupingSets()) {
            // Neither the test for NULL nor the dual of ALL is in the text.
            left = Relations.mapAll(left, (node.isAll() ? Marker.NEGATED : Marker.REWRITTEN)::markExpression);
        }
        BitSet notNullIds = RelationProperties.findNotNullColumns(subquery.relation());
        boolean isRightNullable = subquery.columns().stream().anyMatch(column -> !notNullIds.get(column.index()));
        if (left.size() != subquery.columns().size()) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "subquery has too " + (left.size() < subquery.columns().size() ? "many" : "few") + " columns");
        }
        Expression comparison = binder.coerceArgument(
                binder.compareRows(node.operator(), left, subquery.columns()), SqlType.BOOLEAN, "ANY or ALL");
        if (isRightNullable
                || !(comparison instanceof Comparison)
                || Repeatability.hasUnrepeatableNumbers(subquery.relation())) {
            // The two tests read separate copies, which must have the same rows.
            subquery = new Projection(Repeatability.makeRepeatable(planning, subquery.relation()), subquery.columns());
        }
        Expression hasUnknown =
                bindHasUnknown(Relations.mapAll(left, context::refreshType), subquery, comparison, isRightNullable);
        Expression hasMatch = deferred.addExists(Relations.createFilter(
                subquery.relation(), Predicates.normalize(node.isAll() ? new Expression.Not(comparison) : comparison)));
        Expression any = new Expression.Or(List.of(hasMatch, new Expression.And(List.of(Predicates.NULL, hasUnknown))));
        return node.isAll() ? new Expression.Not(any) : any;
    }

    private Expression bindHasUnknown(
            List<Expression> left, Projection subquery, Expression comparison, boolean isRightNullable) {
        Expression isLeftNull = ConstantFolder.foldConstants(
                Predicates.combineDisjuncts(Relations.mapAll(left, Expression.IsNull::new)));
        if (comparison instanceof Comparison) {
            // Neither test reads the left operand, so neither adds a correlation.
            Expression hasNull = isRightNullable
                    ? addExistsOverCopy(
                            subquery, new Expression.IsNull(subquery.columns().getFirst()))
                    : Expressions.FALSE;
            return new Expression.Or(List.of(
                    hasNull, new Expression.And(List.of(isLeftNull, addExistsOverCopy(subquery, Expressions.TRUE)))));
        }
        Expression hasUnknown = addExistsOverCopy(subquery, new Expression.IsNull(comparison));
        return isRightNullable || left.size() == 1 ? hasUnknown : new Expression.And(List.of(isLeftNull, hasUnknown));
    }

    private Expression addExistsOverCopy(Projection subquery, Expression predicate) {
        Projection filtered = new Projection(
                Relations.createFilter(subquery.relation(), Expressions.splitConjuncts(predicate)), List.of());

        // Whether a LIMIT has any row does not depend on which rows it keeps.
        return deferred.addExists(
                (predicate.equals(Expressions.TRUE) ? planning.renumberColumns(filtered) : planning.copy(filtered))
                        .relation());
    }

    private BoundQuery bindQuery(QueryNode node) {
        BoundQuery query = new QueryBinder(context).bindQuery(node, binder.getScope());
        context.getLockedQueries().noteIndependentQuery(query.relation());
        VolatileCalls calls = context.getVolatileCalls();
        if (calls.isEmpty()) {
            return query;
        }
        BitSet outerIds = binder.getScope().collectOwnIds();
        if (query.collectOuterIds().intersects(outerIds)) {
            return calls.repeatCalls(query, outerIds, binder.getClause()::createRowIdentity);
        }
        calls.cacheCalls(query);
        return query;
    }
}
