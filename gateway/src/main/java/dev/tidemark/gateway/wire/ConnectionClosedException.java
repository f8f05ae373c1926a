package dev.tidemark.gateway.wire;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import org.jspecify.annotations.Nullable;

/** Ends a session. It is no {@link SqlException}, so that no statement can fail with it and leave the session open. */
public final class ConnectionClosedException extends RuntimeException {
    private final transient @Nullable SqlError fatalError;

    /** The client has disconnected. */
    public ConnectionClosedException() {
        super("the client closed the connection", null, false, false);
        this.fatalError = null;
    }

    /** The server closes the connection after sending {@code fatalError}. */
    public ConnectionClosedException(SqlError fatalError) {
        super(fatalError.message(), null, false, false);
        this.fatalError = fatalError;
    }

    public ConnectionClosedException(SqlState state, String message) {
        this(SqlError.of(state, message));
    }

    public @Nullable SqlError getFatalError() {
        return fatalError;
    }
}
