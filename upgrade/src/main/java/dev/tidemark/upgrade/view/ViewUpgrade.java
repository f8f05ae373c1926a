package dev.tidemark.upgrade.view;

import com.google.common.base.Preconditions;
import com.google.common.collect.Streams;
import dev.tidemark.core.SqlException;
import dev.tidemark.sql.binder.SystemCatalog;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ViewCreation;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.ddl.ViewRebinder;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.parser.StatementParser;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.view.MaterializedViews;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Upgrades the {@linkplain ViewDefinition#isOutdated outdated} views of a catalog. A view with a {@link ViewCreation} is planned again. Of an older one, only the stored plan says for
 * certain what it means, so it keeps that plan unless {@link PlannerFixes} may affect it, or a view that it reads has changed. A materialized view
 * gets storage with new ids, which is built like that of a new view, so no stored row of it is read again. A view of release 0.4.0 or later that
 * no fix affects, and whose inputs stay as they are, stays as it is too.
 */
public final class ViewUpgrade {
    private final Catalog original;
    private final SystemCatalog systemCatalog;
    private final Map<Integer, ViewDefinition> views;
    private final PlannedViews plannedViews;
    private final int plannerVersion;
    private final Set<Integer> visitedViewIds = new HashSet<>();
    private final Set<Integer> replacedViewIds = new HashSet<>();
    private final Set<Integer> changedViewIds = new HashSet<>();

    /** The replacement of each fragment of the views that have not changed. */
    private final Map<Integer, Integer> newFragmentIds = new HashMap<>();

    private int nextId;

    private ViewUpgrade(Catalog original, SystemCatalog systemCatalog, PlannedViews plannedViews) {
        this.plannedViews = plannedViews;
        this.original = original;
        this.systemCatalog = systemCatalog;
        views = new TreeMap<>(original.views());
        nextId = plannedViews.getNextId();
        plannerVersion = ViewDefinition.getPlannerVersion(original);
    }

    /** Returns {@code catalog} with current views. A view that cannot be planned has a {@link ViewDefinition#planningError} in it. */
    public static Catalog upgradeViews(Catalog catalog, SystemCatalog systemCatalog) {
        return upgradeViews(catalog, systemCatalog, new PlannedViews(catalog.nextId()));
    }

    /** The same, with the views of {@code plannedViews} that are still valid. It adds the others there. */
    public static Catalog upgradeViews(Catalog catalog, SystemCatalog systemCatalog, PlannedViews plannedViews) {
        Preconditions.checkArgument(
                catalog.nextId() <= plannedViews.getFirstId(),
                "the catalog has used the id %s",
                plannedViews.getFirstId());
        ViewUpgrade upgrade = new ViewUpgrade(catalog, systemCatalog, plannedViews);
        new TreeSet<>(catalog.views().keySet()).forEach(upgrade::upgradeView);
        return upgrade.replacedViewIds.isEmpty()
                ? catalog
                : MaterializedViews.reconcileStorage(upgrade.buildCatalog(), StatementContext.EMPTY);
    }

    private Catalog buildCatalog() {
        return original.withDefinitions(nextId, original.tables(), views);
    }

    /** A replaced view may read one with a greater id, so those that it reads come first. */
    private void upgradeView(int id) {
        if (!(views.get(id) instanceof ViewDefinition stored) || !visitedViewIds.add(id)) {
            return;
        }
        stored.dependencyIds().forEach(this::upgradeView);
        if (!needsUpgrade(stored)) {
            // A view that is upgraded may read these.
            stored.listFragments()
                    .forEach(fragment -> newFragmentIds.put(
                            fragment.table().id(), fragment.table().id()));
            return;
        }
        ViewDefinition view = findOrPlanView(stored);
        views.put(id, view);
        replacedViewIds.add(id);
        List<Integer> storedIds = listFragmentIds(stored);
        List<Integer> newIds = listFragmentIds(view);
        if (view.planningError() != null || storedIds.size() != newIds.size()) {
            changedViewIds.add(id);
        } else if (!changedViewIds.contains(id)) {
            Streams.forEachPair(storedIds.stream(), newIds.stream(), newFragmentIds::put);
        }
    }

    private ViewDefinition findOrPlanView(ViewDefinition stored) {
        List<Object> inputs = new ArrayList<>(List.of(stored));
        for (int id : stored.dependencyIds()) {
            // DDL that a view permits leaves its plan valid. Without a creation, the plan is inferred from the tables.
            Object input = views.containsKey(id) || stored.creation() != null
                    ? views.get(id)
                    : original.tables().get(id);
            inputs.add(Optional.ofNullable(input));
        }
        PlannedViews.Entry entry = plannedViews.findEntry(stored.id(), inputs);
        if (entry == null) {
            ViewDefinition view = planView(stored).withPlannerVersion(plannerVersion);
            entry = new PlannedViews.Entry(inputs, view, changedViewIds.contains(stored.id()));
            plannedViews.putEntry(entry, nextId);
        } else if (entry.isChanged()) {
            changedViewIds.add(stored.id());
        }
        return entry.view();
    }

    /** A view that an earlier upgrade could not plan has lost its plan, and with it the evidence of its meaning. */
    private boolean needsUpgrade(ViewDefinition view) {
        return view.planningError() == null
                && (view.plannerVersion() == 0
                        || !Collections.disjoint(view.dependencyIds(), replacedViewIds)
                        || (view.plannerVersion() < plannerVersion && PlannerFixes.mayAffectView(view)));
    }

    private ViewDefinition planView(ViewDefinition outdated) {
        try {
            if (outdated.creation() instanceof ViewCreation creation) {
                changedViewIds.add(outdated.id());
                return restoreIndexes(
                        outdated,
                        ViewRebinder.rebindView(
                                outdated, outdated.id(), creation, buildCatalog(), systemCatalog, () -> nextId++));
            }
            ViewDefinition stored = outdated.plannerVersion() == 0
                    ? outdated.withQueryText(StatementParser.castNegatedLiterals(outdated.queryText()))
                    : outdated;
            boolean readsChangedView = !Collections.disjoint(stored.dependencyIds(), changedViewIds);
            if (!readsChangedView && !PlannerFixes.mayAffectView(stored)) {
                return MaterializedViews.replaceStorage(stored, buildCatalog(), () -> nextId++, newFragmentIds);
            }
            ViewReplanner.Candidate replanned = new ViewReplanner(stored, buildCatalog(), systemCatalog).replanView();
            if (readsChangedView || !replanned.isExact()) {
                changedViewIds.add(stored.id());
            }
            nextId = replanned.nextId();
            return restoreIndexes(stored, replanned.view());
        } catch (SqlException e) {
            e.throwIfAbort();
            return outdated.withPlanningError(e.getError().message());
        } catch (RuntimeException | StackOverflowError e) {
            // One view must not keep all others from being read.
            return outdated.withPlanningError(e.toString());
        }
    }

    private static ViewDefinition restoreIndexes(ViewDefinition stored, ViewDefinition view) {
        return view.withIndexes(stored.indexes().stream()
                .filter(index -> MaterializedViews.canStoreIndex(view, index))
                .toList());
    }

    /** Returns the ids of the fragments of {@code view}, in the order in which its plan reads them. */
    private static List<Integer> listFragmentIds(ViewDefinition view) {
        List<Integer> ids = new ArrayList<>();
        Plans.visitNodes(view.plan(), node -> {
            if (node instanceof Plan.ViewScan scan) {
                ids.add(scan.fragmentId());
            }
        });
        ids.retainAll(view.listFragments().stream()
                .map(fragment -> fragment.table().id())
                .toList());
        return ids;
    }
}
