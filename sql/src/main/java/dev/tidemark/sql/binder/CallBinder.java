package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.catalog.SystemObject;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.function.CastContext;
import dev.tidemark.sql.function.Functions;
import dev.tidemark.sql.function.ResolvedCall;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.QualifiedName;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds a call of a scalar function, aggregate, set-returning function or macro. */
final class CallBinder {

    private final ExpressionBinder binder;
    private final BindContext context;
    private final Clause clause;

    CallBinder(ExpressionBinder binder) {
        this.binder = binder;
        this.context = binder.getContext();
        this.clause = binder.getClause();
    }

    Expression bindCall(ExpressionNode.Call call) {
        String name = call.name().name();
        boolean isBuiltIn = isBuiltIn(call.name());
        if (isBuiltIn && CallRewrites.rewriteCall(call, binder.getScope()) instanceof ExpressionNode rewritten) {
            return binder.bind(rewritten);
        }
        if (isBuiltIn && Functions.isAggregate(name)) {
            return bindAggregate(call);
        }
        if (name.equals("grouping") && call.name().schema() == null) {
            return bindGrouping(call);
        }
        if (name.equals("set_config")) {
            throw SqlException.createUnsupported("set_config other than as a column of a SELECT without clauses");
        }
        List<Expression> arguments = new WholeRows(binder).bindArguments(call);
        Expression result = expandMacro(call.name(), arguments);
        if (result == null) {
            result = bindFunction(isBuiltIn ? name : call.name().toString(), arguments);
        }
        if (call.star()
                || call.distinct()
                || call.filter() != null
                || !call.order().isEmpty()) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "an aggregate modifier is specified, but " + name + " is not an aggregate function");
        }
        return result;
    }

    static boolean isBuiltIn(QualifiedName name) {
        return name.canResolveIn(QualifiedName.CATALOG_SCHEMA) || "information_schema".equals(name.schema());
    }

    private Expression bindFunction(String name, List<Expression> arguments) {
        if (name.equals("coalesce") && !arguments.isEmpty()) {
            List<Expression> operands = context.unifyTypes("COALESCE", arguments);
            return new Expression.Coalesce(
                    Relations.mapAll(operands, clause.createErrorDeferral(operands.getFirst())),
                    operands.getFirst().type());
        }
        if (!Functions.isSetReturning(name)) {
            Expression call = context.getFunctions()
                    .resolveFunction(
                            name,
                            name.equals("nextval") || name.equals("setval") || name.equals("currval")
                                    ? resolveSequenceName(arguments)
                                    : arguments);
            context.getSessionCalls().noteCall(call);
            return binder.seedVolatileCalls(
                    name.equals("date_trunc") && arguments.size() == 3 && ColumnSets.readsNoColumn(arguments.get(1))
                            ? checkZone(arguments.getLast(), call)
                            : call);
        }
        if (!clause.allowsSetFunctions()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, "set-returning functions are not allowed in " + clause.name());
        }
        ResolvedCall call = context.getFunctions().resolveSetFunction(name, arguments);
        List<Column> columns = clause.requireDeferred().addSetFunction(call.function(), call.arguments(), call.types());
        return columns.size() == 1 ? columns.getFirst() : new Expression.Tuple(List.copyOf(columns), SqlType.RECORD);
    }

    /**
     * Returns {@code call}, which fails if {@code zone} is unknown. By itself, {@code date_trunc} ignores the zone of an infinite value.
     * A call on a column must stay as it is, because stored views and indexes have it.
     */
    private Expression checkZone(Expression zone, Expression call) {
        Expression conversion = context.getFunctions()
                .resolveFunction(
                        "timezone",
                        List.of(context.refreshType(zone), new Expression.Constant(0L, SqlType.TIMESTAMPTZ)));
        return new Expression.Case(
                List.of(new Expression.IsNull(conversion)), List.of(new Expression.Constant(null, call.type())), call);
    }

    /** As in PostgreSQL, a text converts to the {@code regclass} of a sequence function. */
    private List<Expression> resolveSequenceName(List<Expression> arguments) {
        List<Expression> resolved = new ArrayList<>(arguments);
        if (!resolved.isEmpty() && Functions.canCast(resolved.getFirst().type(), SqlType.TEXT, CastContext.IMPLICIT)) {
            resolved.set(
                    0,
                    context.getFunctions()
                            .castExpression(resolved.getFirst(), SqlType.of(TypeKind.REGCLASS), CastContext.EXPLICIT));
        }
        return resolved;
    }

    private @Nullable Expression expandMacro(QualifiedName name, List<Expression> arguments) {
        for (SystemObject.Macro macro : context.getSystemCatalog().findObjects(name, SystemObject.Macro.class)) {
            List<Expression> converted = convertArguments(context, arguments, macro.parameterTypes());
            if (converted != null) {
                return new ExpressionBinder(context, Scope.createForMacro(converted), clause)
                        .bind(context.getSystemCatalog().getExpression(macro));
            }
        }
        return null;
    }

    /** Returns {@code arguments} converted to {@code types}, or null if they do not match. */
    static @Nullable List<Expression> convertArguments(
            BindContext context, List<Expression> arguments, List<SqlType> types) {
        if (arguments.size() != types.size()
                || !IntStream.range(0, types.size())
                        .allMatch(index -> Functions.canCast(
                                arguments.get(index).type(), types.get(index), CastContext.IMPLICIT))) {
            return null;
        }
        return IntStream.range(0, types.size())
                .mapToObj(index -> context.getFunctions()
                        .castExpression(arguments.get(index), types.get(index), CastContext.IMPLICIT))
                .toList();
    }

    /** An aggregate over only the columns of an enclosing query belongs to that query. */
    private Expression bindAggregate(ExpressionNode.Call call) {
        if (call.name().name().equals("count") && call.arguments().isEmpty() && !call.star()) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE, "count(*) must be used to call a parameterless aggregate function");
        }
        // The subqueries of the operands belong to the same query as the aggregate, which is not known yet.
        DeferredColumns deferred = new DeferredColumns(context);
        ExpressionBinder inputBinder =
                new ExpressionBinder(context, binder.getScope(), Clause.createRowClause(clause.name(), deferred));
        List<Expression> arguments = new WholeRows(inputBinder).bindArguments(call);
        ResolvedCall resolved =
                context.getFunctions().resolveAggregate(call.name().name(), arguments);
        RepeatedKeys keys = new RepeatedKeys(deferred);
        if (!call.order().isEmpty()) {
            arguments.forEach(keys::intern);
        }
        List<AggregateCall.Ordering> order = AggregateCall.mapOrder(inputBinder.bindOrder(call.order()), keys::intern);
        if (call.distinct() && !arguments.containsAll(AggregateCall.getSortKeys(order))) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
        }
        Expression filter = call.filter() == null ? null : inputBinder.bindCondition(call.filter(), "FILTER");
        SqlType type = resolved.types().getFirst();
        AggregateCall aggregate = new AggregateCall(
                resolved.function(),
                resolved.arguments(),
                call.distinct(),
                filter,
                type,
                AggregateCall.isOrdered(resolved.function()) ? order : List.of());
        if (filter != null) {
            aggregate = AggregateCall.mapCall(aggregate, deferred.createErrorDeferral(filter));
        }
        BitSet readIds =
                ColumnSets.collectIds(Relations.concat(aggregate.getOperands(), AggregateCall.getSortKeys(order)));
        readIds.or(deferred.collectPendingIds());
        Grouping grouping = binder.getScope().findGrouping(readIds);
        if (grouping == null) {
            throw new SqlException(SqlState.GROUPING_ERROR, "aggregate functions are not allowed in " + clause.name());
        }
        context.getVolatileCalls().repeatAggregatedCalls(deferred, grouping.collectSourceIds());
        grouping.getDeferred().addAll(deferred);
        return DerivedAggregates.expandCall(aggregate, context.getFunctions(), grouping::addAggregate);
    }

    private Expression bindGrouping(ExpressionNode.Call call) {
        List<Expression> keys = Relations.mapAll(binder.bindAll(call.arguments()), context::resolveUnknown);
        Grouping grouping = binder.getScope().findGrouping(ColumnSets.collectIds(keys));
        if (grouping == null) {
            throw new SqlException(SqlState.GROUPING_ERROR, "grouping operations are not allowed in " + clause.name());
        }
        if (keys.isEmpty() || keys.size() >= Integer.SIZE) {
            throw new SqlException(SqlState.TOO_MANY_COLUMNS, "GROUPING must have between 1 and 31 arguments");
        }
        return grouping.addGroupingCall(keys);
    }
}
