package dev.tidemark.commit.change;

import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.StatementChange;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.core.SqlException;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.Publications;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The writes of published tables after their rewrite, below cluster version 6. The feed then knows only the definitions before and after a
 * transaction, and {@link TransactionChanges} is not available.
 */
final class RewriteChanges {
    private final Catalog catalog;
    private final Catalog newCatalog;

    /** The published tables that {@link #newCatalog} replaces, by their {@linkplain Publications#getFirstId first id}. */
    private final Map<Integer, TableDefinition> originals = new HashMap<>();

    RewriteChanges(Catalog catalog, Catalog newCatalog) {
        this.catalog = catalog;
        this.newCatalog = newCatalog;
        Set<Integer> firstIds = new HashSet<>();
        newCatalog.getPublications().firstIdsByTableId().forEach((tableId, firstId) -> {
            if (!catalog.getPublications().firstIdsByTableId().containsKey(tableId)) {
                firstIds.add(firstId);
            }
        });
        for (TableDefinition table : catalog.tables().values()) {
            if (firstIds.contains(getFirstId(table.id()))
                    && catalog.getPublications().includesTable(table)) {
                originals.put(getFirstId(table.id()), table);
            }
        }
    }

    /** Returns null unless the feed delivers the net changes of the table {@code tableId}. */
    @Nullable
    PublishedTable describeNetTable(int tableId) {
        PublishedTable table = PublishedTable.describeTable(tableId, newCatalog);
        return table == null
                ? PublishedTable.describeTable(tableId, catalog)
                : originals.containsKey(getFirstId(tableId)) ? null : table;
    }

    /**
     * Returns the changes that {@code writes} make to published tables after their rewrite.
     *
     * @param changeLister returns the changes of a statement to a table
     * @throws SqlException 0A000 if consumers could not be sent the writes of such a table
     */
    List<StatementChange> listChanges(
            List<LiveStatement> writes, BiFunction<LiveStatement, Integer, List<RowChange>> changeLister) {
        List<StatementChange> result = new ArrayList<>();
        Set<Integer> copiedIds = new HashSet<>();
        for (LiveStatement statement : writes) {
            for (TableDefinition table : statement.listWrittenTables()) {
                TableDefinition original = originals.get(getFirstId(table.id()));
                // The first write of a replacement is the copy.
                if (original == null || (table.id() != original.id() && copiedIds.add(table.id()))) {
                    continue;
                }
                // The writes before a rewrite are sent with the columns that the table had before the transaction.
                if (table.id() == original.id() && table.getColumnTypes().equals(original.getColumnTypes())) {
                    continue;
                }
                List<RowChange> changes = changeLister.apply(statement, table.id());
                if (statement.isOnlyStaged()
                        || !(changes.isEmpty() || newCatalog.tables().containsKey(table.id()))) {
                    throw createUnsupportedWriteError(original);
                }
                if (PublishedTable.describeTable(table.id(), newCatalog) instanceof PublishedTable published) {
                    result.addAll(StatementChanges.orderChanges(published, 0, changes));
                }
            }
        }
        return result;
    }

    private int getFirstId(int tableId) {
        return newCatalog.getPublications().getFirstId(tableId);
    }

    private static SqlException createUnsupportedWriteError(TableDefinition table) {
        return SqlException.createUnsupported(
                        "this combination of a rewrite and a write of the published table \"" + table.name() + "\"")
                .getError()
                .withDetail(
                        "The change feed cannot deliver a write that lies between a change of the table's columns and"
                                + " a rewrite, or that follows a rewrite and is too large to keep in memory.")
                .withHint("Commit the ALTER TABLE that rewrites the table in a transaction of its own.")
                .toException();
    }
}
