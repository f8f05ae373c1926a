package dev.tidemark.commit.change;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.Accumulator;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSizeLimit;
import dev.tidemark.sql.catalog.ImmediateShape;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.plan.Accumulation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One stored copy of an immediate fragment, compiled. Any thread may use it. */
final class ImmediateView {
    private final TableDefinition table;
    private final List<ImmediateShape.Input> inputs;
    private final Accumulation accumulation;

    /** For each input, the columns that the fragment reads. */
    private final int[][] readColumns;

    /** Creating an accumulator compiles its expressions, so empty ones are reused. */
    private final Queue<Accumulator> idleAccumulators = new ConcurrentLinkedQueue<>();

    ImmediateView(TableDefinition table, ImmediateShape shape, Accumulation accumulation) {
        this.table = table;
        this.inputs = shape.inputs();
        this.accumulation = accumulation;
        BitSet columns = ColumnSets.collectIds(accumulation.listExpressions());
        readColumns = new int[inputs.size()][];
        int offset = 0;
        for (int index = 0; index < inputs.size(); index++) {
            BitSet own = columns.get(offset, offset + inputs.get(index).width());
            inputs.get(index).joinColumns().forEach(own::set);
            readColumns[index] = own.stream().toArray();
            offset += inputs.get(index).width();
        }
    }

    TableDefinition getTable() {
        return table;
    }

    boolean isJoin() {
        return inputs.size() > 1;
    }

    ImmediateShape.Input getInput(int inputIndex) {
        return inputs.get(inputIndex);
    }

    int findInputIndex(int tableId) {
        return inputs.getFirst().tableId() == tableId ? 0 : 1;
    }

    IntStream streamReadColumns(int tableId) {
        return Arrays.stream(readColumns[findInputIndex(tableId)]);
    }

    boolean isAffectedBy(int inputIndex, Row oldRow, Row newRow) {
        for (int column : readColumns[inputIndex]) {
            if (!Objects.equals(oldRow.get(column), newRow.get(column))) {
                return true;
            }
        }
        return false;
    }

    /** Returns {@code row} with NULL in the columns that the fragment does not read. */
    Row maskRow(int inputIndex, Row row) {
        @Nullable Object[] values = new Object[inputs.get(inputIndex).width()];
        for (int column : readColumns[inputIndex]) {
            values[column] = row.get(column);
        }
        return Row.of(values);
    }

    /** Returns null if a join column of {@code row} is NULL. */
    @Nullable
    Bytes encodeJoinKey(int inputIndex, Row row) {
        List<Integer> columns = inputs.get(inputIndex).joinColumns();
        for (int column : columns) {
            if (row.get(column) == null) {
                return null;
            }
        }
        return KeyCodec.encodeColumns(row, columns);
    }

    ReadSpec createLookup(int inputIndex, Set<Bytes> keys) {
        ImmediateShape.Input input = inputs.get(inputIndex);
        return ReadSpec.of(input.tableId(), new KeyCondition.Equal(input.joinColumns(), keys));
    }

    Accumulator acquireAccumulator() {
        Accumulator idle = idleAccumulators.poll();
        return idle != null ? idle : new Accumulator(accumulation, RowSizeLimit.VIEW);
    }

    /** {@code accumulator} must have been drained. */
    void releaseAccumulator(Accumulator accumulator) {
        idleAccumulators.add(accumulator);
    }
}
