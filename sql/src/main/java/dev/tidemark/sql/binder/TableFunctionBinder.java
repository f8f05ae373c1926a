package dev.tidemark.sql.binder;

import com.google.common.collect.Streams;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.catalog.SystemObject;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.function.CastContext;
import dev.tidemark.sql.function.Functions;
import dev.tidemark.sql.function.ResolvedCall;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.FromNode;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Binds a function in FROM. */
final class TableFunctionBinder {
    private final BindContext context;
    private final PlanningContext planning;
    private final DeferredColumns deferred;
    private final ExpressionBinder binder;

    TableFunctionBinder(BindContext context, Scope scope) {
        this.context = context;
        planning = context.getPlanning();
        deferred = new DeferredColumns(context);
        binder = new ExpressionBinder(context, scope, new Clause("functions in FROM", deferred, false, List.of()));
    }

    FromBinder.Source bindFunction(FromNode.TableFunction node) {
        String name = node.name().name();
        // A function of one column gives that column the alias of the relation.
        String columnName = node.alias() == null ? name : node.alias().name();
        List<SystemObject.TableFunction> systemFunctions =
                context.getSystemCatalog().findObjects(node.name(), SystemObject.TableFunction.class);
        if (!systemFunctions.isEmpty()) {
            return bindSystemFunction(node, systemFunctions);
        }
        if (!CallBinder.isBuiltIn(node.name()) || !Functions.isSetReturning(name)) {
            Expression value =
                    binder.bind(new ExpressionNode.Call(node.name(), node.arguments(), false, false, List.of(), null));
            return createSource(
                    node,
                    deferred.attachColumns(Relation.UNIT, List.of(value)),
                    List.of(columnName),
                    List.of(context.resolveUnknown(value)),
                    new Constant(1L, SqlType.INT8));
        }
        List<Expression> arguments = binder.bindAll(node.arguments());
        Relation input = deferred.attachColumns(Relation.UNIT, arguments);
        if (name.equals("unnest") && arguments.size() > 1) {
            return bindParallelUnnest(node, input, arguments);
        }
        ResolvedCall call = context.getFunctions().resolveSetFunction(name, arguments);
        List<Column> columns = planning.createColumns(call.types());
        Column ordinality = planning.createColumn(SqlType.INT8);
        Relation rows = new Relation.FlatMap(
                input,
                call.function(),
                call.arguments(),
                node.withOrdinality(),
                node.withOrdinality() ? Relations.concat(columns, List.of(ordinality)) : columns);
        return createSource(
                node,
                rows,
                call.columnNames().equals(List.of(name)) ? List.of(columnName) : call.columnNames(),
                columns,
                ordinality);
    }

    /** Each column is the member of its name, converted as a literal of the column's type would be. */
    FromBinder.Source bindRecordFunction(FromNode.RecordFunction node) {
        FromNode.TableFunction function = node.call();
        List<String> names = Objects.requireNonNull(function.alias()).columnNames();
        if (function.withOrdinality()) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR, "WITH ORDINALITY cannot be used with a column definition list");
        }
        if (Set.copyOf(names).size() < names.size()) {
            throw new SqlException(SqlState.DUPLICATE_COLUMN, "a column name is specified more than once in " + names);
        }
        List<Expression> arguments = binder.bindAll(function.arguments());
        ResolvedCall call =
                context.getFunctions().resolveSetFunction("$" + function.name().name(), arguments);
        Column object = planning.createColumn(call.types().getFirst());
        Relation rows = new Relation.FlatMap(
                deferred.attachColumns(Relation.UNIT, arguments),
                call.function(),
                call.arguments(),
                false,
                List.of(object));
        List<Expression> values = Streams.zip(
                        names.stream(), node.columnTypes().stream(), (name, type) -> extractMember(object, name, type))
                .toList();
        Projection projection = planning.materialize(rows, values);
        return new FromBinder.Source(
                forceEvaluation(projection),
                FromBinder.createFields(function.name().name(), names, projection.columns()));
    }

    /** Returns the rows of {@code projection} with a condition that is always true, so that an invalid value of an unused column fails too. */
    private Relation forceEvaluation(Projection projection) {
        List<Expression> converted = projection.columns().stream()
                .filter(column ->
                        !column.type().equals(SqlType.TEXT) && column.type().kind() != TypeKind.JSON)
                .<Expression>map(column -> column)
                .toList();
        if (converted.isEmpty()) {
            return projection.relation();
        }
        Functions functions = context.getFunctions();
        Expression nullCount = functions.resolveFunction("num_nulls", converted);
        return Relations.createFilter(
                projection.relation(),
                List.of(functions.resolveOperator(">=", nullCount, new Constant(0L, SqlType.INT4))));
    }

    private Expression extractMember(Expression object, String name, SqlType type) {
        if (type.isArray() || type.kind() == TypeKind.ENUM) {
            throw SqlException.createUnsupported("an array or user-defined type in a column definition list");
        }
        Functions functions = context.getFunctions();
        Expression key = new Constant(name, SqlType.TEXT);
        Expression member = type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB
                ? functions.resolveFunction(
                        "$json_member",
                        List.of(functions.castExpression(object, SqlType.of(TypeKind.JSON), CastContext.EXPLICIT), key))
                : functions.resolveOperator("->>", object, key);
        // An explicit cast would truncate a text that is too long.
        return functions.castExpression(
                functions.castExpression(member, type.withoutModifiers(), CastContext.EXPLICIT),
                type,
                CastContext.ASSIGNMENT);
    }

    /** Shorter arrays are padded with NULLs, which is what a subscript past the end yields. */
    private FromBinder.Source bindParallelUnnest(FromNode.TableFunction node, Relation input, List<Expression> arrays) {
        Functions functions = context.getFunctions();
        Expression length = functions.resolveFunction(
                "greatest",
                Relations.mapAll(arrays, array -> functions.resolveFunction("cardinality", List.of(array))));
        ResolvedCall series =
                functions.resolveSetFunction("generate_series", List.of(new Constant(1L, SqlType.INT8), length));
        Projection computed = planning.materialize(input, arrays);
        Column index = planning.createColumn(SqlType.INT8);
        Relation rows =
                new Relation.FlatMap(computed.relation(), series.function(), series.arguments(), false, List.of(index));
        // The subscripts of an int2vector start at 0.
        Expression offset = functions.resolveOperator("-", index, new Constant(1L, SqlType.INT8));
        return createSource(
                node,
                rows,
                Collections.nCopies(arrays.size(), "unnest"),
                Relations.mapAll(
                        computed.columns(),
                        array -> functions.resolveSubscript(array, array.type().isArray() ? index : offset)),
                index);
    }

    private FromBinder.Source bindSystemFunction(
            FromNode.TableFunction node, List<SystemObject.TableFunction> overloads) {
        if (!planning.getDirectCalls().contains(node)) {
            throw SqlException.createUnsupported("a call of " + node.name()
                    + ", which has side effects, in a stored definition or inside an expression");
        }
        if (node.withOrdinality()) {
            throw SqlException.createUnsupported("WITH ORDINALITY for " + node.name());
        }
        List<Expression> arguments = binder.bindAll(node.arguments());
        if (!arguments.stream().allMatch(ColumnSets::readsNoColumn)) {
            throw SqlException.createUnsupported("a column or subquery in the arguments of " + node.name());
        }
        for (SystemObject.TableFunction overload : overloads) {
            List<Expression> converted = CallBinder.convertArguments(context, arguments, overload.parameterTypes());
            if (converted != null) {
                return FromBinder.createSystemScan(planning, overload, converted, overload.columns());
            }
        }
        throw new SqlException(
                SqlState.UNDEFINED_FUNCTION,
                "function " + node.name()
                        + arguments.stream()
                                .map(argument -> argument.type().toString())
                                .collect(Collectors.joining(", ", "(", ")"))
                        + " does not exist");
    }

    private FromBinder.Source createSource(
            FromNode.TableFunction node,
            Relation rows,
            List<String> names,
            List<? extends Expression> values,
            Expression ordinality) {
        Projection projection = planning.materialize(
                rows, node.withOrdinality() ? Relations.concat(values, List.of(ordinality)) : values);
        List<Scope.Field> fields = FromBinder.createFields(
                node.name().name(),
                node.withOrdinality() ? Relations.concat(names, List.of("ordinality")) : names,
                projection.columns());
        return new FromBinder.Source(
                projection.relation(),
                fields.size() == 1 ? List.of(fields.getFirst().toWholeRow()) : fields);
    }
}
