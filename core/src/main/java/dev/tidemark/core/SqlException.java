package dev.tidemark.core;

/** Carries a {@link SqlError} to the client. Only internal errors record a stack trace, because others are routine. */
public final class SqlException extends RuntimeException {
    private final transient SqlError error;

    public SqlException(SqlError error) {
        super(error.message(), null, false, error.state() == SqlState.INTERNAL_ERROR);
        this.error = error;
    }

    public SqlException(SqlState state, String message) {
        this(SqlError.of(state, message));
    }

    /** Returns the 0A000 error that names {@code feature}. */
    public static SqlException createUnsupported(String feature) {
        return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
    }

    public SqlError getError() {
        return error;
    }

    public SqlState getState() {
        return error.state();
    }
}
