package dev.tidemark.core;

/** Carries a {@link SqlError} to the client. Only internal errors record a stack trace, because others are routine. */
public final class SqlException extends RuntimeException {
    private final transient SqlError error;
    private final boolean isAbort;

    public SqlException(SqlError error) {
        this(error, false);
    }

    private SqlException(SqlError error, boolean isAbort) {
        super(error.message(), null, false, error.state() == SqlState.INTERNAL_ERROR);
        this.error = error;
        this.isAbort = isAbort;
    }

    public SqlException(SqlState state, String message) {
        this(SqlError.of(state, message));
    }

    /** Returns the 0A000 error that names {@code feature}. */
    public static SqlException createUnsupported(String feature) {
        return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
    }

    /** Returns an exception that does not follow from the inputs of an evaluation, such as a lack of memory or a cancellation. */
    public static SqlException createAbort(SqlError error) {
        return new SqlException(error, true);
    }

    /** Rethrows an {@linkplain #createAbort abort}. Code that turns errors into rows must call it, because a retraction would not fail alike. */
    public void throwIfAbort() {
        if (isAbort) {
            throw this;
        }
    }

    public SqlError getError() {
        return error;
    }

    public SqlState getState() {
        return error.state();
    }
}
