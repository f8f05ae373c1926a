package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.outcome.OutcomeRow;
import dev.tidemark.commit.outcome.PurgedIds;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.ClusterClient;
import dev.tidemark.gateway.cluster.ClusterSnapshot;
import dev.tidemark.gateway.cluster.HistoryHold;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.sql.catalog.SystemTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Replaces old permanent outcomes by {@link PurgedIds markers}. Each batch is one transaction, so a reader always finds one of the two. */
final class OutcomePurge {
    private static final int BATCH_ROW_COUNT = 1_000;
    private static final int TABLE_ID = SystemTables.PERMANENT_OUTCOMES.id();

    private final ClusterClient cluster;
    private final Coordinator coordinator;
    private final Cancellation cancellation;
    private final String sessionId;
    private final List<Update> batch = new ArrayList<>();
    private final List<Update> markers = new ArrayList<>();
    private long transactionCount;

    OutcomePurge(Coordinator coordinator, ClusterClient cluster, Cancellation cancellation) {
        this.cluster = cluster;
        this.cancellation = cancellation;
        this.coordinator = coordinator;
        sessionId = "purge-" + Long.toHexString(cluster.platform().generateRandom());
    }

    /** See {@link Coordinator#purgeOutcomes}. */
    long purgeOutcomes(long timestamp) {
        announceMarkers();
        ClusterSnapshot clusterSnapshot = cluster.snapshots().refreshSnapshot(cancellation);
        long endTimestamp = Math.min(timestamp, clusterSnapshot.timestamp() + 1);
        purgeRows(coordinator.openSource(cancellation), clusterSnapshot, endTimestamp);
        return endTimestamp;
    }

    /** Makes every gateway read markers. One that has not learned of them has an old catalog, with which it cannot commit. */
    private void announceMarkers() {
        cluster.proposeRecord(ControlRecord.RetentionAdvanced.ofPurge(1), cancellation);
        CommitReport report = null;
        while (report == null) {
            report = coordinator.changeCatalog(
                    coordinator.refreshCatalog(cancellation).withNextVersion(),
                    latest -> Optional.of(latest.withNextVersion()),
                    createId(),
                    cancellation);
        }
        if (report.error() != null) {
            throw report.error().toException();
        }
    }

    private TransactionId createId() {
        return new TransactionId.Session(sessionId, ++transactionCount);
    }

    /** Purges the outcomes that {@code source} has at {@code clusterSnapshot} from before {@code endTimestamp}. */
    private void purgeRows(DataSource source, ClusterSnapshot clusterSnapshot, long endTimestamp) {
        // Replicas discard the rows before this timestamp in their own time.
        long startTimestamp = clusterSnapshot.outcomeHorizon().purgeTimestamp();
        try (HistoryHold _ = cluster.holdHistory(clusterSnapshot.timestamp())) {
            source.read(ReadSpec.of(TABLE_ID, KeyCondition.ALL), clusterSnapshot.timestamp())
                    .drain(update -> {
                        long timestamp = OutcomeRow.getTimestamp(update.row());
                        if (timestamp >= startTimestamp
                                && timestamp < endTimestamp
                                && PurgedIds.isPurgeable(update.row())) {
                            batch.add(update);
                            PurgedIds.createMarkers(update.row()).forEach(marker -> markers.add(new Update(marker, 1)));
                        }
                        if (markers.size() >= BATCH_ROW_COUNT) {
                            commitBatch();
                        }
                    });
        }
        if (!batch.isEmpty()) {
            commitBatch();
        }
    }

    /** Only a purge deletes such rows, and the keys of the markers keep two purges from deleting the same one. */
    private void commitBatch() {
        try {
            SystemWrites.commitStatements(
                    coordinator,
                    List.of(
                            SystemWrites.createInsertion(TABLE_ID, UpdateCursor.of(List.copyOf(markers))),
                            SystemWrites.createDeletion(TABLE_ID, UpdateCursor.of(List.copyOf(batch)))),
                    createId(),
                    cancellation);
        } catch (SqlException e) {
            throw e.getState() == SqlState.UNIQUE_VIOLATION
                    ? new SqlException(SqlState.SERIALIZATION_FAILURE, "another purge of outcomes is running")
                    : e;
        }
        batch.clear();
        markers.clear();
    }
}
