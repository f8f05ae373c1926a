package dev.tidemark.core;

import org.jspecify.annotations.Nullable;

/**
 * An error as a value, so that it can belong to a change set, be retracted with its row and cross the network.
 *
 * @param context the location in the input, such as a COPY line and column
 * @param position the 1-based character offset in the statement text, or 0
 * @param tableName the table whose constraint is violated
 * @param columnName the column whose NOT NULL constraint is violated
 */
public record SqlError(
        SqlState state,
        String message,
        @Nullable String detail,
        @Nullable String hint,
        @Nullable String context,
        @Nullable String constraintName,
        int position,
        @Nullable String tableName,
        @Nullable String columnName) {
    public static SqlError of(SqlState state, String message) {
        return new SqlError(state, message, null, null, null, null, 0, null, null);
    }

    /** Returns the error that a client receives for {@code failure}. */
    public static SqlError fromFailure(Throwable failure) {
        return switch (failure) {
            case SqlException exception when exception.getState() != SqlState.INTERNAL_ERROR -> exception.getError();
            case StackOverflowError _ -> of(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
            default -> of(SqlState.INTERNAL_ERROR, "internal error: " + failure);
        };
    }

    public SqlError withMessage(String text) {
        return new SqlError(state, text, detail, hint, context, constraintName, position, tableName, columnName);
    }

    public SqlError withDetail(@Nullable String text) {
        return new SqlError(state, message, text, hint, context, constraintName, position, tableName, columnName);
    }

    public SqlError withHint(String text) {
        return new SqlError(state, message, detail, text, context, constraintName, position, tableName, columnName);
    }

    public SqlError withContext(String text) {
        return new SqlError(state, message, detail, hint, text, constraintName, position, tableName, columnName);
    }

    public SqlError withConstraintName(String name) {
        return new SqlError(state, message, detail, hint, context, name, position, tableName, columnName);
    }

    public SqlError withPosition(int offset) {
        return new SqlError(state, message, detail, hint, context, constraintName, offset, tableName, columnName);
    }

    public SqlError withTableName(String name) {
        return new SqlError(state, message, detail, hint, context, constraintName, position, name, columnName);
    }

    public SqlError withColumnName(String name) {
        return new SqlError(state, message, detail, hint, context, constraintName, position, tableName, name);
    }

    public SqlException toException() {
        return new SqlException(this);
    }
}
