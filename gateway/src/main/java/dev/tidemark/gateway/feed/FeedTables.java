package dev.tidemark.gateway.feed;

import com.google.common.collect.Maps;
import dev.tidemark.commit.format.FeedPhase;
import dev.tidemark.commit.protocol.ChangePage.KeyChange;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.commit.slot.PublishedTable.PublishedColumn;
import dev.tidemark.commit.slot.UniqueKeys;
import dev.tidemark.commit.slot.UpdateOrder;
import dev.tidemark.core.Row;
import dev.tidemark.gateway.feed.FeedChange.Recipients;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The tables of one window. It decodes only copies of the rows of a change, because a row keeps its values, which can take ten times its
 * encoding. One thread uses it.
 */
final class FeedTables {
    private final SortedMap<Integer, PublishedTable> tablesById;
    private final Map<Integer, List<PublishedColumn>> addedKeys;
    private final Map<Integer, List<PublishedColumn>> uniqueColumns;
    private final Map<Integer, UniqueKeys> uniqueKeysByTableId = new HashMap<>();

    /** The tables with the marker {@link FeedPhase#USE_OPERATIONS} in the current transaction. */
    private final Set<Integer> operationTableIds;

    FeedTables(SortedMap<Integer, PublishedTable> tablesById) {
        this(tablesById, Set.of());
    }

    FeedTables(SortedMap<Integer, PublishedTable> tablesById, Set<Integer> operationTableIds) {
        this.operationTableIds = operationTableIds;
        this.tablesById = tablesById;
        addedKeys = collectColumns(tablesById, PublishedTable::addedKey);
        uniqueColumns = collectColumns(tablesById, PublishedTable::listUniqueColumns);
    }

    private static Map<Integer, List<PublishedColumn>> collectColumns(
            Map<Integer, PublishedTable> tables, Function<PublishedTable, List<PublishedColumn>> selector) {
        return Map.copyOf(
                Maps.filterValues(Maps.transformValues(tables, selector::apply), columns -> !columns.isEmpty()));
    }

    SortedMap<Integer, PublishedTable> getTablesById() {
        return tablesById;
    }

    Map<Integer, List<PublishedColumn>> getAddedKeys() {
        return addedKeys;
    }

    Map<Integer, List<PublishedColumn>> getUniqueColumns() {
        return uniqueColumns;
    }

    /** Returns the greatest number of unique keys that a table has. */
    int countMaxUniqueKeys() {
        return tablesById.values().stream()
                .mapToInt(table -> table.uniqueKeys().size())
                .reduce(0, Math::max);
    }

    /** Returns the number of unique keys of the table {@code tableId}. */
    int countUniqueKeys(int tableId) {
        return getTable(tableId).uniqueKeys().size();
    }

    FeedChange resolveChange(KeyChange change) {
        return resolveChange(change, change.part());
    }

    FeedChange resolveChange(KeyChange change, UpdateOrder.Part part) {
        return new FeedChange(
                getTable(change.tableId()).getStatementTable(change.versionIndex()),
                copyRow(change.oldRow()),
                copyRow(change.newRow()),
                part,
                selectRecipients(change));
    }

    private Recipients selectRecipients(KeyChange change) {
        boolean usesOperations = operationTableIds.contains(change.tableId());
        if (change.phase() == FeedPhase.OPERATION) {
            return usesOperations ? Recipients.SOME_OPERATIONS : Recipients.NO_STREAM;
        }
        return usesOperations ? Recipients.ALL_OPERATIONS : Recipients.EVERY_STREAM;
    }

    UniqueKeys.Transfer computeTransfer(KeyChange update) {
        return uniqueKeysByTableId
                .computeIfAbsent(update.tableId(), tableId -> new UniqueKeys(getTable(tableId)))
                .computeTransfer(
                        Objects.requireNonNull(copyRow(update.oldRow())),
                        Objects.requireNonNull(copyRow(update.newRow())));
    }

    private PublishedTable getTable(int tableId) {
        return Objects.requireNonNull(tablesById.get(tableId));
    }

    private static @Nullable Row copyRow(@Nullable Row row) {
        return row == null ? null : Row.wrapEncoded(row.getEncoded());
    }
}
