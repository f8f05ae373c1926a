package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.TypeDefinition;
import dev.tidemark.sql.catalog.UserTypes;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Comparison;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.CastContext;
import dev.tidemark.sql.function.Functions;
import dev.tidemark.sql.function.TypeCategory;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.QueryNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds the expressions of one clause. */
final class ExpressionBinder {
    private final BindContext context;
    private final Functions functions;
    private final Scope scope;
    private final Clause clause;

    ExpressionBinder(BindContext context, Scope scope, Clause clause) {
        this.context = context;
        this.functions = context.getFunctions();
        this.scope = scope;
        this.clause = clause;
    }

    BindContext getContext() {
        return context;
    }

    Scope getScope() {
        return scope;
    }

    Clause getClause() {
        return clause;
    }

    /** The result is of type unknown if {@code node} is a string literal, NULL or a parameter without a type yet. */
    Expression bind(ExpressionNode node) {
        return switch (node) {
            case ExpressionNode.Literal literal -> {
                context.getPlanning().chargeSteps(1);
                yield new Constant(literal.value(), literal.type());
            }
            case ExpressionNode.ParameterReference parameter ->
                scope.getMacroArguments() instanceof List<Expression> arguments
                        ? arguments.get(parameter.index())
                        : context.createParameter(parameter.index());
            case ExpressionNode.ColumnReference reference -> {
                if (reference.relationName() == null) {
                    boolean isShadowing = scope.hasShadowedColumn(reference.name());
                    context.getImplicitReferences().noteName(reference.name(), isShadowing);
                    if (isShadowing) {
                        context.getSchemaTracker().noteImplicitColumns(reference);
                    }
                }
                yield context.noteReference(scope.resolveField(reference).column());
            }
            case ExpressionNode.Connective connective -> {
                List<Expression> operands = connective.operands().stream()
                        .map(operand -> bindCondition(operand, connective.isConjunction() ? "AND" : "OR"))
                        .toList();
                yield connective.isConjunction() ? new Expression.And(operands) : new Expression.Or(operands);
            }
            // These may use an operand twice, so nesting them can double the size at each level.
            case ExpressionNode.Call _,
                    ExpressionNode.Between _,
                    ExpressionNode.Case _,
                    ExpressionNode.InList _,
                    ExpressionNode.Quantified _,
                    ExpressionNode.Binary _ -> context.getPlanning().checkExpression(bindNested(node));
            case ExpressionNode.Not not
            when not.isInfix() -> context.getPlanning().checkExpression(bindNested(node));
            default -> bindNested(node);
        };
    }

    private Expression bindNested(ExpressionNode node) {
        return context.getPlanning().runNested(() -> bindCompound(node));
    }

    private Expression bindCompound(ExpressionNode node) {
        if (scope.hasGroupingSets()
                && new GroupedPredicates(this).tryBindPredicate(node) instanceof Expression predicate) {
            return predicate;
        }
        return switch (node) {
            case ExpressionNode.Default _ ->
                throw new SqlException(SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context");
            case ExpressionNode.Prefix prefix ->
                locateError(
                        prefix.position(),
                        () -> functions.resolvePrefixOperator(prefix.operator(), bind(prefix.operand())));
            case ExpressionNode.Binary binary ->
                locateError(binary.position(), () -> {
                    boolean isRow = binary.left() instanceof ExpressionNode.RowConstructor
                            || binary.right() instanceof ExpressionNode.RowConstructor;
                    return isRow
                            ? compareRows(binary.operator(), bindRow(binary.left()), bindRow(binary.right()))
                            : resolveOperator(binary.operator(), bind(binary.left()), bind(binary.right()));
                });
            case ExpressionNode.Not not -> new Expression.Not(bindCondition(not.operand(), "NOT"));
            case ExpressionNode.IsNull test -> new WholeRows(this).bindNullTest(test);
            case ExpressionNode.IsTruthValue test ->
                new Comparison(
                        ComparisonOperator.NOT_DISTINCT,
                        bindCondition(test.operand(), "IS"),
                        new Constant(test.value(), SqlType.BOOLEAN));
            case ExpressionNode.NotDistinct test -> bindNotDistinct(test);
            case ExpressionNode.Between between -> bindBetween(between);
            case ExpressionNode.InList in -> bindInList(in);
            case ExpressionNode.Quantified quantified ->
                SubqueryBinder.findQuantifiedQuery(quantified) instanceof QueryNode query
                        ? new SubqueryBinder(this).bindQuantified(quantified, query)
                        : functions.resolveQuantifiedOperator(
                                quantified.operator(),
                                bind(quantified.left()),
                                bind(quantified.right()),
                                quantified.isAll());
            case ExpressionNode.Subquery subquery ->
                SubqueryBinder.getOnlyColumn(new SubqueryBinder(this).bindRow(subquery.query()));
            case ExpressionNode.Exists exists -> new SubqueryBinder(this).bindExists(exists.query());
            case ExpressionNode.ArraySubquery array -> new SubqueryBinder(this).bindArray(array.query());
            case ExpressionNode.ArrayConstructor array -> bindArray(array);
            case ExpressionNode.RowConstructor row ->
                new Expression.Tuple(
                        Relations.mapAll(bindAll(row.elements()), context::resolveUnknown), SqlType.RECORD);
            case ExpressionNode.Subscript subscript ->
                functions.resolveSubscript(bind(subscript.container()), bind(subscript.index()));
            case ExpressionNode.Slice slice ->
                functions.resolveSlice(
                        bind(slice.container()),
                        bindBound(slice.lower(), 1),
                        bindBound(slice.upper(), Integer.MAX_VALUE));
            case ExpressionNode.Cast cast -> bindCast(cast);
            case ExpressionNode.Collate collate -> checkCollatable(bind(collate.operand()));
            case ExpressionNode.Case choice -> bindCase(choice);
            case ExpressionNode.Call call ->
                locateError(call.name().position(), () -> new CallBinder(this).bindCall(call));
            case ExpressionNode.OrderedSetCall(ExpressionNode.Call call) ->
                locateError(
                        call.name().position(), () -> bind(CallRewrites.rewriteOrderedSet(call, this::typeFraction)));
            case ExpressionNode.WindowCall window ->
                locateError(
                        window.call().name().position(),
                        () -> clause.requireWindows().bindCall(window, this));
            case ExpressionNode.Literal _,
                    ExpressionNode.ParameterReference _,
                    ExpressionNode.ColumnReference _,
                    ExpressionNode.Connective _ -> bind(node);
        };
    }

    /** Makes an untyped fraction of a percentile a {@code float8}, unless it is the text of an array. */
    private ExpressionNode typeFraction(ExpressionNode fraction) {
        boolean isUntyped = switch (fraction) {
            case ExpressionNode.ParameterReference _ -> bind(fraction).type().equals(SqlType.UNKNOWN);
            case ExpressionNode.Literal(Object value, SqlType type) ->
                type.equals(SqlType.UNKNOWN) && !(value instanceof String text && text.contains("{"));
            default -> false;
        };
        return isUntyped ? new ExpressionNode.Cast(fraction, SqlType.FLOAT8) : fraction;
    }

    List<Expression> bindAll(List<ExpressionNode> nodes) {
        return nodes.stream().map(this::bind).toList();
    }

    /** Binds the ORDER BY of an aggregate or a window, whose keys are plain expressions. */
    List<AggregateCall.Ordering> bindOrder(List<QueryNode.SortItem> items) {
        return items.stream()
                .map(item -> new AggregateCall.Ordering(
                        context.resolveUnknown(bind(item.expression())), item.descending(), item.nullsFirst()))
                .toList();
    }

    Expression bindCondition(ExpressionNode node, String construct) {
        return coerceArgument(bind(node), SqlType.BOOLEAN, construct);
    }

    /** Converts the argument of {@code construct}, such as WHERE or LIMIT, to the type that it requires. */
    Expression coerceArgument(Expression argument, SqlType type, String construct) {
        if (!Functions.canCast(argument.type(), type, CastContext.ASSIGNMENT)) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    "argument of " + construct + " must be type " + type + ", not type "
                            + argument.type().withoutModifiers());
        }
        return functions.castExpression(argument, type, CastContext.ASSIGNMENT);
    }

    /** Returns the columns of a row constructor or subquery, or else the single value. */
    List<Expression> bindRow(ExpressionNode node) {
        return node instanceof ExpressionNode.Subquery subquery
                ? new SubqueryBinder(this).bindRow(subquery.query())
                : bindElements(node);
    }

    /** Returns the columns of a row constructor, or else the single value. */
    List<Expression> bindElements(ExpressionNode node) {
        return node instanceof ExpressionNode.RowConstructor row ? bindAll(row.elements()) : List.of(bind(node));
    }

    /** Makes each volatile call in {@code expression} a repeatable function of the row. A stored expression keeps them as they are. */
    Expression seedVolatileCalls(Expression expression) {
        return clause.deferred() == null || !Expressions.isVolatile(expression)
                ? expression
                : context.getVolatileCalls().seedCalls(expression, clause);
    }

    Expression compareRows(String operator, List<? extends Expression> left, List<? extends Expression> right) {
        // PostgreSQL expands = and <> into comparisons of the columns too, but no other operator.
        boolean isRewritten = left.size() > 1 && !operator.equals("=") && !operator.equals("<>");
        return RowComparisons.compareRows(
                operator,
                isRewritten ? left.stream().map(scope::markRewrittenOperand).toList() : left,
                right,
                this::resolveOperator);
    }

    private Expression resolveOperator(String operator, Expression left, Expression right) {
        return functions.resolveOperator(operator, context.refreshType(left), context.refreshType(right));
    }

    Expression bindNotDistinct(ExpressionNode.NotDistinct test) {
        return Expressions.combineConjuncts(RowComparisons.zipRows(
                bindElements(test.left()),
                bindElements(test.right()),
                (left, right) -> functions.resolveComparison(ComparisonOperator.NOT_DISTINCT, left, right)));
    }

    private Expression bindBetween(ExpressionNode.Between between) {
        List<Expression> operand = bindElements(between.operand());
        List<Expression> lower = bindElements(between.lower());
        List<Expression> upper = bindElements(between.upper());
        Expression ascending =
                new Expression.And(List.of(compareRows(">=", operand, lower), compareRows("<=", operand, upper)));
        return between.symmetric()
                ? new Expression.Or(List.of(
                        ascending,
                        new Expression.And(
                                List.of(compareRows(">=", operand, upper), compareRows("<=", operand, lower)))))
                : ascending;
    }

    private Expression bindInList(ExpressionNode.InList in) {
        if (!(in.operand() instanceof ExpressionNode.RowConstructor)) {
            return functions.resolveInList(bind(in.operand()), bindAll(in.elements()));
        }
        List<Expression> operand = bindElements(in.operand());
        return Predicates.combineDisjuncts(in.elements().stream()
                .map(element -> compareRows("=", operand, bindElements(element)))
                .toList());
    }

    private Expression bindArray(ExpressionNode.ArrayConstructor array) {
        if (array.elements().isEmpty()) {
            throw SqlError.of(SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array")
                    .withHint("Explicitly cast to the desired type, for example ARRAY[]::integer[].")
                    .toException();
        }
        List<Expression> elements = context.unifyTypes("ARRAY", bindAll(array.elements()));
        return new Expression.Tuple(elements, toArrayType(elements.getFirst().type()));
    }

    static SqlType toArrayType(SqlType elementType) {
        if (elementType.isArray()) {
            throw SqlException.createUnsupported("a multidimensional array");
        }
        return elementType.toArrayType();
    }

    private Expression bindCast(ExpressionNode.Cast cast) {
        if (UserTypes.isReference(cast.type())) {
            TypeDefinition definition = context.getSchemaTracker().resolveType(cast.type());
            Expression value = bindCast(
                    new ExpressionNode.Cast(cast.operand(), UserTypes.resolveType(context.getCatalog(), cast.type())));
            return definition instanceof TypeDefinition.Domain domain
                    ? context.getPlanning()
                            .checkExpression(Guards.raiseIfAny(Guards.listViolations(domain, value), value))
                    : value;
        }
        if (cast.operand() instanceof ExpressionNode.ArrayConstructor array
                && cast.type().isArray()) {
            List<Expression> elements = bindAll(array.elements());
            if (elements.stream().anyMatch(element -> element.type().isArray())) {
                throw SqlException.createUnsupported("a multidimensional array");
            }
            return new Expression.Tuple(
                    Relations.mapAll(
                            elements,
                            element -> functions.castExpression(
                                    element, cast.type().toElementType(), CastContext.EXPLICIT)),
                    cast.type());
        }
        return functions.castExpression(bind(cast.operand()), cast.type(), CastContext.EXPLICIT);
    }

    private Expression bindBound(@Nullable ExpressionNode bound, long defaultIndex) {
        return bound == null ? new Expression.Constant(defaultIndex, SqlType.INT4) : bind(bound);
    }

    private static Expression checkCollatable(Expression operand) {
        TypeCategory category = TypeCategory.getCategory(operand.type().toElementType());
        if (category != TypeCategory.STRING && category != TypeCategory.UNKNOWN) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    "collations are not supported by type " + operand.type().withoutModifiers());
        }
        return operand;
    }

    private Expression bindCase(ExpressionNode.Case choice) {
        Expression subject = choice.subject() == null
                ? null
                : scope.markRewrittenOperand(context.resolveUnknown(bind(choice.subject())));
        List<Expression> conditions = new ArrayList<>();
        List<Expression> branches = new ArrayList<>();
        for (ExpressionNode condition : choice.conditions()) {
            conditions.add(
                    subject == null
                            ? bindCondition(condition, "CASE/WHEN")
                            : resolveOperator("=", subject, bind(condition)));
            branches.add(bind(choice.results().get(branches.size())));
        }
        // PostgreSQL considers the ELSE result first when it chooses the type.
        branches.addFirst(choice.otherwise() == null ? new Constant(null, SqlType.UNKNOWN) : bind(choice.otherwise()));
        List<Expression> results = context.unifyTypes("CASE", branches);
        return Expressions.mapChildren(
                new Expression.Case(conditions, List.copyOf(results.subList(1, results.size())), results.getFirst()),
                clause.createErrorDeferral(conditions.getFirst()));
    }

    private static Expression locateError(int position, Supplier<Expression> binding) {
        try {
            return binding.get();
        } catch (SqlException e) {
            throw e.getError().position() == 0
                    ? e.getError().withPosition(position).toException()
                    : e;
        }
    }
}
