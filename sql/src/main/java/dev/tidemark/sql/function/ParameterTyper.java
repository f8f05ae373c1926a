package dev.tidemark.sql.function;

import dev.tidemark.core.SqlType;

/** Tells the binder which type resolution chose for a parameter of type UNKNOWN. */
@FunctionalInterface
public interface ParameterTyper {
    /** Records that the parameter with the 0-based {@code index} has {@code type}, which has no modifiers. */
    void assignType(int index, SqlType type);
}
