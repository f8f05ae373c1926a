package dev.tidemark.commit.reference;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ForeignKey;
import dev.tidemark.sql.catalog.ForeignKey.ReferentialAction;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The foreign keys that a write can violate or trigger, directly or through cascades. It is immutable. */
public final class ReferenceRules {
    /** By the identity of the catalog, which the values must not reference. */
    private static final LoadingCache<Catalog, CompiledKeys> COMPILED_KEYS = Caffeine.newBuilder()
            .weakKeys()
            .executor(Runnable::run)
            .build(_ -> new CompiledKeys(new ConcurrentHashMap<>(), new ConcurrentHashMap<>()));

    private final List<Link> links = new ArrayList<>();
    private final List<Link> cascadingLinks;
    private final Map<Integer, TableDefinition> cascadeTables = new TreeMap<>();

    private final List<TableDefinition> insertedCascadeTables;

    /** What a write may do to the rows of a table. */
    private record Footprint(TableDefinition table, boolean inserts, boolean deletes, List<Integer> updatedColumns) {
        boolean updates(List<Integer> columns) {
            return !Collections.disjoint(updatedColumns, columns);
        }
    }

    private record LinkId(int childTableId, String name) {}

    /** What all statements of one catalog share. */
    private record CompiledKeys(Map<LinkId, Link> links, Map<Integer, ReferenceRules> insertRulesByTableId) {}

    private ReferenceRules(List<Footprint> writes, List<Integer> ignoredChildIds, Catalog catalog) {
        Map<LinkId, Link> found = new LinkedHashMap<>();
        BiConsumer<TableDefinition, ForeignKey> addLink = (child, key) -> found.computeIfAbsent(
                new LinkId(child.id(), key.name()),
                id -> COMPILED_KEYS.get(catalog).links().computeIfAbsent(id, _ -> new Link(key, child, catalog)));
        List<Footprint> footprints = new ArrayList<>(writes);
        for (int index = 0; index < footprints.size(); index++) {
            Footprint footprint = footprints.get(index);
            TableDefinition table = footprint.table();
            table.foreignKeys().stream()
                    .filter(key -> footprint.inserts() || footprint.updates(key.columns()))
                    .forEach(key -> addLink.accept(table, key));
            if (!footprint.deletes() && footprint.updatedColumns().isEmpty()) {
                continue;
            }
            for (TableDefinition child : catalog.listChildTables(table.id())) {
                for (ForeignKey key : child.foreignKeys()) {
                    if (key.parentTableId() != table.id()
                            || ignoredChildIds.contains(child.id())
                            || !(footprint.deletes() || footprint.updates(key.parentColumns()))) {
                        continue;
                    }
                    addLink.accept(child, key);
                    if (findCascade(footprint, child, key) instanceof Footprint cascade) {
                        cascadeTables.put(child.id(), child);
                        if (!footprints.contains(cascade)) {
                            footprints.add(cascade);
                        }
                    }
                }
            }
        }
        links.addAll(found.values());
        insertedCascadeTables = cascadeTables.values().stream()
                .filter(table -> writes.stream()
                                .anyMatch(write ->
                                        write.inserts() && write.table().id() == table.id())
                        && footprints.stream()
                                .anyMatch(write ->
                                        write.deletes() && write.table().id() == table.id()))
                .toList();
        cascadingLinks = links.stream().filter(Link::changesChildren).toList();
    }

    /** Returns null if no execution of {@code write} has anything to enforce. */
    public static @Nullable ReferenceRules findRules(StatementPlan.Write write, Catalog catalog) {
        List<Plan> sources = write.parts().isEmpty() ? List.of(write.source()) : Plans.getInputs(write.source());
        List<Footprint> footprints = IntStream.range(0, sources.size())
                .mapToObj(index -> describeWrite(
                        catalog.getTable(
                                index < write.parts().size()
                                        ? write.parts().get(index).tableId()
                                        : write.tableId()),
                        sources.get(index)))
                .toList();
        return findRules(footprints, write.truncatedTableIds(), catalog);
    }

    /** The same for an INSERT into {@code table}. */
    public static @Nullable ReferenceRules findInsertRules(TableDefinition table, Catalog catalog) {
        return table.foreignKeys().isEmpty()
                ? null
                : COMPILED_KEYS
                        .get(catalog)
                        .insertRulesByTableId()
                        .computeIfAbsent(
                                table.id(),
                                _ -> findRules(
                                        List.of(new Footprint(table, true, false, List.of())), List.of(), catalog));
    }

    private static @Nullable ReferenceRules findRules(
            List<Footprint> writes, List<Integer> ignoredChildIds, Catalog catalog) {
        // A restore loads tables that were consistent, in any order.
        ReferenceRules rules = writes.getFirst().table().kind() == TableKind.BASE
                ? new ReferenceRules(writes, ignoredChildIds, catalog)
                : null;
        return rules == null || rules.links.isEmpty() ? null : rules;
    }

    private static @Nullable Footprint findCascade(Footprint parent, TableDefinition child, ForeignKey key) {
        boolean deletes = parent.deletes() && key.onDelete() == ReferentialAction.CASCADE;
        boolean updates = (parent.deletes() && key.onDelete() == ReferentialAction.SET_NULL)
                || (parent.updates(key.parentColumns()) && key.onUpdate().changesChildren());
        return deletes || updates ? new Footprint(child, false, deletes, updates ? key.columns() : List.of()) : null;
    }

    /** Whatever the plan does not evidently exclude counts as possible. */
    private static Footprint describeWrite(TableDefinition table, Plan source) {
        List<Integer> allColumns =
                IntStream.range(0, table.columns().size()).boxed().toList();
        if (source instanceof Plan.Values values
                && values.rows().stream().allMatch(row -> isAbsent(row.get(StatementPlan.Write.OLD_ROW)))) {
            return new Footprint(table, true, false, List.of());
        }
        if (!(source instanceof Plan.Project outputs)) {
            return new Footprint(table, true, true, allColumns);
        }
        Expression oldRow = outputs.expressions().get(StatementPlan.Write.OLD_ROW);
        Expression newRow = outputs.expressions().get(StatementPlan.Write.NEW_ROW);
        if (isAbsent(oldRow) || isAbsent(newRow)) {
            return new Footprint(table, !isAbsent(newRow), !isAbsent(oldRow), List.of());
        }
        while (newRow instanceof Expression.Case checked
                && checked.results().stream().allMatch(Expression.Raise.class::isInstance)) {
            newRow = checked.otherwise();
        }
        if (!(oldRow instanceof Expression.Tuple) || !(newRow instanceof Expression.Tuple)) {
            return new Footprint(table, true, !(newRow instanceof Expression.Tuple), allColumns);
        }
        List<Expression> oldValues = Expressions.getChildren(oldRow);
        List<Expression> newValues = Expressions.getChildren(newRow);
        return new Footprint(
                table,
                false,
                false,
                allColumns.stream()
                        .filter(column -> !oldValues.get(column).equals(newValues.get(column)))
                        .toList());
    }

    private static boolean isAbsent(Expression row) {
        return row instanceof Expression.Constant constant && constant.value() == null;
    }

    List<Link> getLinks() {
        return links;
    }

    /** Returns the links that have CASCADE or SET NULL. */
    List<Link> getCascadingLinks() {
        return cascadingLinks;
    }

    /** Includes the shared links, which only the plan retains once the catalog has changed. */
    public long estimateHeapBytes() {
        return links.stream().mapToLong(Link::estimateHeapBytes).sum();
    }

    public boolean hasDeferrableKeys() {
        return links.stream().anyMatch(link -> link.getForeignKey().isDeferrable());
    }

    /** Returns the ids of the child and parent tables of the foreign keys. */
    public Set<Integer> collectTableIds() {
        return links.stream()
                .flatMap(link -> Stream.of(
                        link.getChildren().getTableId(), link.getForeignKey().parentTableId()))
                .collect(Collectors.toSet());
    }

    /** Returns the tables that cascades may write. */
    public Collection<TableDefinition> getCascadeTables() {
        return cascadeTables.values();
    }

    /** Returns the tables from which a cascade may delete a row that the same statement inserts. */
    public List<TableDefinition> getInsertedCascadeTables() {
        return insertedCascadeTables;
    }

    /** Returns the settings that the checks of those tables read. */
    public Set<String> collectSettings() {
        return cascadingLinks.stream()
                .flatMap(link -> link.getChild().listAllChecks().stream())
                .flatMap(check -> Expressions.collectSettings(check.predicate()).stream())
                .collect(Collectors.toSet());
    }

    /** Returns whether an evaluation under one of the rules is also one under the other. Null stands for no rules. */
    public static boolean areEquivalent(@Nullable ReferenceRules first, @Nullable ReferenceRules second) {
        return describeSemantics(first).equals(describeSemantics(second));
    }

    private static List<List<Object>> describeSemantics(@Nullable ReferenceRules rules) {
        return rules == null
                ? List.of()
                : rules.links.stream().map(Link::describeSemantics).toList();
    }
}
