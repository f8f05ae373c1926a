package dev.tidemark.sql.catalog;

/** What the rows of a stored table mean. */
public enum TableKind {
    /** A user's table. */
    BASE,
    /** The key columns of a unique constraint, for each row in which none is NULL. Its primary key enforces the constraint. */
    UNIQUE_KEYS,
    /** Additive rows of a materialized view. A written row is added to the stored row that has the same primary key. */
    ACCUMULATION,
    /** Transaction outcomes, which are only inserted, and which each replica expires by itself. */
    OUTCOMES,
    /** Another table that the system writes. */
    SYSTEM,
    /** The output of a part of a materialized view, as the optimizer sees it. It is not among the stored tables. */
    VIEW_FRAGMENT,
    /** A table that a restore is loading. Clients cannot name it, and its rows may be as large as ADD COLUMN has made them. */
    RESTORING,
    /** Rows that are only inserted, and that replicas store only in their history. */
    HISTORY_ONLY
}
