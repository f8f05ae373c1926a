package dev.tidemark.sql.syntax;

/** The root of a syntax tree. */
public sealed interface StatementNode permits DataStatement, Definition, SessionCommand {}
