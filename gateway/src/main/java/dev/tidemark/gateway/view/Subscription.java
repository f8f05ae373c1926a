package dev.tidemark.gateway.view;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Multiset;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.Dataflow;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateBatch;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.HistoryHold;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.gateway.feed.TransientRowReader;
import dev.tidemark.gateway.read.ClusterSource;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.PlanDependencies;
import dev.tidemark.sql.catalog.RetiredNames;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.optimizer.Optimizer;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.statement.PlannedStatement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of SUBSCRIBE: a timestamp, a progress flag and a diff, followed by the columns of the query. The session's
 * thread computes them on demand, so a client that reads slowly needs no queue.
 *
 * <p>Each change carries the timestamp of its transaction. A progress row promises that every change up to and including
 * its timestamp was sent. Through a slot it combines no transactions, and also sends the rows that one inserts and deletes.
 */
public final class Subscription implements UpdateCursor {
    /** How far ahead an idle subscription reads. Replicas answer when they get there, so this is the polling interval. */
    private static final long POLL_INTERVAL_MICROS = 50_000;

    private static final long IDLE_PROGRESS_INTERVAL_MICROS = 1_000_000;

    /** The output of one timestamp is consolidated in pieces of this size. */
    private static final int MAX_CONSOLIDATED_UPDATE_COUNT = 1 << 16;

    private static final int MAX_CONSOLIDATED_BYTES = 32 << 20;

    /** A join that spends longer than this on one window sends the rest of it at the window's last timestamp. */
    private static final long MAX_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

    /**
     * What a client subscribes to.
     *
     * @param catalog the catalog that {@code plan} is bound to
     * @param namedColumns the positions of the columns that the query names, by table or view
     * @param usedColumns the same without those that only a star of the result stands for
     * @param planner plans the statement under a later catalog
     * @param startTimestamp null for the latest
     * @param endTimestamp the last timestamp to send, or null to continue until cancelled
     * @param usesSlot whether a slot holds the history of the tables, so that the subscription holds none
     */
    public record Request(
            Plan plan,
            Catalog catalog,
            Map<Integer, Set<Integer>> namedColumns,
            Map<Integer, Set<Integer>> usedColumns,
            Function<Catalog, PlannedStatement> planner,
            StatementContext context,
            boolean sendsSnapshot,
            boolean sendsProgress,
            @Nullable Long startTimestamp,
            @Nullable Long endTimestamp,
            boolean usesSlot) {}

    /** The states of the tables at one commit timestamp. The last two occur only with transient rows, and the second can repeat. */
    private enum Step {
        COMMITTED,
        ROWS_ADDED,
        ROWS_REMOVED
    }

    private final Coordinator coordinator;
    private final Cancellation cancellation;
    private final Request request;
    private final Plan plan;
    private final PlanDependencies dependencies;
    private final SubscriptionText text;
    private final DataflowPlan compiled;
    private final HistoryWindow window;
    private final TransientSource transientSource;
    private final TransientRowReader transientReader;
    private final Dataflow dataflow;
    private final HistoryHold hold;
    private final MemoryContext memory;
    private final long endTimestamp;

    /** The timestamp that the dataflow has reached, or is reaching while {@link #pending} is open. */
    private long frontier;

    private @Nullable UpdateCursor pending;
    private Step pendingStep = Step.COMMITTED;
    private boolean discardsPending;
    private boolean isSnapshotPending;

    /** Evaluates the query at the starting timestamp only for its errors, which a resumed {@link #dataflow} does not know. */
    private @Nullable Supplier<Dataflow> startCheck;

    private Deque<Long> windowTimestamps = new ArrayDeque<>();
    private Map<Long, Map<Integer, List<Row>>> transientRowsByTimestamp = Map.of();
    private Iterator<Map<Integer, List<Update>>> transientStates = Collections.emptyIterator();

    /** The result in the previous state of {@link Step#ROWS_ADDED}, minus the committed one. */
    private Multiset<Row> transientDiffs = new Multiset<>();

    private long transientDiffBytes;
    private long windowNanos;
    private long reportedProgress = Long.MIN_VALUE;
    private boolean progressIsDue = true;

    private Subscription(
            Coordinator coordinator,
            Cancellation cancellation,
            Request request,
            long startTimestamp,
            DataflowLimits limits) {
        this.memory = limits.memory();
        this.coordinator = coordinator;
        this.cancellation = cancellation;
        this.request = request;
        Catalog catalog = request.catalog();
        dependencies = new PlanDependencies(request.namedColumns(), catalog);
        text = new SubscriptionText(request);
        checkCatalog(coordinator.getCatalog());
        RetiredNames.checkUnchangedSince(catalog, request.namedColumns(), startTimestamp, SqlState.SNAPSHOT_TOO_OLD);
        if (!request.sendsSnapshot()) {
            RetiredNames.checkDefinedAt(catalog, request.usedColumns(), startTimestamp);
        }
        plan = Optimizer.replan(request.plan(), catalog);
        compiled = DataflowPlan.compile(plan, catalog);
        frontier = startTimestamp;
        endTimestamp = Objects.requireNonNullElse(
                request.endTimestamp(), Plans.readsTables(plan) ? Long.MAX_VALUE : startTimestamp);
        ClusterSource source =
                coordinator.openSource(cancellation).withCatalog(catalog).withMemory(memory);
        window = new HistoryWindow(source, source::readHistory, listInputs(plan, request.context()), memory);
        transientSource = new TransientSource(window, catalog, plan, startTimestamp);
        transientReader = new TransientRowReader(
                source,
                catalog,
                coordinator.getTopology().getPartitionCount(),
                request.usesSlot() ? TransientSource.selectTables(plan) : Set.of(),
                memory);
        Environment environment = QueryEnvironments.create(transientSource, request.context(), cancellation, limits);
        if (!request.sendsSnapshot() && compiled.isStateless()) {
            dataflow = compiled.resume(environment, transientSource.getDataflowTimestamp());
            startCheck = Plans.canFail(plan) ? () -> compiled.start(environment, DataflowPlan.Mode.ONE_SHOT) : null;
        } else {
            dataflow = compiled.start(environment, DataflowPlan.Mode.LIVE);
            pending = dataflow.hydrate(transientSource.getDataflowTimestamp());
            discardsPending = !request.sendsSnapshot();
            isSnapshotPending = true;
        }
        hold = request.usesSlot()
                ? new HistoryHold(new HashSet<>(), startTimestamp)
                : coordinator.holdHistory(startTimestamp);
    }

    public static Subscription open(Coordinator coordinator, Cancellation cancellation, Request request) {
        long latest = coordinator.readLatestTimestamp(cancellation);
        long start = Objects.requireNonNullElse(request.startTimestamp(), latest);
        if (start > latest) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "AS OF timestamp " + start + " is later than the last commit timestamp " + latest);
        }
        coordinator.checkNotLost(start);
        if (request.endTimestamp() != null && request.endTimestamp() < start) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "UP TO timestamp " + request.endTimestamp() + " is before the starting timestamp " + start);
        }
        DataflowLimits limits = coordinator.getResources().openLimits(() -> cancellation);
        try {
            return new Subscription(coordinator, cancellation, request, start, limits);
        } catch (RuntimeException | StackOverflowError e) {
            limits.memory().close();
            throw e;
        }
    }

    /** Returns, for each table, the read of the rows that any scan of it accepts. */
    private static List<ReadSpec> listInputs(Plan plan, StatementContext context) {
        Map<Integer, List<Expression>> filters = new TreeMap<>();
        Plans.visitNodes(plan, node -> {
            if (node instanceof Plan.Scan scan) {
                filters.computeIfAbsent(scan.tableId(), _ -> new ArrayList<>())
                        .add(Objects.requireNonNullElse(scan.filter(), Expressions.TRUE));
            }
        });
        return filters.entrySet().stream()
                .map(entry -> new ReadSpec(
                        entry.getKey(),
                        KeyCondition.ALL,
                        ConstantFolder.bindContext(new Expression.Or(entry.getValue()), context),
                        null))
                .toList();
    }

    @Override
    public @Nullable List<Update> next() {
        checkStartingRows();
        if (pending == null && windowTimestamps.isEmpty()) {
            if (isProgressDue()) {
                return List.of(createProgressRow());
            }
            if (frontier >= endTimestamp) {
                return null;
            }
            loadNextWindow();
        }
        long startNanos = System.nanoTime();
        UpdateBatch output = new UpdateBatch(1);
        while (!output.isFull() && (pending != null || !windowTimestamps.isEmpty())) {
            if (pending == null) {
                boolean fallsBehind = !compiled.isLinear()
                        && !request.usesSlot()
                        && windowNanos + System.nanoTime() - startNanos > MAX_WINDOW_NANOS;
                frontier = fallsBehind ? windowTimestamps.getLast() : windowTimestamps.getFirst();
                while (!windowTimestamps.isEmpty() && windowTimestamps.getFirst() <= frontier) {
                    windowTimestamps.removeFirst();
                }
                startStep(Step.COMMITTED, Map.of());
            }
            if (!appendPendingRows(Objects.requireNonNull(pending), output)) {
                break;
            }
        }
        windowNanos += System.nanoTime() - startNanos;
        progressIsDue |= !output.isEmpty();
        return output;
    }

    /** An error from before the start would cancel a later one, whose row would then be sent as deleted. */
    private void checkStartingRows() {
        if (startCheck == null) {
            return;
        }
        try (Dataflow check = startCheck.get()) {
            check.hydrate(transientSource.getDataflowTimestamp()).drain(_ -> {});
            if (check.getErrors().findFirst() instanceof SqlError error) {
                throw error.toException();
            }
        }
        startCheck = null;
    }

    private void checkCatalog(Catalog catalog) {
        dependencies.checkUnchanged(catalog);
        text.checkMeaning(catalog);
    }

    private void loadNextWindow() {
        hold.moveTo(frontier);
        long latest = coordinator.readLatestTimestamp(cancellation);
        checkCatalog(coordinator.getCatalog());
        long windowEnd = Math.min(endTimestamp, Math.max(latest, frontier + POLL_INTERVAL_MICROS));
        if (windowEnd > latest && !Plans.readsTables(plan)) {
            // No read of a replica would wait for windowEnd.
            cancellation.await(new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, POLL_INTERVAL_MICROS, TimeUnit.MICROSECONDS));
            return;
        }
        windowTimestamps = window.loadRange(frontier, windowEnd);
        loadTransientRows();
        // Changes and progress after the check above may follow DDL that it did not see.
        if ((window.hasChanges()
                        || !transientRowsByTimestamp.isEmpty()
                        || request.sendsProgress()
                        || windowEnd == endTimestamp)
                && windowTimestamps.getLast() > latest) {
            checkCatalog(coordinator.refreshCatalog(cancellation));
        }
        windowNanos = 0;
    }

    /** Adds the timestamps of the transient rows to the window, which ends earlier if they are many. */
    private void loadTransientRows() {
        TransientRowReader.Range range = transientReader.readRange(frontier, windowTimestamps.getLast());
        transientRowsByTimestamp = range.rowsByTimestamp();
        NavigableSet<Long> timestamps = new TreeSet<>(windowTimestamps);
        timestamps.addAll(transientRowsByTimestamp.keySet());
        timestamps.add(range.endTimestamp());
        windowTimestamps = new ArrayDeque<>(timestamps.headSet(range.endTimestamp(), true));
    }

    private void startStep(Step step, Map<Integer, List<Update>> transientUpdates) {
        pendingStep = step;
        discardsPending = step == Step.ROWS_REMOVED;
        pending = dataflow.advance(transientSource.advanceState(frontier, transientUpdates));
    }

    /** Adds a piece of the changes at the frontier. Returns false if an error follows, which the next call then throws. */
    private boolean appendPendingRows(UpdateCursor changes, List<Update> output) {
        List<Update> piece = new ArrayList<>();
        List<Update> batch = List.of();
        // A snapshot has no retractions to cancel, and a client that stops reading in it should hold little memory.
        long maxBytes = isSnapshotPending ? UpdateBatch.MAX_BYTES : MAX_CONSOLIDATED_BYTES;
        try (MemoryContext pieceMemory = memory.createChild()) {
            long pieceBytes = 0;
            while (piece.size() < MAX_CONSOLIDATED_UPDATE_COUNT
                    && pieceBytes < maxBytes
                    && (batch = changes.next()) != null) {
                long batchBytes = UpdateBatch.estimateHeapBytes(batch);
                pieceBytes += batchBytes;
                pieceMemory.reserveBytes(batchBytes);
                piece.addAll(batch);
            }
        }
        // No commit has the transient rows, so a client could not correct one that fails. The next step retracts their
        // errors.
        SqlError error = batch == null && pendingStep != Step.ROWS_ADDED
                ? dataflow.getErrors().findFirst()
                : null;
        if (error != null) {
            if (output.isEmpty()) {
                throw error.toException();
            }
            return false;
        }
        if (!discardsPending) {
            Cursors.consolidate(piece).forEach(update -> appendUpdate(update, output));
        }
        if (batch == null) {
            changes.close();
            pending = null;
            discardsPending = false;
            isSnapshotPending = false;
            startNextTransientStep();
        }
        return true;
    }

    private void startNextTransientStep() {
        if (pendingStep == Step.COMMITTED
                && transientRowsByTimestamp.get(frontier) instanceof Map<Integer, List<Row>> rows) {
            transientStates = transientSource.listStates(rows).iterator();
        }
        if (transientStates.hasNext()) {
            startStep(Step.ROWS_ADDED, transientStates.next());
        } else if (pendingStep == Step.ROWS_ADDED) {
            transientDiffs = new Multiset<>();
            memory.addBytes(-transientDiffBytes);
            transientDiffBytes = 0;
            startStep(Step.ROWS_REMOVED, Map.of());
        }
    }

    /** A row that the transient rows add to the result is retracted at once. One that they remove from it stays. */
    private void appendUpdate(Update update, List<Update> output) {
        if (pendingStep == Step.COMMITTED) {
            output.add(createChangeRow(update.row(), update.diff()));
            return;
        }
        long previousDiff = transientDiffs.getCount(update.row());
        long addedCount = Math.min(update.diff(), previousDiff + update.diff());
        if (addedCount > 0) {
            output.add(createChangeRow(update.row(), addedCount));
            output.add(createChangeRow(update.row(), -addedCount));
        }
        if (transientStates.hasNext()) {
            long nextDiff = transientDiffs.add(update.row(), update.diff());
            long addedBytes =
                    (previousDiff == 0 ? 1 : nextDiff == 0 ? -1 : 0) * UpdateBatch.estimateHeapBytes(List.of(update));
            transientDiffBytes += addedBytes;
            memory.reserveBytes(addedBytes);
        }
    }

    private Update createChangeRow(Row row, long diff) {
        return new Update(Row.of(frontier, false, diff).concat(row), 1);
    }

    private boolean isProgressDue() {
        return request.sendsProgress()
                && reportedProgress != frontier
                && (progressIsDue
                        || frontier >= endTimestamp
                        || frontier - reportedProgress >= IDLE_PROGRESS_INTERVAL_MICROS);
    }

    private Update createProgressRow() {
        reportedProgress = frontier;
        progressIsDue = false;
        return new Update(
                Row.of(frontier, true).concat(Row.of(new Object[1 + plan.types().size()])), 1);
    }

    @Override
    public void close() {
        if (pending != null) {
            pending.close();
        }
        dataflow.close();
        hold.close();
        memory.close();
    }
}
