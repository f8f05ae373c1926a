package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlType;
import dev.tidemark.core.UserType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ResultColumn.Origin;
import dev.tidemark.sql.catalog.TypeDefinition;
import dev.tidemark.sql.catalog.UserTypes;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.RelationProperties;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.logical.RowOrders;
import dev.tidemark.sql.plan.AggregateCall;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;

/** A query whose {@code outputs} and {@code order} are expressions over {@code relation}. An output may still be of type unknown, for its consumer to resolve. Without an {@code order}, the rows have that of {@code relation}. */
public record BoundQuery(
        Relation relation,
        List<String> names,
        List<Expression> outputs,
        List<AggregateCall.Ordering> order,
        List<Origin> origins) {
    static BoundQuery of(Projection projection, List<String> names) {
        return new BoundQuery(
                projection.relation(),
                names,
                List.copyOf(projection.columns()),
                List.of(),
                Collections.nCopies(names.size(), Origin.NONE));
    }

    /** Returns the relation with a column for each output. */
    public Projection materialize(BindContext context) {
        return context.getPlanning().materialize(relation, Relations.mapAll(outputs, context::resolveUnknown));
    }

    /**
     * Returns a reference to the domain of the table column that the output at {@code index} shows unchanged. Returns the type of the
     * output if there is none, or if the query can make it NULL and the domain refuses that.
     */
    public SqlType getDeclaredType(Catalog catalog, int index) {
        Expression output = outputs.get(index);
        TypeDefinition.Domain domain = UserTypes.findDomain(catalog, origins.get(index));
        boolean acceptsNull = Guards.listViolations(domain, new Expression.Constant(null, output.type())).stream()
                .allMatch(violation ->
                        ConstantFolder.foldConstants(violation.condition()) instanceof Expression.Constant result
                                && !result.equals(Expressions.TRUE));
        return domain == null
                        || (!acceptsNull
                                && output instanceof Column column
                                && RelationProperties.mayReplaceWithNull(relation, column))
                ? output.type()
                : SqlType.of(new UserType(0, domain.name(), null));
    }

    static BoundQuery of(Relation relation) {
        return new BoundQuery(relation, List.of(), List.of(), List.of(), List.of());
    }

    /** Returns the same query with its order as part of the relation, where an enclosing query can find it. */
    BoundQuery moveOrderToRelation(BindContext context) {
        if (order.isEmpty()) {
            return this;
        }
        Projection keys = context.getPlanning().materialize(relation, AggregateCall.getSortKeys(order));
        Iterator<Column> columns = keys.columns().iterator();
        return new BoundQuery(
                new Relation.Sort(keys.relation(), AggregateCall.mapOrder(order, _ -> columns.next())),
                names,
                outputs,
                List.of(),
                origins);
    }

    /** Returns the same query, with the order of its relation if it has none of its own. */
    BoundQuery withInputOrder(BindContext context) {
        if (!order.isEmpty()) {
            return this;
        }
        RowOrders.Ordered rows = context.getRowOrders().deriveOrder(relation);
        return new BoundQuery(rows.relation(), names, outputs, rows.order(), origins);
    }

    /** Returns the ids of the columns of enclosing queries that the query reads. */
    BitSet collectOuterIds() {
        return Relations.collectOuterIds(relation, Relations.concat(outputs, AggregateCall.getSortKeys(order)));
    }

    /** {@code mapper} must map a column to a column. */
    BoundQuery mapExpressions(UnaryOperator<Expression> mapper) {
        return new BoundQuery(
                Relations.mapExpressions(relation, mapper),
                names,
                Relations.mapAll(outputs, mapper),
                AggregateCall.mapOrder(order, mapper),
                origins);
    }
}
