package dev.tidemark.sql.function;

/** Where a cast occurs. Each context allows the casts of the contexts before it. */
public enum CastContext {
    IMPLICIT,
    ASSIGNMENT,
    EXPLICIT
}
