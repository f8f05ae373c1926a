package dev.tidemark.sql.function;

import com.google.common.collect.ImmutableBiMap;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.OverloadResolver.Candidate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves operators for {@link Functions}. Comparisons need no overloads, because values of one representation compare directly. */
public final class OperatorResolver {
    private static final ImmutableBiMap<String, ComparisonOperator> COMPARISONS = ImmutableBiMap.of(
            "=",
            ComparisonOperator.EQUAL,
            "<>",
            ComparisonOperator.NOT_EQUAL,
            "<",
            ComparisonOperator.LESS,
            "<=",
            ComparisonOperator.LESS_OR_EQUAL,
            ">",
            ComparisonOperator.GREATER,
            ">=",
            ComparisonOperator.GREATER_OR_EQUAL);
    private static final Map<String, String> NEGATIONS =
            Map.of("=", "<>", "<>", "=", "!=", "=", "<", ">=", "<=", ">", ">", "<=", ">=", "<");
    private static final Set<TypeKind> FLOAT_KINDS = EnumSet.of(TypeKind.FLOAT4, TypeKind.FLOAT8);
    private static final Set<TypeKind> PLAIN_STRING_KINDS = EnumSet.of(TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.NAME);

    private final Functions functions;

    OperatorResolver(Functions functions) {
        this.functions = functions;
    }

    public static String getSymbol(ComparisonOperator operator) {
        return COMPARISONS.inverse().getOrDefault(operator, "IS NOT DISTINCT FROM");
    }

    private static @Nullable ComparisonOperator findComparison(String name) {
        return COMPARISONS.get(name.equals("!=") ? "<>" : name);
    }

    Expression resolveOperator(String name, List<Expression> operands) {
        ComparisonOperator comparison = findComparison(name);
        if (comparison != null && operands.size() == 2) {
            return resolveComparison(comparison, operands.getFirst(), operands.getLast());
        }
        List<SqlType> types = Functions.getPlainTypes(operands);
        List<Candidate> candidates = selectOverloads(name, types);
        if (candidates.isEmpty()
                && name.equals("||")
                && types.size() == 2
                && types.stream().noneMatch(SqlType::isArray)
                && types.stream().anyMatch(type -> CommonTypes.isImplicit(type, SqlType.TEXT))) {
            return resolveOperator(
                    name,
                    operands.stream()
                            .map(operand -> functions.castExpression(operand, SqlType.TEXT, CastContext.EXPLICIT))
                            .toList());
        }
        if (candidates.isEmpty() && UnsupportedFunctions.isKnown(name, types)) {
            throw SqlException.createUnsupported("operator " + name + " for the types " + types);
        }
        if (candidates.size() != 1) {
            throw createError(name, types, !candidates.isEmpty());
        }
        return Functions.createCall(functions.bindArguments(candidates.getFirst(), operands));
    }

    /** An untyped operand first assumes the type of the other one. */
    private static List<Candidate> selectOverloads(String name, List<SqlType> types) {
        List<Signature> signatures = FunctionRegistry.getSignatures(name);
        if (types.size() == 2 && Collections.frequency(types, SqlType.UNKNOWN) == 1) {
            SqlType known = types.get(1 - types.indexOf(SqlType.UNKNOWN));
            Signature.Formal formal = known.isArray()
                    ? Signature.Formal.parseFormal("anyarray")
                    : new Signature.Formal(Signature.Polymorphism.NONE, known);
            List<Signature> symmetric = signatures.stream()
                    .filter(signature -> signature.parameters().equals(List.of(formal, formal)))
                    .toList();
            if (!symmetric.isEmpty()) {
                return OverloadResolver.selectOverloads(symmetric, types);
            }
            if (name.equals("||") && !CommonTypes.isImplicit(known, SqlType.TEXT)) {
                return List.of();
            }
        }
        return OverloadResolver.selectOverloads(signatures, types);
    }

    Expression resolveComparison(ComparisonOperator operator, Expression left, Expression right) {
        SqlType type = getComparisonType(operator, left.type(), right.type());
        checkFieldTypes(left, right);
        Expression leftOperand = coerceForComparison(left, type);
        Expression rightOperand = coerceForComparison(right, type);
        return TemporalBounds.addBounds(new Expression.Comparison(operator, leftOperand, rightOperand), left, right);
    }

    Expression resolveQuantified(String name, Expression left, Expression array, boolean isAll) {
        boolean isUntyped = array.type().equals(SqlType.UNKNOWN);
        if (!isUntyped && TypeCategory.getCategory(array.type()) != TypeCategory.ARRAY) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
        }
        if (isUntyped && left.type().isArray()) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    "could not find array type for data type " + left.type().withoutModifiers());
        }
        ComparisonOperator operator = findComparison(name);
        if (operator == null) {
            if (!PatternFunctions.isMatchOperator(name)) {
                throw SqlException.createUnsupported("ANY or ALL with operator " + name);
            }
            if (left.type().kind() == TypeKind.BPCHAR) {
                throw SqlException.createUnsupported("ANY or ALL with operator " + name + " on type character");
            }
            return functions.resolveFunction("$" + (isAll ? "all" : "any") + name, List.of(left, array));
        }
        if (isAll) {
            return new Expression.Not(
                    resolveQuantified(Objects.requireNonNull(NEGATIONS.get(name)), left, array, false));
        }
        SqlType type = getComparisonType(
                operator, left.type(), isUntyped ? SqlType.UNKNOWN : Casts.getElementType(array.type()));
        if (type.isArray()) {
            throw createError(name, List.of(left.type(), Casts.getElementType(array.type())), false);
        }
        if (array instanceof Expression.Tuple tuple) {
            tuple.elements().forEach(element -> checkFieldTypes(left, element));
        }
        return new Expression.AnyComparison(
                operator, coerceForComparison(left, type), coerceForComparison(array, type.toArrayType()));
    }

    Expression resolveInList(Expression left, List<Expression> elements) {
        List<SqlType> types = Stream.concat(Stream.of(left), elements.stream())
                .map(Expression::type)
                .distinct()
                .toList();
        Map<Boolean, List<Expression>> byColumnUse = elements.stream()
                .collect(Collectors.partitioningBy(
                        element -> !Expressions.collectColumns(element).isEmpty()));
        List<Expression> rowDependent = byColumnUse.getOrDefault(true, List.of());
        // An element that reads a row is compared by itself, which matters only if it would change the type of the
        // others.
        if (!rowDependent.isEmpty() && elements.size() > 1 && hasMixedTypes(types)) {
            List<Expression> tests = new ArrayList<>();
            if (rowDependent.size() < elements.size()) {
                tests.add(resolveInList(left, byColumnUse.getOrDefault(false, List.of())));
            }
            rowDependent.forEach(element -> tests.add(resolveComparison(ComparisonOperator.EQUAL, left, element)));
            return new Expression.Or(tests);
        }
        SqlType common = CommonTypes.findCommonType(types);
        if (elements.size() == 1 || common == null || common.isArray()) {
            List<Expression> tests = elements.stream()
                    .map(element -> resolveComparison(ComparisonOperator.EQUAL, left, element))
                    .toList();
            return tests.size() == 1 ? tests.getFirst() : new Expression.Or(tests);
        }
        SqlType elementType = common.equals(SqlType.UNKNOWN) ? SqlType.TEXT : common;
        SqlType type = getComparisonType(ComparisonOperator.EQUAL, left.type(), elementType);
        List<Expression> values = elements.stream()
                .map(element -> functions.coerceOperand(functions.coerceOperand(element, elementType), type))
                .toList();
        Expression array = new Expression.Tuple(values, type.toArrayType());
        return new Expression.AnyComparison(
                ComparisonOperator.EQUAL,
                coerceForComparison(left, type),
                values.stream().allMatch(Expression.Constant.class::isInstance)
                        ? ConstantFolder.foldConstants(array)
                        : array);
    }

    /** Returns whether {@code types} has several known types that are not all integers. */
    private static boolean hasMixedTypes(List<SqlType> types) {
        List<TypeKind> kinds = types.stream()
                .map(SqlType::kind)
                .filter(kind -> kind != TypeKind.UNKNOWN)
                .distinct()
                .toList();
        return kinds.size() > 1 && !kinds.stream().allMatch(CastRules::isInteger);
    }

    private static SqlType getComparisonType(ComparisonOperator operator, SqlType left, SqlType right) {
        SqlType common = CommonTypes.findCommonType(List.of(left, right));
        if (common == null
                && CommonTypes.isImplicit(left, SqlType.TEXT)
                && CommonTypes.isImplicit(right, SqlType.TEXT)) {
            return SqlType.TEXT;
        }
        if (common == null || common.kind() == TypeKind.JSON) {
            throw createError(
                    COMPARISONS.inverse().getOrDefault(operator, "="),
                    List.of(left.withoutModifiers(), right.withoutModifiers()),
                    false);
        }
        boolean isMixed =
                left.kind() != right.kind() && !left.equals(SqlType.UNKNOWN) && !right.equals(SqlType.UNKNOWN);
        if (common.equals(SqlType.FLOAT4) && isMixed) {
            return SqlType.FLOAT8;
        }
        if (isMixed && TypeCategory.getCategory(common) == TypeCategory.STRING) {
            return EnumSet.of(left.kind(), right.kind()).equals(EnumSet.of(TypeKind.BPCHAR, TypeKind.VARCHAR))
                    ? SqlType.of(TypeKind.BPCHAR)
                    : SqlType.TEXT;
        }
        return common.equals(SqlType.UNKNOWN) || common.equals(SqlType.of(TypeKind.VARCHAR)) ? SqlType.TEXT : common;
    }

    private Expression coerceForComparison(Expression operand, SqlType type) {
        return sharesRepresentation(operand.type().kind(), type.kind())
                ? operand
                : Casts.toComparisonCast(functions.coerceOperand(operand, type));
    }

    private static boolean sharesRepresentation(TypeKind source, TypeKind target) {
        return (CastRules.isInteger(source) && CastRules.isInteger(target))
                || (source == TypeKind.INT8 && target == TypeKind.OID)
                || (FLOAT_KINDS.contains(source) && FLOAT_KINDS.contains(target))
                || (PLAIN_STRING_KINDS.contains(source) && PLAIN_STRING_KINDS.contains(target));
    }

    /** Refuses two row constructors that are compared as records, whose fields are not coerced, if their field types differ. */
    private static void checkFieldTypes(Expression left, Expression right) {
        if (!(left instanceof Expression.Tuple first && right instanceof Expression.Tuple second)
                || !left.type().equals(SqlType.RECORD)) {
            return;
        }
        for (int index = 0;
                index < Math.min(first.elements().size(), second.elements().size());
                index++) {
            Expression leftField = first.elements().get(index);
            Expression rightField = second.elements().get(index);
            if (!isNullConstant(leftField)
                    && !isNullConstant(rightField)
                    && !areSimilarTypes(leftField.type(), rightField.type())) {
                throw new SqlException(
                        SqlState.DATATYPE_MISMATCH,
                        "cannot compare dissimilar column types "
                                + leftField.type().withoutModifiers() + " and "
                                + rightField.type().withoutModifiers() + " at record column " + (index + 1));
            }
            checkFieldTypes(leftField, rightField);
        }
    }

    private static boolean isNullConstant(Expression expression) {
        return expression instanceof Expression.Constant constant && constant.value() == null;
    }

    private static boolean areSimilarTypes(SqlType left, SqlType right) {
        return left.isArray() == right.isArray()
                && left.getUserTypeId() == right.getUserTypeId()
                && (left.kind() == right.kind()
                        || sharesRepresentation(left.kind(), right.kind())
                        || sharesRepresentation(right.kind(), left.kind())
                        || Stream.of(left, right)
                                .allMatch(
                                        type -> TypeCategory.getCategory(type.toElementType()) == TypeCategory.STRING));
    }

    private static SqlException createError(String name, List<SqlType> types, boolean isAmbiguous) {
        String description = (types.size() == 1 ? "" : types.getFirst() + " ") + name + " " + types.getLast();
        SqlError error = isAmbiguous
                ? SqlError.of(SqlState.AMBIGUOUS_FUNCTION, "operator is not unique: " + description)
                : SqlError.of(SqlState.UNDEFINED_FUNCTION, "operator does not exist: " + description);
        return error.withHint("You might need to add explicit type casts.").toException();
    }
}
