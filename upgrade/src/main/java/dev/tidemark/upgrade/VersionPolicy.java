package dev.tidemark.upgrade;

import dev.tidemark.commit.control.ClusterReport;
import dev.tidemark.commit.control.ClusterReport.NodeReport;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.core.VersionRange;

/** Decides to which version a cluster may be raised. */
final class VersionPolicy {
    private VersionPolicy() {}

    /**
     * Returns the highest version of {@code own} that every node supports. A silent node may return with any release, so it allows
     * only the lowest, unless it has been removed. No running node lacks that one, because the two would refuse each other's connections.
     */
    static int computeTarget(VersionRange own, ClusterReport report) {
        int target = own.max();
        for (NodeReport node : report.nodes().values()) {
            if (node.isLive()) {
                target = Math.min(target, node.heartbeat().supportedVersions().max());
            }
        }
        boolean hasSilentNode = report.topology().nodes().values().stream()
                .filter(node -> !isRemoved(node, report))
                .anyMatch(node -> !(report.nodes().get(node.id()) instanceof NodeReport last && last.isLive()));
        return hasSilentNode ? own.min() : Math.max(own.min(), target);
    }

    private static boolean isRemoved(Topology.Node node, ClusterReport report) {
        return node.roles().isEmpty()
                && report.topology().listPartitions(node.id()).isEmpty()
                && !report.isLogReplica(node.id());
    }
}
