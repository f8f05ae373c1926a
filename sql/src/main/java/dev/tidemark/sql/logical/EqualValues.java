package dev.tidemark.sql.logical;

import dev.tidemark.core.Values;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Comparison;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import java.util.BitSet;
import java.util.List;

/** Handles values that compare equal but differ, such as {@code 1.0} and {@code 1.00}, or {@code '1 mon'} and {@code '30 days'}. */
public final class EqualValues {
    private EqualValues() {}

    /** Returns {@code columns}, followed by expressions with which they are equal only for identical rows. */
    static List<Expression> appendRepresentations(List<Column> columns) {
        return Relations.concat(
                columns,
                columns.stream()
                        .filter(column -> Values.canDiffer(column.type()))
                        .map(Intrinsics::createRepresentation)
                        .toList());
    }

    /** Returns whether {@code expression} may differ for equal values of the columns {@code ids}, so that a group key cannot stand for its rows. */
    public static boolean canDistinguish(Expression expression, BitSet ids) {
        if (expression instanceof Column column) {
            return ids.get(column.index()) && Values.canDiffer(column.type());
        }
        boolean comparesOperands = expression instanceof Comparison
                || expression instanceof Expression.AnyComparison
                || expression instanceof Expression.IsNull;
        return Expressions.getChildren(expression).stream()
                .filter(operand -> !comparesOperands || ColumnSets.findPlainColumn(operand) == null)
                .anyMatch(operand -> canDistinguish(operand, ids));
    }
}
