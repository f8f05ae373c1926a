package dev.tidemark.sql.function;

import com.google.common.base.Ascii;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.expression.UserNames;
import dev.tidemark.sql.value.TypeNames;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The functions that resolve to other expressions instead of to an overload. */
final class SpecialForms {
    private static final SqlType NAME = SqlType.of(TypeKind.NAME);
    private static final Set<String> CAST_FUNCTION_NAMES =
            Set.of("bool", "int2", "int4", "int8", "float4", "float8", "text", "date", "timestamptz");

    private SpecialForms() {}

    /** Returns null if the call is not a special form. */
    static @Nullable Expression resolveCall(
            Functions functions, RelationResolver relations, String name, List<Expression> arguments) {
        if (arguments.isEmpty()) {
            return resolveNullary(relations, name);
        }
        Expression first = arguments.getFirst();
        return switch (name) {
            case "greatest", "least" -> {
                SqlType type = Functions.retainLength(
                        Functions.findCommonType(
                                Ascii.toUpperCase(name),
                                arguments.stream().map(Expression::type).toList()),
                        arguments);
                if (type.kind() == TypeKind.JSON) {
                    throw new SqlException(
                            SqlState.UNDEFINED_FUNCTION, "could not identify a comparison function for type json");
                }
                List<Expression> operands = arguments.stream()
                        .map(argument -> functions.coerceResult(argument, type))
                        .toList();
                yield new Expression.Call(
                        "$" + name + "(record)", List.of(new Expression.Tuple(operands, SqlType.RECORD)), type);
            }
            case "nullif" -> arguments.size() == 2 ? resolveNullIf(functions, first, arguments.getLast()) : null;
            case "enum_range", "enum_first", "enum_last" ->
                TypeFunctions.resolveEnumCall(functions, relations.getTypeCatalog(), name, arguments);
            case "format_type" ->
                arguments.size() == 2
                        ? TypeFunctions.resolveFormatType(functions, relations.getTypeCatalog(), arguments)
                        : null;
            case "current_setting" -> resolveSetting(functions, arguments);
            default -> arguments.size() == 1 ? resolveUnary(functions, relations, name, first) : null;
        };
    }

    private static @Nullable Expression resolveNullary(RelationResolver relations, String name) {
        return switch (name) {
            case "now", "current_timestamp", "transaction_timestamp" -> Intrinsics.NOW;
            case "statement_timestamp", "clock_timestamp" -> relations.getStatementStart();
            case "localtimestamp" -> Casts.createCast(Intrinsics.NOW, SqlType.TIMESTAMP, CastContext.EXPLICIT);
            case "localtime" -> Casts.createCast(Intrinsics.NOW, SqlType.of(TypeKind.TIME), CastContext.EXPLICIT);
            case "current_date" -> Casts.createCast(Intrinsics.NOW, SqlType.DATE, CastContext.EXPLICIT);
            case "current_user", "current_role", "user" -> Intrinsics.createRelabeling(UserNames.CURRENT, NAME);
            case "session_user" -> Intrinsics.createRelabeling(UserNames.SESSION, NAME);
            case "pg_backend_pid" ->
                Casts.createCast(Intrinsics.createSetting("tidemark.backend_pid"), SqlType.INT4, CastContext.EXPLICIT);
            default -> null;
        };
    }

    private static @Nullable Expression resolveUnary(
            Functions functions, RelationResolver relations, String name, Expression argument) {
        return switch (name) {
            case "pg_typeof" ->
                new Expression.Constant(
                        ObjectIdentifiers.describeType(
                                argument.type().userType() == null
                                        ? argument.type()
                                        : TypeFunctions.refreshType(argument.type(), relations.getTypeCatalog())),
                        SqlType.of(TypeKind.REGTYPE));
            case "to_regclass", "to_regtype", "to_regnamespace" ->
                ObjectIdentifiers.createLookUp(
                        functions.coerceOperand(argument, SqlType.TEXT),
                        TypeNames.resolveType(name.substring("to_".length()), List.of())
                                .kind(),
                        relations,
                        false,
                        false);
            default ->
                CAST_FUNCTION_NAMES.contains(name)
                        ? functions.castExpression(
                                argument, TypeNames.resolveType(name, List.of()), CastContext.EXPLICIT)
                        : null;
        };
    }

    /** The result has the type that the first operand has in the comparison. */
    private static Expression resolveNullIf(Functions functions, Expression value, Expression excluded) {
        Expression.Comparison test =
                (Expression.Comparison) functions.resolveComparison(ComparisonOperator.NOT_DISTINCT, value, excluded);
        boolean keepsType = TypeCategory.getCategory(value.type()) == TypeCategory.DATE_TIME;
        Expression result = keepsType ? value : test.left();
        // Passing the operands once keeps the size of nested calls linear.
        if (result == test.left()) {
            boolean isVarchar = result.type().withoutModifiers().equals(SqlType.of(TypeKind.VARCHAR));
            return new Expression.Call(
                    SystemFunctions.NULL_IF,
                    List.of(test.left(), test.right()),
                    isVarchar ? SqlType.TEXT : result.type());
        }
        return new Expression.Case(List.of(test), List.of(new Expression.Constant(null, result.type())), result);
    }

    private static @Nullable Expression resolveSetting(Functions functions, List<Expression> arguments) {
        if (arguments.size() > 2) {
            return null;
        }
        Expression name = functions.coerceOperand(arguments.getFirst(), SqlType.TEXT);
        if (!Expressions.collectColumns(name).isEmpty()) {
            throw SqlException.createUnsupported("current_setting with a name that depends on a row");
        }
        Expression isOptional = arguments.size() == 2
                ? functions.coerceOperand(arguments.getLast(), SqlType.BOOLEAN)
                : Expressions.FALSE;
        Expression failure = new Expression.Raise(
                SqlError.of(SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter"), name, SqlType.TEXT);
        Expression fallback = new Expression.Case(
                List.of(new Expression.Or(List.of(isOptional, new Expression.IsNull(name)))),
                List.of(new Expression.Constant(null, SqlType.TEXT)),
                failure);
        return new Expression.Coalesce(List.of(Intrinsics.createSetting(name), fallback), SqlType.TEXT);
    }
}
