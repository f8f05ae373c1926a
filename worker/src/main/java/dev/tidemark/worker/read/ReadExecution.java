package dev.tidemark.worker.read;

import dev.tidemark.commit.change.ChunkEncoder;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.table.StoredTable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Fills the page of one request from its partitions in turn, in one or more time slices. One thread at a time. */
final class ReadExecution {
    /** Bounds the time that a write with expensive expressions adds to a page. */
    private static final long EVALUATION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** Sorting this many keys of a memtable takes about as long as an inline slice. */
    static final int MAX_INLINE_SORTED_KEY_COUNT = 1024;

    private static final int MAX_QUEUED_PAGE_BYTES = 16 << 10;

    /** About a millisecond. */
    private static final int MAX_INLINE_STEP_COUNT = 100_000;

    /** Each page receives and sorts all keys of its read, so its time slice is multiplied by their number divided by this. */
    private static final int KEYS_PER_TIME_SLICE = 4096;

    /** Keeps a page well within {@link WorkerProtocol#READ_TIMEOUT_MILLIS}. */
    private static final int MAX_TIME_SLICE_FACTOR = 100;

    private final ReplicaLookup replicas;
    private final WorkerProtocol.ReadRequest request;
    private final Page page;
    private final ReadPathSelector pathSelector;
    private final Deque<WorkerProtocol.PartitionCursor> unfinished;
    private final @Nullable ScanTrace trace;
    private boolean isInline;
    private boolean needsLongSort;

    ReadExecution(ReplicaLookup replicas, WorkerProtocol.ReadRequest request) {
        this.replicas = replicas;
        this.request = request;
        this.page = new Page(request);
        this.trace = request.write() == null ? null : new ScanTrace();
        this.pathSelector = new ReadPathSelector(request.spec(), replicas.getPartitionCount());
        this.unfinished = new ArrayDeque<>(request.partitions());
    }

    /**
     * Like {@link #runTimeSlice}, but stops before a partition whose scan would begin with a long sort.
     *
     * @throws WorkBudget.ExhaustedException before a function computes a large value. This execution is then unusable.
     */
    boolean runInlineSlice(long durationNanos) {
        isInline = true;
        WorkBudget budget = new WorkBudget(MAX_INLINE_STEP_COUNT);
        page.setInlineBudget(budget);
        boolean isComplete =
                page.mayHaveCostlyRows() ? budget.run(() -> runTimeSlice(durationNanos)) : runTimeSlice(durationNanos);
        page.setInlineBudget(null);
        isInline = false;
        needsLongSort = false;
        return isComplete;
    }

    /** Reads for about {@code durationNanos}, and returns whether more time would add nothing to the page. */
    boolean runTimeSlice(long durationNanos) {
        page.startTimeSlice(
                durationNanos * Math.clamp(countKeys(request.spec()) / KEYS_PER_TIME_SLICE, 1, MAX_TIME_SLICE_FACTOR));
        long oldestTimestamp = Objects.requireNonNullElse(request.afterTimestamp(), request.timestamp());
        while (!unfinished.isEmpty() && !page.isExhausted()) {
            WorkerProtocol.PartitionCursor cursor = unfinished.removeFirst();
            PageToken next = ReplicaAccess.<@Nullable PageToken>read(
                    replicas,
                    cursor.partition(),
                    replica -> replica.getTableSince(request.spec().tableId()),
                    oldestTimestamp,
                    request.timestamp(),
                    replica -> readPartition(replica, PageToken.decode(cursor.token())));
            if (needsLongSort) {
                unfinished.addFirst(cursor);
                return false;
            }
            if (next != null) {
                unfinished.addFirst(new WorkerProtocol.PartitionCursor(cursor.partition(), next.encode()));
            }
        }
        return unfinished.isEmpty() || page.isFull();
    }

    private static int countKeys(ReadSpec spec) {
        ReadSpec.StoredAccumulation stored = ReadPathSelector.findStoredAccumulation(spec);
        return KeyCondition.countKeys(spec.condition())
                + (stored == null ? 0 : KeyCondition.countKeys(stored.condition()));
    }

    /**
     * Returns whether to keep the result of an inline slice. Queues must hold few rows, and expressions that were compiled
     * under a {@link WorkBudget} are bounded by nothing else.
     */
    boolean mayContinueInPool() {
        return !page.mayHaveCostlyRows() && page.getByteCount() <= MAX_QUEUED_PAGE_BYTES;
    }

    WorkerProtocol.Rows buildResponse() {
        WorkerProtocol.Rows rows = page.buildResponse(List.copyOf(unfinished));
        if (request.write() == null) {
            return rows;
        }
        long deadlineNanos = System.nanoTime() + EVALUATION_TIMEOUT_NANOS;
        return rows.withChanges(ChunkEncoder.encodePage(
                rows.updates(),
                Objects.requireNonNull(trace).toPositions(request),
                request.write(),
                replicas.getPartitionCount(),
                () -> System.nanoTime() - deadlineNanos > 0));
    }

    private @Nullable PageToken readPartition(PartitionReplica replica, @Nullable PageToken token) {
        StoredTable table = replica.resolveTable(request.spec().tableId());
        if (table == null) {
            return null;
        }
        if (request.columnCount() > table.getDefinition().columns().size()) {
            throw ReadRefusal.createUnavailable("this worker has yet to apply the catalog of the request");
        }
        Long afterTimestamp = request.afterTimestamp();
        if (afterTimestamp == null) {
            return readSnapshot(replica, table, token);
        }
        if (request.spec().reduction() instanceof ReadSpec.Estimate) {
            page.appendRow(Row.of(table.getHistory().estimateChangeCount(afterTimestamp, request.timestamp())), 1, 0);
            return null;
        }
        if (token == null ? !request.withTimestamps() : token.keyspaceId() != table.getHistoryId()) {
            ReadPath path = selectPath(replica, table, afterTimestamp, token);
            DifferenceReader difference = new DifferenceReader(table, path, page, afterTimestamp);
            if (token != null || difference.isCheaperThanHistory()) {
                return difference.read(token);
            }
        }
        needsLongSort = isInline && table.getHistory().hasRangeDeletion(afterTimestamp, request.timestamp());
        return needsLongSort ? token : new HistoryReader(table, page, afterTimestamp).read(token);
    }

    private @Nullable PageToken readSnapshot(PartitionReplica replica, StoredTable table, @Nullable PageToken token) {
        long timestamp = request.timestamp();
        ReadPath path = findPath(replica, table, timestamp, token);
        if (token != null && token.indexRemainder() != null && (path == null || path.source() == table)) {
            if (trace != null) {
                // The positions of a trace stand for all selected rows between them.
                throw createMissingSourceError();
            }
            if (token.keyspaceId() != table.getId()) {
                return readSnapshot(replica, table, token.moveToTable(table.getId()));
            }
        }
        if (path == null) {
            throw createMissingSourceError();
        }
        needsLongSort = isInline
                && !path.isPointLookUp()
                && path.source().getKeyspace().getUnorderedKeyCount(path.scansByPrefix()) > MAX_INLINE_SORTED_KEY_COUNT;
        if (needsLongSort) {
            return token;
        }
        PrefixEnumerator enumerator = PrefixEnumerator.tryCreate(table, path, request.spec(), timestamp);
        if (enumerator == null) {
            return readPath(replica, table, path, token);
        }
        long startNanos = System.nanoTime();
        ReadPath divided = enumerator.dividePath(token == null, isInline);
        needsLongSort = divided == null;
        if (divided == null) {
            return token;
        }
        // Even if every page must enumerate again, at least half of its time goes to rows.
        page.extendTimeSlice(isInline ? 0 : 2 * (System.nanoTime() - startNanos));
        PageToken next = readPath(replica, table, divided, token);
        if (token != null && next == null) {
            enumerator.finishRead();
        }
        return next;
    }

    private @Nullable PageToken readPath(
            PartitionReplica replica, StoredTable table, ReadPath path, @Nullable PageToken token) {
        if (request.spec().reduction() instanceof ReadSpec.Estimate estimate) {
            new RowEstimator(table, path, page).addEstimate(estimate);
            return null;
        }
        if (request.spec().reduction() instanceof ReadSpec.CopyEnd end) {
            new CopyEndReader(end, page).addRows(table);
            return null;
        }
        long previousRowCount = page.getScannedRowCount();
        PageToken next = readRows(table, path, token);
        boolean isFullScan = path.order() == null && path.ranges().equals(List.of(KeyRange.ALL));
        long readCount = path.isPointLookUp() ? path.ranges().size() : replica.getPartition() == 0 ? 1 : 0;
        path.source()
                .getKeyspace()
                .getReadCounter(isFullScan)
                .addReads(token == null ? readCount : 0, page.getScannedRowCount() - previousRowCount);
        return next;
    }

    private @Nullable PageToken readRows(StoredTable table, ReadPath path, @Nullable PageToken token) {
        if (IndexCountReader.tryCreate(table, path, page) instanceof IndexCountReader counter) {
            return counter.read(token);
        }
        if (!(path.order() instanceof OrderMatch order && order.needsSkipScan())) {
            return new SnapshotReader(table, path, page, trace).read(token);
        }
        boolean continuesIndex = token != null && token.indexRemainder() != null && path.source() == table;
        return continuesIndex
                ? new SnapshotReader(
                                table,
                                new ReadPath(table, path.ranges(), false, path.coversCondition(), null),
                                page,
                                trace)
                        .read(token)
                : new SkipScanReader(table, path, order, page).read(token);
    }

    private ReadPath selectPath(
            PartitionReplica replica, StoredTable table, long timestamp, @Nullable PageToken token) {
        ReadPath path = findPath(replica, table, timestamp, token);
        if (path == null) {
            throw createMissingSourceError();
        }
        return path;
    }

    /** The next page repeats this work, so a pool's time slice excludes it. Otherwise many keys would leave no time for rows. */
    private @Nullable ReadPath findPath(
            PartitionReplica replica, StoredTable table, long timestamp, @Nullable PageToken token) {
        long startNanos = isInline ? 0 : System.nanoTime();
        ReadPath path = pathSelector.selectPath(table, replica.getPartition(), timestamp, request.timestamp(), token);
        if (!isInline) {
            page.extendTimeSlice(System.nanoTime() - startNanos);
        }
        return path;
    }

    private static SqlException createMissingSourceError() {
        return WorkerProtocol.SOURCE_DROPPED.toException();
    }
}
