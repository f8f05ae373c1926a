package dev.tidemark.gateway.read;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import dev.tidemark.commit.change.RowLocalWrite;
import dev.tidemark.commit.change.Updates;
import dev.tidemark.commit.format.RowRange;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.LookUpTarget;
import dev.tidemark.commit.protocol.RangeCount;
import dev.tidemark.commit.protocol.RowBlock;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.commit.protocol.WorkerProtocol.PartitionCursor;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.CorrectedCopy;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.PackedRows;
import dev.tidemark.dataflow.source.PartitionedSource;
import dev.tidemark.dataflow.source.ReadShortcut;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.WriteTracker;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Transport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads stored tables from the workers, and counts that work. One thread at a time uses each cursor; any thread may read the counts. */
public final class ClusterSource implements PartitionedSource {
    private static final long VALIDATION_TIMEOUT_MILLIS = 600_000;

    /** A look-up of more keys than this is treated like a scan. */
    private static final int MAX_INTERACTIVE_KEY_COUNT = 1024;

    /** Each replica passes over all rows within the bounds of a range, which for a more selective filter costs more than staging its rows. */
    private static final int MAX_SCANNED_ROWS_PER_DELETION = 8;

    private static final int MIN_SAMPLED_ROW_COUNT = 1 << 18;

    /** What a request that returns nothing costs in each partition, in the unit of {@link RecentChanges}. */
    private static final long PARTITION_COST = 2;

    /** The same for a read of a group of a join, which would pass over a table's changes since the view's progress. */
    private static final long JOIN_GROUP_COST = 1024;

    private static final Endpoint<WorkerProtocol.ReadRequest, WorkerProtocol.ReadResponse> BULK_READ =
            WorkerProtocol.READ.withLane(Lane.BULK);

    private static final Supplier<@Nullable RowLocalWrite> NO_WRITE = () -> null;

    private final Transport transport;
    private final LookUpClient lookUps;
    private final WorkerCall.Context context;

    private final WriteTracker writes;
    private final ResultCache results;
    private final SharedCopies copies;
    private final Supplier<Catalog> catalog;
    private final int maxSentKeyCount;
    private final AtomicLong scannedRowCount;
    private final AtomicLong changeCount;
    private final AtomicReference<@Nullable SpeculativeRead> speculativeRead = new AtomicReference<>();
    private volatile boolean servesQueries;
    private volatile UnchangedTables unchangedTables = UnchangedTables.NONE;

    ClusterSource(
            Transport transport,
            LookUpClient lookUps,
            WorkerCall.Context context,
            WriteTracker writes,
            ResultCache results,
            SharedCopies copies,
            Supplier<Catalog> catalog,
            int maxSentKeyCount) {
        this.maxSentKeyCount = maxSentKeyCount;
        this.writes = writes;
        this.results = results;
        this.copies = copies;

        this.transport = transport;
        this.lookUps = lookUps;
        this.context = context;
        this.catalog = catalog;
        scannedRowCount = new AtomicLong();
        changeCount = new AtomicLong();
    }

    /** Creates a source that adds its work to the counts of {@code original}. */
    private ClusterSource(ClusterSource original, Catalog fixedCatalog) {
        maxSentKeyCount = original.maxSentKeyCount;
        writes = original.writes;
        servesQueries = original.servesQueries;
        results = original.results;
        copies = original.copies;
        transport = original.transport;
        lookUps = original.lookUps;
        context = original.context;
        catalog = () -> fixedCatalog;
        scannedRowCount = original.scannedRowCount;
        changeCount = original.changeCount;
    }

    /** Returns a source whose rows have the columns of {@code fixedCatalog}, whatever DDL follows. */
    public ClusterSource withCatalog(Catalog fixedCatalog) {
        return new ClusterSource(this, fixedCatalog);
    }

    /** Returns a source whose pages count in {@code memory} until they have been consumed. */
    public ClusterSource withMemory(MemoryContext memory) {
        return new ClusterSource(
                transport, lookUps, context.withMemory(memory), writes, results, copies, catalog, maxSentKeyCount);
    }

    /** Changes with the timestamps of their transactions, in no order. */
    public interface HistoryCursor extends UpdateCursor {
        /** Returns the timestamp of each update in the batch that {@link #next} returned last. */
        List<Long> getTimestamps();
    }

    /** Makes the gateway follow the writes to the tables that this source reads. That does not pay for those that are only written. */
    public void watchTables() {
        servesQueries = true;
    }

    /**
     * Starts {@code spec} before the timestamp of its query is known, if it looks up one primary key on another node.
     *
     * @param knownTimestamp has committed, and the catalog of this source is the one at it
     */
    public void startSpeculativeRead(ReadSpec spec, long knownTimestamp) {
        TableDefinition table = catalog.get().getTable(spec.tableId());
        Set<Bytes> keys = findPrimaryKeys(spec, table);
        if (keys == null || keys.size() != 1 || !isWatchable(table)) {
            return;
        }
        Topology topology = context.topology().get();
        int partition = Topology.getPartition(keys.iterator().next(), topology.getPartitionCount());
        if (!context.chooser().hasLocalReplica(topology, partition)) {
            long timestamp = writes.chooseSpeculativeTimestamp(table.id(), knownTimestamp);
            if (tryStartLookUps(spec, timestamp) instanceof LookUpCall call) {
                speculativeRead.set(new SpeculativeRead(spec, keys, timestamp, call));
            }
        }
    }

    @Override
    public UpdateCursor read(ReadSpec spec, long timestamp) {
        if (speculativeRead.get() instanceof SpeculativeRead started
                && started.spec().equals(spec)
                && speculativeRead.compareAndSet(started, null)
                && started.isValidAt(writes, timestamp)) {
            return openLookUps(started.call(), spec, timestamp);
        }
        return ResultCache.isCacheable(spec)
                ? readCached(spec, timestamp, getRequestCost(), wider -> readFromWorkers(wider, timestamp))
                : readFromWorkers(spec, timestamp);
    }

    private UpdateCursor readFromWorkers(ReadSpec spec, long timestamp) {
        if (tryStartLookUps(spec, timestamp) instanceof LookUpCall call) {
            return openLookUps(call, spec, timestamp);
        }
        if (findLongList(spec) instanceof LongKeyList list) {
            return list.readParts(part -> openCursor(part, null, timestamp, false));
        }
        return openCursor(spec, null, timestamp, false);
    }

    private UpdateCursor openLookUps(LookUpCall call, ReadSpec spec, long timestamp) {
        return new LookUpCursor(
                call, context.memory(), scannedRowCount, () -> openCursor(spec, null, timestamp, false));
    }

    private @Nullable LongKeyList findLongList(ReadSpec spec) {
        return LongKeyList.find(spec, catalog.get().getTable(spec.tableId()));
    }

    private @Nullable LookUpCall tryStartLookUps(ReadSpec spec, long timestamp) {
        TableDefinition table = catalog.get().getTable(spec.tableId());
        LookUpTarget target = context.replicaIndex() == null ? LookUpTarget.find(spec, table) : null;
        if (target == null) {
            return null;
        }
        Set<Bytes> primaryKeys = target.isByPrimaryKey() ? target.condition().keys() : null;
        return lookUps.tryStartCall(context, target, timestamp, computeMaxLagMicros(table, primaryKeys, timestamp));
    }

    /** Finds out in one round which of {@code tableIds} have no change in {@code (afterTimestamp, timestamp]}, for {@link #isKnownUnchanged}. */
    public void prefetchUnchangedTables(Set<Integer> tableIds, long afterTimestamp, long timestamp) {
        Catalog current = catalog.get();
        if (current.hasReached(ClusterVersion.V0_6)) {
            List<Integer> candidateIds = tableIds.stream()
                    .filter(id -> current.tables().get(id) instanceof TableDefinition table
                            && (table.kind() == TableKind.BASE || table.kind() == TableKind.UNIQUE_KEYS))
                    .toList();
            unchangedTables = UnchangedTables.fetchTables(transport, context, candidateIds, afterTimestamp, timestamp);
        }
    }

    /** Returns true only if the table {@code tableId} has no change in {@code (afterTimestamp, timestamp]}. It makes no request. */
    public boolean isKnownUnchanged(int tableId, long afterTimestamp, long timestamp) {
        return afterTimestamp == timestamp || unchangedTables.coversRange(tableId, afterTimestamp, timestamp);
    }

    @Override
    public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        if (isKnownUnchanged(spec.tableId(), afterTimestamp, timestamp)) {
            return UpdateCursor.of(List.of());
        }
        return new KeyChangeReader(
                        catalog.get().getTable(spec.tableId()),
                        getPartitionCount(),
                        maxSentKeyCount,
                        catalog.get().hasReached(ClusterVersion.V0_6),
                        context.memory(),
                        part -> openCursor(part, afterTimestamp, timestamp, false),
                        probe ->
                                createCursor(startRead(probe, afterTimestamp, timestamp, false, NO_WRITE, null), false))
                .readChanges(spec);
    }

    @Override
    public UpdateCursor readRecentChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        List<Update> updates = usesSharedChanges(spec)
                ? results.findChanges(spec, afterTimestamp, timestamp, JOIN_GROUP_COST, new TableReader(spec.tableId()))
                : null;
        return updates == null
                ? readChanges(spec, afterTimestamp, timestamp)
                : UpdateCursor.of(Updates.accumulate(spec, updates));
    }

    @Override
    public List<Update> readPacked(ReadSpec spec, ReadSpec.Columns columns, long timestamp) {
        List<Update> packed = new ArrayList<>(1);
        readCached(
                        spec.withReduction(new ReadSpec.Packed(columns)),
                        timestamp,
                        JOIN_GROUP_COST,
                        _ -> UpdateCursor.of(PackedRows.packRows(read(spec, timestamp), columns)))
                .drain(packed::add);
        return packed;
    }

    @Override
    public UpdateCursor read(ReadSpec spec, long timestamp, ReadShortcut shortcut) {
        return readCached(
                spec, timestamp, JOIN_GROUP_COST, _ -> shortcut.opener().apply(this));
    }

    @Override
    public @Nullable CorrectedCopy findSharedCopy(int copyId, long timestamp, CorrectedCopy.Corrector corrector) {
        return context.replicaIndex() != null
                ? null
                : copies.findCopy(
                        copyId,
                        timestamp,
                        context.cancellation().get(),
                        base -> corrector.correctCopy(this, base, timestamp));
    }

    private UpdateCursor readCached(
            ReadSpec spec, long timestamp, long readCost, Function<ReadSpec, UpdateCursor> opener) {
        return ResultCache.isCacheable(spec) && usesSharedChanges(spec)
                ? results.readResult(spec, timestamp, readCost, new TableReader(spec.tableId()), opener)
                : opener.apply(spec);
    }

    /** A reader of one replica must see that replica's own rows. */
    private boolean usesSharedChanges(ReadSpec spec) {
        return context.replicaIndex() == null
                && !(KeyCondition.removeHashes(spec.condition()) instanceof KeyCondition.Range)
                && !(spec.condition() instanceof KeyCondition.Computed)
                && !(spec.condition() instanceof KeyCondition.Equal equal
                        && equal.keys().size() > MAX_INTERACTIVE_KEY_COUNT)
                && catalog.get().getTable(spec.tableId()).kind() == TableKind.BASE;
    }

    private long getRequestCost() {
        return PARTITION_COST * context.topology().get().getPartitionCount();
    }

    @Override
    public boolean servesCommittedHistory() {
        return true;
    }

    @Override
    public boolean isThreadSafe() {
        return true;
    }

    /** Returns the part of {@link #readChanges} that is in the partitions that {@code isIncluded} accepts. */
    public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp, IntPredicate isIncluded) {
        return createCursor(startRead(spec, afterTimestamp, timestamp, false, NO_WRITE, isIncluded), true);
    }

    @Override
    public int getPartitionCount() {
        return context.topology().get().getPartitionCount();
    }

    @Override
    public UpdateCursor readPartition(ReadSpec spec, long timestamp, int partition) {
        return createCursor(startRead(spec, null, timestamp, false, () -> null, other -> other == partition), false);
    }

    /** Returns the changes in {@code (afterTimestamp, timestamp]}, per transaction. */
    public HistoryCursor readHistory(ReadSpec spec, long afterTimestamp, long timestamp) {
        return openCursor(spec, afterTimestamp, timestamp, true);
    }

    /** Returns how many rows workers examined for {@link #read}, and to find out which keys have changed. */
    public long getScannedRowCount() {
        return scannedRowCount.get();
    }

    /** Returns how many updates {@link #readChanges} delivered. */
    public long getChangeCount() {
        return changeCount.get();
    }

    /** Starts to read {@code spec} at {@code timestamp} for a row-local write. */
    public RowScan openScan(ReadSpec spec, long timestamp) {
        return new RowScan(
                spec,
                findLongList(spec),
                (part, write) -> startRead(part, null, timestamp, false, write, null),
                tryStartLookUps(spec, timestamp),
                context.memory(),
                scannedRowCount);
    }

    /** Returns the pages of a count of {@code range} at {@code timestamp}, or null if a worker declines or the filters pass few rows. */
    public @Nullable List<RangeCount> countRange(int tableId, RowRange range, long timestamp) {
        long rowCount = 0;
        long scannedCount = 0;
        List<RangeCount> counts = new ArrayList<>();
        try (WorkerCall call = new WorkerCall(
                context,
                IntStream.range(0, context.topology().get().getPartitionCount())
                        .boxed()
                        .toList(),
                true,
                (worker, cursors, _) -> transport.call(
                        worker,
                        WorkerProtocol.COUNT_RANGE,
                        new WorkerProtocol.CountRange(tableId, range, timestamp, Iterables.getOnlyElement(cursors)),
                        WorkerProtocol.READ_TIMEOUT_MILLIS))) {
            for (WorkerProtocol.Rows page = call.next(); page != null; page = call.next()) {
                RangeCount count = RangeCount.fromPage(page);
                counts.add(count);
                rowCount += count.rowCount();
                scannedCount += page.scannedRowCount();
                scannedRowCount.addAndGet(page.scannedRowCount());
                if (count.rowCount() == RangeCount.DECLINED
                        || (scannedCount > MIN_SAMPLED_ROW_COUNT
                                && scannedCount > MAX_SCANNED_ROWS_PER_DELETION * rowCount)) {
                    return null;
                }
            }
        }
        return counts;
    }

    /** Returns all rows of {@code table} at {@code timestamp}, in batches of {@link RowBlock#packPage}. */
    public UpdateCursor readBlocks(TableDefinition table, long timestamp) {
        ReadSpec spec = ReadSpec.of(table.id(), KeyCondition.ALL);
        int columnCount = table.columns().size();
        return createCursor(
                new WorkerCall(
                        context,
                        ContiguousSet.closedOpen(0, context.topology().get().getPartitionCount()),
                        true,
                        (worker, cursors, _) -> transport.call(
                                worker,
                                WorkerProtocol.READ_BLOCK,
                                new WorkerProtocol.ReadRequest(spec, cursors, null, timestamp, false, columnCount),
                                WorkerProtocol.READ_TIMEOUT_MILLIS)),
                false);
    }

    /** Starts to read the pages of one partition that {@code requests} describes. The next page is always requested ahead. */
    WorkerCall readChangePages(int partition, Function<PartitionCursor, WorkerProtocol.ReadChanges> requests) {
        return new WorkerCall(
                context,
                List.of(partition),
                true,
                (worker, cursors, _) -> transport.call(
                        worker,
                        WorkerProtocol.READ_CHANGES,
                        requests.apply(cursors.getFirst()),
                        WorkerProtocol.READ_TIMEOUT_MILLIS));
    }

    /** Sends one replica of each of {@code partitions} the request that {@code requests} creates, and returns the rows of the answers. */
    public <Q> UpdateCursor startStageCheck(
            Endpoint<Q, WorkerProtocol.ReadResponse> endpoint, Set<Integer> partitions, IntFunction<Q> requests) {
        return createCursor(
                new WorkerCall(
                        context,
                        partitions,
                        true,
                        (worker, cursors, _) -> transport.call(
                                worker,
                                endpoint,
                                requests.apply(cursors.getFirst().partition()),
                                VALIDATION_TIMEOUT_MILLIS)),
                false);
    }

    private HistoryCursor openCursor(
            ReadSpec spec, @Nullable Long afterTimestamp, long timestamp, boolean withTimestamps) {
        return createCursor(
                startRead(spec, afterTimestamp, timestamp, withTimestamps, NO_WRITE, null), afterTimestamp != null);
    }

    private HistoryCursor createCursor(WorkerCall call, boolean readsChanges) {
        return new WorkerCursor(call, readsChanges, readsChanges ? changeCount : scannedRowCount);
    }

    private WorkerCall startRead(
            ReadSpec spec,
            @Nullable Long afterTimestamp,
            long timestamp,
            boolean withTimestamps,
            Supplier<@Nullable RowLocalWrite> write,
            @Nullable IntPredicate isIncluded) {
        TableDefinition table = catalog.get().getTable(spec.tableId());
        int partitionCount = context.topology().get().getPartitionCount();
        Set<Bytes> primaryKeys =
                afterTimestamp == null ? findPrimaryKeys(spec, table) : Updates.findPrimaryKeys(spec, table);
        Map<Integer, List<Bytes>> keysByPartition =
                primaryKeys == null ? null : groupByPartition(primaryKeys, partitionCount);
        Collection<Integer> partitions =
                keysByPartition != null ? keysByPartition.keySet() : ContiguousSet.closedOpen(0, partitionCount);
        if (isIncluded != null) {
            partitions = partitions.stream().filter(isIncluded::test).toList();
        }
        boolean startsAsBulk = isBulk(spec, afterTimestamp) && !stopsEarly(spec, table);
        long maxLagMicros = afterTimestamp == null && write.equals(NO_WRITE) && !startsAsBulk
                ? computeMaxLagMicros(table, primaryKeys, timestamp)
                : 0;
        return new WorkerCall(context, partitions, startsAsBulk, (worker, cursors, isBulk) -> {
            ReadSpec workerSpec = keysByPartition == null || cursors.size() == keysByPartition.size()
                    ? spec
                    : spec.withCondition(
                            new KeyCondition.Equal(table.primaryKey(), collectKeys(keysByPartition, cursors)));
            WorkerProtocol.ReadRequest request = new WorkerProtocol.ReadRequest(
                    workerSpec,
                    cursors,
                    afterTimestamp,
                    timestamp,
                    withTimestamps,
                    table.columns().size(),
                    write.get(),
                    // A later page continues in an index, which may not be readable at an earlier timestamp.
                    isBulk ? 0 : maxLagMicros);
            return transport.call(
                    worker, isBulk ? BULK_READ : WorkerProtocol.READ, request, WorkerProtocol.READ_TIMEOUT_MILLIS);
        });
    }

    /** Returns for how long before {@code timestamp} the rows have not changed. A reader of one replica waits for that replica. */
    private long computeMaxLagMicros(TableDefinition table, @Nullable Set<Bytes> primaryKeys, long timestamp) {
        if (context.replicaIndex() != null || !isWatchable(table)) {
            return 0;
        }
        if (servesQueries) {
            writes.watchTable(table.id(), primaryKeys != null);
        }
        return timestamp - writes.findUnchangedSince(table.id(), primaryKeys, timestamp);
    }

    /** The rows of other tables, such as outcomes, also change in ways that {@link WriteTracker} does not see. */
    private static boolean isWatchable(TableDefinition table) {
        return table.kind() == TableKind.BASE
                || table.kind() == TableKind.UNIQUE_KEYS
                || table.kind() == TableKind.ACCUMULATION;
    }

    private static @Nullable Set<Bytes> findPrimaryKeys(ReadSpec spec, TableDefinition table) {
        return spec.reduction() == null ? Updates.findPrimaryKeys(spec, table) : null;
    }

    /** Returns whether the read is known to be large. Any other becomes a bulk read when its first page is not its last. */
    private static boolean isBulk(ReadSpec spec, @Nullable Long afterTimestamp) {
        if (spec.reduction() instanceof ReadSpec.Estimate || spec.reduction() instanceof ReadSpec.CopyEnd) {
            return false;
        }
        return switch (spec.condition()) {
            case KeyCondition.Equal _, KeyCondition.Computed _ ->
                KeyCondition.countKeys(spec.condition()) > MAX_INTERACTIVE_KEY_COUNT;
            case KeyCondition.Hashed _ -> true;
            case KeyCondition.Range _ -> false;
            case KeyCondition.All _ ->
                afterTimestamp == null
                        && !(spec.reduction() instanceof ReadSpec.Accumulate accumulate && accumulate.stored() != null);
        };
    }

    /** Returns whether a key has the first rows of {@code spec}. The partitions of one request then share where those end. */
    private static boolean stopsEarly(ReadSpec spec, TableDefinition table) {
        return spec.condition() instanceof KeyCondition.All
                && spec.reduction() instanceof ReadSpec.TopRows top
                && top.projection() == null
                && top.groupColumns().isEmpty()
                && !top.order().isEmpty()
                && table.hasCompleteKey(List.of(top.order().getFirst().column()));
    }

    private static Map<Integer, List<Bytes>> groupByPartition(Set<Bytes> keys, int partitionCount) {
        if (keys.size() == 1) {
            Bytes key = keys.iterator().next();
            return Map.of(Topology.getPartition(key, partitionCount), List.of(key));
        }
        Map<Integer, List<Bytes>> keysByPartition = new HashMap<>();
        keys.forEach(key -> keysByPartition
                .computeIfAbsent(Topology.getPartition(key, partitionCount), _ -> new ArrayList<>())
                .add(key));
        return keysByPartition;
    }

    private static Set<Bytes> collectKeys(Map<Integer, List<Bytes>> keysByPartition, List<PartitionCursor> cursors) {
        Set<Bytes> keys = new HashSet<>();
        cursors.forEach(cursor -> keys.addAll(keysByPartition.getOrDefault(cursor.partition(), List.of())));
        return keys;
    }

    private final class TableReader implements RecentChanges.Reader {
        private final int tableId;

        TableReader(int tableId) {
            this.tableId = tableId;
        }

        @Override
        public int getTableId() {
            return tableId;
        }

        @Override
        public long getCatalogVersion() {
            return catalog.get().version();
        }

        @Override
        public long getRequestCost() {
            return ClusterSource.this.getRequestCost();
        }

        @Override
        public void awaitCompletion(CompletableFuture<?> extension) {
            context.platform().awaitCompletion(extension, context.cancellation().get());
        }

        @Override
        public HistoryCursor readHistory(long afterTimestamp, long timestamp) {
            return ClusterSource.this.readHistory(ReadSpec.of(tableId, KeyCondition.ALL), afterTimestamp, timestamp);
        }
    }
}
