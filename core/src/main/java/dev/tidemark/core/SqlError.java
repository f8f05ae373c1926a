package dev.tidemark.core;

import org.jspecify.annotations.Nullable;

/**
 * An error as a value, so that it can belong to a change set, be retracted with its row and cross the network.
 *
 * @param context the location in the input, such as a COPY line and column
 * @param position the 1-based character offset in the statement text, or 0
 */
public record SqlError(
        SqlState state,
        String message,
        @Nullable String detail,
        @Nullable String hint,
        @Nullable String context,
        @Nullable String constraintName,
        int position) {
    public static SqlError of(SqlState state, String message) {
        return new SqlError(state, message, null, null, null, null, 0);
    }

    public SqlError withMessage(String text) {
        return new SqlError(state, text, detail, hint, context, constraintName, position);
    }

    public SqlError withDetail(String text) {
        return new SqlError(state, message, text, hint, context, constraintName, position);
    }

    public SqlError withHint(String text) {
        return new SqlError(state, message, detail, text, context, constraintName, position);
    }

    public SqlError withContext(String text) {
        return new SqlError(state, message, detail, hint, text, constraintName, position);
    }

    public SqlError withConstraintName(String name) {
        return new SqlError(state, message, detail, hint, context, name, position);
    }

    public SqlError withPosition(int offset) {
        return new SqlError(state, message, detail, hint, context, constraintName, offset);
    }

    public SqlException toException() {
        return new SqlException(this);
    }
}
