package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Comparison;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.Functions;
import dev.tidemark.sql.function.ResolvedCall;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.syntax.QueryNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Binds UNION, INTERSECT and EXCEPT. The last two count each distinct row's occurrences in each input. */
final class SetOperationBinder {
    private static final Expression ZERO = new Constant(0L, SqlType.INT8);

    private final BindContext context;
    private final PlanningContext planning;

    SetOperationBinder(BindContext context) {
        this.context = context;
        this.planning = context.getPlanning();
    }

    BoundQuery bindOperation(QueryNode.SetOperation operation, List<BoundQuery> inputs) {
        List<String> names = inputs.getFirst().names();
        if (inputs.stream().anyMatch(input -> input.outputs().size() != names.size())) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "each " + operation.operator() + " query must have the same number of columns");
        }
        inputs.forEach(input -> context.notePositionalUse(input.outputs()));
        List<List<Expression>> columns = new ArrayList<>();
        for (int position = 0; position < names.size(); position++) {
            int column = position;
            columns.add(context.unifyTypes(
                    operation.operator().name(),
                    inputs.stream().map(input -> input.outputs().get(column)).toList()));
        }
        if (operation.operator() == QueryNode.SetOperator.UNION) {
            Projection union = concatenateInputs(inputs, columns);
            return BoundQuery.of(
                    operation.all()
                            ? union
                            : new Projection(
                                    Relations.createDistinct(union.relation(), union.columns()), union.columns()),
                    names);
        }
        columns.add(List.of(Expressions.TRUE, Expressions.FALSE));
        return BoundQuery.of(compareCounts(operation, concatenateInputs(inputs, columns)), names);
    }

    /** {@code columns} holds, for each result column, its expression in each input. */
    private Projection concatenateInputs(List<BoundQuery> inputs, List<List<Expression>> columns) {
        List<Projection> projections = IntStream.range(0, inputs.size())
                .mapToObj(index -> planning.materialize(
                        inputs.get(index).relation(),
                        columns.stream().map(column -> column.get(index)).toList()))
                .toList();
        return Projection.createUnion(
                projections, planning.createColumnsFor(projections.getFirst().columns()));
    }

    /** The last column of {@code tagged} tells whether a row is from the left input. */
    private Projection compareCounts(QueryNode.SetOperation operation, Projection tagged) {
        Functions functions = context.getFunctions();
        Column isLeft = tagged.columns().getLast();
        List<Column> keys = tagged.columns().subList(0, tagged.columns().size() - 1);
        Column leftCount = planning.createColumn(SqlType.INT8);
        Column rightCount = planning.createColumn(SqlType.INT8);
        Relation counted = new Relation.Aggregate(
                tagged.relation(),
                keys,
                List.of(leftCount, rightCount),
                List.of(countRows(isLeft), countRows(new Expression.Not(isLeft))));
        boolean isIntersection = operation.operator() == QueryNode.SetOperator.INTERSECT;
        if (!operation.all()) {
            return new Projection(
                    new Relation.Filter(
                            counted,
                            List.of(
                                    new Comparison(ComparisonOperator.GREATER, leftCount, ZERO),
                                    new Comparison(
                                            isIntersection ? ComparisonOperator.GREATER : ComparisonOperator.EQUAL,
                                            rightCount,
                                            ZERO))),
                    keys);
        }
        Expression copyCount = isIntersection
                ? functions.resolveFunction("least", List.of(leftCount, rightCount))
                : functions.resolveOperator("-", leftCount, rightCount);
        ResolvedCall series =
                functions.resolveSetFunction("generate_series", List.of(new Constant(1L, SqlType.INT8), copyCount));
        return new Projection(
                new Relation.FlatMap(
                        counted, series.function(), series.arguments(), false, planning.createColumns(series.types())),
                keys);
    }

    private static AggregateCall countRows(Expression filter) {
        return new AggregateCall("count", List.of(), false, filter, SqlType.INT8);
    }
}
