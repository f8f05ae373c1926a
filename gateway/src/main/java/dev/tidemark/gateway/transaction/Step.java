package dev.tidemark.gateway.transaction;

import dev.tidemark.gateway.statement.Statement;

/** One element of a {@link StepList}: a statement, and what its client knows of it. */
sealed interface Step {
    Statement statement();

    /** A write or query that is not answered. It returns whatever it gives at the commit timestamp. */
    record Pending(Statement statement) implements Step {}

    /** An answered write, which followed {@code undoneCount} writes that were undone by then. */
    record Write(Statement statement, long rowCount, int undoneCount) implements Step {}

    /** An answered query. The commit only validates it. */
    record Query(Statement statement) implements Step {}

    /** A statement that has failed or was rolled back, or a ROLLBACK TO SAVEPOINT. The commit only validates it. */
    record Undone(Statement statement) implements Step {}

    /** A write of a {@link CatalogChange}. It is removed if the change must be repeated on a later catalog. */
    record Ddl(Statement statement) implements Step {}
}
