package dev.tidemark.sql.catalog;

import dev.tidemark.sql.plan.Plan;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A plain or materialized view. Other views in {@code plan} are expanded, down to the fragments of materialized ones.
 *
 * @param indexes over the view's columns; only a materialized view has any
 * @param fragments the stored parts of a materialized view, or null until they are planned
 * @param resultTable whether planning puts the result into a table even where indexes or partial aggregates of the inputs
 *     could serve it. A read of the whole view is then 1.4 to 5.6 times as fast. It is off by default because one
 *     gateway maintains that table, which costs CPU, lags after a large write, and slows the writes that read the
 *     view. Turn it on for a view that is mostly read whole and
 *     whose inputs get no large writes. See journal/materialized-views.md.
 * @param namedColumns the positions of the columns that the query names, by table id, or null if release 0.2.0 or earlier stored it
 * @param schemaReferences null if release 0.2.0 or earlier stored it
 */
public record ViewDefinition(
        int id,
        String name,
        boolean materialized,
        List<String> columnNames,
        String queryText,
        Plan plan,
        Set<Integer> dependencyIds,
        List<TableDefinition.Index> indexes,
        @Nullable List<ViewFragment> fragments,
        boolean resultTable,
        @Nullable Map<Integer, Set<Integer>> namedColumns,
        @Nullable SchemaReferences schemaReferences) {
    public ViewDefinition(
            int id,
            String name,
            boolean materialized,
            List<String> columnNames,
            String queryText,
            Plan plan,
            Set<Integer> dependencyIds,
            boolean resultTable) {
        this(
                id,
                name,
                materialized,
                columnNames,
                queryText,
                plan,
                dependencyIds,
                List.of(),
                null,
                resultTable,
                null,
                null);
    }

    public List<ViewFragment> listFragments() {
        return fragments == null ? List.of() : fragments;
    }

    public ViewDefinition withReferences(Map<Integer, Set<Integer>> columns, SchemaReferences references) {
        return copyWith(plan, indexes, fragments, columns, references);
    }

    public ViewDefinition withIndexes(List<TableDefinition.Index> newIndexes) {
        return copyWith(plan, newIndexes, fragments, namedColumns, schemaReferences);
    }

    public ViewDefinition withStorage(Plan finishingPlan, @Nullable List<ViewFragment> newFragments) {
        return copyWith(finishingPlan, indexes, newFragments, namedColumns, schemaReferences);
    }

    private ViewDefinition copyWith(
            Plan newPlan,
            List<TableDefinition.Index> newIndexes,
            @Nullable List<ViewFragment> newFragments,
            @Nullable Map<Integer, Set<Integer>> columns,
            @Nullable SchemaReferences references) {
        return new ViewDefinition(
                id,
                name,
                materialized,
                columnNames,
                queryText,
                newPlan,
                dependencyIds,
                newIndexes,
                newFragments,
                resultTable,
                columns,
                references);
    }
}
