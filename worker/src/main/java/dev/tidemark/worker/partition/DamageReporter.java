package dev.tidemark.worker.partition;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.worker.table.HistoryCheck;
import dev.tidemark.worker.table.StoredTable;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator, once for each table of a replica, that a committed change did not fit its rows. Any thread may use it. */
final class DamageReporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(DamageReporter.class);

    private final ReplicaTasks tasks;
    private final Set<Integer> reportedTableIds = ConcurrentHashMap.newKeySet();

    DamageReporter(ReplicaTasks tasks) {
        this.tasks = tasks;
    }

    /** Searches the changes of {@code table} in {@code (since, lastTimestamp]} in the background. Apply thread only. */
    void startHistoryCheck(Catalog catalog, StoredTable table, long since, long lastTimestamp) {
        TableKind kind = table.getDefinition().kind();
        if (kind == TableKind.BASE || kind == TableKind.UNIQUE_KEYS) {
            HistoryCheck check = new HistoryCheck(table);
            tasks.executeWithOwnedRuns(
                    tasks.pools().builds,
                    () -> check.findInvalidChange(since, lastTimestamp)
                            .ifPresent(timestamp -> reportDamage(catalog, table.getDefinition(), timestamp)));
        }
    }

    void reportDamage(Catalog catalog, TableDefinition table, long timestamp) {
        if (reportedTableIds.add(table.id())) {
            LOGGER.error(
                    "{} may be damaged: in {}, the transaction at timestamp {} retracts a row that is not stored, or repeats a key",
                    describeTable(catalog, table),
                    tasks.directory().getPath().getFileName(),
                    timestamp);
        }
    }

    private static String describeTable(Catalog catalog, TableDefinition table) {
        return catalog.tables().values().stream()
                .flatMap(owner -> owner.uniqueConstraints().stream()
                        .filter(constraint -> constraint.keyTableId() == table.id())
                        .map(constraint -> "constraint " + constraint.name() + " of table " + owner.name()))
                .findFirst()
                .orElse("table " + table.name());
    }
}
