package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.function.CastContext;
import dev.tidemark.sql.function.Functions;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.syntax.ExpressionNode;
import dev.tidemark.sql.syntax.WindowFrame;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Binds the offsets of a window frame, as the operands that {@link WindowFunctions#formatName} describes. */
final class FrameBinder {
    private static final Expression NONE = new Expression.Constant(null, SqlType.INT8);

    private final ExpressionBinder binder;
    private final Functions functions;

    FrameBinder(ExpressionBinder binder) {
        this.binder = binder;
        functions = binder.getContext().getFunctions();
    }

    /** Returns no operands for a frame without offsets. */
    List<Expression> bindOperands(ExpressionNode.WindowCall node, List<AggregateCall.Ordering> order) {
        WindowFrame frame = node.frame();
        boolean isRange = frame.unit() == WindowFrame.Unit.RANGE;
        if (frame.unit() == WindowFrame.Unit.GROUPS && order.isEmpty()) {
            throw new SqlException(SqlState.WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
        }
        if (node.offsets().isEmpty()) {
            return List.of();
        }
        if (isRange && order.size() != 1) {
            throw new SqlException(
                    SqlState.WINDOWING_ERROR,
                    "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
        }
        Expression key = isRange ? widenKey(order.getFirst().key()) : NONE;
        SqlType offsetType = isRange ? getOffsetType(order.getFirst().key().type(), key.type()) : SqlType.INT8;
        List<Expression> operands = new ArrayList<>(List.of(key));
        Iterator<ExpressionNode> offsets = node.offsets().iterator();
        for (WindowFrame.Edge edge : List.of(frame.start(), frame.end())) {
            Expression offset = edge.hasOffset() ? bindOffset(offsets.next(), offsetType, frame.unit()) : NONE;
            if (isRange && edge.hasOffset()) {
                boolean descending = order.getFirst().descending();
                boolean isStart = operands.size() == 1;
                offset = applyOffset(
                        key, offset, (edge == WindowFrame.Edge.PRECEDING) == descending, isStart == descending);
            }
            operands.add(offset);
        }
        return operands;
    }

    /** As in PostgreSQL, a floating-point bound that overflows is infinite, and the difference of two infinities excludes no number. */
    private Expression applyOffset(Expression key, Expression offset, boolean isAdded, boolean isUpperBound) {
        Expression bound = functions.resolveOperator(isAdded ? "+" : "-", key, offset);
        if (!key.type().equals(SqlType.FLOAT8)) {
            return bound;
        }
        // The bound is this plus the offset, or the negation of that sum.
        Expression addend = isAdded ? key : functions.resolvePrefixOperator("-", key);
        return new Expression.Case(
                List.of(
                        new Expression.And(List.of(
                                functions.resolveOperator("=", addend, createInfinity(false)),
                                functions.resolveOperator("=", offset, createInfinity(true)))),
                        new Expression.Or(List.of(
                                functions.resolveOperator("<=", addend, createDouble(0)),
                                functions.resolveOperator(">=", addend, createInfinity(true)))),
                        functions.resolveOperator(
                                ">", offset, functions.resolveOperator("-", createDouble(Double.MAX_VALUE), addend))),
                List.of(createInfinity(isUpperBound), bound, createInfinity(isAdded)),
                bound);
    }

    private static Expression createInfinity(boolean isPositive) {
        return createDouble(isPositive ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY);
    }

    private static Expression createDouble(double value) {
        return new Expression.Constant(value, SqlType.FLOAT8);
    }

    /** Returns {@code key} in a type that also holds its sum with any offset. */
    private Expression widenKey(Expression key) {
        SqlType type =
                switch (key.type().isArray() ? TypeKind.RECORD : key.type().kind()) {
                    case INT2, INT4, INT8, NUMERIC -> SqlType.NUMERIC;
                    case FLOAT4, FLOAT8 -> SqlType.FLOAT8;
                    case DATE -> SqlType.TIMESTAMP;
                    case TIMESTAMP, TIMESTAMPTZ, INTERVAL -> key.type().withoutModifiers();
                    default ->
                        throw SqlException.createUnsupported("RANGE with an offset for column type " + key.type());
                };
        return functions.castExpression(key, type, CastContext.IMPLICIT);
    }

    private static SqlType getOffsetType(SqlType keyType, SqlType widenedType) {
        return switch (keyType.kind()) {
            case INT2, INT4, INT8 -> SqlType.INT8;
            case NUMERIC, FLOAT4, FLOAT8 -> widenedType;
            default -> SqlType.INTERVAL;
        };
    }

    private Expression bindOffset(ExpressionNode node, SqlType type, WindowFrame.Unit unit) {
        Expression value = binder.bind(node);
        if (!ColumnSets.readsNoColumn(value)) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE, "argument of " + unit + " must not contain variables");
        }
        if (unit == WindowFrame.Unit.RANGE && !Functions.canCast(value.type(), type, CastContext.IMPLICIT)) {
            throw SqlException.createUnsupported(
                    "RANGE with an offset of type " + value.type() + " for this column type");
        }
        Expression offset = binder.coerceArgument(value, type, unit.name());
        Expression isNegative = functions.resolveOperator("<", offset, functions.resolvePrefixOperator("-", offset));
        return Guards.raiseIf(
                new Expression.IsNull(offset),
                SqlError.of(SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null"),
                Guards.raiseIf(
                        type.equals(SqlType.FLOAT8)
                                ? new Expression.Or(List.of(
                                        isNegative, functions.resolveOperator("=", offset, createDouble(Double.NaN))))
                                : isNegative,
                        SqlError.of(SqlState.INVALID_FRAME_SIZE, "frame offset must not be negative"),
                        offset));
    }
}
