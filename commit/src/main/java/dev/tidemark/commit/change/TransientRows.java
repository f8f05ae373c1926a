package dev.tidemark.commit.change;

import dev.tidemark.commit.format.FeedPhase;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.StatementChange;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the <em>transient</em> rows of one transaction: those that it inserts and later deletes, as in an outbox. Its net changes
 * omit them. Not thread-safe.
 */
public final class TransientRows {
    private final List<StatementChange> changes = new ArrayList<>();
    private final BitSet transientIndexes = new BitSet();
    private final Map<TableKey, KeyHistory> histories = new LinkedHashMap<>();
    private final Set<TableKey> transientKeys = new HashSet<>();

    private record TableKey(int tableId, Bytes key) {}

    /** The changes of one stored key so far. */
    private static final class KeyHistory {
        private final PublishedTable table;
        private final Bytes storedKey;
        private final @Nullable Row firstRow;
        private @Nullable Row lastRow;

        /** The indexes in {@link #changes} from the insertion of {@link #lastRow} on. It is empty unless the transaction has inserted that row. */
        private final List<Integer> indexes = new ArrayList<>(2);

        KeyHistory(PublishedTable table, Bytes storedKey, @Nullable Row firstRow) {
            this.storedKey = storedKey;
            this.table = table;
            this.firstRow = firstRow;
            lastRow = firstRow;
        }

        /** Returns the key by which consumers know {@code row}. */
        TableKey getVisibleKey(Row row) {
            return new TableKey(
                    table.id(),
                    table.addedKey().isEmpty()
                            ? storedKey
                            : KeyCodec.encodeRow(Row.of(table.addedKey().stream()
                                    .map(column -> column.getValue(row))
                                    .toArray())));
        }
    }

    private TransientRows() {}

    /**
     * Returns the changes of the transient rows, in the order of their statements. They apply to the tables after the transaction's net
     * deletions and updates, and leave them as they are.
     *
     * @param tables the changes of the statements, in order. Those of a key that only one statement changes may be absent.
     * @param publishedTables returns the table with an id, or null if its changes are not needed
     */
    public static List<StatementChange> listChanges(
            List<TableChanges> tables, IntFunction<@Nullable PublishedTable> publishedTables) {
        if (!hasDeletion(tables)) {
            return List.of();
        }
        TransientRows rows = new TransientRows();
        for (TableChanges changes : tables) {
            if (publishedTables.apply(changes.tableId()) instanceof PublishedTable table) {
                changes.changes().forEach(change -> rows.addChange(table, change));
            }
        }
        return rows.transientIndexes.isEmpty() ? List.of() : rows.listTransientChanges();
    }

    public static boolean hasDeletion(List<TableChanges> tables) {
        for (TableChanges table : tables) {
            for (RowChange change : table.changes()) {
                if (change.newRow() == null) {
                    return true;
                }
            }
        }
        return false;
    }

    private void addChange(PublishedTable table, RowChange change) {
        KeyHistory history = histories.computeIfAbsent(
                new TableKey(table.id(), change.key()), _ -> new KeyHistory(table, change.key(), change.oldRow()));
        if (!Objects.equals(change.oldRow(), history.lastRow)) {
            history.indexes.clear();
        }
        history.lastRow = change.newRow();
        if (change.oldRow() != null && history.indexes.isEmpty()) {
            return;
        }
        history.indexes.add(changes.size());
        changes.add(new StatementChange(FeedPhase.TRANSIENT, table.id(), 0, change.oldRow(), change.newRow()));
        if (change.newRow() == null) {
            for (int index : history.indexes) {
                transientIndexes.set(index);
                if (changes.get(index).newRow() instanceof Row row) {
                    transientKeys.add(history.getVisibleKey(row));
                }
            }
            history.indexes.clear();
        }
    }

    /** A row that has the key of a transient one both before and after the transaction is deleted first, and inserted again last. */
    private List<StatementChange> listTransientChanges() {
        List<StatementChange> result = new ArrayList<>();
        List<StatementChange> reinsertions = new ArrayList<>();
        for (KeyHistory history : histories.values()) {
            if (history.firstRow instanceof Row firstRow
                    && history.lastRow instanceof Row lastRow
                    && history.getVisibleKey(firstRow).equals(history.getVisibleKey(lastRow))
                    && transientKeys.contains(history.getVisibleKey(lastRow))) {
                result.add(new StatementChange(FeedPhase.TRANSIENT, history.table.id(), 0, lastRow, null));
                reinsertions.add(new StatementChange(FeedPhase.TRANSIENT, history.table.id(), 0, null, lastRow));
            }
        }
        transientIndexes.stream().mapToObj(changes::get).forEach(result::add);
        result.addAll(reinsertions);
        return result;
    }
}
