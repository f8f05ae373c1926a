package dev.tidemark.commit.change;

import dev.tidemark.commit.format.FeedPhase;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.StatementChange;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.commit.slot.UniqueKeys;
import dev.tidemark.commit.slot.UpdateOrder;
import dev.tidemark.core.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lists the changes of each statement for the tables whose net changes would mislead a consumer of the change feed. */
public final class StatementChanges {
    private StatementChanges() {}

    /**
     * Returns what the feed needs of a transaction without DDL besides its net changes.
     *
     * @param repeatedChanges at least the changes of the keys that several statements change, in order
     * @param allChanges returns the changes of each statement, in order
     */
    public static List<StatementChange> listChanges(
            List<TableChanges> repeatedChanges,
            Supplier<List<TableChanges>> allChanges,
            IntFunction<@Nullable PublishedTable> publishedTables) {
        List<StatementChange> transientChanges = TransientRows.listChanges(repeatedChanges, publishedTables);
        Set<Integer> tableIds = selectTables(repeatedChanges, transientChanges, publishedTables);
        if (tableIds.isEmpty()) {
            return transientChanges;
        }
        List<StatementChange> result = new ArrayList<>(transientChanges);
        result.removeIf(change -> tableIds.contains(change.tableId()));
        tableIds.forEach(tableId -> result.add(StatementChange.createMarker(FeedPhase.SKIP_NET_CHANGES, tableId)));
        for (TableChanges changes : allChanges.get()) {
            if (tableIds.contains(changes.tableId())) {
                result.addAll(orderChanges(
                        Objects.requireNonNull(publishedTables.apply(changes.tableId())), 0, changes.changes()));
            }
        }
        return result;
    }

    /**
     * Returns the ids of the tables that need the changes of each statement. A net change can be another operation than its statements, so a publication of only some operations would
     * select the wrong ones. And a transient row can have a unique value that another row has before or after it.
     *
     * @param repeatedChanges at least the changes of the keys that several statements change
     * @param transientChanges the result of {@link TransientRows#listChanges}
     */
    static Set<Integer> selectTables(
            List<TableChanges> repeatedChanges,
            List<StatementChange> transientChanges,
            IntFunction<@Nullable PublishedTable> publishedTables) {
        Set<Integer> tableIds = new TreeSet<>();
        for (TableChanges changes : repeatedChanges) {
            if (!changes.changes().isEmpty()
                    && publishedTables.apply(changes.tableId()) instanceof PublishedTable table
                    && table.omitsOperations()) {
                tableIds.add(table.id());
            }
        }
        for (StatementChange change : transientChanges) {
            if (!Objects.requireNonNull(publishedTables.apply(change.tableId()))
                    .uniqueKeys()
                    .isEmpty()) {
                tableIds.add(change.tableId());
            }
        }
        return tableIds;
    }

    /**
     * Returns the net {@code changes} of one statement in an order that keeps the keys of {@code table} unique after each.
     *
     * @param versionIndex see {@link StatementChange}
     */
    static List<StatementChange> orderChanges(PublishedTable table, int versionIndex, List<RowChange> changes) {
        List<RowChange> deletions = new ArrayList<>();
        List<RowChange> updates = new ArrayList<>();
        List<RowChange> insertions = new ArrayList<>();
        for (RowChange change : changes) {
            if (!(change.oldRow() instanceof Row oldRow)) {
                insertions.add(change);
            } else if (!(change.newRow() instanceof Row newRow)) {
                deletions.add(change);
            } else if (PublishedTable.changesColumns(table.addedKey(), oldRow, newRow)) {
                deletions.add(new RowChange(change.key(), oldRow, null));
                insertions.add(new RowChange(change.key(), null, newRow));
            } else {
                updates.add(change);
            }
        }
        List<StatementChange> ordered = new ArrayList<>(changes.size());
        BiConsumer<RowChange, UpdateOrder.Part> adder = (change, part) -> ordered.add(new StatementChange(
                FeedPhase.AFTER_REWRITE, table.id(), versionIndex, change.oldRow(), change.newRow(), part));
        deletions.forEach(change -> adder.accept(change, UpdateOrder.Part.WHOLE));
        if (updates.size() < 2 || table.uniqueKeys().isEmpty()) {
            updates.forEach(change -> adder.accept(change, UpdateOrder.Part.WHOLE));
        } else {
            orderUpdates(table, updates).forEach(step -> adder.accept(updates.get(step.index()), step.part()));
        }
        insertions.forEach(change -> adder.accept(change, UpdateOrder.Part.WHOLE));
        return ordered;
    }

    private static List<UpdateOrder.Step> orderUpdates(PublishedTable table, List<RowChange> updates) {
        UniqueKeys keys = new UniqueKeys(table);
        return UpdateOrder.orderUpdates(updates.stream()
                .map(update -> keys.computeTransfer(
                        Objects.requireNonNull(update.oldRow()), Objects.requireNonNull(update.newRow())))
                .toList());
    }
}
