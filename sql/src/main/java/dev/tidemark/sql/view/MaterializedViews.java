package dev.tidemark.sql.view;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.catalog.ViewFragment;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Derives the storage of materialized views from their definitions: fragments, their copies, and the indexes that
 * maintenance looks rows up by. Because all of it is derived, no DDL statement needs to know about it.
 */
public final class MaterializedViews {
    /** The names of indexes and tables that exist only for materialized views start with this. */
    public static final String HIDDEN_NAME_PREFIX = "$view_storage_";

    /** An index also serves the prefixes of its columns, so longer keys are considered first. */
    private static final Comparator<List<Integer>> LONGEST_FIRST =
            Comparator.<List<Integer>>comparingInt(columns -> -columns.size()).thenComparing(Object::toString);

    private final Catalog catalog;
    private final Map<Integer, ViewDefinition> views;
    private final Map<Integer, ViewFragment> fragments = new TreeMap<>();

    /** For each table or fragment, the column lists by which views need it to be ordered. */
    private final Map<Integer, Set<List<Integer>>> requiredKeys = new HashMap<>();

    private int nextId;

    private MaterializedViews(Catalog catalog) {
        this.catalog = catalog;
        this.views = new TreeMap<>(catalog.views());
        this.nextId = catalog.nextId();
    }

    /**
     * Returns {@code catalog}, with the same version, after planning its new materialized views, adding the storage that
     * its views need, and removing the storage that they no longer need.
     */
    public static Catalog reconcileStorage(Catalog catalog, StatementContext context) {
        return new MaterializedViews(catalog).reconcile(context);
    }

    private Catalog reconcile(StatementContext context) {
        views.replaceAll((_, view) -> view.materialized() && view.fragments() == null
                ? planStorage(view, catalog, () -> nextId++, context)
                : view);
        views.values()
                .forEach(view -> view.listFragments()
                        .forEach(fragment -> fragments.put(fragment.table().id(), fragment)));
        views.values().stream()
                .filter(view -> view.materialized() && view.planningError() == null)
                .forEach(this::collectRequiredKeys);
        fragments.replaceAll((_, fragment) -> fragment.withCopies(reconcileCopies(fragment)));
        views.replaceAll((_, view) -> view.materialized()
                ? view.withStorage(
                        view.plan(),
                        view.listFragments().stream()
                                .map(fragment -> getFragment(fragment.table().id()))
                                .toList())
                : view);

        Map<Integer, TableDefinition> tables = new TreeMap<>(catalog.tables());
        tables.values().removeIf(table -> table.kind() == TableKind.ACCUMULATION);
        tables.replaceAll((_, table) -> table.kind() == TableKind.BASE ? reconcileTable(table) : table);
        for (ViewFragment fragment : fragments.values()) {
            if (!fragment.local()) {
                fragment.table().indexes().forEach(copy -> tables.put(copy.id(), createCopyTable(fragment, copy)));
            }
        }
        return catalog.withDefinitions(nextId, Map.copyOf(tables), Map.copyOf(views));
    }

    /** Returns {@code view} with its finishing plan and its fragments, which {@link #reconcileStorage} then stores. */
    public static ViewDefinition planStorage(
            ViewDefinition view, Catalog catalog, IntSupplier ids, StatementContext context) {
        FragmentPlanner planner = new FragmentPlanner(catalog, view, ids);
        Plan plan = planner.planView(context);
        return view.withStorage(plan, planner.getFragments());
    }

    /**
     * Returns {@code view}, which has been planned before, with new fragments of the same contents.
     *
     * @param newFragmentIds for each fragment of another view that it reads, the id of the replacement in {@code catalog}
     */
    public static ViewDefinition replaceStorage(
            ViewDefinition view, Catalog catalog, IntSupplier ids, Map<Integer, Integer> newFragmentIds) {
        FragmentPlanner planner = new FragmentPlanner(catalog, view, ids);
        Plan plan = planner.replaceFragments(view.plan(), newFragmentIds);
        return view.withStorage(plan, view.materialized() ? planner.getFragments() : null);
    }

    /** Returns whether the storage of {@code view} can be ordered as {@code index} is. */
    public static boolean canStoreIndex(ViewDefinition view, TableDefinition.Index index) {
        return !KeyTracer.traceColumns(view.plan(), index.columns()).isEmpty();
    }

    private ViewFragment getFragment(int id) {
        return Objects.requireNonNull(fragments.get(id));
    }

    private void collectRequiredKeys(ViewDefinition view) {
        for (TableDefinition.Index index : view.indexes()) {
            List<KeyTracer.Target> targets = KeyTracer.traceColumns(view.plan(), index.columns());
            if (targets.isEmpty()) {
                throw SqlException.createUnsupported(
                        "an index on a materialized view that starts with an aggregated or limited column");
            }
            targets.forEach(this::requireKey);
        }
        // A read of a key join can start from any input, and is indexed by its first column as a stored result is.
        boolean isKeyJoin = KeyJoins.isKeyJoin(view.plan(), catalog);
        KeyTracer.listLookups(view.plan(), isKeyJoin).forEach(this::requireKey);
        if (isKeyJoin && !view.plan().types().isEmpty()) {
            KeyTracer.traceColumns(view.plan(), List.of(0)).forEach(this::requireKey);
        }
        for (ViewFragment fragment : view.listFragments()) {
            if (!fragment.local()) {
                KeyTracer.listLookups(fragment.rows(), true).forEach(this::requireKey);
                requireInputKey(fragment, fragment.table().indexes().getFirst().columns());
            }
        }
    }

    private void requireKey(KeyTracer.Target target) {
        if (requiredKeys
                        .computeIfAbsent(target.relationId(), _ -> new TreeSet<>(LONGEST_FIRST))
                        .add(target.columns())
                && target.isFragment()
                && !getFragment(target.relationId()).local()) {
            requireInputKey(getFragment(target.relationId()), target.columns());
        }
    }

    /** While a fragment's maintainer is far behind, a read by key is computed from the inputs, through this index. */
    private void requireInputKey(ViewFragment fragment, List<Integer> columns) {
        KeyTracer.traceAnyColumn(fragment.rows(), columns.stream().limit(1)).forEach(this::requireKey);
    }

    private List<TableDefinition.Index> reconcileCopies(ViewFragment fragment) {
        List<TableDefinition.Index> copies = fragment.table().indexes();
        return reconcileIndexes(
                fragment.table().id(), List.of(), copies.subList(0, 1), copies.subList(1, copies.size()));
    }

    private TableDefinition reconcileTable(TableDefinition table) {
        List<TableDefinition.Index> hidden = table.indexes().stream()
                .filter(index -> index.name().startsWith(HIDDEN_NAME_PREFIX))
                .toList();
        List<TableDefinition.Index> declared = table.indexes().stream()
                .filter(index -> !hidden.contains(index))
                .toList();
        List<TableDefinition.LocalAccumulation> accumulations = new ArrayList<>();
        for (ViewFragment fragment : fragments.values()) {
            LinearPlan rows = LinearPlan.collapse(fragment.rows());
            if (fragment.local() && rows.source() instanceof Plan.Scan scan && scan.tableId() == table.id()) {
                fragment.table()
                        .indexes()
                        .forEach(copy -> accumulations.add(new TableDefinition.LocalAccumulation(
                                copy.id(), fragment.createAccumulation(copy, rows.getFilter(), rows.outputs()))));
            }
        }
        return table.withIndexes(reconcileIndexes(table.id(), table.primaryKey(), declared, hidden))
                .withAccumulations(accumulations);
    }

    /** Returns {@code declared} and a hidden index for each required key that they lack, taken from {@code hidden} if possible. */
    private List<TableDefinition.Index> reconcileIndexes(
            int relationId,
            List<Integer> primaryKey,
            List<TableDefinition.Index> declared,
            List<TableDefinition.Index> hidden) {
        List<TableDefinition.Index> indexes = new ArrayList<>(declared);
        for (List<Integer> columns : requiredKeys.getOrDefault(relationId, Set.of())) {
            Predicate<TableDefinition.Index> serves =
                    index -> index.predicate() == null && startsWith(index.columns(), columns);
            if (!startsWith(primaryKey, columns) && indexes.stream().noneMatch(serves)) {
                indexes.add(hidden.stream().filter(serves).findFirst().orElseGet(() -> createHiddenIndex(columns)));
            }
        }
        return List.copyOf(indexes);
    }

    private TableDefinition.Index createHiddenIndex(List<Integer> columns) {
        int id = nextId++;
        return new TableDefinition.Index(id, HIDDEN_NAME_PREFIX + id, columns);
    }

    private static boolean startsWith(List<Integer> columns, List<Integer> prefix) {
        return Collections.indexOfSubList(columns, prefix) == 0;
    }

    private static TableDefinition createCopyTable(ViewFragment fragment, TableDefinition.Index copy) {
        List<SqlType> rowTypes = fragment.rows().types();
        List<SqlType> types = new ArrayList<>(
                fragment.getKeyOrder(copy).stream().map(rowTypes::get).toList());
        types.addAll(Collections.nCopies(fragment.getAdditiveWidth() - fragment.keyWidth(), SqlType.RECORD));
        return ViewFragment.createTable(
                copy.id(),
                HIDDEN_NAME_PREFIX + copy.id(),
                types,
                IntStream.range(0, fragment.keyWidth()).boxed().toList(),
                List.of());
    }
}
