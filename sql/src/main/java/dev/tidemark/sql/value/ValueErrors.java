package dev.tidemark.sql.value;

import com.google.common.base.Ascii;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.TypeKind;

/** The errors that several types share, worded as PostgreSQL words them. */
public final class ValueErrors {
    private static final int MAX_QUOTED_LENGTH = 200;

    private ValueErrors() {}

    public static SqlException createDivisionByZero() {
        return new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }

    public static SqlException createInvalidArgument(String message) {
        return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
    }

    public static SqlException createOutOfRange(TypeKind kind) {
        return switch (kind) {
            case DATE, TIME, INTERVAL ->
                new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, kind.getCatalogName() + " out of range");
            case TIMESTAMP, TIMESTAMPTZ -> new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "timestamp out of range");
            default -> new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, kind.getSqlName() + " out of range");
        };
    }

    static SqlException createInvalidSyntax(TypeKind kind, String text) {
        SqlState state = switch (kind) {
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> SqlState.INVALID_DATETIME_FORMAT;
            default -> SqlState.INVALID_TEXT_REPRESENTATION;
        };
        String typeName =
                kind == TypeKind.TIMESTAMP || kind == TypeKind.TIME ? kind.getCatalogName() : kind.getSqlName();
        return new SqlException(state, "invalid input syntax for type " + typeName + ": " + quoteInput(text));
    }

    static SqlException createInputOutOfRange(TypeKind kind, String text) {
        return new SqlException(
                SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                "value " + quoteInput(text) + " is out of range for type " + kind.getSqlName());
    }

    /** Returns {@code text} in double quotes, abbreviated if it is long. */
    public static String quoteInput(String text) {
        return '"' + Ascii.truncate(text, MAX_QUOTED_LENGTH, "...") + '"';
    }
}
