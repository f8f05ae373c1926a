package dev.tidemark.commit.change;

import com.google.common.collect.Sets;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rows of blind writes that are too large for memory in temporary files, for a DDL statement after them. No such write
 * can be undone, so the writes of a table share one file. Not thread-safe.
 */
final class SpilledWrites {
    private final Map<Integer, SpilledRows> rowsByTable = new HashMap<>(0);
    /** Why the file of a table is missing. Only a statement that reads the table gets that error. */
    private final Map<Integer, SqlError> errorsByTable = new HashMap<>(0);

    private final Set<LiveStatement> writes = Sets.newIdentityHashSet();
    private final TransactionHost host;

    SpilledWrites(TransactionHost host) {
        this.host = host;
    }

    /** Adds {@code update}, which {@code write} does not keep in memory. */
    void addUpdate(LiveStatement write, TableUpdate update) {
        TableDefinition table = Objects.requireNonNull(write.getTargetTable());
        if (write.readsTables() || table.id() != update.tableId() || errorsByTable.containsKey(table.id())) {
            return;
        }
        writes.add(write);
        try {
            rowsByTable
                    .computeIfAbsent(table.id(), _ -> new SpilledRows(table.primaryKey(), host.getDataflowLimits()))
                    .addUpdate(new Update(update.row(), update.diff()));
        } catch (SqlException e) {
            errorsByTable.put(table.id(), e.getError());
            if (rowsByTable.remove(table.id()) instanceof SpilledRows incomplete) {
                incomplete.close();
            }
        }
    }

    /** Returns the rows of {@code committed} together with the spilled ones, for the statement that follows {@code earlier}. */
    DataSource createSource(DataSource committed, List<LiveStatement> earlier) {
        if (writes.isEmpty()) {
            return committed;
        }
        Set<Integer> uncoveredTableIds = earlier.stream()
                .filter(statement -> statement.isOnlyStaged() && !writes.contains(statement))
                .map(write -> Objects.requireNonNull(write.getTargetTable()).id())
                .collect(Collectors.toSet());
        return new Source(committed, uncoveredTableIds, 0);
    }

    void close() {
        rowsByTable.values().forEach(SpilledRows::close);
    }

    final class Source implements DataSource {
        private final DataSource committed;
        private final Set<Integer> uncoveredTableIds;
        /** The timestamp at which the spilled rows appear. It is 0 except in a view source: blind writes are the same at all. */
        private final long insertionTimestamp;

        private Source(DataSource committed, Set<Integer> uncoveredTableIds, long insertionTimestamp) {
            this.committed = committed;
            this.uncoveredTableIds = uncoveredTableIds;
            this.insertionTimestamp = insertionTimestamp;
        }

        /**
         * Returns whether this source has all changes of the table {@code tableId} that are not in memory.
         *
         * @throws SqlException the error of that table's file
         */
        boolean coversTable(int tableId) {
            if (errorsByTable.get(tableId) instanceof SqlError error) {
                throw error.toException();
            }
            return !uncoveredTableIds.contains(tableId);
        }

        @Override
        public UpdateCursor read(ReadSpec spec, long timestamp) {
            UpdateCursor rows = committed.read(spec, timestamp);
            return timestamp >= insertionTimestamp ? appendSpilledRows(rows, spec) : rows;
        }

        @Override
        public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
            UpdateCursor changes = committed.readChanges(spec, afterTimestamp, timestamp);
            return afterTimestamp < insertionTimestamp && timestamp >= insertionTimestamp
                    ? appendSpilledRows(changes, spec)
                    : changes;
        }

        @Override
        public @Nullable DataSource openViewSource(long timestamp) {
            DataSource viewSource = committed.openViewSource(timestamp);
            return viewSource == null ? null : new Source(viewSource, uncoveredTableIds, timestamp);
        }

        private UpdateCursor appendSpilledRows(UpdateCursor updates, ReadSpec spec) {
            return rowsByTable.get(spec.tableId()) instanceof SpilledRows rows
                    ? Cursors.concatenate(List.of(updates, rows.readRows(spec, host.getCancellation())))
                    : updates;
        }
    }
}
