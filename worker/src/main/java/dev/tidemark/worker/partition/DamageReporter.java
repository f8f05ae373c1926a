package dev.tidemark.worker.partition;

import dev.tidemark.commit.control.StaleCommit;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and retains the first {@link StaleCommit} of each table of a replica. Any thread may use it. */
final class DamageReporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(DamageReporter.class);

    private final ReplicaTasks tasks;
    private final Map<Integer, StaleCommit> commitsByTableId = new ConcurrentSkipListMap<>();

    DamageReporter(ReplicaTasks tasks, List<StaleCommit> storedCommits) {
        this.tasks = tasks;
        storedCommits.forEach(commit -> commitsByTableId.put(commit.tableId(), commit));
    }

    int getStaleCommitCount() {
        return commitsByTableId.size();
    }

    /** Returns the commits in the order of their table ids. A table that {@code catalog} lacks is dropped. */
    List<StaleCommit> listStaleCommits(Catalog catalog) {
        return commitsByTableId.values().stream()
                .map(commit -> new StaleCommit(
                        commit.tableId(),
                        commit.tableName(),
                        commit.timestamp(),
                        !catalog.tables().containsKey(commit.tableId())))
                .toList();
    }

    void reportDamage(Catalog catalog, TableDefinition table, long timestamp) {
        if (commitsByTableId.containsKey(table.id())) {
            return;
        }
        String tableName = table.name();
        String description = "table " + tableName;
        for (TableDefinition owner : catalog.tables().values()) {
            for (var constraint : owner.uniqueConstraints()) {
                if (constraint.keyTableId() == table.id()) {
                    tableName = owner.name();
                    description = "constraint " + constraint.name() + " of table " + tableName;
                }
            }
        }
        if (commitsByTableId.putIfAbsent(table.id(), new StaleCommit(table.id(), tableName, timestamp, false))
                == null) {
            LOGGER.error(
                    "{} may be damaged: in {}, the transaction at timestamp {} retracts a row that is not stored, or repeats a key",
                    description,
                    tasks.directory().getPath().getFileName(),
                    timestamp);
        }
    }
}
