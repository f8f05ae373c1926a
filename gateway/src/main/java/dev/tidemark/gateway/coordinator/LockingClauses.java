package dev.tidemark.gateway.coordinator;

import dev.tidemark.sql.catalog.Catalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The FOR UPDATE and FOR SHARE clauses of one execution of a statement. */
@FunctionalInterface
public interface LockingClauses {
    List<Read> planReads(Catalog catalog);

    /**
     * What a clause covers of one table.
     *
     * @param rows a query that returns those rows with all columns; absent for the whole table
     */
    record Read(int tableId, @Nullable Statement rows) {}
}
