package dev.tidemark.commit.change;

import com.google.common.base.Verify;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Multiset;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Consolidates the updates of one statement into one change per key. */
final class ChangeResolver {
    private ChangeResolver() {}

    /**
     * Returns the net changes of {@code updates}.
     *
     * @param hasCorrections whether catching up has retracted some of the updates
     * @throws SqlException 23505 if two inserted rows have the same key, and 40001 if two retracted ones have the same key of a constraint
     */
    static List<TableChanges> resolveChanges(List<TableUpdate> updates, boolean hasCorrections, Catalog catalog) {
        if (!hasCorrections && isSingleReplacement(updates)) {
            TableUpdate retraction = updates.getFirst();
            RowChange change = new RowChange(
                    retraction.key(), retraction.row(), updates.getLast().row());
            return List.of(new TableChanges(retraction.tableId(), false, List.of(change)));
        }
        Map<Integer, List<TableUpdate>> updatesByTable = new Int2ObjectArrayMap<>(2);
        for (TableUpdate update : updates) {
            updatesByTable
                    .computeIfAbsent(update.tableId(), _ -> new ArrayList<>())
                    .add(update);
        }
        List<TableChanges> result = new ArrayList<>(updatesByTable.size());
        updatesByTable.forEach((tableId, tableUpdates) -> {
            TableDefinition table = catalog.getTable(tableId);
            List<TableUpdate> netUpdates = hasCorrections ? consolidateUpdates(tableUpdates) : tableUpdates;
            boolean additive = table.kind() == TableKind.ACCUMULATION;
            result.add(new TableChanges(
                    tableId, additive, additive ? listAdditions(netUpdates) : pairByKey(table, netUpdates)));
        });
        return result;
    }

    /** Returns whether {@code updates} are those of an UPDATE that alters one row but not its key, which needs no hash table. */
    private static boolean isSingleReplacement(List<TableUpdate> updates) {
        if (updates.size() != 2) {
            return false;
        }
        TableUpdate first = updates.getFirst();
        TableUpdate second = updates.getLast();
        return first.diff() == -1
                && second.diff() == 1
                && first.tableId() == second.tableId()
                && first.key().equals(second.key())
                && !first.row().equals(second.row());
    }

    private static List<TableUpdate> consolidateUpdates(List<TableUpdate> updates) {
        Multiset<Row> rows = new Multiset<>();
        Map<Row, TableUpdate> firstUpdates = new HashMap<>();
        for (TableUpdate update : updates) {
            if (rows.add(update.row(), update.diff()) == update.diff()) {
                firstUpdates.put(update.row(), update);
            }
        }
        List<TableUpdate> result = new ArrayList<>(rows.getDistinctCount());
        rows.forEach((row, diff) -> {
            TableUpdate first = Objects.requireNonNull(firstUpdates.get(row));
            result.add(new TableUpdate(first.tableId(), first.key(), row, diff, first.isNewKey()));
        });
        return result;
    }

    private static List<RowChange> listAdditions(List<TableUpdate> updates) {
        List<RowChange> changes = new ArrayList<>(updates.size());
        for (TableUpdate update : updates) {
            changes.addAll(Collections.nCopies(
                    Math.toIntExact(update.diff()), new RowChange(update.key(), null, update.row())));
        }
        return changes;
    }

    private static List<RowChange> pairByKey(TableDefinition table, List<TableUpdate> updates) {
        Map<Bytes, RowChange> changes = LinkedHashMap.newLinkedHashMap(updates.size());
        for (TableUpdate update : updates) {
            RowChange known = changes.get(update.key());
            Row oldRow = known == null ? null : known.oldRow();
            Row newRow = known == null ? null : known.newRow();
            if (update.diff() < 0) {
                if (table.kind() == TableKind.UNIQUE_KEYS && (update.diff() < -1 || oldRow != null)) {
                    throw new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access: the rows of the transaction's snapshot violate the later constraint \""
                                    + table.primaryKeyName() + "\"");
                }
                Verify.verify(
                        update.diff() == -1 && oldRow == null, "a row of table %s is retracted twice", table.id());
                oldRow = update.row();
            } else if (update.diff() == 1 && newRow == null) {
                newRow = update.row();
            } else {
                throw WriteExpansion.createUniqueViolation(table, update.row()).toException();
            }
            changes.put(update.key(), new RowChange(update.key(), oldRow, newRow));
        }
        List<RowChange> result = new ArrayList<>(changes.values());
        result.removeIf(change -> Objects.equals(change.oldRow(), change.newRow()));
        return result;
    }
}
