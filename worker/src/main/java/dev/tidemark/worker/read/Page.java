package dev.tidemark.worker.read;

import com.google.common.collect.Iterables;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.Accumulator;
import dev.tidemark.dataflow.source.AdditiveRows;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.dataflow.source.TopRowBuffer;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.ValueKind;
import dev.tidemark.worker.table.StoredTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Selects, reduces and collects the rows of one response, and bounds its size and work. Not thread-safe. */
final class Page {
    private static final int MAX_BYTES = 256 << 10;
    /** A row takes about 100 bytes of objects on the gateway, so a page of tiny rows must not hold tens of thousands. */
    private static final int MIN_ROW_BYTES = 64;

    private static final int MAX_GROUP_COUNT = 8192;
    private static final int MAX_GROUP_VALUE_BYTES = 1 << 20;
    private static final int VISITS_PER_CLOCK_READ = 32;
    private final WorkerProtocol.ReadRequest request;
    private final RowSelector selector;
    private final List<Update> updates = new ArrayList<>();
    private final List<Long> timestamps = new ArrayList<>();
    private @Nullable RowSelector storedSelector;

    /** The sum of each group of the stored accumulation over the partitions so far, by its stored key. */
    private final Map<Bytes, byte[]> storedGroups = new LinkedHashMap<>();

    private @Nullable Accumulator accumulator;
    private BitSet accumulatedColumns = new BitSet(0);
    private long accumulatorTimestamp;
    private @Nullable TopRowBuffer topRows;
    private long byteCount;
    private long scannedRowCount;
    private final boolean mayHaveCostlyRows;
    private long visitCount;
    private long deadlineNanos;
    private boolean timeExceeded;
    private @Nullable WorkBudget inlineBudget;

    Page(WorkerProtocol.ReadRequest request) {
        this.request = request;
        this.selector = RowSelector.compile(request.spec());
        this.mayHaveCostlyRows = callsFunctions(request.spec());
    }

    WorkerProtocol.ReadRequest getRequest() {
        return request;
    }

    long getScannedRowCount() {
        return scannedRowCount;
    }

    boolean mayHaveCostlyRows() {
        return mayHaveCostlyRows;
    }

    /** Sets the budget that the reduction of a large row exhausts, or null on a thread of a pool. */
    void setInlineBudget(@Nullable WorkBudget budget) {
        inlineBudget = budget;
    }

    /** Allows {@code durationNanos} of further work. */
    void startTimeSlice(long durationNanos) {
        deadlineNanos = System.nanoTime() + durationNanos;
        timeExceeded = false;
    }

    void extendTimeSlice(long durationNanos) {
        deadlineNanos += durationNanos;
    }

    /** Accounts for one entry that the caller is about to examine. Returns false if it must leave it to the next page. */
    boolean tryVisit() {
        if (isExhausted()) {
            return false;
        }
        if (++visitCount % VISITS_PER_CLOCK_READ == 0 || (mayHaveCostlyRows && Long.bitCount(visitCount) == 1)) {
            timeExceeded = System.nanoTime() - deadlineNanos > 0;
        }
        return true;
    }

    boolean isExhausted() {
        return timeExceeded || isFull();
    }

    /** Returns the size of the rows and groups that are collected so far. */
    long getByteCount() {
        return byteCount + measureTopRows() + (accumulator == null ? 0 : accumulator.getValueBytes());
    }

    int getRowCount() {
        return updates.size();
    }

    boolean isFull() {
        return byteCount + measureTopRows() >= MAX_BYTES
                || (accumulator != null
                        && (accumulator.getGroupCount() >= MAX_GROUP_COUNT
                                || accumulator.getValueBytes() >= MAX_GROUP_VALUE_BYTES));
    }

    /** Returns whether the read selects {@code row}. {@code checksCondition} is false if the path ensures it. */
    boolean selectsRow(Row row, boolean checksCondition) {
        scannedRowCount++;
        return checksCondition ? selector.matches(row) : selector.matchesFilter(row);
    }

    /** Adds a selected row of {@code table}. {@code timestamp} matters only if the request asks for timestamps. */
    void addRow(StoredTable table, Row row, long diff, long timestamp) {
        if (inlineBudget != null && request.spec().reduction() != null && row.getEncoded().length > MAX_BYTES) {
            // Only the pools bound the number of threads that copy large rows.
            inlineBudget.chargeSteps(row.getEncoded().length);
        }
        switch (request.spec().reduction()) {
            case ReadSpec.Accumulate accumulate -> accumulateRow(accumulate, row, diff, timestamp);
            case ReadSpec.TopRows top when request.afterTimestamp() == null -> addTopRow(table, row, top);
            case ReadSpec.Columns columns -> appendRow(columns.projectRow(row), diff, timestamp);
            case null, default -> appendRow(resizeRow(table, row), diff, timestamp);
        }
    }

    /** Adds a row of the stored accumulation if the read selects it. */
    void addAdditiveRow(Row row, long diff, int keyWidth) {
        scannedRowCount++;
        if (getStoredSelector().matches(row)) {
            appendRow(diff == 1 ? row : AdditiveRows.multiply(row, diff, keyWidth), 1, 0);
        }
    }

    /** Adds {@code entry} of the stored accumulation to its group if the read selects it. {@code checksCondition} is false if the path ensures it. */
    void addStoredGroup(Cursor entry, ValueKind kind, boolean checksCondition) {
        scannedRowCount++;
        storedGroups.compute(Bytes.wrap(entry.copyKey()), (_, previous) -> {
            byte[] value = Objects.requireNonNull(entry.copyValue());
            if (previous == null) {
                Row row = Row.wrapEncoded(value);
                if (!(checksCondition
                        ? getStoredSelector().matches(row)
                        : getStoredSelector().matchesFilter(row))) {
                    return null;
                }
            }
            byte[] sum = kind.addDeltas(previous, value);
            byteCount += measureEncoding(sum) - measureEncoding(previous);
            return sum;
        });
    }

    WorkerProtocol.Rows buildResponse(List<WorkerProtocol.PartitionCursor> unfinished) {
        drainAccumulator();
        storedGroups.values().forEach(group -> appendRow(Row.wrapEncoded(group), 1, 0));
        if (topRows != null) {
            topRows.listRows().forEach(row -> appendRow(row, 1, 0));
        }
        return new WorkerProtocol.Rows(updates, timestamps, unfinished, scannedRowCount);
    }

    private static boolean callsFunctions(ReadSpec spec) {
        List<Expression> expressions = switch (spec.reduction()) {
            case ReadSpec.Accumulate accumulate -> accumulate.accumulation().listExpressions();
            case ReadSpec.TopRows top -> Objects.requireNonNullElse(top.projection(), List.of());
            case null, default -> List.of();
        };
        ReadSpec.StoredAccumulation stored = ReadPathSelector.findStoredAccumulation(spec);
        return spec.condition() instanceof KeyCondition.Computed
                || (spec.filter() != null && LinearPlan.canFail(spec.filter()))
                || (stored != null && stored.filter() != null && LinearPlan.canFail(stored.filter()))
                || Iterables.any(expressions, LinearPlan::canFail);
    }

    private RowSelector getStoredSelector() {
        if (storedSelector == null) {
            ReadSpec.StoredAccumulation stored =
                    Objects.requireNonNull(ReadPathSelector.findStoredAccumulation(request.spec()));
            storedSelector = RowSelector.compile(stored.condition(), stored.filter());
        }
        return storedSelector;
    }

    private Row resizeRow(StoredTable table, Row row) {
        return request.columnCount() == 0 ? row : table.resizeRow(row, request.columnCount());
    }

    private void accumulateRow(ReadSpec.Accumulate reduction, Row row, long diff, long timestamp) {
        if (request.withTimestamps() && timestamp != accumulatorTimestamp) {
            drainAccumulator();
            accumulatorTimestamp = timestamp;
        }
        if (accumulator == null) {
            accumulator = new Accumulator(reduction);
            accumulator.setLargeKeyListener(Page::countEncodingCopies);
            accumulatedColumns = ColumnSets.collectIds(reduction.accumulation().listExpressions());
        }
        accumulator.add(row.decodeColumns(accumulatedColumns), diff);
    }

    /** Counts keys of {@code heapBytes}, their encoding and its buffer until the read ends. Only two of them must fit, as in their evaluation. */
    private static void countEncodingCopies(long heapBytes) {
        MemoryContext.getCurrent().acquireBytes(0, 2 * heapBytes);
        MemoryContext.getCurrent().addBytes(heapBytes);
    }

    /** A row that is nested in a key, such as that of a window function, keeps an encoding at each level, which no estimate counts. */
    private static Row discardNestedCopies(Row row) {
        return row.getEncoded().length > MAX_BYTES
                        && Arrays.stream(row.getValues()).anyMatch(Row.class::isInstance)
                ? Row.wrapEncoded(row.getEncoded())
                : row;
    }

    private void drainAccumulator() {
        if (accumulator != null) {
            accumulator.drain().forEach(group -> appendRow(discardNestedCopies(group.row()), 1, accumulatorTimestamp));
        }
    }

    private void addTopRow(StoredTable table, Row row, ReadSpec.TopRows top) {
        if (topRows == null) {
            topRows = new TopRowBuffer(
                    top, request.spec().filter(), table.getDefinition().primaryKey());
        }
        Row resized = resizeRow(table, row);
        if (!topRows.tryAdd(resized)) {
            appendRow(resized, 1, 0);
        }
    }

    /** Returns a row after which the first rows of other partitions and ranges in this page leave no room, or null. */
    @Nullable
    Row findCutoffRow() {
        return topRows == null ? null : topRows.findCutoffRow();
    }

    void countScannedRows(int rowCount) {
        scannedRowCount += rowCount;
    }

    void appendRow(Row row, long diff, long timestamp) {
        updates.add(new Update(row, diff));
        if (request.withTimestamps()) {
            timestamps.add(timestamp);
        }
        byteCount += measureEncoding(row.getEncoded());
    }

    private long measureTopRows() {
        return topRows == null ? 0 : Math.max(topRows.getSizeBytes(), (long) MIN_ROW_BYTES * topRows.getRowCount());
    }

    private static int measureEncoding(byte @Nullable [] row) {
        return row == null ? 0 : Math.max(MIN_ROW_BYTES, row.length);
    }
}
