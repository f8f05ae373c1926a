package dev.tidemark.sql.expression;

/** A comparison by {@link dev.tidemark.core.Values#compare}. All but {@link #NOT_DISTINCT} yield NULL for a NULL operand. */
public enum ComparisonOperator {
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    NOT_DISTINCT
}
