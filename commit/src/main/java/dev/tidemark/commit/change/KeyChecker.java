package dev.tidemark.commit.change;

import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.reference.ReferenceRules;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks that the keys which a statement inserts are absent from the earlier statements and from the tables. Not thread-safe. */
final class KeyChecker {
    private final RecordingSource source;
    private final Supplier<Catalog> catalog;

    KeyChecker(RecordingSource source, Supplier<Catalog> catalog) {
        this.source = source;
        this.catalog = catalog;
    }

    /**
     * Returns the 23505 error of {@code changes}, if any.
     *
     * @param defersProbe whether to leave the stored rows to the validation of the stage
     */
    @Nullable
    SqlError findCollision(TableChanges changes, Overlay overlay, boolean defersProbe) {
        TableDefinition table = catalog.get().getTable(changes.tableId());
        Set<Bytes> newKeys = getNewKeys(table, changes);
        Map<Bytes, RowChange> earlierChanges = overlay.getChanges(table.id());
        // Every evaluation must report the same duplicate, in whatever order the rows arrive.
        RowChange duplicate = null;
        for (Iterator<Bytes> keys = newKeys.iterator(); keys.hasNext() && !earlierChanges.isEmpty(); ) {
            if (earlierChanges.get(keys.next()) instanceof RowChange earlier) {
                keys.remove();
                if (earlier.newRow() != null
                        && (duplicate == null || earlier.key().compareTo(duplicate.key()) < 0)) {
                    duplicate = earlier;
                }
            }
        }
        if (duplicate != null) {
            return WriteExpansion.createUniqueViolation(table, Objects.requireNonNull(duplicate.newRow()));
        }
        if (newKeys.isEmpty() || defersProbe) {
            return null;
        }
        List<Update> existingRows = source.probeKeys(table, newKeys);
        return existingRows.isEmpty()
                ? null
                : WriteExpansion.createUniqueViolation(
                        table,
                        existingRows.stream()
                                .map(Update::row)
                                .min(Comparator.comparing(table::encodePrimaryKey))
                                .orElseThrow());
    }

    @Nullable
    SqlError findFirstCollision(List<TableChanges> tables, Overlay overlay, boolean defersProbe) {
        for (TableChanges changes : tables) {
            if (findCollision(changes, overlay, defersProbe) instanceof SqlError error) {
                return error;
            }
        }
        return null;
    }

    /** As {@link #findFirstCollision} for the {@code changes} of {@code statement}, and for the rows that it inserts and its cascades delete. */
    @Nullable
    SqlError findStatementCollision(
            LiveStatement statement, List<TableChanges> changes, Overlay overlay, boolean defersProbe) {
        SqlError error = findFirstCollision(changes, overlay, defersProbe);
        if (error != null
                || !(statement.getReferenceRules() instanceof ReferenceRules rules)
                || rules.getInsertedCascadeTables().isEmpty()) {
            return error;
        }
        List<TableUpdate> updates = new ArrayList<>();
        for (TableDefinition table : rules.getInsertedCascadeTables()) {
            for (Row row : statement.listCascadedInsertions(table.id())) {
                WriteExpansion.expandRow(table, Row.of(null, row, null), 1, updates::add);
            }
        }
        if (updates.isEmpty()) {
            return null;
        }
        updates.addAll(statement.getUpdates());
        List<TableChanges> withInsertions;
        try {
            withInsertions = ChangeResolver.resolveChanges(updates, true, catalog.get());
        } catch (SqlException e) {
            return e.getError();
        }
        return findFirstCollision(withInsertions, overlay, false);
    }

    /** Notes the keys of {@code changes} in {@code keysByTable}, so that those of several statements are read in one round. */
    void collectKeys(TableChanges changes, Map<Integer, Set<Bytes>> keysByTable) {
        Set<Bytes> newKeys = getNewKeys(catalog.get().getTable(changes.tableId()), changes);
        if (!newKeys.isEmpty()) {
            keysByTable.computeIfAbsent(changes.tableId(), _ -> new HashSet<>()).addAll(newKeys);
        }
    }

    /** Probes in one round the keys of those {@code statements} that have a received error, which every catch-up checks. */
    void prefetchKeysOfFailedWrites(List<LiveStatement> statements) {
        Map<Integer, Set<Bytes>> keysByTable = new HashMap<>(0);
        statements.stream()
                .filter(LiveStatement::hasReceivedError)
                .forEach(failed -> failed.getChanges().forEach(changes -> collectKeys(changes, keysByTable)));
        source.prefetchReads(List.of(), keysByTable, List.of());
    }

    /** Returns whether a duplicate that only the stage has found can belong to {@code statement}. */
    static boolean mayHaveDuplicate(LiveStatement statement, Overlay overlay) {
        return statement.insertsKeys() && statement.getReceived() == null && !overlay.isReadable(statement);
    }

    private static Set<Bytes> getNewKeys(TableDefinition table, TableChanges changes) {
        Set<Bytes> keys = new LinkedHashSet<>();
        if (WriteExpansion.hasChosenKeys(table)) {
            for (RowChange change : changes.changes()) {
                if (change.oldRow() == null) {
                    keys.add(change.key());
                }
            }
        }
        return keys;
    }
}
