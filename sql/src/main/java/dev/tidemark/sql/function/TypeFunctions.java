package dev.tidemark.sql.function;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.core.UserType;
import dev.tidemark.core.Values;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.UserTypes;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.value.TypeNames;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The expressions that carry the labels of an enum, or the names of all users' types. Those in stored plans must follow DDL. */
public final class TypeFunctions {
    /** Its first argument is a NULL whose type has the labels. It is never folded, so that {@link #refreshNode} finds it. */
    private static final String RANGE = "$enum_range(any,any,any)";

    private static final String FORMAT_TYPE = "$format_type(oid,int4,any)";
    private static final SqlType NAME_LIST = SqlType.of(TypeKind.REGTYPE).toArrayType();

    private TypeFunctions() {}

    static void defineAll(FunctionRegistry registry) {
        registry.defineNullable(RANGE + ":any", TypeFunctions::listRange);
        registry.defineNullable("format_type(oid,int4):text", arguments -> formatType(arguments, Row.EMPTY));
        registry.defineNullable(FORMAT_TYPE + ":text", arguments -> formatType(arguments, arguments.getValue(2)));
    }

    /** Resolves {@code enum_range}, {@code enum_first} or {@code enum_last}. Returns null unless the arguments are of one enum. */
    static @Nullable Expression resolveEnumCall(
            Functions functions, Catalog catalog, String name, List<Expression> arguments) {
        SqlType type = CommonTypes.findCommonType(Functions.getPlainTypes(arguments));
        boolean isRange = name.equals("enum_range");
        if (type == null
                || TypeCategory.getCategory(type) != TypeCategory.ENUM
                || arguments.size() > (isRange ? 2 : 1)) {
            return null;
        }
        List<Expression> bounds = arguments.size() == 2
                ? arguments.stream()
                        .map(argument -> functions.coerceOperand(argument, type))
                        .toList()
                : Collections.nCopies(2, new Expression.Constant(null, type));
        Expression range = new Expression.Call(
                RANGE,
                List.of(
                        new Expression.Constant(null, UserTypes.toInputType(catalog, type)),
                        bounds.getFirst(),
                        bounds.getLast()),
                type.toArrayType());
        return isRange
                ? range
                : functions.resolveSubscript(
                        range,
                        name.equals("enum_first")
                                ? new Expression.Constant(1L, SqlType.INT4)
                                : functions.resolveFunction("cardinality", List.of(range)));
    }

    static Expression resolveFormatType(Functions functions, Catalog catalog, List<Expression> arguments) {
        return functions.resolveFunction(
                "$format_type", List.of(arguments.getFirst(), arguments.getLast(), createNameList(catalog)));
    }

    static Expression createNameList(Catalog catalog) {
        return ObjectIdentifiers.createNameList(UserTypes.listNames(catalog), TypeKind.REGTYPE);
    }

    static boolean isFormatType(Expression.Call call) {
        return call.function().equals(FORMAT_TYPE);
    }

    static boolean isRange(Expression node) {
        return node instanceof Expression.Call call && call.function().equals(RANGE);
    }

    /** Refuses the {@code plan} of a subscription if a new label would change its rows. */
    public static void checkListsNoLabels(Plan plan) {
        Plans.visitExpressions(plan, expression -> {
            if (Expressions.containsNode(expression, TypeFunctions::isRange)) {
                throw SqlException.createUnsupported(
                        "SUBSCRIBE to a query that calls enum_range, enum_first or enum_last");
            }
        });
    }

    /** Returns whether the result of {@code node} may change when the enum {@code typeId} gains a label. */
    public static boolean readsLabels(Expression node, int typeId) {
        return node.type().userType() instanceof UserType type && type.id() == typeId && type.valuesByLabel() != null;
    }

    /** Returns {@code expression} with the labels and names that {@code catalog} has. */
    public static Expression refreshExpression(Expression expression, Catalog catalog) {
        return Expressions.rewrite(expression, node -> refreshNode(node, catalog));
    }

    private static Expression refreshNode(Expression node, Catalog catalog) {
        if (node instanceof Expression.Call call
                && (call.function().equals(FORMAT_TYPE) || ObjectIdentifiers.isLookUp(call))) {
            return Expressions.mapChildren(
                    node, argument -> argument.type().equals(NAME_LIST) ? createNameList(catalog) : argument);
        }
        SqlType type = refreshType(node.type(), catalog);
        return switch (node) {
            case Expression.Constant constant
            when type.userType() != null -> new Expression.Constant(constant.value(), type);
            case Expression.Call call
            when type.userType() != null -> new Expression.Call(call.function(), call.arguments(), type);
            default -> node;
        };
    }

    /** Returns {@code type} with the name, and the labels if it has any, that {@code catalog} has. */
    public static SqlType refreshType(SqlType type, Catalog catalog) {
        if (!(type.userType() instanceof UserType userType && catalog.types().containsKey(userType.id()))) {
            return type;
        }
        return userType.valuesByLabel() != null
                ? UserTypes.toInputType(catalog, type)
                : Objects.requireNonNull(UserTypes.findType(catalog, type.getOid()));
    }

    private static Object listRange(Arguments arguments) {
        Object first = arguments.getNullable(1);
        Object last = arguments.getNullable(2);
        return Row.of(
                Objects.requireNonNull(
                                Objects.requireNonNull(arguments.getType(0).userType())
                                        .valuesByLabel())
                        .values()
                        .stream()
                        .filter(value -> (first == null || Values.compare(value, first) >= 0)
                                && Values.compare(value, last) <= 0)
                        .sorted(Values::compare)
                        .toArray());
    }

    private static @Nullable String formatType(Arguments arguments, Row userTypes) {
        if (!(arguments.getNullable(0) instanceof Long oid)) {
            return null;
        }
        if (TypeNames.findType(oid.intValue()) instanceof SqlType type) {
            return TypeNames.formatType(
                    type, arguments.getNullable(1) instanceof Long modifier ? modifier.intValue() : -1);
        }
        for (Object element : userTypes.getValues()) {
            if (element instanceof Row type && oid.equals(type.get(0))) {
                return (String) type.get(1);
            }
        }
        return oid == 0 ? "-" : "???";
    }
}
