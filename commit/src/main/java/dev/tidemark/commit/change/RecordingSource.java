package dev.tidemark.commit.change;

import com.google.common.collect.Iterables;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadShortcut;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateBatch;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import it.unimi.dsi.fastutil.objects.ReferenceArraySet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads through a {@link WorkingSet}, and records every read: with its rows while they fit a commit request, and otherwise
 * in a {@link ReadSet}. Not thread-safe.
 */
final class RecordingSource implements DataSource {
    /** Every page of a read repeats its keys, so the cost of one read is quadratic in them. */
    private static final int MAX_PROBE_KEY_COUNT = 16_384;

    /** A table can have many foreign keys, whose probes must not multiply the size of a request. */
    private static final int MAX_PARENT_KEY_COUNT = 65_536;

    /** Queries usually share a few small plans. A larger one has large literals, and is likely to be its query's own. */
    private static final int MAX_UNCOUNTED_PLAN_BYTES = 8 << 10;

    /** No account counts the plans of carried queries. A query with a further plan streams, and then its plan counts. */
    private static final long MAX_QUERY_PLAN_HEAP_BYTES = 1 << 20;

    private final DataSource remote;
    private final Supplier<Catalog> catalog;
    private final WorkingSet workingSet;
    private final boolean mustStaySmall;
    private final SizeBudget budget;
    private final SizeBudget queryBudget;
    private final int maxAggregateKeyCount;
    private final int maxSeparateReadCount;
    private final MemoryContext memory;
    private ReadSet uncarriedReads;
    private long currentTimestamp;

    private final Set<ExecutablePlan> queryPlans = new ReferenceArraySet<>();
    private long queryPlanHeapBytes;
    private boolean inQuery;
    private boolean isReevaluating;
    /** Serves the reads of changes. */
    private DataSource changeSource;

    RecordingSource(
            TransactionHost host,
            Supplier<Catalog> catalog,
            WorkingSet workingSet,
            long timestamp,
            boolean mustStaySmall) {
        remote = host.getSource();
        changeSource = remote;
        maxSeparateReadCount = host.getLimits().getMaxSeparateReadCount();
        memory = host.getDataflowLimits().memory();
        uncarriedReads = new ReadSet(memory);
        this.catalog = catalog;
        budget = host.getLimits().createBudget();
        queryBudget = host.getLimits().createQueryBudget();
        maxAggregateKeyCount = host.getLimits().getMaxAggregateKeyCount();
        this.workingSet = workingSet;
        this.currentTimestamp = timestamp;
        this.mustStaySmall = mustStaySmall;
    }

    /** Adds all reads to {@code reads}, and returns that. */
    ReadSet collectReads(ReadSet reads) {
        reads.addAll(uncarriedReads);
        workingSet.toReads().stream()
                .map(CarriedRead::spec)
                .filter(spec -> !WorkingSet.isHint(spec))
                .forEach(reads::add);
        return reads;
    }

    /** Adds the ids of the tables that it has read to {@code tableIds}. */
    void collectTableIds(Set<Integer> tableIds) {
        workingSet.collectTableIds(tableIds);
        uncarriedReads.collectTableIds(tableIds);
    }

    ReadSet getUncarriedReads() {
        return uncarriedReads;
    }

    /** Forgets the reads of the tables whose ids {@code isRemoved} accepts. */
    void removeReads(IntPredicate isRemoved) {
        workingSet.removeTables(isRemoved);
        uncarriedReads.removeTables(isRemoved);
    }

    /** Stops carrying the reads of more than {@code maxKeyCount} keys, which every catch-up would send to the workers. */
    void stopCarryingLargeReads(int maxKeyCount) {
        workingSet.removeLargeReads(maxKeyCount, this::recordUncarried);
    }

    /** Call it before all statements that read tables are evaluated again. */
    void startReevaluation() {
        workingSet.startReevaluation(budget);
        isReevaluating = true;
    }

    /**
     * Call it when all statements have succeeded. It removes the reads that only earlier evaluations made, such as the range from a
     * former maximum, which would otherwise make every attempt more expensive than the previous one.
     */
    void finishReevaluation() {
        if (isReevaluating) {
            isReevaluating = false;
            workingSet.removeUnusedReads(budget);
        }
    }

    boolean hasCapacityForQuery() {
        return queryBudget.hasCapacityFor(2, 0) && budget.hasCapacityFor(1, 0);
    }

    /**
     * Hydrates {@code query} with {@code hydration}, if all its reads fit the share of queries in the working set. Otherwise it
     * closes the query, records none of its other reads, and returns false.
     */
    boolean tryCarryingQuery(LiveStatement query, Runnable hydration) {
        ReadSet earlierReads = uncarriedReads;
        uncarriedReads = new ReadSet();
        inQuery = true;
        boolean isCarried = false;
        try {
            countQueryPlan(Objects.requireNonNull(query.getPlan()));
            // A query counts as a row, which bounds the number of those that repeat earlier reads.
            queryBudget.add(query.getContext().parameters());
            int planBytes = Objects.requireNonNull(query.getPlan()).getEncoded().getLength();
            queryBudget.add(0, planBytes > MAX_UNCOUNTED_PLAN_BYTES ? planBytes : 0);
            hydration.run();
            isCarried = uncarriedReads.isEmpty();
            return isCarried;
        } catch (TooLargeException e) {
            return false;
        } finally {
            if (!isCarried) {
                query.close();
            }
            inQuery = false;
            uncarriedReads = earlierReads;
        }
    }

    private void countQueryPlan(ExecutablePlan plan) {
        if (!queryPlans.contains(plan)) {
            if (queryPlanHeapBytes + plan.getHeapBytes() > MAX_QUERY_PLAN_HEAP_BYTES) {
                throw new TooLargeException();
            }
            queryPlanHeapBytes += plan.getHeapBytes();
            queryPlans.add(plan);
        }
    }

    /**
     * Moves the working set to {@code timestamp} and returns the number of updates that it took. It stops carrying the reads that
     * outgrow the budget.
     *
     * @param repeatsReads whether the statements are evaluated again if there were updates, and so record their reads again
     */
    long advanceTimestamp(long timestamp, boolean repeatsReads) {
        if (!repeatsReads) {
            // No request carries them any more, and a join makes one for each batch of its rows.
            workingSet.removeLargeAggregates(maxAggregateKeyCount, this::recordUncarried);
            workingSet.removeSeparateReads(maxSeparateReadCount, this::recordUncarried);
        }
        long updateCount = workingSet.advanceTimestamp(
                remote, currentTimestamp, timestamp, memory, budget, repeatsReads ? _ -> {} : this::recordUncarried);
        currentTimestamp = timestamp;
        return updateCount;
    }

    /**
     * Reads whatever is missing of {@code specs} and of the primary keys {@code keysByTable}, all at once. It gives up on one
     * of {@code specs} that does not fit the budget. Like the keys, {@code parentReads} are bounded by the changes and not by the budget.
     */
    void prefetchReads(List<ReadSpec> specs, Map<Integer, Set<Bytes>> keysByTable, List<ReadSpec> parentReads) {
        List<Update> knownRows = new ArrayList<>();
        List<ReadSpec> missingReads = new ArrayList<>(specs.size());
        for (ReadSpec spec : specs) {
            ReadSpec missing = workingSet.lookUp(spec, knownRows);
            if (missing != null) {
                missingReads.add(missing);
            }
        }
        List<Fetch> fetches = new ArrayList<>();
        try {
            mergeKeys(missingReads)
                    .forEach(spec ->
                            fetches.add(new Fetch(spec, remote.read(spec, currentTimestamp), List.of(), false)));
            Map<ReadSpec, UpdateCursor> probes = new LinkedHashMap<>(0);
            keysByTable.forEach((tableId, keys) -> openProbe(catalog.get().getTable(tableId), keys, knownRows, probes));
            openParentProbes(parentReads, knownRows, probes);
            finishProbes(probes, knownRows);
            fetches.forEach(Fetch::readWhileCarried);
        } finally {
            fetches.forEach(Fetch::close);
        }
    }

    /** Runs {@code catchUp}, in which dataflows read the committed changes from {@code changes}. */
    void runWithChanges(DataSource changes, Runnable catchUp) {
        changeSource = changes;
        try {
            catchUp.run();
        } finally {
            changeSource = remote;
        }
    }

    /** Returns the rows of {@code table} that have one of {@code keys}, and carries them whatever the budget. */
    List<Update> probeKeys(TableDefinition table, Set<Bytes> keys) {
        List<Update> rows = new ArrayList<>();
        Map<ReadSpec, UpdateCursor> probes = new LinkedHashMap<>(0);
        openProbe(table, keys, rows, probes);
        finishProbes(probes, rows);
        return rows;
    }

    @Override
    public UpdateCursor read(ReadSpec spec, long timestamp) {
        return recordRead(spec, timestamp, missing -> remote.read(missing, timestamp));
    }

    @Override
    public UpdateCursor read(ReadSpec spec, long timestamp, ReadShortcut shortcut) {
        return recordRead(
                spec,
                timestamp,
                missing -> missing.equals(spec)
                        ? remote.read(spec, timestamp, shortcut)
                        : remote.read(missing, timestamp));
    }

    @Override
    public List<Update> readPacked(ReadSpec spec, ReadSpec.Columns columns, long timestamp) {
        List<Update> packed = new ArrayList<>(1);
        recordRead(
                        spec.withReduction(new ReadSpec.Packed(columns)),
                        timestamp,
                        _ -> UpdateCursor.of(remote.readPacked(spec, columns, timestamp)))
                .drain(packed::add);
        return packed;
    }

    /** {@code opener} reads the part of {@code spec} that the working set lacks. */
    UpdateCursor recordRead(ReadSpec spec, long timestamp, Function<ReadSpec, UpdateCursor> opener) {
        // Updates cannot be applied to the first rows of a selection, so the working set holds them only as a hint.
        if (timestamp != currentTimestamp || spec.isTruncated()) {
            if (inQuery) {
                throw new TooLargeException();
            }
            recordUncarried(spec);
            return opener.apply(spec);
        }
        List<Update> knownRows = new ArrayList<>();
        ReadSpec missing = workingSet.lookUp(spec, knownRows);
        if (missing != null && workingSet.deriveKeys(missing, catalog.get().getTable(spec.tableId()))) {
            missing = workingSet.lookUp(missing, knownRows);
        }
        return missing == null
                ? UpdateCursor.of(knownRows)
                : new Fetch(missing, opener.apply(missing), knownRows, true);
    }

    @Override
    public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        return changeSource.readChanges(spec, afterTimestamp, timestamp);
    }

    @Override
    public @Nullable DataSource openViewSource(long timestamp) {
        return remote.servesCommittedHistory() ? new ValidatedSource(remote, catalog.get(), uncarriedReads) : null;
    }

    private void recordUncarried(ReadSpec spec) {
        if (!WorkingSet.isHint(spec)) {
            uncarriedReads.add(spec);
        }
    }

    /** Returns {@code specs}, with those that differ only in their keys merged into one. */
    private static List<ReadSpec> mergeKeys(List<ReadSpec> specs) {
        Map<ReadSpec, Set<Bytes>> keysByShape = new LinkedHashMap<>();
        specs.forEach(spec -> keysByShape
                .computeIfAbsent(WorkingSet.removeKeys(spec), _ -> new HashSet<>())
                .addAll(WorkingSet.getKeys(spec)));
        List<ReadSpec> merged = new ArrayList<>(keysByShape.size());
        keysByShape.forEach((shape, keys) -> merged.add(WorkingSet.withKeys(shape, keys)));
        return merged;
    }

    /** Adds the known rows with one of {@code keys} to {@code rows}, and the read of the others to {@code probes}. */
    private void openProbe(
            TableDefinition table, Set<Bytes> keys, List<Update> rows, Map<ReadSpec, UpdateCursor> probes) {
        for (List<Bytes> batch : Iterables.partition(keys, Math.clamp(keys.size(), 1, MAX_PROBE_KEY_COUNT))) {
            KeyCondition condition = new KeyCondition.Equal(
                    table.primaryKey(), batch.size() == keys.size() ? keys : new HashSet<>(batch));
            ReadSpec missing = workingSet.lookUp(ReadSpec.of(table.id(), condition), rows);
            if (missing != null) {
                probes.put(missing, remote.read(missing, currentTimestamp));
            }
            if (batch.size() == MAX_PROBE_KEY_COUNT) {
                finishProbes(probes, rows);
                probes.clear();
            }
        }
    }

    private void openParentProbes(List<ReadSpec> specs, List<Update> rows, Map<ReadSpec, UpdateCursor> probes) {
        int keyCount = 0;
        for (ReadSpec spec : specs.isEmpty() ? specs : mergeKeys(specs)) {
            keyCount += WorkingSet.getKeys(spec).size();
            if (keyCount <= MAX_PARENT_KEY_COUNT && workingSet.lookUp(spec, rows) instanceof ReadSpec missing) {
                probes.put(missing, remote.read(missing, currentTimestamp));
            }
        }
    }

    private void finishProbes(Map<ReadSpec, UpdateCursor> probes, List<Update> rows) {
        probes.forEach((spec, cursor) -> {
            List<Update> fetchedRows = new ArrayList<>();
            cursor.drain(update -> {
                memory.reserveBytes(update.row().estimateHeapBytes());
                fetchedRows.add(update);
            });
            workingSet.add(spec, fetchedRows);
            rows.addAll(fetchedRows);
        });
    }

    /** A remote read that keeps its rows for the working set until they exceed the budget. */
    private final class Fetch implements UpdateCursor {
        private final ReadSpec spec;
        private final boolean isDependency;
        private final UpdateCursor cursor;
        private List<Update> knownRows;
        private @Nullable List<Update> fetchedRows = new ArrayList<>();
        private long fetchedBytes;
        private long heapBytes;

        Fetch(ReadSpec spec, UpdateCursor cursor, List<Update> knownRows, boolean isDependency) {
            this.spec = spec;
            this.knownRows = knownRows;
            this.isDependency = isDependency;
            this.cursor = cursor;
        }

        void readWhileCarried() {
            while (fetchedRows != null) {
                next();
            }
        }

        @Override
        public @Nullable List<Update> next() {
            if (!knownRows.isEmpty()) {
                List<Update> batch = knownRows;
                knownRows = List.of();
                return batch;
            }
            List<Update> batch = cursor.next();
            if (fetchedRows != null) {
                carryRows(fetchedRows, batch);
            }
            return batch;
        }

        @Override
        public void close() {
            cursor.close();
            if (fetchedRows != null) {
                stopCarrying();
            }
        }

        private void carryRows(List<Update> rows, @Nullable List<Update> batch) {
            if (batch != null) {
                long batchBytes = UpdateBatch.estimateHeapBytes(batch);
                heapBytes += batchBytes;
                memory.reserveBytes(batchBytes);
                rows.addAll(batch);
                batch.forEach(update -> fetchedBytes += update.row().getEncoded().length);
            }
            int rowCount = Math.max(rows.size(), WorkingSet.getKeys(spec).size());
            if (!budget.hasCapacityFor(rowCount, fetchedBytes)
                    || (inQuery && !queryBudget.hasCapacityFor(rowCount, fetchedBytes))) {
                stopCarrying();
                if ((mustStaySmall || inQuery) && isDependency) {
                    throw new TooLargeException();
                }
            } else if (batch == null) {
                budget.add(rowCount, fetchedBytes);
                if (inQuery) {
                    queryBudget.add(rowCount, fetchedBytes);
                }
                workingSet.add(spec, rows);
                fetchedRows = null;
            }
        }

        private void stopCarrying() {
            memory.addBytes(-heapBytes);
            heapBytes = 0;
            fetchedRows = null;
            if (isDependency) {
                recordUncarried(spec);
            }
        }
    }
}
