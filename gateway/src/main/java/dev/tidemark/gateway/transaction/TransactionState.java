package dev.tidemark.gateway.transaction;

import com.google.common.base.Suppliers;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.QueryEnvironment;
import dev.tidemark.commit.change.StreamedQuery;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.ClusterClient;
import dev.tidemark.gateway.cluster.ClusterSnapshot;
import dev.tidemark.gateway.cluster.HistoryHold;
import dev.tidemark.gateway.read.ClusterSource;
import dev.tidemark.gateway.read.QueryCursor;
import dev.tidemark.gateway.stage.Stage;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.Progress;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.RetiredNames;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The snapshot, memory, locks and progress of one {@link ClusterExecution}. Its own thread changes it, and any thread may read its progress. */
public final class TransactionState implements AutoCloseable {
    private final TransactionServices services;
    private final TransactionOptions options;
    private final long arrivalTimestamp;
    private final DataflowLimits limits;
    private final ClusterSource source;
    private final WriteAdmission admission = new WriteAdmission(this);

    private Cancellation cancellation = new Cancellation();
    private Catalog catalog;
    private @Nullable TransactionLocks locks;
    private @Nullable UnaryOperator<Catalog> catalogBuilder;
    private int openCursorCount;

    /** Holds the snapshot for open cursors, which may outlive its evaluator. */
    private @Nullable HistoryHold snapshot;

    /** Holds the earliest timestamp of an {@code INSERT ... AS OF}, which the commit may evaluate again. */
    private @Nullable HistoryHold pastRowsHold;

    private @Nullable Catalog snapshotCatalog;

    private final AtomicInteger attemptCount = new AtomicInteger();
    private final AtomicInteger reservationCount = new AtomicInteger();
    private final AtomicLong foldedUpdateCount = new AtomicLong();
    private volatile Progress.Phase phase = Progress.Phase.IDLE;
    private volatile @Nullable Stage stage;

    public TransactionState(TransactionServices services, TransactionOptions options) {
        this.services = services;
        this.options = options;
        ClusterSnapshot clusterSnapshot = getCluster().snapshots().getSnapshot();
        arrivalTimestamp = clusterSnapshot.timestamp();
        catalog = clusterSnapshot.catalog();
        limits = services.resources().openLimits(() -> cancellation);

        source = services.workers()
                .openSource(() -> cancellation, () -> catalog, options.replicaIndex(), limits.memory());
    }

    TransactionServices getServices() {
        return services;
    }

    ClusterClient getCluster() {
        return services.cluster();
    }

    TransactionOptions getOptions() {
        return options;
    }

    /** Returns a timestamp from before the transaction's statements arrived. */
    long getArrivalTimestamp() {
        return arrivalTimestamp;
    }

    /** Returns the limits of the transaction. */
    DataflowLimits getLimits() {
        return limits;
    }

    /** Returns the latest state of the cluster that the gateway knows of. */
    ClusterSnapshot getLatestSnapshot() {
        return getCluster().snapshots().getSnapshot();
    }

    /** Returns a state of the cluster that includes everything committed before the call. */
    ClusterSnapshot refreshSnapshot() {
        return getCluster().snapshots().refreshSnapshot(cancellation);
    }

    /** Returns the snapshot's timestamp with the latest known catalog, and takes the snapshot first if necessary. */
    ClusterSnapshot takeSnapshot() {
        if (snapshot != null) {
            return getLatestSnapshot().withTimestamp(snapshot.getTimestamp());
        }
        source.watchTables();
        ClusterSnapshot latest = refreshSnapshot();
        long timestamp = Objects.requireNonNullElse(options.asOfTimestamp(), latest.timestamp());
        if (timestamp > latest.timestamp()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "AS OF timestamp " + timestamp + " is later than the last commit timestamp " + latest.timestamp());
        }
        getCluster().snapshots().checkNotLost(timestamp);
        snapshot = getCluster().holdHistory(timestamp);
        snapshotCatalog = latest.catalog();
        return latest.withTimestamp(timestamp);
    }

    void moveSnapshot(ClusterSnapshot later) {
        Objects.requireNonNull(snapshot).moveTo(later.timestamp());
        snapshotCatalog = later.catalog();
    }

    /** Returns whether the statements are planned under a catalog from after the snapshot. */
    boolean hasLaterCatalog() {
        return snapshotCatalog == null || catalog.version() > snapshotCatalog.version();
    }

    @Nullable
    Catalog findSnapshotCatalog() {
        return snapshotCatalog;
    }

    /** Keeps {@code timestamp} readable until the transaction ends. */
    void holdPastTimestamp(long timestamp) {
        if (pastRowsHold == null) {
            pastRowsHold = getCluster().holdHistory(timestamp);
        }
        pastRowsHold.moveTo(Math.min(pastRowsHold.getTimestamp(), timestamp));
    }

    void releaseSnapshot() {
        if (snapshot != null) {
            snapshot.close();
            snapshot = null;
        }
    }

    /** Returns the timestamp of the snapshot, or 0 if there is none. */
    long getReadTimestamp() {
        return snapshot == null ? 0 : snapshot.getTimestamp();
    }

    /**
     * A statement reads the rows of the snapshot with the definitions of {@code catalog}, which may be newer. If one of its names
     * has passed to another relation or column since, it would return a state that never existed.
     */
    void checkNames(Statement statement, Catalog catalog) {
        Long asOfTimestamp = options.asOfTimestamp();
        if (asOfTimestamp != null) {
            RetiredNames.checkUnchangedSince(
                    catalog, statement.namedColumns().get(), asOfTimestamp, SqlState.SNAPSHOT_TOO_OLD);
        } else if (snapshot != null) {
            RetiredNames.checkUnchangedSince(
                    catalog, statement.namedColumns().get(), snapshot.getTimestamp(), SqlState.SERIALIZATION_FAILURE);
        }
    }

    /** As {@link #checkNames}, and also checks the tables that {@code plan}, the plan of {@code statement}, reads or writes. */
    void checkPlan(Statement statement, ExecutablePlan plan, Catalog catalog) {
        if (plan.readsTables() || plan.getTargetTable() == null) {
            checkNames(statement, catalog);
        }
        if (findDefinitionChanges(catalog) instanceof DefinitionChanges changes) {
            changes.checkReads(plan);
            changes.checkVersionRaise(
                    plan.getPlan().source(),
                    () -> statement.namedColumns().get().keySet());
            // DDL reports no names, and the shared catalog lacks those in the transaction's own views.
            if (catalogBuilder != null) {
                changes.checkScannedNames(plan);
            }
        }
    }

    /** Returns null unless {@code latest} is from after the snapshot. */
    @Nullable
    DefinitionChanges findDefinitionChanges(Catalog latest) {
        return snapshotCatalog == null || snapshotCatalog.version() >= latest.version()
                ? null
                : new DefinitionChanges(snapshotCatalog, getReadTimestamp(), latest);
    }

    TransactionLocks getLocks() {
        if (locks == null) {
            locks = new TransactionLocks(this);
        }
        return locks;
    }

    /** Returns null unless a statement has had a locking clause. */
    @Nullable
    TransactionLocks findLocks() {
        return locks;
    }

    void releaseLocks() {
        if (locks != null) {
            locks.endLease();
        }
    }

    /** Returns the rows of the query {@code plan} on {@code rows} at the snapshot, and records its result in {@code query}. */
    UpdateCursor openCursor(ExecutablePlan plan, Statement statement, DataSource rows, @Nullable StreamedQuery query) {
        return openCursor(
                plan,
                statement,
                rows,
                query,
                Suppliers.memoize(() -> applyEdits(refreshSnapshot().catalog())));
    }

    /** The same, with the catalog tables of {@code readCatalog} instead of the latest ones. */
    UpdateCursor openCursor(
            ExecutablePlan plan,
            Statement statement,
            DataSource rows,
            @Nullable StreamedQuery query,
            Supplier<Catalog> readCatalog) {
        Cancellation current = cancellation;
        Environment environment = new QueryEnvironment(
                plan.adaptSource(rows, catalog),
                statement.context(),
                current,
                (name, arguments) -> options.systemRelations().readRelation(name, arguments, readCatalog),
                sequenceId -> getCluster().sequences().allocateBlock(sequenceId, 1, current),
                limits);
        return QueryCursor.open(plan, environment, statement.selectReadTimestamp(getReadTimestamp()), query);
    }

    boolean readsCatalogTables(ExecutablePlan plan) {
        for (String name : plan.getSystemRelationNames()) {
            if (options.systemRelations().findCatalogTable(name) != null) {
                return true;
            }
        }
        return false;
    }

    /** Returns {@code shared} after the DDL that the session's transaction has run so far. */
    Catalog applyEdits(Catalog shared) {
        return options.systemRelations().getEditResolver().apply(shared);
    }

    /** Returns {@code cursor}, which reads the snapshot until it is closed. */
    UpdateCursor registerCursor(UpdateCursor cursor) {
        openCursorCount++;
        return Cursors.withCloseAction(cursor, () -> openCursorCount--);
    }

    boolean hasOpenCursor() {
        return openCursorCount > 0;
    }

    ClusterSource getSource() {
        return source;
    }

    Cancellation getCancellation() {
        return cancellation;
    }

    public void setCancellation(Cancellation current) {
        cancellation = current;
    }

    Catalog getCatalog() {
        return catalog;
    }

    /** Sets the catalog whose table definitions reads use. */
    void setCatalog(Catalog current) {
        catalog = current;
    }

    /** See {@link Transaction#setCatalogBuilder}. Returns null unless the transaction has run DDL. */
    @Nullable
    UnaryOperator<Catalog> findCatalogBuilder() {
        return catalogBuilder;
    }

    void setCatalogBuilder(UnaryOperator<Catalog> builder) {
        catalogBuilder = builder;
    }

    WriteAdmission getAdmission() {
        return admission;
    }

    Progress.Phase getPhase() {
        return phase;
    }

    void setPhase(Progress.Phase current) {
        phase = current;
    }

    void setStage(Stage current) {
        stage = current;
    }

    void countAttempt() {
        attemptCount.incrementAndGet();
    }

    void countReservation() {
        reservationCount.incrementAndGet();
    }

    void countFoldedUpdates(long count) {
        foldedUpdateCount.addAndGet(count);
    }

    @Override
    public void close() {
        admission.releasePermit();
        releaseLocks();
        limits.memory().close();
        if (pastRowsHold != null) {
            pastRowsHold.close();
        }
        if (snapshot != null) {
            snapshot.close();
        }
    }

    Progress getProgress() {
        Stage current = stage;
        CommitReport.Statistics statistics = new CommitReport.Statistics(
                attemptCount.get(),
                source.getScannedRowCount(),
                source.getChangeCount(),
                foldedUpdateCount.get(),
                reservationCount.get(),
                current == null ? 0 : current.getChunkCount());
        return new Progress(
                phase == Progress.Phase.READING && current != null ? Progress.Phase.STAGING : phase, statistics);
    }
}
