package dev.tidemark.gateway.statement;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import org.jspecify.annotations.Nullable;

/**
 * The state of a transaction that a query reads although it starts after further writes.
 *
 * @param writeCount how many of the buffered writes the query sees
 * @param retainedSource present if the transaction may commit before the query starts
 * @param commitTimestamp that of the writes that the query sees, or 0 if there are none or they have not committed. No commit has
 *     validated the query, so it applies them to the state just before that timestamp, and not to the snapshot.
 */
public record ReadPosition(int writeCount, @Nullable RetainedSource retainedSource, long commitTimestamp) {
    /** Returns this position after its transaction has committed at {@code timestamp}. */
    public ReadPosition withCommit(long timestamp) {
        return new ReadPosition(writeCount, retainedSource, writeCount == 0 ? 0 : timestamp);
    }

    /** Returns the plan of {@code query} under {@code catalog}, which must also hold at a commit under {@code commitCatalog}. */
    public ExecutablePlan planQuery(Statement query, Catalog catalog, Catalog commitCatalog) {
        ExecutablePlan plan = query.planner().apply(catalog);
        if (commitTimestamp != 0 && !CatalogDependencies.hasSamePlan(plan, query, commitCatalog)) {
            throw new PlanChangedException().toError().toException();
        }
        return plan;
    }

    /** The snapshot with the writes so far, which neither later writes nor the commit change until {@code registration} closes. */
    public record RetainedSource(DataSource source, Catalog catalog, UpdateCursor registration) {}
}
