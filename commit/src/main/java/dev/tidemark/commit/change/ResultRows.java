package dev.tidemark.commit.change;

import com.google.common.base.Verify;
import dev.tidemark.core.Multiset;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.sort.ResultOrdering;
import dev.tidemark.dataflow.sort.SpillQueue;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that a statement will return after its commit, in order. Large results move to a temporary file. Not thread-safe. */
public final class ResultRows implements AutoCloseable {
    private static final int MAX_MEMORY_ROW_COUNT = 32_768;
    private static final int MAX_MEMORY_BYTES = 8 << 20;

    private final MemoryContext memory;
    private final StatementPlan.@Nullable Write orderedWrite;
    private final List<Update> memoryRows = new ArrayList<>(1);
    private final SizeBudget memoryBudget = new SizeBudget(MAX_MEMORY_ROW_COUNT, MAX_MEMORY_BYTES);
    private @Nullable Multiset<Row> retractions;
    private @Nullable SpillQueue spilledRows;
    private long heapBytes;

    /** Creates rows that count in no memory context. */
    public ResultRows() {
        this(MemoryContext.UNTRACKED, null);
    }

    /**
     * The rows count in {@code memory}. Adding them never waits or fails for lack of it, because corrections follow the commit. If
     * {@code plan} is a write with sort keys, the rows are added with those and returned in their order without them.
     */
    ResultRows(MemoryContext memory, @Nullable StatementPlan plan) {
        this.memory = memory;
        orderedWrite =
                plan instanceof StatementPlan.Write write && !write.order().isEmpty() ? write : null;
    }

    /** Adds a row, or with a negative {@code diff} retracts one. */
    public void add(Row row, long diff) {
        if (diff < 0) {
            retractions = retractions == null ? new Multiset<>() : retractions;
            retractions.add(row, -diff);
            countRow(row);
        } else if (memoryBudget.isExceeded()) {
            spilledRows = spilledRows == null ? new SpillQueue() : spilledRows;
            spilledRows.add(new Update(row, diff));
        } else {
            memoryRows.add(new Update(row, diff));
            memoryBudget.add(row);
            countRow(row);
        }
    }

    private void countRow(Row row) {
        long rowBytes = row.estimateHeapBytes();
        heapBytes += rowBytes;
        memory.addBytes(rowBytes);
    }

    /** Returns the rows if {@code budget} has room for them, and otherwise none. */
    List<Update> toListIfAdmitted(ResultBudget budget) {
        return spilledRows == null && budget.tryAdd(heapBytes) ? toList() : List.of();
    }

    /** Returns the rows of a result that is small enough for a commit request. */
    List<Update> toList() {
        Verify.verify(spilledRows == null, "the result is not in memory");
        if (retractions != null) {
            List<Update> remaining = removeRetracted(memoryRows);
            memoryRows.clear();
            memoryRows.addAll(remaining);
        }
        if (orderedWrite == null) {
            return List.copyOf(memoryRows);
        }
        return memoryRows.stream()
                .sorted(Comparator.comparing(Update::row, new RowOrder(orderedWrite.order())))
                .map(update -> new Update(update.row().slice(0, orderedWrite.outputWidth()), update.diff()))
                .toList();
    }

    /** Returns the rows. The cursor takes over the temporary file. */
    public UpdateCursor openCursor() {
        // The transaction may have committed, so this sort must not be refused. It spills early instead.
        return orderedWrite == null
                ? openUnsortedCursor()
                : ResultOrdering.sortAndProject(openUnsortedCursor(), orderedWrite, DataflowLimits.DEFAULT);
    }

    private UpdateCursor openUnsortedCursor() {
        return new UpdateCursor() {
            private boolean memoryConsumed;

            @Override
            public @Nullable List<Update> next() {
                if (!memoryConsumed) {
                    memoryConsumed = true;
                    return removeRetracted(memoryRows);
                }
                List<Update> batch = spilledRows == null ? null : spilledRows.pollBatch();
                return batch == null ? null : removeRetracted(batch);
            }

            @Override
            public void close() {
                ResultRows.this.close();
            }
        };
    }

    @Override
    public void close() {
        memory.addBytes(-heapBytes);
        heapBytes = 0;
        if (spilledRows != null) {
            spilledRows.close();
        }
    }

    private List<Update> removeRetracted(List<Update> rows) {
        Multiset<Row> pending = retractions;
        if (pending == null) {
            return rows;
        }
        List<Update> remaining = new ArrayList<>(rows.size());
        for (Update update : rows) {
            long cancelledCount = Math.min(update.diff(), pending.getCount(update.row()));
            pending.add(update.row(), -cancelledCount);
            if (cancelledCount < update.diff()) {
                remaining.add(new Update(update.row(), update.diff() - cancelledCount));
            }
        }
        return remaining;
    }
}
