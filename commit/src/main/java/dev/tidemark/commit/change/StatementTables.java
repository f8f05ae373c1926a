package dev.tidemark.commit.change;

import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableKind;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Describes tables for the change feed as the statements of one commit request have seen them. Not thread-safe. */
final class StatementTables {
    private final Catalog shared;
    private final Catalog newCatalog;
    private final Function<LiveStatement, ExecutablePlan> planner;
    private final Map<Version, Optional<PublishedTable>> tablesByVersion = new HashMap<>();

    private record Version(long catalogVersion, int tableId) {}

    /**
     * Starts without descriptions.
     *
     * @param newCatalog the catalog after the commit
     * @param planner plans a statement again under {@code shared}
     */
    StatementTables(Catalog shared, Catalog newCatalog, Function<LiveStatement, ExecutablePlan> planner) {
        this.shared = shared;
        this.newCatalog = newCatalog;
        this.planner = planner;
    }

    /** Returns null if no publication includes the writes of {@code statement} to the table {@code tableId}. */
    @Nullable
    PublishedTable describeTable(LiveStatement statement, int tableId) {
        Catalog catalog = findPlanningCatalog(statement);
        if (catalog.getTable(tableId).kind() != TableKind.BASE) {
            // DDL fills a pending table, either as the copy of a rewrite or as CREATE TABLE AS.
            if (newCatalog.getPublications().getFirstId(tableId) != tableId) {
                return null;
            }
            catalog = newCatalog;
        }
        return describeTable(catalog, tableId);
    }

    /** Returns null if no publication includes the table {@code tableId} before or after the commit. */
    @Nullable
    PublishedTable describeCommittedTable(int tableId) {
        return describeTable(newCatalog, tableId) instanceof PublishedTable table
                ? table
                : describeTable(shared, tableId);
    }

    private @Nullable PublishedTable describeTable(Catalog catalog, int tableId) {
        return tablesByVersion
                .computeIfAbsent(
                        new Version(catalog.version(), tableId),
                        _ -> Optional.ofNullable(PublishedTable.describeTable(tableId, catalog)))
                .orElse(null);
    }

    /** A plan outlives the concurrent DDL that leaves it equivalent, such as a change of a publication. */
    private Catalog findPlanningCatalog(LiveStatement statement) {
        UncommittedSchema schema = statement.findUncommittedSchema();
        if (schema != null && schema.stored().version() != shared.version()) {
            schema = planner.apply(statement).findUncommittedSchema(shared);
        }
        return schema == null ? shared : schema.planned();
    }
}
