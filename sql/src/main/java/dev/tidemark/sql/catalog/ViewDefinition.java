package dev.tidemark.sql.catalog;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.codec.Since;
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
 * @param plannerVersion the {@link #PLANNER_VERSION} of the release that planned it, which is 0 up to release 0.3.0
 * @param planningError why an upgrade could not plan it again, or null. Such a view has no storage, and its plan only has its types.
 * @param creation null if release 0.4.0 or earlier created it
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
        @Nullable SchemaReferences schemaReferences,
        int plannerVersion,
        @Nullable String planningError,
        @Since(ClusterVersion.V0_5) @Nullable ViewCreation creation) {
    /** A release increases this if earlier ones may have stored wrong plans or rows, so that its upgrade replaces them. */
    public static final int PLANNER_VERSION = 2;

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
                null,
                PLANNER_VERSION,
                null,
                null);
    }

    /** Returns the planner version of the views that are planned under {@code catalog}, whose cluster version decides which functions they use. */
    public static int getPlannerVersion(Catalog catalog) {
        return catalog.hasReached(ClusterVersion.V0_6) ? PLANNER_VERSION : 1;
    }

    /** Returns whether the next raise of the cluster version examines its plan and its storage. */
    public boolean isOutdated() {
        return plannerVersion < PLANNER_VERSION;
    }

    /** Returns whether a raise of the cluster version has replaced the plan of {@code earlier}, so that the rows may differ. */
    public boolean isReplannedSince(ViewDefinition earlier) {
        return plannerVersion != earlier.plannerVersion && !plan.equals(earlier.plan);
    }

    /** Throws unless a statement may use {@link #plan}. */
    public void checkReadable() {
        if (planningError != null) {
            throw SqlError.of(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "view \"%s\" of an earlier release must be dropped and created again: %s"
                                    .formatted(name, planningError))
                    .withHint("Its text is in pg_views or pg_matviews.")
                    .toException();
        }
    }

    public List<ViewFragment> listFragments() {
        return fragments == null ? List.of() : fragments;
    }

    public ViewDefinition withName(String newName) {
        return copyWith(newName, queryText, plan, indexes, fragments, namedColumns, schemaReferences);
    }

    public ViewDefinition withQueryText(String newText) {
        return copyWith(name, newText, plan, indexes, fragments, namedColumns, schemaReferences);
    }

    public ViewDefinition withReferences(Map<Integer, Set<Integer>> columns, SchemaReferences references) {
        return copyWith(name, queryText, plan, indexes, fragments, columns, references);
    }

    public ViewDefinition withIndexes(List<TableDefinition.Index> newIndexes) {
        return copyWith(name, queryText, plan, newIndexes, fragments, namedColumns, schemaReferences);
    }

    public ViewDefinition withStorage(Plan finishingPlan, @Nullable List<ViewFragment> newFragments) {
        return copyWith(name, queryText, finishingPlan, indexes, newFragments, namedColumns, schemaReferences);
    }

    /** Returns the form in which an upgrade keeps a view that it cannot plan, for the reason {@code message}. */
    public ViewDefinition withPlanningError(String message) {
        return withStorage(new Plan.Values(List.of(), plan.types()), materialized ? List.of() : null)
                .copyWithState(plannerVersion, message, creation);
    }

    public ViewDefinition withPlannerVersion(int version) {
        return copyWithState(version, planningError, creation);
    }

    public ViewDefinition withCreation(@Nullable ViewCreation newCreation) {
        return copyWithState(plannerVersion, planningError, newCreation);
    }

    private ViewDefinition copyWithState(
            int newVersion, @Nullable String newError, @Nullable ViewCreation newCreation) {
        return new ViewDefinition(
                id,
                name,
                materialized,
                columnNames,
                queryText,
                plan,
                dependencyIds,
                indexes,
                fragments,
                resultTable,
                namedColumns,
                schemaReferences,
                newVersion,
                newError,
                newCreation);
    }

    private ViewDefinition copyWith(
            String newName,
            String newText,
            Plan newPlan,
            List<TableDefinition.Index> newIndexes,
            @Nullable List<ViewFragment> newFragments,
            @Nullable Map<Integer, Set<Integer>> columns,
            @Nullable SchemaReferences references) {
        return new ViewDefinition(
                id,
                newName,
                materialized,
                columnNames,
                newText,
                newPlan,
                dependencyIds,
                newIndexes,
                newFragments,
                resultTable,
                columns,
                references,
                plannerVersion,
                planningError,
                creation);
    }
}
