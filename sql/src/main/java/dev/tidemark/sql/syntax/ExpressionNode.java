package dev.tidemark.sql.syntax;

/** A scalar expression. */
public interface ExpressionNode {}
