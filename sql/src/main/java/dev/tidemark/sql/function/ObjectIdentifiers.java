package dev.tidemark.sql.function;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.catalog.UserTypes;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.value.Texts;
import dev.tidemark.sql.value.TypeNames;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Casts to {@code regclass} and the other types whose values pair an OID with a name. A plan belongs to one catalog
 * version, so such a cast carries the pairs as a constant, and needs no catalog when it runs.
 */
public final class ObjectIdentifiers {
    static final Set<TypeKind> KINDS =
            EnumSet.of(TypeKind.REGCLASS, TypeKind.REGTYPE, TypeKind.REGPROC, TypeKind.REGNAMESPACE);

    private static final String LOOK_UP = "$look_up_object(any,any,bool)";
    private static final Pattern TYPE_MODIFIERS = Pattern.compile("\\s*\\([^()]*\\)");
    private static final Pattern NAME_PART = Pattern.compile("\"((?:[^\"]|\"\")++)\"|([^.\"\\s]++)");

    private ObjectIdentifiers() {}

    static void defineAll(FunctionRegistry registry) {
        registry.defineCompiler(LOOK_UP + ":oid", (call, arguments) -> compileLookUp(call, arguments[0]));
    }

    static boolean isIdentifierType(SqlType type) {
        return !type.isArray() && KINDS.contains(type.kind());
    }

    /** {@code key} is an OID or a name. An unknown name is an error if {@code isRequired}, and else yields NULL. */
    static Expression createLookUp(
            Expression key, TypeKind kind, RelationResolver relations, boolean isLiteral, boolean isRequired) {
        Map<Long, String> names = switch (kind) {
            case REGCLASS -> ObjectIds.listRelationNames(relations.getCatalog(isLiteral));
            case REGNAMESPACE -> ObjectIds.SCHEMA_NAMES;
            case REGPROC -> TypeFunction.listNames();
            default -> UserTypes.listNames(relations.getTypeCatalog());
        };
        return ConstantFolder.foldConstants(new Expression.Call(
                LOOK_UP,
                List.of(key, createNameList(names, kind), isRequired ? Expressions.TRUE : Expressions.FALSE),
                SqlType.of(kind)));
    }

    static Expression createNameList(Map<Long, String> namesByOid, TypeKind kind) {
        return new Expression.Constant(
                Row.of(namesByOid.entrySet().stream()
                        .map(entry -> Row.of(entry.getKey(), entry.getValue()))
                        .toArray()),
                SqlType.of(kind).toArrayType());
    }

    static boolean isLookUp(Expression.Call call) {
        return call.function().equals(LOOK_UP);
    }

    /** Returns {@code plan} with the result under {@code context} in place of each look-up of a parameter, and so without its list of all names. */
    public static Plan resolveLookUps(Plan plan, StatementContext context) {
        return Plans.mapNode(
                plan,
                input -> resolveLookUps(input, context),
                expression -> Expressions.rewrite(expression, node -> resolveLookUp(node, context)));
    }

    private static Expression resolveLookUp(Expression node, StatementContext context) {
        if (!(node instanceof Expression.Call call && (isLookUp(call) || TypeFunctions.isFormatType(call)))
                || !Expressions.collectColumns(call).isEmpty()
                || Expressions.isVolatile(call)) {
            return node;
        }
        try {
            return new Expression.Constant(ExpressionCompiler.compile(call).evaluate(Row.EMPTY, context), call.type());
        } catch (SqlException _) {
            // The plan raises the error if it reaches the call.
            return node;
        }
    }

    static Row describeType(SqlType type) {
        return Row.of((long) type.getOid(), TypeNames.quoteType(type.withoutModifiers()));
    }

    private static Evaluator compileLookUp(Expression.Call call, Evaluator key) {
        TypeKind kind = call.type().kind();
        Map<@Nullable Object, Row> objectsByKey = new HashMap<>();
        for (Object element : ((Row) Objects.requireNonNull(
                        ((Expression.Constant) call.arguments().get(1)).value()))
                .getValues()) {
            Row object = (Row) Objects.requireNonNull(element);
            objectsByKey.put(object.get(0), object);
            objectsByKey.put(object.get(1), object);
        }
        LongFunction<Row> findByOid =
                oid -> kind == TypeKind.REGTYPE && TypeNames.findType((int) oid) instanceof SqlType type
                        ? describeType(type)
                        : objectsByKey.getOrDefault(oid, Row.of(oid, oid == 0 ? "-" : Long.toString(oid)));
        boolean isRequired = call.arguments().getLast().equals(Expressions.TRUE);
        return (row, context) -> switch (key.evaluate(row, context)) {
            case Long oid -> findByOid.apply(oid);
            case String digits
            when isRequired && digits.matches("\\d{1,10}") -> findByOid.apply(Long.parseLong(digits));
            case String name -> {
                Row object = kind == TypeKind.REGTYPE && findType(name) instanceof Row builtIn
                        ? builtIn
                        : objectsByKey.get(canonicalizeName(name));
                if (object == null && isRequired) {
                    throw createUndefined(kind, name);
                }
                yield object;
            }
            case null, default -> null;
        };
    }

    /** Returns {@code name} as it prints: quoted only where needed, and without a schema that is in the search path. */
    private static String canonicalizeName(String name) {
        if (name.endsWith("[]")) {
            return canonicalizeName(name.substring(0, name.lastIndexOf('['))) + "[]";
        }
        List<String> parts = NAME_PART
                .matcher(name)
                .results()
                .map(part -> Texts.quoteIdentifier(
                        part.group(1) != null ? part.group(1).replace("\"\"", "\"") : Ascii.toLowerCase(part.group(2))))
                .toList();
        boolean isInSearchPath = parts.size() == 2 && ObjectIds.SEARCH_PATH.contains(parts.getFirst());
        return isInSearchPath ? parts.getLast() : String.join(".", parts);
    }

    private static @Nullable Row findType(String text) {
        String name = CharMatcher.whitespace()
                .trimAndCollapseFrom(
                        TYPE_MODIFIERS.matcher(Ascii.toLowerCase(text)).replaceAll(""), ' ')
                .replace("pg_catalog.", "");
        String elementName = name.replace("[]", "");
        try {
            SqlType type = TypeNames.resolveType(
                    elementName.equals("\"char\"") ? elementName : elementName.replace("\"", ""), List.of());
            return describeType(elementName.equals(name) ? type : type.toArrayType());
        } catch (SqlException e) {
            return null;
        }
    }

    private static SqlException createUndefined(TypeKind kind, String name) {
        String suffix = " \"" + name + "\" does not exist";
        return switch (kind) {
            case REGCLASS -> new SqlException(SqlState.UNDEFINED_TABLE, "relation" + suffix);
            case REGNAMESPACE -> new SqlException(SqlState.INVALID_SCHEMA_NAME, "schema" + suffix);
            case REGTYPE -> new SqlException(SqlState.UNDEFINED_OBJECT, "type" + suffix);
            default -> new SqlException(SqlState.UNDEFINED_FUNCTION, "function" + suffix);
        };
    }
}
