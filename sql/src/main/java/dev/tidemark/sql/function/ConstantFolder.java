package dev.tidemark.sql.function;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Jsonb;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Entropy;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.expression.Sleep;
import dev.tidemark.sql.expression.StatementContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Evaluates the constant parts of expressions. */
public final class ConstantFolder {
    private static final int MAX_GROWTH_LENGTH = 1 << 10;

    private ConstantFolder() {}

    /** Simplifies one node whose children are already simplified. */
    private static Expression foldNode(Expression node) {
        return switch (node) {
            case Expression.Column _, Expression.Constant _, Expression.Parameter _, Expression.Raise _ -> node;
            case Expression.And and -> foldConnective(node, and.operands(), false, Expression.And::new);
            case Expression.Or or -> foldConnective(node, or.operands(), true, Expression.Or::new);
            case Expression.Case choice -> foldCase(choice);
            case Expression.Coalesce coalesce -> foldCoalesce(coalesce);
            case Expression.Comparison comparison
            when comparison.operator() != ComparisonOperator.NOT_DISTINCT
                    && (isNull(comparison.left()) || isNull(comparison.right())) ->
                new Expression.Constant(null, SqlType.BOOLEAN);
            case Expression.Call _,
                    Expression.Comparison _,
                    Expression.AnyComparison _,
                    Expression.IsNull _,
                    Expression.Not _,
                    Expression.Tuple _ -> hasConstantInputs(node) ? foldUnlessLarge(node) : node;
        };
    }

    /** Plans are cached, stored and sent to workers, so a short text must not yield a large constant. */
    private static Expression foldUnlessLarge(Expression node) {
        Expression folded = evaluateNode(node, StatementContext.EMPTY);
        long resultLength = measureConstants(folded);
        int growthFactor = node.type().kind() == TypeKind.TEXT || node.type().kind() == TypeKind.BYTEA ? 1 : 2;
        return resultLength <= MAX_GROWTH_LENGTH
                        || resultLength <= MAX_GROWTH_LENGTH + growthFactor * measureConstants(node)
                ? folded
                : node;
    }

    private static long measureConstants(Expression node) {
        return node instanceof Expression.Constant constant
                ? measureValue(constant.value())
                : Expressions.getChildren(node).stream()
                        .mapToLong(ConstantFolder::measureConstants)
                        .sum();
    }

    /** Returns a lower bound of the length of {@code value} as text. */
    private static long measureValue(@Nullable Object value) {
        return switch (value) {
            case String text -> text.length();
            case Bytes bytes -> bytes.getLength();
            case Jsonb jsonb -> jsonb.getText().length();
            case Row row ->
                Arrays.stream(row.getValues())
                        .mapToLong(ConstantFolder::measureValue)
                        .sum();
            case null, default -> 1;
        };
    }

    /** Evaluates a node that reads no column. */
    private static Expression evaluateNode(Expression node, StatementContext context) {
        if (node instanceof Expression.Parameter parameter) {
            return new Expression.Constant(context.parameters().get(parameter.index()), node.type());
        }
        try {
            return new Expression.Constant(ExpressionCompiler.compile(node).evaluate(Row.EMPTY, context), node.type());
        } catch (SqlException e) {
            e.throwIfAbort();
            return new Expression.Raise(e.getError(), null, node.type());
        }
    }

    private static boolean isNull(Expression node) {
        return node instanceof Expression.Constant constant && constant.value() == null;
    }

    private static boolean hasConstantInputs(Expression node) {
        for (Expression child : Expressions.getChildren(node)) {
            if (!(child instanceof Expression.Constant
                    || (child instanceof Expression.Call && hasConstantInputs(child)))) {
                return false;
            }
        }
        return !Intrinsics.readsContext(node)
                && !node.equals(Entropy.UNSEEDED)
                && !Sleep.isCall(node)
                && !TypeFunctions.isRange(node)
                && !SessionFunctions.isCall(node);
    }

    /** {@code absorbing} is the operand value that decides the result: false for AND, true for OR. */
    private static Expression foldConnective(
            Expression node,
            List<Expression> operands,
            boolean absorbing,
            Function<List<Expression>, Expression> constructor) {
        List<Expression> remaining = new ArrayList<>(operands.size());
        for (Expression operand : operands) {
            if (!(operand instanceof Expression.Constant constant && constant.value() instanceof Boolean value)) {
                remaining.add(operand);
            } else if (value == absorbing) {
                return operand;
            }
        }
        if (remaining.isEmpty()) {
            return absorbing ? Expressions.FALSE : Expressions.TRUE;
        }
        if (remaining.size() == 1 || remaining.stream().allMatch(Expression.Constant.class::isInstance)) {
            return remaining.getFirst();
        }
        return remaining.size() == operands.size() ? node : constructor.apply(remaining);
    }

    private static Expression foldCase(Expression.Case choice) {
        List<Expression> conditions = new ArrayList<>();
        List<Expression> results = new ArrayList<>();
        Expression otherwise = choice.otherwise();
        for (int index = 0; index < choice.conditions().size(); index++) {
            Expression condition = choice.conditions().get(index);
            if (!(condition instanceof Expression.Constant constant)) {
                conditions.add(condition);
                results.add(choice.results().get(index));
            } else if (Boolean.TRUE.equals(constant.value())) {
                otherwise = retainType(choice.results().get(index), choice.type());
                break;
            }
        }
        return conditions.isEmpty() ? otherwise : new Expression.Case(conditions, results, otherwise);
    }

    private static Expression foldCoalesce(Expression.Coalesce coalesce) {
        for (Expression operand : coalesce.operands()) {
            if (!(operand instanceof Expression.Constant constant)) {
                return coalesce;
            }
            if (constant.value() != null) {
                return retainType(constant, coalesce.type());
            }
        }
        return new Expression.Constant(null, coalesce.type());
    }

    private static Expression retainType(Expression expression, SqlType type) {
        return expression.type().equals(type) ? expression : Intrinsics.createRelabeling(expression, type);
    }

    /** Replaces everything that depends on {@code context} by constants, and folds as {@link #foldConstants} does. */
    public static Expression bindContext(Expression expression, StatementContext context) {
        return Expressions.rewrite(
                expression, node -> Intrinsics.readsContext(node) ? evaluateNode(node, context) : foldNode(node));
    }

    /** Evaluates constant subtrees. One that fails becomes a {@link Expression.Raise}, which fails only if a row reaches it. */
    public static Expression foldConstants(Expression expression) {
        return Expressions.rewrite(expression, ConstantFolder::foldNode);
    }
}
