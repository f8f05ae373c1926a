package dev.tidemark.sql.catalog;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the names whose meaning DDL has changed: by a drop, a rename, a new table or the replacement of a view. A read at a past
 * timestamp is planned with the current catalog, so it is refused if one of its names meant something else, or nothing, at that timestamp.
 */
public final class RetiredNames {
    /** Among the positions of named columns, stands for the table's list of columns, which a whole-row reference depends on. */
    public static final int COLUMN_LIST_POSITION = -1;

    /** The same for a text that depends on that list, although its plan stays valid when the list changes. */
    public static final int INITIAL_COLUMN_LIST_POSITION = -2;

    /** Among the relations that a subscription uses, stands for SQL whose results {@link ClusterVersion#V0_6} has changed. */
    public static final int REVISED_SQL_ID = Integer.MAX_VALUE;

    /** No identifier is empty. */
    private static final String COLUMN_LIST_NAME = "";

    private static final int NO_TABLE = 0;

    private RetiredNames() {}

    /** The name of a column of the table {@code tableId}, or of a relation if that is 0. {@link #toDefinitionName} makes it negative. */
    public record Name(int tableId, String name) {}

    /** Returns {@code changed}, which follows {@code previous} at {@code timestamp}, with the names retired after {@code since}. */
    public static Catalog recordChange(Catalog previous, Catalog changed, long timestamp, long since) {
        Map<Name, Long> retired = new LinkedHashMap<>(previous.retiredNames());
        retired.values().removeIf(retiredTimestamp -> retiredTimestamp <= since);
        boolean isRaise = !previous.hasReached(ClusterVersion.V0_6) && changed.hasReached(ClusterVersion.V0_6);
        if (isRaise && !previous.isUnused()) {
            retired.put(toDefinitionName(REVISED_SQL_ID, COLUMN_LIST_POSITION), timestamp);
        }
        for (TableDefinition table : previous.tables().values()) {
            if (table.kind() == TableKind.BASE) {
                listRetiredNames(table, changed.tables().get(table.id())).forEach(name -> retired.put(name, timestamp));
            }
        }
        for (ViewDefinition view : previous.views().values()) {
            ViewDefinition current = changed.views().get(view.id());
            if (current == null
                    || !current.name().equals(view.name())
                    || (!view.materialized()
                            && !current.plan().equals(view.plan())
                            && current.plannerVersion() == view.plannerVersion())) {
                retired.put(new Name(NO_TABLE, view.name()), timestamp);
            }
        }
        for (TableDefinition table : changed.tables().values()) {
            if (table.kind() == TableKind.BASE) {
                listNewNames(previous.tables().get(table.id()), table).forEach(name -> retired.put(name, timestamp));
            }
        }
        for (ViewDefinition view : changed.views().values()) {
            ViewDefinition earlier = previous.views().get(view.id());
            Name name = new Name(NO_TABLE, view.name());
            // The raise may give a view other rows. Releases up to 0.3.0 have no planner version, and all their views
            // are replaced.
            if (earlier == null
                    || (isRaise
                            && earlier.plannerVersion() > 0
                            && !earlier.plan().equals(view.plan()))) {
                retired.put(toDefinitionName(view.id(), COLUMN_LIST_POSITION), timestamp);
            }
            if (earlier != null && !earlier.name().equals(view.name())) {
                retired.put(name, timestamp);
            } else if (earlier == null && view.namedColumns() != null) {
                // A new view equals its definition at every timestamp at which the names in that had their meaning.
                listNames(changed, view.namedColumns()).stream()
                        .filter(retired::containsKey)
                        .forEach(used -> retired.merge(name, Objects.requireNonNull(retired.get(used)), Math::max));
            }
        }
        return changed.withRetiredNames(retired);
    }

    /** Stands for the creation of a view, for the addition or the type of a column, or for the loss of any column. Only {@link #checkDefinedAt} reads it. */
    private static Name toDefinitionName(int relationId, int position) {
        return new Name(-relationId, String.valueOf(position));
    }

    /** The name of an added column is not among them, because the rows before it have its default. */
    private static List<Name> listNewNames(@Nullable TableDefinition earlier, TableDefinition table) {
        if (earlier == null || earlier.kind() != TableKind.BASE) {
            return List.of(new Name(NO_TABLE, table.name()));
        }
        List<Name> names = listRetiredNames(table, earlier);
        if (!hasSameColumnNames(table, earlier)) {
            names.add(new Name(table.id(), COLUMN_LIST_NAME));
        }
        for (int position = 0; position < table.columns().size(); position++) {
            if (position >= earlier.columns().size()
                    || !earlier.columns()
                            .get(position)
                            .type()
                            .equals(table.columns().get(position).type())) {
                names.add(toDefinitionName(table.id(), position));
            }
            if (position < earlier.columns().size()
                    && table.columns().get(position).hidden()
                    && !earlier.columns().get(position).hidden()) {
                names.add(toDefinitionName(table.id(), INITIAL_COLUMN_LIST_POSITION));
            }
        }
        return names;
    }

    static boolean hasSameColumnNames(TableDefinition first, TableDefinition second) {
        return Lists.transform(first.columns(), ColumnDefinition::name)
                .equals(Lists.transform(second.columns(), ColumnDefinition::name));
    }

    /** Returns the names in {@code table} that are others in {@code current}, which is another version of it. */
    private static List<Name> listRetiredNames(TableDefinition table, @Nullable TableDefinition current) {
        List<Name> names = new ArrayList<>();
        if (current == null || !current.name().equals(table.name())) {
            names.add(new Name(NO_TABLE, table.name()));
        }
        int columnCount = current == null
                ? 0
                : Math.min(table.columns().size(), current.columns().size());
        for (int position = 0; current != null && position < columnCount; position++) {
            String name = table.columns().get(position).name();
            if (!name.equals(current.columns().get(position).name())) {
                names.add(new Name(table.id(), name));
            }
        }
        return names;
    }

    /** Returns whether {@code table} has no column {@code name}, but had one within the retained history. */
    public static boolean isRemovedColumn(Catalog catalog, TableDefinition table, String name) {
        return catalog.retiredNames().containsKey(new Name(table.id(), name)) && findPosition(table, name) < 0;
    }

    /** Returns whether the column {@code name} of {@code table} was added, or given its type, within the retained history. */
    public static boolean isAddedColumn(Catalog catalog, TableDefinition table, String name) {
        int position = findPosition(table, name);
        return position >= 0 && catalog.retiredNames().containsKey(toDefinitionName(table.id(), position));
    }

    private static int findPosition(TableDefinition table, String columnName) {
        return Lists.transform(table.columns(), ColumnDefinition::name).indexOf(columnName);
    }

    /** Throws {@code errorState} if a relation or column in {@code namedColumns}, which holds positions by relation id, had another meaning at {@code timestamp}. */
    public static void checkUnchangedSince(
            Catalog catalog, Map<Integer, Set<Integer>> namedColumns, long timestamp, SqlState errorState) {
        listNames(catalog, namedColumns).forEach(name -> checkName(catalog, name, timestamp, errorState));
    }

    /** Returns whether {@link #checkUnchangedSince} passes. */
    public static boolean isUnchangedSince(Catalog catalog, Map<Integer, Set<Integer>> namedColumns, long timestamp) {
        return findLastChange(catalog, namedColumns) <= timestamp;
    }

    /** Returns the first timestamp for which {@link #checkUnchangedSince} passes. */
    public static long findLastChange(Catalog catalog, Map<Integer, Set<Integer>> namedColumns) {
        return listNames(catalog, namedColumns).stream()
                .mapToLong(name -> catalog.retiredNames().getOrDefault(name, Long.MIN_VALUE))
                .reduce(Long.MIN_VALUE, Math::max);
    }

    /**
     * Throws 72000 if a view or column in {@code usedColumns} did not exist at {@code timestamp}, or had another type. A query may read
     * such a column at any timestamp, but a subscription that resumes there must retract the rows that its text gave then.
     */
    public static void checkDefinedAt(Catalog catalog, Map<Integer, Set<Integer>> usedColumns, long timestamp) {
        usedColumns.forEach((id, positions) -> {
            for (int position : Sets.union(positions, Set.of(COLUMN_LIST_POSITION))) {
                long definedTimestamp =
                        catalog.retiredNames().getOrDefault(toDefinitionName(id, position), Long.MIN_VALUE);
                if (timestamp < definedTimestamp) {
                    throw new SqlException(
                            SqlState.SNAPSHOT_TOO_OLD,
                            "cannot resume at timestamp %d without a snapshot: a view or column of the query was added, dropped or given another type or meaning at timestamp %d"
                                    .formatted(timestamp, definedTimestamp));
                }
            }
        });
    }

    private static List<Name> listNames(Catalog catalog, Map<Integer, Set<Integer>> namedColumns) {
        List<Name> names = new ArrayList<>();
        namedColumns.forEach((id, positions) -> {
            if (catalog.views().get(id) instanceof ViewDefinition view) {
                names.add(new Name(NO_TABLE, view.name()));
            } else if (catalog.tables().get(id) instanceof TableDefinition table) {
                names.add(new Name(NO_TABLE, table.name()));
                // A further position is that of a column which the reader's own transaction has added.
                positions.stream()
                        .filter(position -> position < table.columns().size())
                        .forEach(position -> names.add(new Name(
                                id,
                                position < 0
                                        ? COLUMN_LIST_NAME
                                        : table.columns().get(position).name())));
            }
        });
        return names;
    }

    private static void checkName(Catalog catalog, Name name, long timestamp, SqlState errorState) {
        long retiredTimestamp = catalog.retiredNames().getOrDefault(name, Long.MIN_VALUE);
        if (timestamp < retiredTimestamp) {
            String subject = name.name().equals(COLUMN_LIST_NAME)
                    ? "a table's list of columns"
                    : "the %s name \"%s\"".formatted(name.tableId() == NO_TABLE ? "relation" : "column", name.name());
            throw new SqlException(
                    errorState,
                    "cannot read at timestamp %d: %s had another definition, or none, until timestamp %d"
                            .formatted(timestamp, subject, retiredTimestamp));
        }
    }
}
