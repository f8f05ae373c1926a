package dev.tidemark.sql.syntax;

/** What a statement does, as far as its text alone shows. EXPLAIN ANALYZE has the kind of its statement. */
public enum StatementKind {
    /** SELECT, VALUES, COPY TO, or EXPLAIN without ANALYZE. */
    QUERY,
    /** A write whose text reads no table or view, COPY FROM included. */
    BLIND_WRITE,
    /** UPDATE, DELETE, TRUNCATE, INSERT with ON CONFLICT, or an INSERT that names a table or view to read. */
    READ_DEPENDENT_WRITE,
    SUBSCRIBE,
    /** A change to the catalog. */
    DDL,
    /** A {@link SessionCommand}. */
    SESSION
}
