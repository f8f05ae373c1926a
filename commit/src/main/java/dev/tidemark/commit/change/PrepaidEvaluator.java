package dev.tidemark.commit.change;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Charges the active {@link WorkBudget} once for a whole expression, because charging each node takes longer than evaluating most. That suits an
 * expression whose calls take and return only short values: its time is linear in its nodes and in the long values that it reads.
 */
final class PrepaidEvaluator implements Evaluator {
    private final Evaluator evaluator;
    private final int nodeCount;

    /** The columns, constants and parameters that may be long. Each charges for its size. */
    private final Evaluator[] longInputs;

    private PrepaidEvaluator(Expression expression, List<Expression> nodes) {
        evaluator = WorkBudget.runWithoutBudget(() -> ExpressionCompiler.compile(expression));
        nodeCount = nodes.size();
        longInputs = ExpressionCompiler.compileAll(
                nodes.stream().filter(PrepaidEvaluator::isLongInput).toList());
    }

    /** Like {@link ExpressionCompiler#compile}. */
    static Evaluator compile(Expression expression) {
        List<Expression> nodes = new ArrayList<>();
        Expressions.visitNodes(expression, nodes::add);
        return WorkBudget.isActive() && nodes.stream().allMatch(PrepaidEvaluator::takesLinearTime)
                ? new PrepaidEvaluator(expression, nodes)
                : ExpressionCompiler.compile(expression);
    }

    @Override
    public @Nullable Object evaluate(Row row, StatementContext context) {
        WorkBudget.chargeActive(nodeCount);
        for (Evaluator input : longInputs) {
            input.evaluate(row, context);
        }
        return evaluator.evaluate(row, context);
    }

    private static boolean takesLinearTime(Expression node) {
        return !(node instanceof Expression.Call call)
                || (call.arguments().stream().allMatch(argument -> isShort(argument.type()))
                        && (isShort(call.type()) || Intrinsics.isRowId(call)));
    }

    private static boolean isLongInput(Expression node) {
        return switch (node) {
            case Expression.Constant constant -> constant.value() != null && !isShort(node.type());
            case Expression.Column _, Expression.Parameter _ -> !isShort(node.type());
            default -> false;
        };
    }

    private static boolean isShort(SqlType type) {
        return !type.isArray()
                && switch (type.kind()) {
                    case BOOLEAN, INT2, INT4, INT8, FLOAT4, FLOAT8, DATE, TIMESTAMP, TIMESTAMPTZ, UUID -> true;
                    default -> false;
                };
    }
}
