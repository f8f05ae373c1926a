package dev.tidemark.commit.change;

import com.google.common.collect.Iterables;
import dev.tidemark.commit.format.FeedPhase;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.StatementChange;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlException;
import dev.tidemark.sql.catalog.Publication.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the change feed needs of one transaction besides its net changes. Each write is delivered under the definition and the publications that
 * its statement has seen.
 *
 * <p>The net changes of a table suffice if all its writes have seen the same. Otherwise the feed gets the changes of each statement.
 * Those are unknown for a write that has outgrown the memory, so its table needs a form that is right without them.
 */
final class TransactionChanges {
    private final List<StatementChange> changes = new ArrayList<>();
    private final Map<Integer, PublishedTable> tablesById = new TreeMap<>();

    /** The tables for which {@link #changes} gets those of each statement. */
    private final Set<Integer> orderedIds = new HashSet<>();

    private final Set<Integer> operationTableIds;

    /**
     * The changes of one table by one statement.
     *
     * @param isCascade whether it is the insertion or the deletion of the rows that the statement's own cascade deletes
     * @param table null if the write is not published
     * @param repeatedChanges those of the keys that an earlier or a later write changes too, as far as they are known
     * @param allChanges null if they are only in the stage
     */
    record Write(
            LiveStatement statement,
            boolean isCascade,
            int tableId,
            @Nullable PublishedTable table,
            Set<Operation> operations,
            List<RowChange> repeatedChanges,
            @Nullable Supplier<List<RowChange>> allChanges) {}

    /**
     * Derives the changes of {@code writes}, which are in the order of their statements.
     *
     * @param defaultTables returns the version under which the feed would read the net changes of a table, or null if it would not
     * @param operationTableIds the tables for which streams of only some operations get {@link StatementOperations} instead
     * @throws SqlException 0A000 if no form is right without the changes that are only in the stage
     */
    TransactionChanges(
            List<Write> writes, IntFunction<@Nullable PublishedTable> defaultTables, Set<Integer> operationTableIds) {
        this.operationTableIds = operationTableIds;
        Map<Integer, List<Write>> writesByTableId = new LinkedHashMap<>();
        Set<Integer> successorIds = new HashSet<>();
        Map<String, Integer> tableIdsByName = new HashMap<>();
        for (Write write : writes) {
            writesByTableId
                    .computeIfAbsent(write.tableId(), _ -> new ArrayList<>())
                    .add(write);
            if (write.table() instanceof PublishedTable table
                    && tableIdsByName.put(table.name(), table.id()) instanceof Integer previousId
                    && previousId != table.id()) {
                successorIds.add(table.id());
            }
        }
        writesByTableId.forEach((tableId, tableWrites) ->
                describeTable(tableWrites, successorIds.contains(tableId), defaultTables.apply(tableId)));
        addChangesOfRepeatedKeys(writes, writesByTableId);
        for (Write write : writes) {
            if (orderedIds.contains(write.tableId()) && write.table() instanceof PublishedTable table) {
                changes.addAll(StatementChanges.orderChanges(
                        table,
                        getVersionIndex(table),
                        Objects.requireNonNull(write.allChanges()).get()));
            }
        }
    }

    List<StatementChange> getChanges() {
        return changes;
    }

    /** Returns the {@link StatementChange#versionIndex} of a write that has seen {@code table}. */
    int getVersionIndex(PublishedTable table) {
        return Math.max(
                0,
                Objects.requireNonNull(tablesById.get(table.id()))
                        .statementTables()
                        .indexOf(table));
    }

    /** Returns the version of each written table at the timestamp of the commit. */
    List<PublishedTable> listTables() {
        return List.copyOf(tablesById.values());
    }

    /** {@code isSuccessor} is whether a consumer must first get the writes of another table that has had its name. */
    private void describeTable(List<Write> writes, boolean isSuccessor, @Nullable PublishedTable defaultTable) {
        int tableId = writes.getFirst().tableId();
        List<Write> published =
                writes.stream().filter(write -> write.table() != null).toList();
        List<PublishedTable> versions = published.stream()
                .map(write -> Objects.requireNonNull(write.table()))
                .distinct()
                .toList();
        boolean mayUseNetChanges = published.size() == writes.size() && !isSuccessor;
        if (versions.isEmpty()) {
            if (defaultTable != null) {
                tablesById.put(tableId, defaultTable.withCopiedRows());
            }
        } else if (mayUseNetChanges && versions.size() == 1) {
            tablesById.put(tableId, versions.getFirst());
        } else if (areInMemory(published)) {
            tablesById.put(tableId, PublishedTable.combineStatementTables(versions));
            orderedIds.add(tableId);
        } else if (mayUseNetChanges && PublishedTable.tryMergeVersions(versions) instanceof PublishedTable merged) {
            tablesById.put(tableId, merged);
        } else {
            throw createUnsupportedError(
                    versions.getFirst(),
                    "Its writes have seen different definitions or publications, or follow a rewrite.",
                    "Commit the DDL in a transaction of its own.");
        }
    }

    private void addChangesOfRepeatedKeys(List<Write> writes, Map<Integer, List<Write>> writesByTableId) {
        IntFunction<@Nullable PublishedTable> netTables =
                id -> tablesById.get(id) instanceof PublishedTable table && !table.hasCopiedRows() ? table : null;
        List<TableChanges> repeatedChanges = writes.stream()
                .map(write -> new TableChanges(write.tableId(), false, write.repeatedChanges()))
                .toList();
        List<StatementChange> transientChanges = TransientRows.listChanges(repeatedChanges, netTables);
        Set<Integer> selectedIds = StatementChanges.selectTables(repeatedChanges, transientChanges, netTables);
        writesByTableId.forEach((tableId, tableWrites) -> {
            if (!(netTables.apply(tableId) instanceof PublishedTable table)) {
                return;
            }
            if (!areInMemory(tableWrites)) {
                addLargeWrites(
                        table, tableWrites, Iterables.any(transientChanges, change -> change.tableId() == tableId));
            } else if (selectedIds.contains(tableId)) {
                changes.add(StatementChange.createMarker(FeedPhase.SKIP_NET_CHANGES, tableId));
                orderedIds.add(tableId);
            }
        });
        transientChanges.stream()
                .filter(change -> !orderedIds.contains(change.tableId()))
                .forEach(changes::add);
    }

    /** Makes the net changes of {@code writes} and their transient rows suffice, or throws. */
    private void addLargeWrites(PublishedTable table, List<Write> writes, boolean hasTransientRows) {
        boolean mayUpdate = Iterables.any(writes, write -> write.operations().contains(Operation.UPDATE));
        boolean mayReplace = writes.stream()
                .dropWhile(write -> !write.operations().contains(Operation.DELETE))
                .skip(1)
                .anyMatch(write -> write.operations().contains(Operation.INSERT));
        boolean omitsOperations = table.omitsOperations() && !operationTableIds.contains(table.id());
        boolean hidesReplacements = mayReplace
                && omitsOperations
                && Iterables.any(
                        table.operationsByPublication().values(),
                        operations -> !operations.isEmpty() && !operations.contains(Operation.UPDATE));
        boolean hasConstrainedOrder =
                hasTransientRows && (omitsOperations || !table.uniqueKeys().isEmpty());
        if ((hidesReplacements && mayUpdate) || (hasConstrainedOrder && (mayUpdate || mayReplace))) {
            throw createUnsupportedError(
                    table,
                    "The transaction inserts and deletes rows of the table, and their order matters to its consumers.",
                    "Commit the large write in a transaction of its own.");
        }
        if (hidesReplacements) {
            changes.add(StatementChange.createMarker(FeedPhase.SPLIT_NET_UPDATES, table.id()));
        }
    }

    private static boolean areInMemory(List<Write> writes) {
        return Iterables.all(writes, write -> write.allChanges() != null);
    }

    private static SqlException createUnsupportedError(PublishedTable table, String reason, String hint) {
        return SqlException.createUnsupported(
                        "this transaction of so many writes to the published table \"" + table.name() + "\"")
                .getError()
                .withDetail(("%s The change feed then needs the changes of each statement, which a transaction keeps"
                                + " for at most %d rows and %d bytes.")
                        .formatted(reason, Limits.MAX_READABLE_WRITE_ROWS, Limits.MAX_READABLE_WRITE_BYTES))
                .withHint(hint)
                .toException();
    }
}
