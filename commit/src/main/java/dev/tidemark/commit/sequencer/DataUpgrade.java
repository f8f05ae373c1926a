package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ControlRecord.DataUpgraded;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.HashSet;
import java.util.Set;

/** The sequencer's part in the steps of {@link DataUpgraded}. */
final class DataUpgrade {
    static final long RETRY_DELAY_MICROS = 100_000;

    private DataUpgrade() {}

    /** Returns the record that starts the first entry after those of an earlier release, or of a new log. */
    static DataUpgraded createFirstRecord(Catalog catalog) {
        return new DataUpgraded(
                catalog.tables().values().stream().anyMatch(DataUpgrade::hasUniqueConstraint)
                        ? DataUpgraded.DERIVED_KEYSPACES_REBUILT
                        : DataUpgraded.UNIQUE_KEYS_VERIFIED);
    }

    /** Returns whether {@code request} relies on a unique constraint whose keys a gateway has yet to verify. */
    static boolean mustWait(CommitRequest request, ClusterState state) {
        if (state.dataVersion() >= DataUpgraded.UNIQUE_KEYS_VERIFIED) {
            return false;
        }
        if (request.error() != null && request.error().state() == SqlState.UNIQUE_VIOLATION) {
            return true;
        }
        Set<Integer> tableIds = new HashSet<>(
                request.stage() == null ? Set.of() : request.stage().keyBounds().keySet());
        for (CommitRequest.StatementRequest statement : request.statements()) {
            if (statement.effect() != null) {
                for (ChangeCursor changes = new ChangeCursor(statement.effect().changes()); changes.advance(); ) {
                    tableIds.add(changes.getTableId());
                }
            }
        }
        return tableIds.stream()
                .anyMatch(tableId -> state.catalog().tables().get(tableId) instanceof TableDefinition table
                        && hasUniqueConstraint(table));
    }

    private static boolean hasUniqueConstraint(TableDefinition table) {
        return !table.uniqueConstraints().isEmpty();
    }
}
