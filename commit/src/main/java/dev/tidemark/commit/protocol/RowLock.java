package dev.tidemark.commit.protocol;

import dev.tidemark.sql.syntax.LockingClause;

/** The lock of the row of {@code tableId} that has the {@link dev.tidemark.sql.expression.RowLockIds lock id} {@code id}. */
public record RowLock(int tableId, long id, LockingClause.Mode mode) {}
