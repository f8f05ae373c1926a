package dev.tidemark.sql.function;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.UserTypes;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.OverloadResolver.Candidate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Resolves names and operands to typed expressions, by PostgreSQL's rules. A string literal or NULL is a constant of type
 * UNKNOWN, and so is a parameter whose type the client left open; resolution gives each a type. Names are unqualified and
 * in lower case. An instance is as thread-safe as its {@link ParameterTyper}.
 */
public final class Functions {
    /** Resolves expressions that have no untyped parameters and name no relations. */
    public static final Functions BUILT_IN = new Functions(_ -> Catalog.INITIAL, (_, _) -> {});

    private final RelationResolver relations;
    private final ParameterTyper parameterTyper;
    private final OperatorResolver operators = new OperatorResolver(this);

    /** {@code relations} is called only if a result depends on the catalog. */
    public Functions(RelationResolver relations, ParameterTyper parameterTyper) {
        this.relations = relations;
        this.parameterTyper = parameterTyper;
    }

    public static boolean isAggregate(String name) {
        return !Aggregates.getSignatures(name).isEmpty();
    }

    public static boolean isSetReturning(String name) {
        return !SetFunctions.getSignatures(name).isEmpty();
    }

    public Expression resolveFunction(String name, List<Expression> arguments) {
        Expression special = SpecialForms.resolveCall(this, relations, name, arguments);
        return special != null
                ? special
                : createCall(resolveOverload(FunctionRegistry.getSignatures(name), name, arguments));
    }

    /** Resolves a binary operator by its PostgreSQL name, such as {@code <>} or {@code ~~} for LIKE. */
    public Expression resolveOperator(String name, Expression left, Expression right) {
        return operators.resolveOperator(name, List.of(left, right));
    }

    public Expression resolvePrefixOperator(String name, Expression operand) {
        return operators.resolveOperator(name, List.of(operand));
    }

    /** Casts an operand only if its representation differs from the other's, so that indexes on it stay usable. */
    public Expression resolveComparison(ComparisonOperator operator, Expression left, Expression right) {
        return operators.resolveComparison(operator, left, right);
    }

    /** Resolves {@code left name ANY (array)}, or {@code ALL} if {@code isAll}. */
    public Expression resolveQuantifiedOperator(String name, Expression left, Expression array, boolean isAll) {
        return operators.resolveQuantified(name, left, array, isAll);
    }

    public Expression resolveInList(Expression left, List<Expression> elements) {
        return operators.resolveInList(left, elements);
    }

    /** Resolves {@code container[index]}. */
    public Expression resolveSubscript(Expression container, Expression index) {
        SqlType type = container.type();
        if (type.equals(SqlType.JSONB)) {
            return resolveJsonSubscript(container, index);
        }
        if (TypeCategory.getCategory(type) != TypeCategory.ARRAY) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    "cannot subscript type " + type + " because it does not support subscripting");
        }
        Expression lowerBound = new Expression.Constant(type.isArray() ? 1L : 0L, SqlType.INT4);
        return resolveFunction(
                "$subscript",
                List.of(container, castExpression(index, SqlType.INT4, CastContext.ASSIGNMENT), lowerBound));
    }

    public Expression resolveSlice(Expression container, Expression lower, Expression upper) {
        if (TypeCategory.getCategory(container.type()) != TypeCategory.ARRAY) {
            throw new SqlException(SqlState.DATATYPE_MISMATCH, "cannot take a slice of type " + container.type());
        }
        if (!container.type().isArray()) {
            throw SqlException.createUnsupported("a slice of type " + container.type());
        }
        return resolveFunction(
                "$slice",
                List.of(
                        container,
                        castExpression(lower, SqlType.INT4, CastContext.ASSIGNMENT),
                        castExpression(upper, SqlType.INT4, CastContext.ASSIGNMENT)));
    }

    /** An integer and its text are the same subscript, as they are the same step of a path. */
    private Expression resolveJsonSubscript(Expression container, Expression index) {
        if (!CommonTypes.isImplicit(index.type(), SqlType.INT4)
                && !CommonTypes.isImplicit(index.type(), SqlType.TEXT)) {
            throw new SqlException(SqlState.DATATYPE_MISMATCH, "subscript type " + index.type() + " is not supported");
        }
        return resolveFunction(
                "jsonb_extract_path", List.of(container, castExpression(index, SqlType.TEXT, CastContext.EXPLICIT)));
    }

    /** {@code arguments} is empty for {@code count(*)}. */
    public ResolvedCall resolveAggregate(String name, List<Expression> arguments) {
        ResolvedCall call = resolveOverload(Aggregates.getSignatures(name), name, arguments);

        return new ResolvedCall(
                Aggregates.getFunctionName(call.function()), call.arguments(), call.types(), call.columnNames());
    }

    public ResolvedCall resolveSetFunction(String name, List<Expression> arguments) {
        return resolveOverload(SetFunctions.getSignatures(name), name, arguments);
    }

    /** Converts {@code operand} to {@code type} and its modifiers, or throws 42846 if {@code context} does not allow that. */
    public Expression castExpression(Expression operand, SqlType type, CastContext context) {
        SqlType source = operand.type();
        if (!canCast(source, type, context)) {
            throw new SqlException(
                    SqlState.CANNOT_COERCE,
                    "cannot cast type " + source.withoutModifiers() + " to " + type.withoutModifiers());
        }
        if (ObjectIdentifiers.isIdentifierType(type) && !source.equals(type)) {
            boolean isOid = TypeCategory.getCategory(source) == TypeCategory.NUMBER;
            boolean isLiteral = type.kind() == TypeKind.REGCLASS
                    && operand instanceof Expression.Constant
                    && source.equals(SqlType.UNKNOWN);
            Expression lookUp = ObjectIdentifiers.createLookUp(
                    castExpression(operand, isOid ? SqlType.of(TypeKind.OID) : SqlType.TEXT, CastContext.EXPLICIT),
                    type.kind(),
                    relations,
                    isLiteral,
                    true);
            // An unknown name fails here, as an invalid literal of any other type does.
            if (isLiteral
                    && ExpressionCompiler.compile(lookUp).evaluate(Row.EMPTY, StatementContext.EMPTY)
                            instanceof Row object) {
                relations.noteLiteral(object.getLong(0));
            }
            return lookUp;
        }
        if (operand instanceof Expression.Parameter parameter
                && source.equals(SqlType.UNKNOWN)
                && !type.equals(SqlType.UNKNOWN)) {
            parameterTyper.assignType(parameter.index(), type.withoutModifiers());
            return Casts.createCast(
                    new Expression.Parameter(parameter.index(), type.withoutModifiers()), type, context);
        }
        if (type.userType() != null && source.userType() == null) {
            return Intrinsics.createRelabeling(
                    Casts.createCast(operand, UserTypes.toInputType(relations.getTypeCatalog(), type), context), type);
        }
        return Casts.createCast(operand, type, context);
    }

    public static boolean canCast(SqlType source, SqlType target, CastContext context) {
        return Casts.isAllowed(source, target, context)
                || (ObjectIdentifiers.isIdentifierType(target)
                        && CommonTypes.isImplicit(source, SqlType.of(TypeKind.OID)));
    }

    /** Returns the type to which all of {@code types} convert implicitly. {@code construct}, such as CASE, is for the error. */
    public static SqlType findCommonType(String construct, List<SqlType> types) {
        SqlType common = CommonTypes.findCommonType(types);
        boolean hasOneCategory = types.stream()
                        .map(TypeCategory::getCategory)
                        .filter(category -> category != TypeCategory.UNKNOWN)
                        .distinct()
                        .count()
                <= 1;
        if (common == null || !hasOneCategory) {
            String names = types.stream()
                    .filter(type -> !type.equals(SqlType.UNKNOWN))
                    .map(type -> type.withoutModifiers().toString())
                    .distinct()
                    .collect(Collectors.joining(" and "));

            throw new SqlException(
                    hasOneCategory ? SqlState.CANNOT_COERCE : SqlState.DATATYPE_MISMATCH,
                    construct + " types " + names + " cannot be matched");
        }
        if (common.equals(SqlType.UNKNOWN)) {
            return SqlType.TEXT;
        }
        return types.stream().allMatch(types.getFirst()::equals) ? types.getFirst() : common;
    }

    /** The length of a {@code char(n)} is what pads its values, so a result of that type keeps the length that all of its sources have. */
    public static SqlType retainLength(SqlType type, List<? extends Expression> operands) {
        if (type.kind() != TypeKind.BPCHAR) {
            return type;
        }
        List<SqlType> sources = operands.stream()
                .filter(operand -> !(operand instanceof Expression.Constant constant && constant.value() == null))
                .map(operand -> operand.type().toElementType())
                .filter(source -> TypeCategory.getCategory(source) != TypeCategory.NUMBER)
                .distinct()
                .toList();
        if (sources.size() != 1 || sources.getFirst().kind() != TypeKind.BPCHAR) {
            return type;
        }
        return type.isArray() ? sources.getFirst().toArrayType() : sources.getFirst();
    }

    static List<SqlType> getPlainTypes(List<Expression> expressions) {
        return expressions.stream()
                .map(expression -> expression.type().withoutModifiers())
                .toList();
    }

    static Expression createCall(ResolvedCall call) {
        return new Expression.Call(
                call.function(), call.arguments(), call.types().getFirst());
    }

    /** Casts {@code operand} implicitly, and leaves its modifiers if it has the type already. */
    Expression coerceOperand(Expression operand, SqlType type) {
        return operand.type().withoutModifiers().equals(type.withoutModifiers())
                ? operand
                : castExpression(operand, type, CastContext.IMPLICIT);
    }

    /** As {@link #coerceOperand}, for an operand that can become part of a result: a {@code char(n)} keeps its padding in a type without a length. */
    Expression coerceResult(Expression operand, SqlType type) {
        return Casts.hasOwnPadding(type)
                ? castExpression(operand, type, CastContext.IMPLICIT)
                : coerceOperand(operand, type);
    }

    private ResolvedCall resolveOverload(List<Signature> signatures, String name, List<Expression> arguments) {
        List<SqlType> types = getPlainTypes(arguments);
        List<Candidate> candidates = OverloadResolver.selectOverloads(signatures, types);
        if (candidates.size() == 1) {
            return bindArguments(candidates.getFirst(), arguments);
        }
        String description =
                "function " + name + types.stream().map(SqlType::toString).collect(Collectors.joining(", ", "(", ")"));
        if (candidates.isEmpty() && UnsupportedFunctions.isKnown(name, types)) {
            throw SqlException.createUnsupported(description);
        }
        SqlError error = candidates.isEmpty()
                ? SqlError.of(SqlState.UNDEFINED_FUNCTION, description + " does not exist")
                : SqlError.of(SqlState.AMBIGUOUS_FUNCTION, description + " is not unique");
        throw error.withHint("You might need to add explicit type casts.").toException();
    }

    ResolvedCall bindArguments(Candidate candidate, List<Expression> arguments) {
        Signature signature = candidate.signature();
        List<Expression> bound = new ArrayList<>();
        List<SqlType> resultTypes = candidate.getResultTypes().stream()
                .map(type -> retainLength(type, arguments))
                .toList();
        boolean losesLength = resultTypes.stream().anyMatch(Casts::hasOwnPadding);
        for (Expression argument : arguments) {
            SqlType type = candidate.getParameterType(bound.size(), argument.type());
            bound.add(losesLength ? coerceResult(argument, type) : coerceOperand(argument, type));
        }
        bound.addAll(signature.hiddenArguments());
        boolean isGeneric =
                signature.parameters().stream().anyMatch(formal -> formal.type().equals(SqlType.UNKNOWN));
        if (isGeneric
                && signature.hiddenArguments().contains(Intrinsics.TIME_ZONE)
                && bound.stream().noneMatch(argument -> argument.type().kind() == TypeKind.TIMESTAMPTZ)) {
            // The zone only affects how a timestamptz prints. Without it, views and constraints can contain the call.
            bound.set(bound.size() - 1, new Expression.Constant("UTC", SqlType.TEXT));
        }
        return new ResolvedCall(signature.identifier(), List.copyOf(bound), resultTypes, signature.resultNames());
    }
}
