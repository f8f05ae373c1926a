package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.RowOrders;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.QueryNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds a query: its WITH clause, its body, and the ordering and limit of the body's rows. */
final class QueryBinder {
    private final BindContext context;

    QueryBinder(BindContext context) {
        this.context = context;
    }

    BoundQuery bindQuery(QueryNode query, Scope outer) {
        BoundQuery bound = context.getPlanning()
                .runNested(() -> bindWithCommonTables(query.commonTables(), outer, scope -> bindBody(query, scope)));
        context.getPlanning().checkRelation(bound.relation());
        return bound;
    }

    /** Runs {@code binding} in a scope that has {@code nodes}. Those are bound first, because a parameter's first use decides its type. */
    <T> T bindWithCommonTables(List<QueryNode.CommonTable> nodes, Scope outer, Function<Scope, T> binding) {
        List<CommonTable> tables = new ArrayList<>();
        Scope scope = outer;
        for (QueryNode.CommonTable node : nodes) {
            tables.add(new CommonTable(context, node, scope));
            tables.getLast().bindDefinition();
            scope = scope.addCommonTable(tables.getLast());
        }
        T result = binding.apply(scope);
        if (tables.stream().anyMatch(CommonTable::hasDivergentReferences)) {
            tables.forEach(CommonTable::restart);
            // A write runs even if nothing references it.
            tables.forEach(CommonTable::bindDefinition);
            result = binding.apply(scope);
        }
        return result;
    }

    private BoundQuery bindBody(QueryNode query, Scope scope) {
        return switch (query.body()) {
            case QueryNode.Select select -> {
                SelectBinder binder = new SelectBinder(context, select, scope);
                yield binder.bindSelect(
                        query.order(), selected -> applyLockingAndLimit(selected, binder.getSource(), query, scope));
            }
            case QueryNode.Write write -> context.getWriteParts().bindPart(write.statement(), scope);
            case QueryNode.ValuesList values -> applyOrder(bindValues(values, scope), query, scope);
            case QueryNode.SetOperation operation ->
                applyOrder(
                        new SetOperationBinder(context)
                                .bindOperation(
                                        operation,
                                        operation.inputs().stream()
                                                .map(input ->
                                                        bindQuery(input, scope).moveOrderToRelation(context))
                                                .toList()),
                        query,
                        scope);
            case QueryNode.Nested(QueryNode nested) ->
                query.order().isEmpty()
                                && query.limit() == null
                                && query.offset() == null
                                && nested.locking().isEmpty()
                        ? bindQuery(nested.withLocking(query.locking()), scope)
                        : applyOrder(bindQuery(nested, scope), query, scope);
        };
    }

    private BoundQuery bindValues(QueryNode.ValuesList values, Scope scope) {
        ValuesBinder binder = new ValuesBinder(context, scope);
        int width = ValuesBinder.getWidth(values);
        List<List<Expression>> rows = values.rows().stream()
                .<List<Expression>>map(
                        row -> new ArrayList<>(binder.getExpressionBinder().bindAll(row)))
                .toList();
        for (int position = 0; position < width; position++) {
            int column = position;
            List<Expression> unified = context.unifyTypes(
                    "VALUES", rows.stream().map(row -> row.get(column)).toList());
            for (int index = 0; index < rows.size(); index++) {
                rows.get(index).set(position, unified.get(index));
            }
        }
        return BoundQuery.of(
                binder.buildRelation(rows),
                IntStream.rangeClosed(1, width)
                        .mapToObj(number -> "column" + number)
                        .toList());
    }

    /** Applies the clauses of {@code query} to a body whose input columns they cannot see. */
    private BoundQuery applyOrder(BoundQuery body, QueryNode query, Scope scope) {
        if (query.order().isEmpty()) {
            return applyLockingAndLimit(body, null, query, scope);
        }
        Projection projection = body.materialize(context);
        List<Expression> outputs = List.copyOf(projection.columns());
        ExpressionBinder binder = new ExpressionBinder(
                context,
                scope.createChild(FromBinder.createFields(null, body.names(), projection.columns())),
                Clause.createScalarClause("this ORDER BY"));
        return applyLockingAndLimit(
                new BoundQuery(
                        projection.relation(),
                        body.names(),
                        outputs,
                        new SelectList(body.names(), outputs, body.origins())
                                .bindOrder(query.order(), binder, key -> key),
                        body.origins()),
                null,
                query,
                scope);
    }

    private BoundQuery applyLockingAndLimit(
            BoundQuery body, FromBinder.@Nullable Source from, QueryNode query, Scope scope) {
        return query.locking().isEmpty()
                ? applyLimit(body, query, scope)
                : new LockingBinder(context, query.locking())
                        .bindClauses(body, from, rows -> applyLimit(rows, query, scope));
    }

    private BoundQuery applyLimit(BoundQuery body, QueryNode query, Scope scope) {
        if (query.limit() == null && query.offset() == null) {
            return body;
        }

        // Without a sort, a LIMIT can end a long series early.
        BoundQuery ordered = RowOrders.arrivesInOrder(body.relation()) ? body : body.withInputOrder(context);
        return new BoundQuery(
                new Relation.TopK(
                        ordered.relation(),
                        List.of(),
                        ordered.order(),
                        bindRowCount(query.limit(), "LIMIT", scope),
                        bindRowCount(query.offset(), "OFFSET", scope)),
                body.names(),
                body.outputs(),
                body.order(),
                body.origins());
    }

    private @Nullable Expression bindRowCount(@Nullable ExpressionNode node, String clauseName, Scope scope) {
        if (node == null) {
            return null;
        }
        ExpressionBinder binder = new ExpressionBinder(context, scope, Clause.createScalarClause(clauseName));
        Expression count = binder.coerceArgument(binder.bind(node), SqlType.INT8, clauseName);
        if (!ColumnSets.readsNoColumn(count)) {
            throw SqlException.createUnsupported("a column reference in " + clauseName);
        }
        return ConstantFolder.foldConstants(
                Expressions.seedVolatileCalls(count, context.getVolatileCalls()::allocateCallSite, List.of()));
    }
}
