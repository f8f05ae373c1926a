package dev.tidemark.worker.read;

import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.table.StoredTable;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Answers {@link WorkerProtocol#FIND_CHANGED_TABLES}. */
final class ChangedTableFinder {
    private ChangedTableFinder() {}

    static WorkerProtocol.Rows findChangedTables(ReplicaLookup replicas, WorkerProtocol.FindChangedTables request) {
        Set<Integer> changedIds = new TreeSet<>();
        for (int partition : request.partitions()) {
            changedIds.addAll(ReplicaAccess.read(
                    replicas,
                    partition,
                    request.timestamp(),
                    request.timestamp(),
                    replica -> listChangedTables(replica, request)));
        }
        List<Update> rows =
                changedIds.stream().map(id -> new Update(Row.of((long) id), 1)).toList();
        return new WorkerProtocol.Rows(rows, List.of(), List.of(), 0);
    }

    private static List<Integer> listChangedTables(PartitionReplica replica, WorkerProtocol.FindChangedTables request) {
        List<Integer> changedIds = request.tableIds().stream()
                .filter(id -> mayHaveChanged(replica, id, request))
                .toList();
        // The history may have been discarded while it was read.
        return request.afterTimestamp() >= replica.getSince() ? changedIds : request.tableIds();
    }

    private static boolean mayHaveChanged(
            PartitionReplica replica, int tableId, WorkerProtocol.FindChangedTables request) {
        StoredTable table;
        try {
            table = replica.resolveTable(tableId);
        } catch (SqlException _) {
            // It has been dropped, which only a read of it must report.
            return true;
        }
        return table == null || table.getHistory().hasChanges(request.afterTimestamp(), request.timestamp());
    }
}
