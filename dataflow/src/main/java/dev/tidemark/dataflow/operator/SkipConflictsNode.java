package dev.tidemark.dataflow.operator;

import com.google.common.hash.Hashing;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.sort.ExternalSort;
import dev.tidemark.dataflow.sort.SpillStore;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.KeyConflicts;
import dev.tidemark.sql.physical.PhysicalPlan;
import dev.tidemark.sql.plan.SortKey;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A compiled {@link PhysicalPlan.SkipConflicts}. */
record SkipConflictsNode(Node input, List<SortKey> order, Row keys, int width) implements Node {
    /** A change takes random reads, which cost about as much as this many rows of a pass over all rows. */
    private static final int ROWS_PER_CHANGE = 16;

    @Override
    public Operator start(Execution execution) {
        return new SkipConflictsOperator(execution);
    }

    @Override
    public void collectInitialReads(StatementContext context, List<ReadSpec> reads) {
        input.collectInitialReads(context, reads);
    }

    /** It ends with a hash of {@code row}, which separates the old and the new version of a changed row. */
    Bytes encodeSortKey(Row row) {
        ByteWriter writer = new ByteWriter(64);
        order.forEach(key -> ExternalSort.writeSortKey(writer, row, key));
        KeyCodec.writeValue(
                writer,
                Bytes.wrap(Hashing.murmur3_128().hashBytes(row.getEncoded()).asBytes()));
        return Bytes.wrap(writer.toByteArray());
    }

    /** An error row has none, so it is never skipped. */
    List<Bytes> encodeUniqueKeys(Row row) {
        return ErrorRows.isError(row, width) ? List.of() : KeyConflicts.encodeRowKeys(row, keys);
    }

    private final class SkipConflictsOperator implements Operator {
        private final Execution execution;
        private final Operator source;
        private final ProposedRows rows;

        SkipConflictsOperator(Execution execution) {
            this.execution = execution;
            source = input.start(execution);
            rows = new ProposedRows(SkipConflictsNode.this, execution);
        }

        @Override
        public UpdateCursor loadRows(@Nullable List<Row> loadKeys, long timestamp) {
            UpdateCursor proposed = source.loadRows(loadKeys, timestamp);
            return Cursors.defer(proposed, () -> {
                execution.admitLargeRows(proposed).drain(rows::applyUpdate);
                return rows.selectAcceptedRows();
            });
        }

        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            UpdateCursor changes = source.advance(afterTimestamp, timestamp);
            Execution scratch = execution.createChild(false);
            return Cursors.withCloseAction(
                    Cursors.defer(changes, () -> applyChanges(changes, scratch)), scratch::close);
        }

        private UpdateCursor applyChanges(UpdateCursor changes, Execution scratch) {
            SpillStore netChanges = scratch.createStore();
            if (ROWS_PER_CHANGE * addUpdates(changes, 1, netChanges) <= rows.getRowCount()) {
                return Cursors.fromIterator(
                        new ConflictPropagation(SkipConflictsNode.this, rows, readUpdates(netChanges), scratch));
            }
            SpillStore output = scratch.createStore();
            addUpdates(rows.selectAcceptedRows(), -1, output);
            readUpdates(netChanges).drain(rows::applyUpdate);
            addUpdates(rows.selectAcceptedRows(), 1, output);
            return readUpdates(output);
        }

        /** Adds {@code updates}, multiplied by {@code sign}, and returns their number. */
        private long addUpdates(UpdateCursor updates, int sign, SpillStore store) {
            AtomicLong updateCount = new AtomicLong();
            execution.admitLargeRows(updates).drain(update -> {
                store.add(encodeSortKey(update.row()), update.row(), sign * update.diff());
                updateCount.incrementAndGet();
            });
            return updateCount.get();
        }

        private static UpdateCursor readUpdates(SpillStore store) {
            return Cursors.fromIterator(store.findRows(Bytes.EMPTY).iterateUpdates());
        }
    }
}
