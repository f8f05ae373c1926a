package dev.tidemark.gateway.view;

import com.google.common.math.IntMath;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.operator.FragmentChanges;
import dev.tidemark.dataflow.operator.MeteredSource;
import dev.tidemark.dataflow.source.CachingSource;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.dataflow.source.ViewProgress;
import dev.tidemark.gateway.cluster.HistoryHold;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.gateway.read.ClusterSource;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.StatementContext;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one stored copy of a view fragment close to the latest timestamp. One thread uses it. */
final class CopyMaintainer implements AutoCloseable {
    static final String BUILDS_METRIC = "tidemark.view.builds";
    static final String ROWS_METRIC = "tidemark.view.rows.written";

    private static final Logger LOG = LoggerFactory.getLogger(CopyMaintainer.class);

    /** Progress advances this often without changes, so that readers scan little history and the cluster can discard it. */
    static final long MAX_IDLE_LAG_MICROS = 2_000_000;

    /** A suspended copy is built again after this long, in case its inputs were corrected. */
    private static final long SUSPENSION_MICROS = TimeUnit.MINUTES.toMicros(10);

    /** A step that reads more rows than this is repeated on {@link #SHARE_COUNT} threads, as are the following large ones. */
    private static final long MAX_SERIAL_ROW_COUNT = 50_000;

    private static final int SHARE_COUNT = 6;

    /** The failures that end a whole evaluation, instead of being stored as the error of one row. */
    private static final Set<SqlState> EVALUATION_FAILURES =
            Set.of(SqlState.STATEMENT_TOO_COMPLEX, SqlState.DATATYPE_MISMATCH, SqlState.INTERNAL_ERROR);

    private final Coordinator coordinator;
    private final Cancellation cancellation;
    private final ProgressWriter writer;
    private final int fragmentId;
    private final TableDefinition.Index copy;
    private final Counter rebuildCount;
    private final Counter rowCount;
    private volatile @Nullable HistoryHold hold;
    private @Nullable FragmentChanges changes;

    /** What computed the errors that the copy has, if that is known. */
    private @Nullable FragmentChanges appliedChanges;

    private CatchUpPolicy catchUpPolicy = new CatchUpPolicy();
    private long compiledVersion;
    private boolean needsRebuild;
    private boolean wasStepLarge;

    /** The number of consecutive steps that reached the latest timestamp and found no change, and the end of the last. */
    private int idleStepCount;

    private long idleTimestamp;
    private boolean hasStepWrittenRows;
    private DataflowLimits limits = DataflowLimits.DEFAULT;

    CopyMaintainer(
            Coordinator coordinator,
            Cancellation cancellation,
            int fragmentId,
            TableDefinition.Index copy,
            MeterRegistry meters) {
        this.coordinator = coordinator;
        this.cancellation = cancellation;
        this.writer = new ProgressWriter(coordinator, cancellation);
        this.fragmentId = fragmentId;
        this.copy = copy;
        this.rebuildCount = meters.counter(BUILDS_METRIC);
        this.rowCount = meters.counter(ROWS_METRIC);
    }

    /** Returns the timestamp that the copy reflects or is being built at, or {@link Long#MAX_VALUE}. Any thread may call it. */
    long getProgress() {
        HistoryHold current = hold;
        return current == null ? Long.MAX_VALUE : current.getTimestamp();
    }

    /** Brings the copy toward the latest timestamp. It reads the progress anew, so it may follow any failure. */
    void advanceCopy() {
        int previousIdleStepCount = idleStepCount;
        idleStepCount = 0;
        limits = coordinator.getResources().openLimits(() -> cancellation);
        try (MemoryContext memory = limits.memory()) {
            memory.run(this::advanceWithinLimits);
        }
        if (idleStepCount > 0) {
            idleStepCount = IntMath.saturatedAdd(previousIdleStepCount, 1);
        }
    }

    /** Returns the state in which {@link IdleCopies} can take over, if at least the last {@code minStepCount} steps have found no change. */
    IdleCopies.@Nullable Copy findIdleState(int minStepCount) {
        return idleStepCount >= minStepCount && changes != null && hold instanceof HistoryHold current
                ? new IdleCopies.Copy(
                        copy.id(), compiledVersion, changes.collectInputTableIds(), current, idleTimestamp)
                : null;
    }

    /** Makes the copy take several steps before it is idle again, because its inputs may change without affecting it. */
    void resetIdleState() {
        idleStepCount = 0;
    }

    private void advanceWithinLimits() {
        long timestamp = coordinator.readLatestTimestamp(cancellation);
        Catalog catalog = coordinator.getCatalog();
        if (!catalog.tables().containsKey(copy.id())) {
            return;
        }
        ClusterSource source =
                coordinator.openSource(cancellation).withCatalog(catalog).withMemory(limits.memory());
        OptionalLong progress = ViewProgress.readProgress(source, copy.id(), timestamp);
        OptionalLong suspension = ViewProgress.decodeSuspension(progress);
        if (suspension.isPresent() && timestamp - suspension.getAsLong() < SUSPENSION_MICROS) {
            releaseHistory();
            return;
        }
        boolean isRebuild = progress.isEmpty() || suspension.isPresent() || needsRebuild;
        try {
            holdHistory(isRebuild ? timestamp : progress.getAsLong());
            if (isRebuild) {
                rebuildCopy(source, catalog, progress, timestamp);
            } else {
                catchUp(source, catalog, progress, timestamp);
            }
        } catch (RuntimeException | StackOverflowError e) {
            SqlError error = SqlError.fromFailure(e);
            if (EVALUATION_FAILURES.contains(error.state()) && !isRebuild) {
                // The changes include the failing row even after it has been corrected, unlike the current rows.
                needsRebuild = true;
                throw e;
            }
            if (!EVALUATION_FAILURES.contains(error.state())
                    && error.state() != SqlState.PROGRAM_LIMIT_EXCEEDED
                    && error.state() != SqlState.OUT_OF_MEMORY) {
                throw e;
            }
            LOG.warn(
                    "Suspending the materialized view storage {}, so reads evaluate its definition: {}",
                    copy.name(),
                    error.message());
            writer.compareAndSet(copy.id(), progress, ViewProgress.encodeSuspension(timestamp));
        }
    }

    private void catchUp(ClusterSource source, Catalog catalog, OptionalLong progress, long timestamp) {
        try {
            long rowBudget = catchUpPolicy.takeRebuildBudget(timestamp - progress.getAsLong());
            if (rowBudget == 0) {
                applyChanges(source, catalog, progress.getAsLong(), timestamp);
            } else {
                rebuildCopy(new MeteredSource(source, rowBudget), catalog, progress, timestamp);
            }
        } catch (MeteredSource.BudgetExceededException _) {
            LOG.info("The materialized view storage {} lags, and catching up is cheaper than a rebuild", copy.name());
        } catch (SqlException e) {
            if (!FragmentChanges.requiresRecomputation(e)) {
                throw e;
            }
            LOG.warn(
                    "Rebuilding the materialized view storage {}, which cannot catch up: {}",
                    copy.name(),
                    e.getMessage());
            needsRebuild = true;
        }
    }

    private void applyChanges(ClusterSource source, Catalog catalog, long progress, long latestTimestamp) {
        long stepEnd = catchUpPolicy.chooseStepEnd(progress, latestTimestamp);
        FragmentChanges compiled = compileChanges(catalog);
        if (compiled != appliedChanges && compiled.hasErrorsOfAnotherPlan(appliedChanges, source, latestTimestamp)) {
            needsRebuild = true;
            return;
        }
        appliedChanges = compiled;
        Set<Integer> divisibleIds = compiled.getDivisibleTableIds();
        long firstChangeCount = 0;
        boolean isParallel = wasStepLarge && !divisibleIds.isEmpty();
        if (!isParallel) {
            try {
                DataSource serial = divisibleIds.isEmpty() ? source : new MeteredSource(source, MAX_SERIAL_ROW_COUNT);
                commitChanges(compiled, List.of(serial), progress, stepEnd);
            } catch (MeteredSource.BudgetExceededException _) {
                firstChangeCount = source.getChangeCount();
                isParallel = true;
            }
        }
        if (isParallel) {
            List<DataSource> shares = IntStream.range(0, SHARE_COUNT)
                    .<DataSource>mapToObj(index -> new ChangeShare(source, divisibleIds, index, SHARE_COUNT))
                    .toList();
            commitChanges(compiled, shares, progress, stepEnd);
        }
        long changeCount = source.getChangeCount() - firstChangeCount;
        wasStepLarge = changeCount > MAX_SERIAL_ROW_COUNT / 2;
        catchUpPolicy.recordStep(stepEnd - progress, changeCount);
        if (changeCount == 0 && !hasStepWrittenRows && stepEnd == latestTimestamp) {
            idleStepCount = 1;
            idleTimestamp = stepEnd;
        }
    }

    /** Commits the sum of the changes that each of {@code sources} yields. */
    private void commitChanges(FragmentChanges compiled, List<DataSource> sources, long progress, long timestamp) {
        WideningGuard guard = new WideningGuard();
        DataflowLimits shareLimits = sources.size() == 1 ? limits : limits.divideAmong(sources.size());
        List<UpdateCursor> cursors = sources.stream()
                .map(source -> new CachingSource(source, limits.memory()))
                .map(source -> compiled.computeChanges(
                        createEnvironment(guard.observeSource(source), shareLimits), progress, timestamp))
                .toList();
        commitRows(
                cursors.size() == 1
                        ? cursors.getFirst()
                        : new ParallelCursor(cursors, limits.executors().joinHelpers()),
                guard,
                OptionalLong.of(progress),
                timestamp);
    }

    private void rebuildCopy(DataSource source, Catalog catalog, OptionalLong progress, long timestamp) {
        rebuildCount.increment();
        WideningGuard guard = new WideningGuard();
        commitRows(
                compileChanges(catalog)
                        .computeRebuild(createEnvironment(guard.observeSource(source), limits), timestamp),
                guard,
                progress,
                timestamp);
        appliedChanges = changes;
        needsRebuild = false;
        catchUpPolicy = new CatchUpPolicy();
    }

    private Environment createEnvironment(DataSource source, DataflowLimits sourceLimits) {
        return QueryEnvironments.create(source, StatementContext.EMPTY, cancellation, sourceLimits);
    }

    private void commitRows(UpdateCursor additiveRows, WideningGuard guard, OptionalLong progress, long timestamp) {
        try (additiveRows) {
            List<Update> firstBatch = additiveRows.next();
            hasStepWrittenRows = firstBatch != null;
            if (firstBatch != null) {
                UpdateCursor counted = Cursors.mapUpdates(
                        Cursors.concatenate(List.of(UpdateCursor.of(firstBatch), additiveRows)),
                        cancellation,
                        (update, output) -> {
                            guard.countWrittenRow(update.row());
                            rowCount.increment();
                            output.add(update);
                        });
                writer.commitRows(copy.id(), counted, progress, timestamp);
            } else if (progress.isEmpty() || timestamp - progress.getAsLong() >= MAX_IDLE_LAG_MICROS) {
                writer.compareAndSet(copy.id(), progress, timestamp);
            } else {
                return;
            }
        }
        holdHistory(timestamp);
    }

    private FragmentChanges compileChanges(Catalog catalog) {
        if (changes == null || compiledVersion != catalog.version()) {
            changes = new FragmentChanges(catalog.getFragment(fragmentId), copy, catalog);
            compiledVersion = catalog.version();
        }
        return changes;
    }

    private void holdHistory(long timestamp) {
        HistoryHold current = hold;
        if (current == null) {
            hold = coordinator.holdHistory(timestamp);
        } else {
            current.moveTo(timestamp);
        }
    }

    private void releaseHistory() {
        HistoryHold current = hold;
        if (current != null) {
            hold = null;
            current.close();
        }
    }

    @Override
    public void close() {
        releaseHistory();
    }
}
