package dev.tidemark.commit.format;

import dev.tidemark.commit.cluster.Topology;
import dev.tidemark.sql.catalog.Catalog;

/** A record that every log replica and every worker applies. */
public sealed interface ControlRecord {
    record CatalogChanged(Catalog catalog) implements ControlRecord {}

    record TopologyChanged(Topology topology) implements ControlRecord {}

    /**
     * Permits replicas to discard history.
     *
     * @param since the oldest timestamp that must stay readable
     * @param outcomesSince the timestamp of the oldest outcome that must be retained
     */
    record RetentionAdvanced(long since, long outcomesSince) implements ControlRecord {}

    /** Starts a stage of the gateway process {@code gatewayInstance}. */
    record StageOpened(long stageId, long gatewayInstance) implements ControlRecord {}

    /** Notes that the entry holds the chunks with {@code sequence}, so that appending them again has no effect. */
    record ChunkAppended(long stageId, int sequence) implements ControlRecord {}

    /** Makes all chunks of the stage visible at the entry's last timestamp. */
    record StageCommitted(long stageId) implements ControlRecord {}

    record StageDropped(long stageId) implements ControlRecord {}

    /** Notes that {@code allocatedCount} values of the sequence have been handed out in all. */
    record SequenceAdvanced(int sequenceId, long allocatedCount) implements ControlRecord {}

    /** Refuses all later transactions of the session. */
    record SessionFenced(String sessionId) implements ControlRecord {}
}
