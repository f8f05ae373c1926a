package dev.tidemark.commit.change;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.sort.SpillQueue;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Keeps the rows of blind writes that are too large for memory in temporary files, for a DDL statement after them. Not thread-safe. */
final class SpilledWrites {
    private final Map<LiveStatement, SpillQueue> rowsByWrite = new IdentityHashMap<>(0);
    private final TransactionHost host;
    private boolean failed;

    SpilledWrites(TransactionHost host) {
        this.host = host;
    }

    /** Adds {@code update}, which {@code write} does not keep in memory. If the file fails, all rows are discarded. */
    void addUpdate(LiveStatement write, TableUpdate update) {
        if (failed || write.readsTables() || !writesTable(write, update.tableId())) {
            return;
        }
        try {
            rowsByWrite.computeIfAbsent(write, _ -> new SpillQueue()).add(new Update(update.row(), update.diff()));
        } catch (SqlException _) {
            failed = true;
            close();
        }
    }

    /** Returns whether the rows of each of {@code statements} are in memory or in a file. */
    boolean coversStatements(List<LiveStatement> statements) {
        return statements.stream()
                .allMatch(statement -> !statement.isOnlyStaged() || rowsByWrite.containsKey(statement));
    }

    /** Returns the rows of {@code committed} together with the spilled ones, for the statement that follows {@code earlier}. */
    DataSource createSource(DataSource committed, List<LiveStatement> earlier) {
        return new Source(committed, List.copyOf(earlier));
    }

    void close() {
        rowsByWrite.values().forEach(SpillQueue::close);
        rowsByWrite.clear();
    }

    private static boolean writesTable(LiveStatement statement, int tableId) {
        return statement.getTargetTable() instanceof TableDefinition table && table.id() == tableId;
    }

    /** Blind writes insert the same rows at every timestamp, so they add no changes. */
    final class Source implements DataSource {
        private final DataSource committed;
        private final List<LiveStatement> earlier;

        private Source(DataSource committed, List<LiveStatement> earlier) {
            this.committed = committed;
            this.earlier = earlier;
        }

        /** Returns whether this source has all changes of the table {@code tableId} that are not in memory. */
        boolean coversTable(int tableId) {
            return coversStatements(listWrites(tableId));
        }

        @Override
        public UpdateCursor read(ReadSpec spec, long timestamp) {
            List<UpdateCursor> cursors = new ArrayList<>(List.of(committed.read(spec, timestamp)));
            for (LiveStatement write : listWrites(spec.tableId())) {
                if (rowsByWrite.get(write) instanceof SpillQueue rows) {
                    cursors.add(selectRows(rows.openCursor(), spec));
                }
            }
            return Cursors.concatenate(cursors);
        }

        @Override
        public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
            return committed.readChanges(spec, afterTimestamp, timestamp);
        }

        private List<LiveStatement> listWrites(int tableId) {
            return earlier.stream()
                    .filter(statement -> writesTable(statement, tableId))
                    .toList();
        }

        private UpdateCursor selectRows(UpdateCursor rows, ReadSpec spec) {
            RowSelector selector = RowSelector.compile(spec);
            return Cursors.create(
                    () -> {
                        host.getCancellation().throwIfCancelled();
                        List<Update> batch = rows.next();
                        return batch == null
                                ? null
                                : Updates.accumulate(
                                        spec,
                                        batch.stream()
                                                .filter(update -> selector.matches(update.row()))
                                                .toList());
                    },
                    rows::close);
        }
    }
}
