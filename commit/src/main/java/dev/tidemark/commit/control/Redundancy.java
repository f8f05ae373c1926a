package dev.tidemark.commit.control;

import com.google.common.collect.HashMultiset;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Node;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.transport.NodeAddress;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The checkpoints of a partition that can take the place of log entries, because they survive as many failures as the log does.
 *
 * @param checkpointCount one more than the node failures that the log survives
 * @param zoneCount the zones that they must span: one more than the zone failures that the log survives, if the workers are in so many
 */
record Redundancy(int checkpointCount, int zoneCount) {
    /** No outage makes a single zone sufficient, because the log is whole again before the returning workers have caught up. */
    private static final int MIN_ZONE_COUNT_IN_OUTAGE = 2;

    /** A node with the log role counts even while it is no member, because it may return. */
    static Redundancy compute(
            Topology topology, NodeHealth health, List<NodeAddress> logReplicas, int replicationFactor) {
        List<String> memberZones =
                logReplicas.stream().map(topology::getZoneOfAddress).toList();
        List<String> roleZones =
                topology.listNodes(Role.LOG).stream().map(Node::getZone).toList();
        int zoneFailureCount = Math.max(
                countSurvivedZoneFailures(memberZones, memberZones.size() / 2 + 1),
                countSurvivedZoneFailures(roleZones, roleZones.size() / 2 + 1));
        List<Node> workers = topology.listNodes(Role.WORKER);
        // A zone whose workers are all down is one of the failures that must be survived.
        int reachableZoneCount = countZones(workers.stream().filter(node -> !health.isDown(node.id())));
        int possibleZoneCount = Math.min(
                Math.min(replicationFactor, countZones(workers.stream())),
                Math.max(MIN_ZONE_COUNT_IN_OUTAGE, reachableZoneCount));
        return new Redundancy(
                Math.ceilDiv(Math.max(memberZones.size(), roleZones.size()), 2),
                Math.min(zoneFailureCount + 1, possibleZoneCount));
    }

    /** Returns whether those of a partition's {@code hosts} that are not down can provide these checkpoints. */
    boolean isAttainable(Topology topology, NodeHealth health, List<Integer> hosts) {
        List<Node> workingHosts = hosts.stream()
                .filter(nodeId -> !health.isDown(nodeId))
                .map(topology::getNode)
                .toList();
        return workingHosts.size() >= Math.min(checkpointCount, hosts.size())
                && countZones(workingHosts.stream()) >= zoneCount;
    }

    /** Returns how many zones can fail, in the worst case, so that {@code requiredCount} of the nodes with {@code zones} remain. */
    static int countSurvivedZoneFailures(Collection<String> zones, int requiredCount) {
        List<Integer> descendingSizes = HashMultiset.create(zones).entrySet().stream()
                .map(zone -> zone.getCount())
                .sorted(Comparator.reverseOrder())
                .toList();
        int remainingCount = zones.size();
        int failureCount = 0;
        for (int size : descendingSizes) {
            remainingCount -= size;
            failureCount += remainingCount >= requiredCount ? 1 : 0;
        }
        return failureCount;
    }

    static int countZones(Stream<Node> nodes) {
        return (int) nodes.map(Node::getZone).distinct().count();
    }
}
