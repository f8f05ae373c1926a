package dev.tidemark.sql.logical;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.function.WindowFunctions;
import dev.tidemark.sql.plan.AggregateCall;
import java.util.List;
import java.util.function.UnaryOperator;

/** Makes sure that two copies of a relation have the same rows, although each is optimized and evaluated by itself. */
public final class Repeatability {
    private Repeatability() {}

    /** Appends {@code columns} to {@code order}, so that a LIMIT keeps the same rows whichever columns its reader uses. */
    public static List<AggregateCall.Ordering> breakTies(
            List<AggregateCall.Ordering> order, List<? extends Expression> columns) {
        return AggregateCall.appendOrder(order, Relations.createOrder(columns));
    }

    /** Returns {@code relation} in a form that its copies agree with, unless it takes values from a sequence. */
    public static Relation makeRepeatable(PlanningContext context, Relation relation) {
        return rankRows(context, breakAllTies(context, relation));
    }

    /** Gives every LIMIT in the tree a total order. */
    public static Relation breakAllTies(PlanningContext context, Relation relation) {
        return mapLimits(orderLimits(context, relation), topK -> {
            RowOrders.Ordered input = deriveTieBreakers(context, topK.input());
            return withInput(
                    topK,
                    new RowOrders.Ordered(input.relation(), AggregateCall.appendOrder(topK.order(), input.order())));
        });
    }

    private static RowOrders.Ordered deriveTieBreakers(PlanningContext context, Relation input) {
        List<Column> columns = Relations.getOutputs(input);
        if (!context.breaksTiesByKey()) {
            return new RowOrders.Ordered(input, Relations.createOrder(columns));
        }
        RowOrders.Ordered rows = RowOrders.deriveKeyOrder(context, input);
        // An input without keys has at most one row, but RelationValidator requires an order.
        return rows.order().isEmpty()
                ? new RowOrders.Ordered(
                        input, Relations.createOrder(columns.stream().limit(1).toList()))
                : rows;
    }

    /** States the order of each LIMIT that relies on the order in which its rows arrive, before anything breaks its ties by value. */
    public static Relation orderLimits(PlanningContext context, Relation relation) {
        return mapLimits(
                relation,
                topK -> topK.order().isEmpty()
                        ? withInput(topK, new RowOrders(context).deriveOrder(topK.input()))
                        : topK);
    }

    private static Relation mapLimits(Relation relation, UnaryOperator<Relation.TopK> mapper) {
        Relation mapped = Relations.mapInputs(relation, input -> mapLimits(input, mapper));
        return mapped instanceof Relation.TopK topK ? mapper.apply(topK) : mapped;
    }

    private static Relation.TopK withInput(Relation.TopK topK, RowOrders.Ordered input) {
        return new Relation.TopK(input.relation(), topK.groupColumns(), input.order(), topK.limit(), topK.offset());
    }

    /** Returns whether the tree takes values from a sequence, or counts rows that arrive in no fixed order. */
    public static boolean hasUnrepeatableNumbers(Relation relation) {
        return Relations.containsNode(
                relation,
                node -> node instanceof Relation.Ordinal ordinal
                        && (ordinal.sequenceId() != null || RelationProperties.dependsOnTables(ordinal)));
    }

    /** Replaces each counter of rows that arrive in no fixed order by their rank, for which all of them must fit in memory. */
    public static Relation rankRows(PlanningContext context, Relation relation) {
        Relation mapped = Relations.mapInputs(relation, input -> rankRows(context, input));
        if (!(mapped instanceof Relation.Ordinal ordinal)
                || ordinal.sequenceId() != null
                || !RelationProperties.dependsOnTables(ordinal)) {
            return mapped;
        }
        List<Column> columns = Relations.getOutputs(ordinal.input());
        RowOrders.Ordered rows = new RowOrders(context).deriveTotalOrder(ordinal.input());
        Column array = context.createColumn(SqlType.RECORD.toArrayType());
        AggregateCall collect = new AggregateCall(
                "array_agg",
                List.of(WindowFunctions.createElement(columns, List.of(), List.of())),
                false,
                null,
                array.type(),
                rows.order());
        Projection partition = context.renumberColumns(new Projection(
                new Relation.Aggregate(rows.relation(), List.of(), List.of(array), List.of(collect)), List.of(array)));
        return new Relation.FlatMap(
                partition.relation(),
                WindowFunctions.FUNCTION,
                List.copyOf(partition.columns()),
                true,
                Relations.concat(columns, List.of(ordinal.column())));
    }
}
