package dev.tidemark.sql.function;

import dev.tidemark.core.SqlException;

/** The set-returning functions. */
public final class SetFunctions {
    private SetFunctions() {}

    public static SetFunction getFunction(String identifier) {
        throw SqlException.createUnsupported(identifier);
    }
}
