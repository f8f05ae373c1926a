package dev.tidemark.gateway.coordinator;

import com.google.common.collect.Sets;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.PlanFootprint;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Replaces the text and the parse tree of a query that has run by the definitions that its plan depends on. */
record QuerySummary(ExecutablePlan plan, List<TableDefinition> tables, List<ViewDefinition> views) {
    /** Returns a statement that stands for {@code query} at the commit. {@code plan} is its plan under {@code catalog}. */
    static Statement summarizeQuery(Statement query, ExecutablePlan plan, Catalog catalog) {
        Map<Integer, Set<Integer>> namedColumns = query.namedColumns().get();
        Catalog read = PlanFootprint.restrictCatalog(catalog, plan.getPlan().source());
        Set<Integer> ids = Sets.union(
                namedColumns.keySet(),
                Sets.union(read.tables().keySet(), read.views().keySet()));
        QuerySummary summary =
                new QuerySummary(plan, listDefinitions(catalog.tables(), ids), listDefinitions(catalog.views(), ids));
        // An outcome records no digest of a query that was answered before the commit.
        return new Statement(
                summary::getPlan, () -> namedColumns, query.context(), null, false, () -> 0, query.readPosition());
    }

    private static <T> List<T> listDefinitions(Map<Integer, T> definitions, Set<Integer> ids) {
        return ids.stream()
                .filter(definitions::containsKey)
                .map(definitions::get)
                .toList();
    }

    /** Throws 40001 if {@code catalog} may give the query another result. */
    private ExecutablePlan getPlan(Catalog catalog) {
        if (tables.stream().allMatch(table -> isStillValid(table, catalog))
                && views.stream().allMatch(view -> view.equals(catalog.views().get(view.id())))) {
            return plan;
        }
        throw new Workspace.PlanChangedException().toError().toException();
    }

    /** A plan stays correct if its table gains an index, a constraint or an accumulation. */
    private static boolean isStillValid(TableDefinition table, Catalog catalog) {
        return catalog.tables().get(table.id()) instanceof TableDefinition later
                && later.name().equals(table.name())
                && later.columns().equals(table.columns())
                && later.primaryKey().equals(table.primaryKey())
                && later.indexes().containsAll(table.indexes())
                && later.uniqueConstraints().containsAll(table.uniqueConstraints())
                && later.accumulations().containsAll(table.accumulations());
    }
}
