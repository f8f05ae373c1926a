package dev.tidemark.dataflow;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Accumulator;
import dev.tidemark.dataflow.source.AdditiveRows;
import dev.tidemark.dataflow.source.CorrectedCopy;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.dataflow.source.TopRowBuffer;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.StatementContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tables with their complete history, served as replicas would serve them, in small shuffled batches. */
public class FakeDatabase implements Environment, DataSource {
    private Catalog catalog;
    private final Random random;
    private final List<Map<Integer, Map<Bytes, Row>>> snapshots = new ArrayList<>();
    private final List<ReadSpec> reads = new ArrayList<>();
    public static final QueryExecutors EXECUTORS = QueryExecutors.start(4);

    private DataflowLimits limits = DataflowLimits.DEFAULT;
    private final AtomicLong returnedRowCount = new AtomicLong();
    private final AtomicLong accumulatedLookupCount = new AtomicLong();
    private final Map<Integer, CorrectedCopy> sharedCopies = new HashMap<>();
    private BiPredicate<Integer, Row> changeFilter = (_, _) -> true;
    private boolean sharesCopies;
    private long sequenceValue;

    public FakeDatabase(Catalog catalog, long seed) {
        this.catalog = catalog;
        this.random = new Random(seed);
        snapshots.add(new HashMap<>());
    }

    public Catalog getCatalog() {
        return catalog;
    }

    public void setCatalog(Catalog newCatalog) {
        catalog = newCatalog;
    }

    /** Adds an additive row to the stored row with the same key. */
    public void addRow(int tableId, Row row) {
        TableDefinition table = catalog.getTable(tableId);
        getTable(tableId, getTimestamp())
                .merge(
                        table.encodePrimaryKey(row),
                        row,
                        (left, right) ->
                                AdditiveRows.add(left, right, table.primaryKey().size()));
    }

    @Override
    public boolean servesCommittedHistory() {
        return true;
    }

    @Override
    public boolean isThreadSafe() {
        return true;
    }

    public long getTimestamp() {
        return snapshots.size() - 1;
    }

    /** Starts the next timestamp, to which later writes belong. */
    public void beginTransaction() {
        Map<Integer, Map<Bytes, Row>> copy = new HashMap<>();
        snapshots.getLast().forEach((tableId, rows) -> copy.put(tableId, new TreeMap<>(rows)));
        snapshots.add(copy);
    }

    public void upsertRow(int tableId, Row row) {
        getTable(tableId, getTimestamp()).put(catalog.getTable(tableId).encodePrimaryKey(row), row);
    }

    public void deleteRow(int tableId, Row row) {
        getTable(tableId, getTimestamp()).remove(catalog.getTable(tableId).encodePrimaryKey(row));
    }

    public List<Row> listRows(int tableId, long timestamp) {
        return List.copyOf(getTable(tableId, timestamp).values());
    }

    public List<ReadSpec> getReads() {
        return reads;
    }

    /** Returns how many reads of rows or changes have accumulated the rows of some keys. */
    public long getAccumulatedLookupCount() {
        return accumulatedLookupCount.get();
    }

    public long getReturnedRowCount() {
        return returnedRowCount.get();
    }

    public void setLimits(DataflowLimits newLimits) {
        limits = newLimits;
    }

    private Map<Bytes, Row> getTable(int tableId, long timestamp) {
        return snapshots.get((int) Math.min(timestamp, getTimestamp())).computeIfAbsent(tableId, _ -> new TreeMap<>());
    }

    @Override
    public synchronized UpdateCursor read(ReadSpec spec, long timestamp) {
        reads.add(spec);
        if (spec.reduction() instanceof ReadSpec.CopyEnd end) {
            // A hint may be any rows of the copy.
            return end.copyId() == spec.tableId()
                    ? UpdateCursor.of(selectRows(spec, timestamp)
                            .filter(_ -> random.nextBoolean())
                            .map(row -> new Update(row, 1))
                            .toList())
                    : readStoredAccumulation(
                            spec.tableId(),
                            new ReadSpec.StoredAccumulation(end.copyId(), KeyCondition.ALL, null),
                            timestamp);
        }
        if (spec.reduction() instanceof ReadSpec.Accumulate reduction
                && reduction.stored() != null
                && random.nextInt(4) > 0) {
            return readStoredAccumulation(spec.tableId(), reduction.stored(), timestamp);
        }
        Stream<Row> rows = selectRows(spec, timestamp);
        if (spec.reduction() instanceof ReadSpec.Columns columns) {
            rows = rows.map(columns::projectRow);
        }
        if (spec.reduction() instanceof ReadSpec.TopRows top
                && !top.groupColumns().isEmpty()) {
            Map<Bytes, Long> rowCounts = new HashMap<>();
            rows = rows.sorted(new RowOrder(top.order()))
                    .filter(row -> rowCounts.merge(KeyCodec.encodeColumns(row, top.groupColumns()), 1L, Long::sum)
                            <= top.limit());
        } else if (spec.reduction() instanceof ReadSpec.TopRows top) {
            rows = top.projection() == null
                    ? rows.sorted(new RowOrder(top.order())).limit(top.limit() + random.nextInt(3))
                    : rankProjections(rows, top, spec);
        }
        return serveUpdates(spec, rows.map(row -> new Update(row, 1)).toList());
    }

    @Override
    public synchronized UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        List<Update> updates = new ArrayList<>();
        for (long step = afterTimestamp; step < timestamp; step++) {
            Set<Row> before = selectRows(spec, step).collect(Collectors.toCollection(LinkedHashSet::new));
            selectRows(spec, step + 1)
                    .filter(row -> !before.remove(row))
                    .forEach(row -> updates.add(new Update(row, 1)));
            before.forEach(row -> updates.add(new Update(row, -1)));
        }
        updates.removeIf(update -> !changeFilter.test(spec.tableId(), update.row()));
        return serveUpdates(spec, updates);
    }

    /** Mostly shares a copy, at the reader's timestamp or just before, from the previous one or from the stored progress. */
    @Override
    public synchronized @Nullable CorrectedCopy findSharedCopy(
            int copyId, long timestamp, CorrectedCopy.Corrector corrector) {
        return !sharesCopies || timestamp < 1 || random.nextInt(4) == 0
                ? null
                : sharedCopies.compute(
                        copyId,
                        (_, base) -> corrector.correctCopy(
                                this, random.nextInt(4) == 0 ? null : base, timestamp - random.nextInt(2)));
    }

    /** Makes {@link #readChanges} return only the rows that {@code filter} accepts with their table's id. */
    void setChangeFilter(BiPredicate<Integer, Row> filter) {
        changeFilter = filter;
    }

    public void enableSharedCopies() {
        sharesCopies = true;
    }

    private static Stream<Row> rankProjections(Stream<Row> rows, ReadSpec.TopRows top, ReadSpec spec) {
        TopRowBuffer buffer = new TopRowBuffer(top, spec.filter(), List.of());
        List<Row> failedRows = rows.filter(row -> !buffer.tryAdd(row)).toList();
        return Stream.concat(failedRows.stream(), buffer.listRows().stream());
    }

    /** Uses only the catalog's accumulation, as a replica that has built it does. */
    private UpdateCursor readStoredAccumulation(int tableId, ReadSpec.StoredAccumulation stored, long timestamp) {
        Accumulator accumulator = new Accumulator(catalog.getTable(tableId).accumulations().stream()
                .filter(local -> local.id() == stored.accumulationId())
                .findFirst()
                .orElseThrow()
                .accumulation());
        listRows(tableId, timestamp).forEach(row -> accumulator.add(row, 1));
        RowSelector selector = RowSelector.compile(stored.condition(), stored.filter());
        List<Update> rows = accumulator.drain().stream()
                .filter(update -> selector.matches(update.row()))
                .toList();
        returnedRowCount.addAndGet(rows.size());
        return UpdateCursor.of(rows);
    }

    private Stream<Row> selectRows(ReadSpec spec, long timestamp) {
        return getTable(spec.tableId(), timestamp).values().stream().filter(RowSelector.compile(spec)::matches);
    }

    private UpdateCursor serveUpdates(ReadSpec spec, List<Update> updates) {
        if (spec.reduction() instanceof ReadSpec.Accumulate && spec.condition() instanceof KeyCondition.Equal) {
            accumulatedLookupCount.incrementAndGet();
        }
        List<Update> remaining = new ArrayList<>(updates);
        Collections.shuffle(remaining, random);
        List<UpdateCursor> pages = new ArrayList<>();
        while (!remaining.isEmpty()) {
            List<Update> tail = remaining.subList(
                    Math.max(0, remaining.size() - random.nextInt(6 + updates.size() / 4)), remaining.size());
            UpdateCursor page = UpdateCursor.of(List.copyOf(tail));
            pages.add(
                    spec.reduction() instanceof ReadSpec.Accumulate reduction
                            ? new Accumulator(new ReadSpec.Accumulate(
                                            reduction.accumulation(), null, reduction.summary()))
                                    .accumulate(page)
                            : page);
            tail.clear();
        }
        UpdateCursor all = Cursors.concatenate(pages);
        return Cursors.create(
                () -> {
                    List<Update> batch = all.next();
                    returnedRowCount.addAndGet(batch == null ? 0 : batch.size());
                    return batch;
                },
                all::close);
    }

    @Override
    public DataSource getSource() {
        return this;
    }

    @Override
    public StatementContext getContext() {
        return StatementContext.EMPTY;
    }

    @Override
    public Cancellation getCancellation() {
        return new Cancellation();
    }

    @Override
    public UpdateCursor openInput() {
        throw new UnsupportedOperationException("no input");
    }

    @Override
    public List<Row> readSystemRelation(String name, Row arguments) {
        throw new UnsupportedOperationException("no system relation " + name);
    }

    @Override
    public long allocateSequenceValue(int sequenceId) {
        return ++sequenceValue;
    }

    @Override
    public DataflowLimits getLimits() {
        return limits;
    }
}
