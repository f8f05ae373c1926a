package dev.tidemark.gateway.stage;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.gateway.cluster.ClusterClient;
import dev.tidemark.gateway.read.WorkerClient;

/**
 * Opens and closes the stages of one gateway. Any thread may use it.
 *
 * @param instanceId identifies this process, so that the cluster can drop its stages when it dies
 */
public record StageClient(
        ClusterClient cluster, WorkerClient workers, RequestLimits limits, StagingThrottle throttle, long instanceId) {
    public long openStage(Cancellation cancellation) {
        return cluster.sequencer().openStage(instanceId, cancellation);
    }

    public void closeStage(long stageId, boolean isCommitted) {
        cluster.sequencer().releaseStage(stageId);
        if (!isCommitted) {
            dropStage(stageId);
        }
    }

    /** Repeats the drop until the log has it or this gateway shuts down. The cluster drops the stages of dead gateways. */
    private void dropStage(long stageId) {
        cluster.platform().runInBackground(() -> {
            try {
                cluster.proposeRecord(new ControlRecord.StageDropped(stageId), cluster.shutdown());
            } catch (SqlException e) {
                if (!cluster.shutdown().isCancelled()) {
                    dropStage(stageId);
                }
            }
        });
    }
}
