package dev.tidemark.server.backup;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.core.Cancellation;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.HistoryHold;
import dev.tidemark.gateway.coordinator.ClusterCoordinator;
import dev.tidemark.gateway.read.ClusterSource;
import dev.tidemark.server.admin.AdminClient;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.server.support.Polling;
import dev.tidemark.sql.catalog.TableDefinition;
import java.time.Duration;

/** The state of a running cluster at one timestamp, which stays readable until the snapshot is closed. */
final class BackupSnapshot implements BackupSource, AutoCloseable {
    private static final Duration STATE_TIMEOUT = Duration.ofSeconds(30);

    private final BackupRecord.Header header;
    private final ClusterCoordinator coordinator;
    private final ClusterSource source;
    private final HistoryHold hold;

    /** The snapshot includes every transaction that committed before this call. */
    BackupSnapshot(AdminClient client, ClusterCoordinator coordinator) {
        this.coordinator = coordinator;
        Cancellation cancellation = new Cancellation();
        long minTimestamp = coordinator.readLatestTimestamp(cancellation);
        if (!Polling.waitUntil(STATE_TIMEOUT, () -> client.getState().lastTimestamp() >= minTimestamp)) {
            throw new OperatorException("the log leader does not advance; check 'tidemark cluster status'");
        }
        ClusterState state = client.getState();
        header = new BackupRecord.Header(state.lastTimestamp(), state.catalog(), state.sequences());
        source = coordinator.openSource(cancellation).withCatalog(state.catalog());
        hold = coordinator.holdHistory(state.lastTimestamp());
    }

    @Override
    public BackupRecord.Header getHeader() {
        return header;
    }

    @Override
    public UpdateCursor readBlocks(TableDefinition table) {
        return source.readBlocks(table, header.timestamp());
    }

    @Override
    public OutcomeHorizon readOutcomeHorizon() {
        coordinator.readLatestTimestamp(new Cancellation());
        return coordinator.getOutcomes().getHorizon();
    }

    @Override
    public void close() {
        hold.close();
    }
}
