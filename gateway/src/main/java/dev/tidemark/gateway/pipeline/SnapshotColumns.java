package dev.tidemark.gateway.pipeline;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the statements of one transaction the columns of its snapshot. They are still planned with the latest indexes, constraints and
 * row layout, so a statement that depends on no changed column has the plan that its commit requires. For the session's thread only.
 */
final class SnapshotColumns {
    private final Supplier<@Nullable Catalog> snapshotCatalog;
    private @Nullable Restored last;
    private boolean hasRestoredColumns;

    /** The {@code catalog} for the versions of a latest one and a snapshot, with the ids of the tables whose columns differ. */
    private record Restored(long latestVersion, long snapshotVersion, Catalog catalog, Set<Integer> tableIds) {}

    /** {@code snapshotCatalog} returns null until the transaction has a snapshot. */
    SnapshotColumns(Supplier<@Nullable Catalog> snapshotCatalog) {
        this.snapshotCatalog = snapshotCatalog;
    }

    /** Returns {@code latest}, or a {@linkplain Catalog#isPrivate private} copy in which the columns have their names at the snapshot. */
    Catalog restoreColumns(Catalog latest) {
        Catalog snapshot = snapshotCatalog.get();
        if (snapshot == null || snapshot.version() >= latest.version()) {
            return latest;
        }
        if (last == null || last.latestVersion() != latest.version() || last.snapshotVersion() != snapshot.version()) {
            last = createRestored(latest, snapshot);
            hasRestoredColumns |= !last.tableIds().isEmpty();
        }
        return last.catalog();
    }

    /** Returns whether a statement may have a plan that the latest catalog does not give it. */
    boolean hasRestoredColumns() {
        return hasRestoredColumns;
    }

    /** Returns {@code namedColumns} without those that {@link #restoreColumns} has given their meaning at the snapshot. */
    Map<Integer, Set<Integer>> removeRestoredColumns(Map<Integer, Set<Integer>> namedColumns) {
        Restored restored = last;
        return restored == null
                ? namedColumns
                : Maps.transformEntries(
                        namedColumns, (id, positions) -> restored.tableIds().contains(id) ? Set.of() : positions);
    }

    private static Restored createRestored(Catalog latest, Catalog snapshot) {
        Map<Integer, TableDefinition> tables = new TreeMap<>(latest.tables());
        Set<Integer> tableIds = new HashSet<>();
        for (TableDefinition table : latest.tables().values()) {
            if (snapshot.tables().get(table.id()) instanceof TableDefinition earlier
                    && earlier.kind() == TableKind.BASE) {
                List<ColumnDefinition> columns = IntStream.range(
                                0, table.columns().size())
                        .mapToObj(position -> restoreColumn(
                                table.columns().get(position), Iterables.get(earlier.columns(), position, null)))
                        .toList();
                if (!columns.equals(table.columns())) {
                    tables.put(table.id(), table.withColumns(columns));
                    tableIds.add(table.id());
                }
            }
        }
        Catalog restored = tableIds.isEmpty()
                ? latest
                : latest.withDefinitions(latest.nextId(), tables, latest.views())
                        .withRetiredNames(latest.retiredNames())
                        .toPrivate();
        return new Restored(latest.version(), snapshot.version(), restored, tableIds);
    }

    /** An added column keeps its default and its constraints, which writes must apply. */
    private static ColumnDefinition restoreColumn(ColumnDefinition column, @Nullable ColumnDefinition earlier) {
        return earlier == null
                ? column.withHidden(true)
                : column.withName(earlier.name()).withHidden(earlier.hidden());
    }
}
