package dev.tidemark.upgrade.view;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.ddl.PlanTerms;
import dev.tidemark.sql.ddl.PlanTerms.StoredColumn;
import dev.tidemark.sql.parser.StatementParser;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Proposes the names that the tables and columns of a view had when it was created. Its text has those names, and the catalog does
 * not record a RENAME. A proposal maps each renamed object, and each column that was dropped since, to its former name.
 */
final class FormerNames {
    /** The position that stands for a table itself. */
    private static final int TABLE = -1;

    private static final int MAX_DROPPED_COLUMN_COUNT = 8;
    private static final int MAX_JOINT_TABLE_COUNT = 3;

    private final Catalog catalog;
    private final Set<String> textNames;
    private final Set<StoredColumn> readColumns;

    /** The tables that the view names and their columns, with those first that were most likely renamed. */
    private final List<StoredColumn> objects = new ArrayList<>();

    private final Set<StoredColumn> droppedColumns = new LinkedHashSet<>();

    FormerNames(ViewDefinition view, List<StoredColumn> readColumns, Catalog current) {
        this.textNames = StatementParser.listNames(view.queryText());
        this.readColumns = Set.copyOf(readColumns);
        this.catalog = hideLaterObjects(view, current);
        for (int id : view.dependencyIds()) {
            if (catalog.tables().get(id) instanceof TableDefinition table) {
                IntStream.range(TABLE, table.columns().size())
                        .filter(position -> position == TABLE
                                || !table.columns().get(position).hidden())
                        .forEach(position -> objects.add(new StoredColumn(id, position)));
                IntStream.range(0, table.columns().size())
                        .filter(position -> table.columns().get(position).hidden()
                                && table.columns()
                                        .get(position)
                                        .name()
                                        .startsWith(ColumnDefinition.DROPPED_NAME_PREFIX))
                        .forEach(position -> droppedColumns.add(new StoredColumn(id, position)));
            }
        }
        objects.sort(Comparator.comparing(this::isInText).thenComparing(object -> !isRead(object)));
    }

    /** A later column must not join a {@code *}, and a later relation must not take a name of the text. */
    private Catalog hideLaterObjects(ViewDefinition view, Catalog current) {
        Map<Integer, Integer> widths = new HashMap<>();
        Plans.visitNodes(view.plan(), node -> {
            if (node instanceof Plan.Scan scan && view.dependencyIds().contains(scan.tableId())) {
                widths.merge(scan.tableId(), scan.types().size(), Math::max);
            }
        });
        Map<Integer, TableDefinition> tables = new TreeMap<>(current.tables());
        tables.replaceAll((id, table) -> {
            if (!view.dependencyIds().contains(id)) {
                return textNames.contains(table.name()) ? table.withIdentity("$" + id, table.kind()) : table;
            }
            List<ColumnDefinition> columns = new ArrayList<>(table.columns());
            for (int position = widths.getOrDefault(id, columns.size()); position < columns.size(); position++) {
                columns.set(
                        position,
                        ColumnDefinition.createHidden(
                                "$" + position, columns.get(position).type()));
            }
            return table.withColumns(columns);
        });
        Map<Integer, ViewDefinition> views = new TreeMap<>(current.views());
        views.replaceAll((id, other) -> !view.dependencyIds().contains(id) && textNames.contains(other.name())
                ? other.withName("$" + id)
                : other);
        return current.withDefinitions(current.nextId(), tables, views);
    }

    /** Returns the catalog in which to bind the text under {@code proposal}. */
    Catalog createCatalog(Map<StoredColumn, String> proposal) {
        Map<Integer, TableDefinition> tables = new TreeMap<>(catalog.tables());
        proposal.forEach((object, name) -> tables.computeIfPresent(object.tableId(), (_, table) -> {
            if (object.position() == TABLE) {
                return table.withIdentity(name, table.kind());
            }
            List<ColumnDefinition> columns = new ArrayList<>(table.columns());
            ColumnDefinition column = columns.get(object.position());
            columns.set(
                    object.position(),
                    column.hidden() ? ColumnDefinition.of(name, column.type()) : column.withName(name));
            return table.withColumns(columns);
        }));
        return catalog.withDefinitions(catalog.nextId(), tables, catalog.views());
    }

    /** Returns the proposals in which dropped columns still existed. They count in a list of aliases and in the positions of a {@code *}. */
    List<Map<StoredColumn, String>> listDrops() {
        List<StoredColumn> columns = List.copyOf(droppedColumns);
        Stream<Set<StoredColumn>> subsets = columns.size() <= MAX_DROPPED_COLUMN_COUNT
                ? Sets.powerSet(droppedColumns).stream()
                : IntStream.rangeClosed(1, columns.size()).mapToObj(count -> Set.copyOf(columns.subList(0, count)));
        return subsets.<Map<StoredColumn, String>>map(subset -> Maps.toMap(subset, this::getName))
                .toList();
    }

    /** Returns whether {@code terms} read a dropped column that the stored plan does not. */
    boolean readsDroppedColumn(PlanTerms terms) {
        return terms.listColumns().stream().anyMatch(column -> droppedColumns.contains(column) && !isRead(column));
    }

    /** Returns the proposals in which two tables, or two columns of a table, have exchanged the names of {@code proposal}. The text may still bind then. */
    List<Map<StoredColumn, String>> listExchanges(Map<StoredColumn, String> proposal) {
        List<Map<StoredColumn, String>> proposals = new ArrayList<>();
        List<StoredColumn> used = objects.stream()
                .filter(object -> isInText(object) || isRead(object))
                .toList();
        for (int index = 0; index < used.size(); index++) {
            StoredColumn second = used.get(index);
            for (StoredColumn first : used.subList(0, index)) {
                if (isInText(second) && shareNamespace(first, second)) {
                    proposals.add(createExchange(proposal, first, second));
                }
            }
        }
        return proposals;
    }

    /** Returns the variants of {@code proposal} in which one name of the text belongs to another table, or to another column of its table. */
    Stream<Map<StoredColumn, String>> streamAlternatives(Map<StoredColumn, String> proposal) {
        return streamAlternatives(proposal, _ -> true);
    }

    /** Returns only the variants that change the name of an object for which {@code isSuspect} holds. */
    Stream<Map<StoredColumn, String>> streamAlternatives(
            Map<StoredColumn, String> proposal, Predicate<StoredColumn> isSuspect) {
        List<StoredColumn> owners = List.copyOf(Sets.union(new LinkedHashSet<>(objects), droppedColumns));
        Map<StoredColumn, String> names = Maps.toMap(owners, object -> proposal.getOrDefault(object, getName(object)));
        // A natural join uses the names that its tables share.
        Multiset<String> naturalNames = HashMultiset.create(hasNaturalJoin() ? names.values() : List.of());
        return names.entrySet().stream()
                .filter(first -> textNames.contains(first.getValue()) || naturalNames.count(first.getValue()) > 1)
                .flatMap(first -> names.entrySet().stream()
                        .filter(second -> !second.equals(first) && shareNamespace(first.getKey(), second.getKey()))
                        .filter(second -> isSuspect.test(first.getKey()) || isSuspect.test(second.getKey()))
                        .<Map<StoredColumn, String>>map(second -> ImmutableMap.<StoredColumn, String>builder()
                                .putAll(proposal)
                                .put(first.getKey(), second.getValue())
                                .put(second.getKey(), first.getValue())
                                .buildKeepingLast()))
                .distinct();
    }

    /** Returns the variants of {@code proposal} in which each of several tables has exchanged the names of two columns that satisfy {@code isSuspect}. */
    Stream<Map<StoredColumn, String>> streamJointExchanges(
            Map<StoredColumn, String> proposal, Predicate<StoredColumn> isSuspect) {
        Map<Integer, List<Map<StoredColumn, String>>> exchangesByTable = new TreeMap<>();
        List<StoredColumn> columns = objects.stream().filter(isSuspect).toList();
        for (int index = 0; index < columns.size(); index++) {
            for (StoredColumn first : columns.subList(0, index)) {
                if (shareNamespace(first, columns.get(index))) {
                    exchangesByTable
                            .computeIfAbsent(first.tableId(), _ -> new ArrayList<>())
                            .add(createExchange(proposal, first, columns.get(index)));
                }
            }
        }
        // Fewer tables come first, in case the caller cannot try all.
        return IntStream.rangeClosed(2, Math.min(exchangesByTable.size(), MAX_JOINT_TABLE_COUNT))
                .boxed()
                .flatMap(count -> Sets.combinations(exchangesByTable.keySet(), count).stream())
                .flatMap(tableIds ->
                        Lists.cartesianProduct(
                                tableIds.stream().map(exchangesByTable::get).toList())
                                .stream())
                .map(exchanges -> {
                    Map<StoredColumn, String> variant = new HashMap<>(proposal);
                    exchanges.forEach(variant::putAll);
                    return variant;
                });
    }

    private Map<StoredColumn, String> createExchange(
            Map<StoredColumn, String> proposal, StoredColumn first, StoredColumn second) {
        return Map.of(
                first,
                proposal.getOrDefault(second, getName(second)),
                second,
                proposal.getOrDefault(first, getName(first)));
    }

    /** Returns the extensions of {@code proposal} that define the name which {@code error}, the result of binding under it, misses. */
    List<Map<StoredColumn, String>> listCorrections(Map<StoredColumn, String> proposal, SqlException error) {
        boolean isTable = error.getState() == SqlState.UNDEFINED_TABLE;
        String message = error.getError().message();
        String missingName = textNames.stream()
                .filter(name -> message.contains('"' + name + '"')
                        || message.contains('.' + name + '"')
                        || message.contains('.' + name + ' '))
                .findFirst()
                .orElse(null);
        if (missingName == null || !(isTable || error.getState() == SqlState.UNDEFINED_COLUMN)) {
            return List.of();
        }
        List<StoredColumn> owners = objects.stream()
                .filter(object -> proposal.getOrDefault(object, getName(object)).equals(missingName))
                .toList();
        List<Map<StoredColumn, String>> proposals = new ArrayList<>();
        for (StoredColumn object : Iterables.concat(objects, droppedColumns)) {
            if ((object.position() == TABLE) == isTable
                    && !proposal.containsKey(object)
                    && owners.stream().noneMatch(owner -> shareNamespace(owner, object))) {
                Map<StoredColumn, String> extended = new HashMap<>(proposal);
                extended.put(object, missingName);
                proposals.add(extended);
            }
        }
        return proposals;
    }

    /**
     * Returns the extensions of {@code proposal}, under which the text binds with {@code terms}, by renames that cause no error. A name
     * then means a column of an outer query, a natural join has other keys, or a whole row has other JSON keys.
     */
    List<Map<StoredColumn, String>> listRefinements(
            Map<StoredColumn, String> proposal, PlanTerms terms, PlanTerms storedTerms) {
        Map<StoredColumn, String> names = new LinkedHashMap<>();
        objects.stream()
                .filter(object -> object.position() != TABLE)
                .forEach(column -> names.put(column, proposal.getOrDefault(column, getName(column))));
        List<Map<StoredColumn, String>> renames = new ArrayList<>();
        if (!proposal.isEmpty()) {
            listExchanges(proposal).stream()
                    .limit(ViewReplanner.MAX_PROPOSAL_COUNT)
                    .forEach(renames::add);
        }
        for (List<String> keys : terms.listOwnObjectKeys(storedTerms)) {
            storedTerms.listOwnObjectKeys(terms).stream()
                    .filter(storedKeys -> storedKeys.size() == keys.size())
                    .forEach(storedKeys -> renames.addAll(listKeyRenames(names, keys, storedKeys)));
        }
        List<List<StoredColumn>> storedOperands = storedTerms.listOwnOperands(terms);
        for (List<StoredColumn> columns : terms.listOwnOperands(storedTerms)) {
            for (List<StoredColumn> storedColumns : storedOperands) {
                // The names of an operation's columns may have been permuted.
                if (names.keySet().containsAll(columns)
                        && Set.copyOf(columns).equals(Set.copyOf(storedColumns))
                        && !columns.equals(storedColumns)) {
                    renames.add(Maps.toMap(
                            storedColumns,
                            column -> Objects.requireNonNull(names.get(columns.get(storedColumns.indexOf(column))))));
                }
            }
        }
        Set<String> formerNames = new TreeSet<>(Sets.union(textNames, Set.copyOf(names.values())));
        Set<StoredColumn> boundColumns = Set.copyOf(terms.listColumns());
        for (StoredColumn column : names.keySet()) {
            if (boundColumns.contains(column)) {
                renames.add(Map.of(column, "$" + column.tableId() + "_" + column.position()));
            }
            if (isRead(column) && !(boundColumns.contains(column) && isInText(column))) {
                // A wrong binding may still read the column, as a tie-breaker, through a star or in a whole row.
                boolean mayBeLostKey =
                        hasNaturalJoin() && storedOperands.stream().anyMatch(operands -> operands.contains(column));
                (boundColumns.contains(column) && !mayBeLostKey ? textNames : formerNames)
                        .forEach(name -> renames.add(Map.of(column, name)));
            }
        }
        return renames.stream()
                .<Map<StoredColumn, String>>map(rename -> ImmutableMap.<StoredColumn, String>builder()
                        .putAll(proposal)
                        .putAll(rename)
                        .buildKeepingLast())
                .toList();
    }

    /** Returns, for each table, the renames that replace each of {@code keys} by the one at its index in {@code storedKeys}. */
    private static Collection<Map<StoredColumn, String>> listKeyRenames(
            Map<StoredColumn, String> names, List<String> keys, List<String> storedKeys) {
        Map<Integer, Map<StoredColumn, String>> renames = new TreeMap<>();
        names.forEach((column, name) -> {
            int index = keys.indexOf(name);
            if (index >= 0 && !storedKeys.get(index).equals(name)) {
                renames.computeIfAbsent(column.tableId(), _ -> new HashMap<>()).put(column, storedKeys.get(index));
            }
        });
        return renames.values();
    }

    /** Returns whether {@code proposal} renames an object whose current name is in the text, so that the text does not require the rename. */
    boolean takesNameInText(Map<StoredColumn, String> proposal) {
        return proposal.keySet().stream().anyMatch(this::isInText);
    }

    /** Returns 0 if {@code proposal} renames only tables, 1 if it renames only what the stored plan reads or was dropped, and otherwise 2. */
    int getSearchRank(Map<StoredColumn, String> proposal) {
        if (proposal.keySet().stream().allMatch(object -> object.position() == TABLE)) {
            return 0;
        }
        return renamesUnreadColumn(proposal) ? 2 : 1;
    }

    /** Returns whether {@code proposal} renames a column that the stored plan does not read, other than a dropped one. */
    boolean renamesUnreadColumn(Map<StoredColumn, String> proposal) {
        return !proposal.keySet().stream().allMatch(object -> isRead(object) || droppedColumns.contains(object));
    }

    private static boolean shareNamespace(StoredColumn first, StoredColumn second) {
        return first.position() == TABLE
                ? second.position() == TABLE
                : second.position() != TABLE && first.tableId() == second.tableId();
    }

    private boolean hasNaturalJoin() {
        return textNames.contains("natural");
    }

    private boolean isRead(StoredColumn object) {
        return object.position() == TABLE || readColumns.contains(object);
    }

    private boolean isInText(StoredColumn object) {
        return textNames.contains(getName(object));
    }

    private String getName(StoredColumn object) {
        TableDefinition table = catalog.getTable(object.tableId());
        return object.position() == TABLE
                ? table.name()
                : table.columns().get(object.position()).name();
    }
}
