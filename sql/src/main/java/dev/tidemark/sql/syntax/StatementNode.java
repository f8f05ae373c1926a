package dev.tidemark.sql.syntax;

/** The root of a syntax tree. */
public interface StatementNode {}
