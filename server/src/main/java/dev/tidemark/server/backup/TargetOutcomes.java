package dev.tidemark.server.backup;

import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.OutcomeRow;
import dev.tidemark.commit.outcome.PurgedIds;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.gateway.coordinator.ClusterCoordinator;
import dev.tidemark.sql.catalog.SystemTables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Replaces the outcomes that the new cluster recorded before the restore where the backup, which has the writes, contradicts them. */
final class TargetOutcomes {
    private final ClusterCoordinator coordinator;
    private final Cancellation cancellation = new Cancellation();

    /** The keys of conflicting rows that workers may discard at any time, so that no transaction may delete them. */
    private final Set<TransactionId> expiringIds = new HashSet<>();

    record StoredRow(int tableId, Row row) {}

    TargetOutcomes(ClusterCoordinator coordinator) {
        this.coordinator = coordinator;
    }

    /** Call it once the catalog is restoring, which stops new fences. */
    void deleteConflicts(Path file, BackupFile.Summary backup, RestoreWriter writer) throws IOException {
        Set<StoredRow> conflicts = findConflicts(file, backup);
        coordinator.readLatestTimestamp(cancellation);
        OutcomeHorizon horizon = coordinator.getOutcomes().getHorizon();
        Map<Integer, List<Row>> rowsByTableId = new HashMap<>();
        for (StoredRow conflict : conflicts) {
            TransactionId id = TransactionId.fromKeyColumns(conflict.row());
            if (horizon.isDiscardable(id, OutcomeRow.getTimestamp(conflict.row()))) {
                expiringIds.add(id);
            } else {
                rowsByTableId
                        .computeIfAbsent(conflict.tableId(), _ -> new ArrayList<>())
                        .add(conflict.row());
            }
        }
        rowsByTableId.forEach(writer::deleteRows);
    }

    /** Returns the rows of {@code block} whose keys are free after {@link #deleteConflicts}. */
    List<Row> listInsertableRows(BackupRecord.Block block) {
        return !block.hasOutcomes()
                ? block.rows()
                : block.rows().stream()
                        .filter(row -> !expiringIds.contains(TransactionId.fromKeyColumns(row)))
                        .toList();
    }

    private Set<StoredRow> findConflicts(Path file, BackupFile.Summary backup) throws IOException {
        Map<TransactionId, StoredRow> rowsById = readRequestRows();
        Set<StoredRow> conflicts = new HashSet<>();
        OutcomeHorizon horizon = backup.outcomeHorizon();
        // The backup may have the write of any id whose outcome it has not retained.
        rowsById.forEach((id, stored) -> {
            if (isFence(stored)
                    && (horizon == null
                            || (id instanceof TransactionId.Request request && horizon.isExpired(request)))) {
                conflicts.add(stored);
            }
        });
        if (horizon != null && !rowsById.isEmpty()) {
            BackupFile.readBlocks(file, block -> {
                if (block.hasOutcomes()) {
                    block.rows().forEach(row -> collectConflicts(row, rowsById, conflicts, System.err::println));
                }
            });
        }
        return conflicts;
    }

    static void collectConflicts(
            Row savedRow, Map<TransactionId, StoredRow> rowsById, Set<StoredRow> conflicts, Consumer<String> warnings) {
        for (Outcome outcome : OutcomeRow.decode(savedRow)) {
            StoredRow conflict = rowsById.get(outcome.id());
            if (conflict != null
                    && conflicts.add(conflict)
                    && outcome.committed()
                    && isFence(conflict)
                    && !OutcomeRow.decode(conflict.row()).getFirst().isUnknown()) {
                // Only release 0.5.0 gave that answer before a restore.
                warnings.accept(
                        "warning: request id \"%s\" is committed in the backup, but the new cluster has reported it as not_committed"
                                .formatted(((TransactionId.Request) outcome.id()).text()));
            }
            // A later purge of the restored outcome needs the key of this marker.
            if (outcome.id() instanceof TransactionId.Request id
                    && rowsById.get(PurgedIds.computeMarkerId(id)) instanceof StoredRow marker) {
                conflicts.add(marker);
            }
        }
    }

    /** Returns the new cluster's rows by the ids that have an outcome in them, and by the ids of the markers of those. */
    private Map<TransactionId, StoredRow> readRequestRows() {
        Map<TransactionId, StoredRow> rowsById = new HashMap<>();
        for (int tableId : List.of(SystemTables.PERMANENT_OUTCOMES.id(), SystemTables.EXPIRING_OUTCOMES.id())) {
            coordinator
                    .openSource(cancellation)
                    .read(ReadSpec.of(tableId, KeyCondition.ALL), coordinator.readLatestTimestamp(cancellation))
                    .drain(update -> {
                        StoredRow stored = new StoredRow(tableId, update.row());
                        for (Outcome outcome : OutcomeRow.decode(update.row())) {
                            if (outcome.id() instanceof TransactionId.Request id
                                    && id.getOutcomeTable().id() == tableId) {
                                rowsById.put(id, stored);
                                rowsById.put(PurgedIds.computeMarkerId(id), stored);
                            }
                        }
                    });
        }
        return rowsById;
    }

    private static boolean isFence(StoredRow stored) {
        return !OutcomeRow.decode(stored.row()).getFirst().committed();
    }
}
