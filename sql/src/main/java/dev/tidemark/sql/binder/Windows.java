package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.CastContext;
import dev.tidemark.sql.function.Functions;
import dev.tidemark.sql.function.ResolvedCall;
import dev.tidemark.sql.function.WindowFunctions;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.logical.RowOrders;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.WindowFrame;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The window function calls of one SELECT. A window needs no operator of its own: {@code array_agg} collects each partition
 * in order, and {@link WindowFunctions} expands it again with the results. The input gets new column ids, and its old ones go to the output.
 */
final class Windows {
    /** Equal values of these kinds are identical, unlike {@code 1.0} and {@code 1.00}. */
    private static final Set<TypeKind> EXACT_KINDS = Set.of(
            TypeKind.BOOLEAN,
            TypeKind.INT2,
            TypeKind.INT4,
            TypeKind.INT8,
            TypeKind.TEXT,
            TypeKind.VARCHAR,
            TypeKind.UUID,
            TypeKind.ENUM,
            TypeKind.DATE,
            TypeKind.TIMESTAMP,
            TypeKind.TIMESTAMPTZ);

    private static final Set<SqlType> RUNNING_SUM_TYPES =
            Set.of(SqlType.INT8, SqlType.NUMERIC, SqlType.FLOAT8, SqlType.INTERVAL);

    private final BindContext context;
    private final DeferredColumns deferred;
    private final RepeatedKeys repeatedKeys;
    private final List<Map.Entry<Call, Column>> calls = new ArrayList<>();

    private record Window(List<Expression> partitionKeys, List<AggregateCall.Ordering> order) {}

    private record Framing(Window window, WindowFrame frame, List<Expression> operands) {}

    /** {@code function} is an aggregate over the whole partition if {@code isAggregate}, and otherwise one of {@link WindowFunctions}. */
    private record Call(Window window, AggregateCall function, boolean isAggregate) {
        List<Expression> listOperands() {
            return Relations.concat(
                    function.getOperands(),
                    Relations.concat(window.partitionKeys(), AggregateCall.getSortKeys(window.order())));
        }
    }

    Windows(BindContext context, DeferredColumns deferred, RepeatedKeys repeatedKeys) {
        this.context = context;
        this.repeatedKeys = repeatedKeys;
        this.deferred = deferred;
    }

    Expression bindCall(ExpressionNode.WindowCall node, ExpressionBinder outer) {
        ExpressionNode.Call call = node.call();
        if (call.distinct() || !call.order().isEmpty()) {
            throw SqlException.createUnsupported("DISTINCT or ORDER BY in the arguments of a window function");
        }
        ExpressionBinder binder =
                new ExpressionBinder(context, outer.getScope(), Clause.createRowClause("a window function", deferred));
        // As in PostgreSQL, the arguments, the order and the partition keys type a parameter in this order.
        List<Expression> arguments = new WholeRows(binder).bindArguments(call);
        List<AggregateCall.Ordering> order =
                AggregateCall.mapOrder(binder.bindOrder(node.order()), repeatedKeys::intern);
        Window window = new Window(
                Relations.mapAll(
                        binder.bindAll(node.partitionKeys()), key -> repeatedKeys.intern(context.resolveUnknown(key))),
                order);
        Framing framing = new Framing(window, node.frame(), new FrameBinder(binder).bindOperands(node, order));
        if (!Functions.isAggregate(call.name().name())) {
            if (call.filter() != null) {
                throw SqlException.createUnsupported("FILTER for a window function that is not an aggregate");
            }
            AggregateCall function = resolveFunction(call.name().name(), arguments);
            return function.function().endsWith("_value")
                    ? addFramedCall(framing, function)
                    : addCall(new Call(window, function, false));
        }
        ResolvedCall resolved =
                context.getFunctions().resolveAggregate(call.name().name(), arguments);
        AggregateCall aggregate = new AggregateCall(
                resolved.function(),
                resolved.arguments(),
                false,
                call.filter() == null ? null : binder.bindCondition(call.filter(), "FILTER"),
                resolved.types().getFirst());
        if (aggregate.filter() instanceof Expression filter) {
            aggregate = AggregateCall.mapCall(aggregate, deferred.createErrorDeferral(filter));
        }
        boolean isWholePartition = order.isEmpty() && node.frame().equals(WindowFrame.DEFAULT);
        return DerivedAggregates.expandCall(
                aggregate,
                context.getFunctions(),
                primitive -> isWholePartition
                        ? addCall(new Call(window, primitive, true))
                        : addFramedAggregate(framing, primitive));
    }

    private Column addFramedCall(Framing framing, AggregateCall function) {
        List<AggregateCall.Ordering> order = framing.window().order();
        String name = WindowFunctions.formatName(
                function.function(),
                framing.frame(),
                !order.isEmpty() && order.getFirst().descending());
        return addCall(new Call(
                framing.window(),
                new AggregateCall(
                        name, Relations.concat(function.arguments(), framing.operands()), false, null, function.type()),
                false));
    }

    private Column addCall(Call bound) {
        for (Map.Entry<Call, Column> entry : calls) {
            context.getPlanning().chargeSteps(1);
            if (entry.getKey().equals(bound)) {
                return entry.getValue();
            }
        }
        calls.add(Map.entry(
                bound, context.getPlanning().createColumn(bound.function().type())));
        return calls.getLast().getValue();
    }

    private AggregateCall resolveFunction(String name, List<Expression> arguments) {
        List<Expression> operands = new ArrayList<>(arguments);
        switch (name + "/" + arguments.size()) {
            case "row_number/0", "rank/0", "dense_rank/0" -> {}
            case "percent_rank/0", "cume_dist/0" -> {
                return new AggregateCall(name, List.of(), false, null, SqlType.FLOAT8);
            }
            case "ntile/1" -> {
                Expression tileCount =
                        context.getFunctions().castExpression(arguments.getFirst(), SqlType.INT4, CastContext.IMPLICIT);
                return new AggregateCall(selectVersion(name), List.of(tileCount), false, null, SqlType.INT4);
            }
            case "nth_value/2" ->
                operands = List.of(
                        context.resolveUnknown(arguments.getFirst()),
                        context.getFunctions().castExpression(arguments.getLast(), SqlType.INT4, CastContext.IMPLICIT));
            case "first_value/1", "last_value/1" -> operands.replaceAll(context::resolveUnknown);
            case "lag/1", "lag/2", "lag/3", "lead/1", "lead/2", "lead/3" -> {
                List<Expression> values = context.unifyTypes(
                        name,
                        List.of(
                                arguments.getFirst(),
                                arguments.size() > 2 ? arguments.get(2) : new Constant(null, SqlType.UNKNOWN)));
                Expression offset = arguments.size() > 1
                        ? context.getFunctions().castExpression(arguments.get(1), SqlType.INT4, CastContext.IMPLICIT)
                        : new Constant(1L, SqlType.INT4);
                operands = List.of(values.getFirst(), offset, values.getLast());
            }
            default ->
                throw SqlException.createUnsupported(
                        "window function " + name + " with " + arguments.size() + " arguments");
        }
        return new AggregateCall(
                name,
                operands,
                false,
                null,
                operands.isEmpty() ? SqlType.INT8 : operands.getFirst().type());
    }

    private Expression addFramedAggregate(Framing framing, AggregateCall aggregate) {
        Functions functions = context.getFunctions();
        Expression argument = aggregate.arguments().isEmpty()
                ? Expressions.TRUE
                : aggregate.arguments().getFirst();
        SqlType type = aggregate.type();
        return switch (aggregate.function()) {
            case "count", "min", "max" -> addFilteredCall(framing, aggregate, aggregate.function(), argument);
            case "bool_and" -> addFilteredCall(framing, aggregate, "min", argument);
            case "bool_or" -> addFilteredCall(framing, aggregate, "max", argument);
            case "sum" -> {
                SqlType sumType = RUNNING_SUM_TYPES.contains(type) ? type : SqlType.FLOAT8;
                Expression sum = addFilteredCall(
                        framing,
                        DerivedAggregates.replaceFunction(aggregate, "sum", argument, sumType),
                        sumType.equals(SqlType.FLOAT8) ? selectVersion("sum") : "sum",
                        functions.castExpression(argument, sumType, CastContext.IMPLICIT));
                yield sumType.equals(type) ? sum : functions.castExpression(sum, type, CastContext.ASSIGNMENT);
            }
            case "avg" ->
                functions.resolveOperator(
                        "/",
                        addFramedAggregate(
                                framing, DerivedAggregates.replaceFunction(aggregate, "sum", argument, type)),
                        addFramedAggregate(
                                framing,
                                DerivedAggregates.replaceFunction(aggregate, "count", argument, SqlType.INT8)));
            case "array_agg", "string_agg" -> {
                // The record is NULL only for the rows that the filter skips.
                yield addFilteredCall(
                        framing, aggregate, aggregate.function(), BoundWrite.createRow(aggregate.arguments()));
            }
            default -> throw SqlException.createUnsupported(aggregate.function() + " over a window frame");
        };
    }

    /** Returns the name of the latest version of {@code function} that all nodes have. */
    private String selectVersion(String function) {
        return context.getSchemaTracker().selectsRevisedFunction()
                ? function + WindowFunctions.REVISED_SUFFIX
                : function;
    }

    /** Adds {@code function} of {@code argument}, which becomes NULL for the rows that {@code aggregate} skips. */
    private Column addFilteredCall(Framing framing, AggregateCall aggregate, String function, Expression argument) {
        Expression value = aggregate.filter() == null
                ? argument
                : new Expression.Case(
                        List.of(aggregate.filter()), List.of(argument), new Constant(null, argument.type()));
        return addFramedCall(framing, new AggregateCall(function, List.of(value), false, null, aggregate.type()));
    }

    boolean hasCalls() {
        return !calls.isEmpty();
    }

    void checkNotReadBy(List<Expression> expressions, String clauseName) {
        if (ColumnSets.collectIds(expressions)
                .intersects(ColumnSets.collectIds(
                        calls.stream().map(Map.Entry::getValue).toList()))) {
            throw new SqlException(SqlState.WINDOWING_ERROR, "window functions are not allowed in " + clauseName);
        }
    }

    void mapOperands(UnaryOperator<Expression> keyMapper, UnaryOperator<Expression> argumentMapper) {
        calls.replaceAll(entry -> {
            Call call = entry.getKey();
            Window window = new Window(
                    Relations.mapAll(call.window().partitionKeys(), keyMapper),
                    AggregateCall.mapOrder(call.window().order(), keyMapper));
            return Map.entry(
                    new Call(window, AggregateCall.mapCall(call.function(), argumentMapper), call.isAggregate()),
                    entry.getValue());
        });
    }

    /** Returns {@code input} with the results of all calls, and without the columns that neither they nor {@code laterExpressions} read. */
    Relation attachWindows(Relation input, List<Expression> laterExpressions) {
        if (calls.isEmpty()) {
            return input;
        }
        Relation result = deferred.attachColumns(input, listOperands(calls));
        List<Map.Entry<Call, Column>> remaining = new ArrayList<>(calls);
        while (!remaining.isEmpty()) {
            Window window = remaining.getFirst().getKey().window();
            List<Map.Entry<Call, Column>> current = remaining.stream()
                    .filter(entry -> entry.getKey().window().equals(window))
                    .toList();
            remaining.removeAll(current);
            BitSet neededIds = ColumnSets.collectIds(Relations.concat(laterExpressions, listOperands(remaining)));
            neededIds.or(deferred.collectPendingIds());
            result = context.getPlanning().checkRelation(attachWindow(result, window, current, neededIds));
        }
        return result;
    }

    private static List<Expression> listOperands(List<Map.Entry<Call, Column>> entries) {
        return entries.stream()
                .flatMap(entry -> entry.getKey().listOperands().stream())
                .toList();
    }

    private Relation attachWindow(
            Relation unordered, Window window, List<Map.Entry<Call, Column>> entries, BitSet neededIds) {
        RowOrders.Ordered rows = context.getRowOrders().deriveTotalOrder(unordered);
        Relation input = rows.relation();
        // A column that is its own group key lets a predicate on it select whole partitions.
        Projection keys = context.getPlanning()
                .materialize(
                        input,
                        Relations.mapAll(
                                window.partitionKeys(),
                                key -> EXACT_KINDS.contains(key.type().kind())
                                        ? key
                                        : new Expression.Coalesce(List.of(key), key.type())));
        List<Column> expandedColumns = Relations.getOutputs(input).stream()
                .filter(column ->
                        neededIds.get(column.index()) && !keys.columns().contains(column))
                .collect(Collectors.toCollection(ArrayList::new));
        List<Column> passedColumns = List.copyOf(expandedColumns);
        List<List<Expression>> functionArguments = new ArrayList<>();
        Column partition = context.getPlanning().createColumn(SqlType.RECORD.toArrayType());
        List<Expression> arguments = new ArrayList<>(List.of(partition));
        List<Column> aggregateColumns = new ArrayList<>();
        List<AggregateCall> aggregates = new ArrayList<>();
        for (Map.Entry<Call, Column> entry : entries) {
            AggregateCall function = entry.getKey().function();
            if (entry.getKey().isAggregate()) {
                aggregateColumns.add(entry.getValue());
                aggregates.add(function.withInputOrder(rows.order()));
            } else {
                expandedColumns.add(entry.getValue());
                functionArguments.add(function.arguments());
                arguments.add(new Constant(function.function(), SqlType.TEXT));
            }
        }
        aggregateColumns.add(partition);
        aggregates.add(new AggregateCall(
                        "array_agg",
                        List.of(WindowFunctions.createElement(
                                passedColumns, AggregateCall.getSortKeys(window.order()), functionArguments)),
                        false,
                        null,
                        partition.type(),
                        window.order())
                .withInputOrder(rows.order()));
        List<Column> keptColumns = Relations.concat(Relations.removeDuplicates(keys.columns()), aggregateColumns);
        Projection partitions = context.getPlanning()
                .renumberColumns(new Projection(
                        new Relation.Aggregate(
                                keys.relation(),
                                Relations.removeDuplicates(keys.columns()),
                                aggregateColumns,
                                aggregates),
                        keptColumns));
        return new Relation.FlatMap(
                new Relation.Extend(partitions.relation(), keptColumns, List.copyOf(partitions.columns())),
                WindowFunctions.FUNCTION,
                arguments,
                false,
                expandedColumns);
    }
}
