package dev.tidemark.server.support;

import org.jspecify.annotations.Nullable;

/** A failure that the operator can correct. Its message names the cause and the fix, and is printed without a trace. */
public final class OperatorException extends RuntimeException {
    public OperatorException(String format, @Nullable Object... arguments) {
        super(format.formatted(arguments));
    }
}
