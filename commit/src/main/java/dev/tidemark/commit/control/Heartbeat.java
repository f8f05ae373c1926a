package dev.tidemark.commit.control;

import dev.tidemark.commit.disk.DiskLimits;
import dev.tidemark.commit.disk.DiskReport;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.VersionRange;
import dev.tidemark.core.codec.Since;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The periodic report of one node.
 *
 * @param node the node as it is configured, which registers it, or its added roles
 * @param topologyVersion the version of the topology that the node knows
 * @param workerTopologyVersion the newest version that its worker knows, which may be one that the log has lost
 * @param reconciledTopologyVersion the version that its worker has stored and acted on
 * @param logTimestamp the last timestamp that its log replica has applied, or 0 if it has none
 * @param supportedVersions the cluster versions of its release
 */
public record Heartbeat(
        Topology.Node node,
        long topologyVersion,
        long workerTopologyVersion,
        long reconciledTopologyVersion,
        List<PartitionStatus> partitions,
        @Nullable GatewayStatus gateway,
        long logTimestamp,
        VersionRange supportedVersions,
        DiskReport disks) {
    public static final long INTERVAL_MILLIS = 200;

    /** Creates the heartbeat of a node of this release. */
    public Heartbeat(
            Topology.Node node,
            long topologyVersion,
            long workerTopologyVersion,
            long reconciledTopologyVersion,
            List<PartitionStatus> partitions,
            @Nullable GatewayStatus gateway,
            long logTimestamp,
            DiskReport disks) {
        this(
                node,
                topologyVersion,
                workerTopologyVersion,
                reconciledTopologyVersion,
                partitions,
                gateway,
                logTimestamp,
                VersionRange.SUPPORTED,
                disks);
    }

    public Optional<PartitionStatus> findPartition(int partition) {
        return partitions.stream()
                .filter(status -> status.partition() == partition)
                .findFirst();
    }

    Heartbeat withPartitions(List<PartitionStatus> newPartitions) {
        return new Heartbeat(
                node,
                topologyVersion,
                workerTopologyVersion,
                reconciledTopologyVersion,
                newPartitions,
                gateway,
                logTimestamp,
                supportedVersions,
                disks);
    }

    /**
     * The controller's answer.
     *
     * @param logId identifies the log; it changes only if all log replicas lose their disks and found a new one
     * @param topology null if the node's version is current
     * @param truncationTimestamp the last timestamp that the node's log replica may discard
     * @param available whether every partition has a serving replica
     * @param isLogReplica whether the node is a member of the Raft group
     * @param logTimestampsByNodeId the last {@link Heartbeat#logTimestamp} of each node with the log role, or 0 if this leader has none
     * @param diskLimits null while a new leader may lack reports, so that the previous limits stay in effect
     * @param stallReason why the log has committed nothing for seconds, or null
     * @param silenceMillisByNodeId for how long no leader has had a heartbeat of each node that is not live
     */
    public record Response(
            String logId,
            long term,
            long lastTimestamp,
            @Nullable Topology topology,
            long truncationTimestamp,
            boolean available,
            FaultTolerance tolerance,
            boolean isLogReplica,
            Map<Integer, Long> logTimestampsByNodeId,
            int clusterVersion,
            @Nullable DiskLimits diskLimits,
            @Since(ClusterVersion.V0_6) @Nullable String stallReason,
            @Since(ClusterVersion.V0_6) Map<Integer, Long> silenceMillisByNodeId) {
        public Response {
            silenceMillisByNodeId = Objects.requireNonNullElse(silenceMillisByNodeId, Map.of());
        }
    }
}
