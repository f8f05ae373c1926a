package dev.tidemark.sql.statement;

import dev.tidemark.sql.plan.StatementPlan;
import org.jspecify.annotations.Nullable;

/**
 * What a locking clause covers of one table.
 *
 * @param rows returns those rows with all columns, which are NULL where an outer join found none; absent for the whole table
 */
public record LockPlan(int tableId, StatementPlan.@Nullable Query rows) {}
