package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.sql.expression.DeferredErrors;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rows that stand for an evaluation error. Such a row has one extra column, which holds the error, and {@link #UNKNOWN}
 * in the columns that could not be computed.
 *
 * <p>An error row is added and retracted like any other, and passes every filter. It keeps its copied columns so that a
 * join can drop the errors of right rows that no left row matches, which PostgreSQL would not have evaluated either.
 */
final class ErrorRows {
    static final Row UNKNOWN = Row.of(Bytes.wrap("unknown".getBytes(StandardCharsets.UTF_8)));

    private ErrorRows() {}

    /** Returns whether {@code row}, from a plan with {@code width} columns, is an error row. */
    static boolean isError(Row row, int width) {
        return row.getWidth() > width;
    }

    static Row create(Row columns, SqlError error) {
        return columns.concat(Row.of(DeferredErrors.encodeError(error)));
    }

    static SqlError getError(Row errorRow) {
        return DeferredErrors.decodeError(errorRow.get(errorRow.getWidth() - 1));
    }

    /** Returns an error row of {@code width} columns with the first {@code knownWidth} columns of {@code row}. */
    static Row createPadded(Row row, int knownWidth, int width, SqlError error) {
        @Nullable Object[] values = Arrays.copyOf(row.getValues(), width);
        Arrays.fill(values, knownWidth, width, UNKNOWN);
        return create(Row.of(values), error);
    }

    /** Returns {@code errorRow} with unknown columns appended up to {@code width}. */
    static Row widen(Row errorRow, int width) {
        return createPadded(errorRow, errorRow.getWidth() - 1, width, getError(errorRow));
    }

    /** Returns an ordinary row with NULL for the unknown columns of {@code errorRow}, and its encoded error as the last column. */
    static Row toValues(Row errorRow) {
        int width = errorRow.getWidth() - 1;
        @Nullable Object[] values = new Object[width];
        Arrays.setAll(values, index -> UNKNOWN.equals(errorRow.get(index)) ? null : errorRow.get(index));
        values[width - 1] = errorRow.get(width);
        return Row.of(values);
    }

    /** Returns an error row with the columns {@code sourceColumns} of {@code row}, where -1 means unknown. */
    static Row project(Row row, int[] sourceColumns, SqlError error) {
        @Nullable Object[] values = new Object[sourceColumns.length];
        Arrays.setAll(values, index -> sourceColumns[index] < 0 ? UNKNOWN : row.get(sourceColumns[index]));
        return create(Row.of(values), error);
    }

    /** Returns an error row with those values of {@code expressions} that are copies of known columns of {@code row}. */
    static Row project(Row row, List<Expression> expressions, SqlError error) {
        return create(
                Row.of(expressions.stream()
                        .map(expression -> findKnownValue(row, expression))
                        .toArray()),
                error);
    }

    /** A full join pads one side with NULLs, and merges the keys of both sides with COALESCE. */
    private static @Nullable Object findKnownValue(Row row, Expression expression) {
        if (expression instanceof Expression.Coalesce coalesce) {
            return Expressions.getChildren(coalesce).stream()
                    .map(operand -> findKnownValue(row, operand))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
        }
        if (expression instanceof Expression.Constant constant && constant.value() == null) {
            return null;
        }
        int column = Expressions.findColumn(expression);
        return column < 0 ? UNKNOWN : row.get(column);
    }
}
