package dev.tidemark.gateway.coordinator;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.RetiredNames;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What the rounds of one {@link Transaction} share. Its own thread changes it, and any thread may read its progress. */
final class TransactionState {
    private final Services services;
    private final TransactionOptions options;
    private final long arrivalTimestamp;
    private final DataflowLimits limits;
    private final ClusterSource source;
    private final RetainedQueries retainedQueries;
    private final SentResults sentResults = new SentResults();

    private Cancellation cancellation = new Cancellation();
    private Catalog catalog;
    private @Nullable TransactionLocks locks;
    private int openCursorCount;
    private boolean awaitsDdl;
    private @Nullable WritesBeforeDdl writesBeforeDdl;
    private final AtomicInteger attemptCount = new AtomicInteger();
    private final AtomicInteger reservationCount = new AtomicInteger();
    private final AtomicLong foldedUpdateCount = new AtomicLong();
    private volatile Progress.Phase phase = Progress.Phase.IDLE;
    private volatile @Nullable Stage stage;

    TransactionState(Services services, TransactionOptions options) {
        this.services = services;
        this.options = options;
        ClusterSnapshot clusterSnapshot = services.snapshots().getSnapshot();
        arrivalTimestamp = clusterSnapshot.timestamp();
        catalog = clusterSnapshot.catalog();
        limits = services.resources().openLimits(() -> cancellation);
        retainedQueries = new RetainedQueries(limits.memory());
        source = services.openSource(() -> cancellation, () -> catalog, options.replicaIndex(), limits.memory());
    }

    TransactionOptions getOptions() {
        return options;
    }

    /** Returns a timestamp from before the transaction's statements arrived. */
    long getArrivalTimestamp() {
        return arrivalTimestamp;
    }

    /** Returns the limits of the transaction, whose memory context the owner of this state closes. */
    DataflowLimits getLimits() {
        return limits;
    }

    SentResults getSentResults() {
        return sentResults;
    }

    RetainedQueries getRetainedQueries() {
        return retainedQueries;
    }

    /**
     * A statement reads the rows of the snapshot with the definitions of {@code catalog}, which may be newer. If one of its names
     * has passed to another relation or column since, it would return a state that never existed.
     */
    void checkNames(Statement statement, Catalog catalog, long snapshotTimestamp) {
        Long asOfTimestamp = options.asOfTimestamp();
        if (asOfTimestamp != null) {
            RetiredNames.checkUnchangedSince(
                    catalog, statement.namedColumns().get(), asOfTimestamp, SqlState.SNAPSHOT_TOO_OLD);
        } else if (snapshotTimestamp != 0 && !options.singleQuery()) {
            RetiredNames.checkUnchangedSince(
                    catalog, statement.namedColumns().get(), snapshotTimestamp, SqlState.SERIALIZATION_FAILURE);
        }
    }

    TransactionLocks getLocks() {
        if (locks == null) {
            locks = new TransactionLocks(services, this);
        }
        return locks;
    }

    /** Returns null unless a statement has had a locking clause. */
    @Nullable
    TransactionLocks findLocks() {
        return locks;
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

    void setCancellation(Cancellation current) {
        cancellation = current;
    }

    Catalog getCatalog() {
        return catalog;
    }

    /** Sets the catalog whose table definitions reads use. */
    void setCatalog(Catalog current) {
        catalog = current;
    }

    /** Makes the commit stop before its first round, and leave the rest to {@link #getWritesBeforeDdl}. */
    void awaitDdl() {
        awaitsDdl = true;
    }

    boolean awaitsDdl() {
        return awaitsDdl;
    }

    void setWritesBeforeDdl(WritesBeforeDdl writes) {
        writesBeforeDdl = writes;
    }

    @Nullable
    WritesBeforeDdl getWritesBeforeDdl() {
        return writesBeforeDdl;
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
