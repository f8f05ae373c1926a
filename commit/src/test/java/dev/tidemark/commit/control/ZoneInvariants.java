package dev.tidemark.commit.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.tidemark.commit.control.SimulatedController.FakeNode;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Node;
import dev.tidemark.commit.format.Topology.Role;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Checks a {@link SimulatedController} against the true state of its nodes, by enumeration and without the controller's code. */
final class ZoneInvariants {
    private static final int REPLICATION_FACTOR = 3;

    private final SimulatedController cluster;
    private long checkedTruncationTimestamp;

    /** Checks every later step of {@code cluster}. */
    ZoneInvariants(SimulatedController cluster) {
        this.cluster = cluster;
        cluster.proposalListener = this::checkRemovals;
        cluster.stepListener = this::checkTruncation;
    }

    /** Asserts what must hold once all nodes have run for long enough. */
    void checkConvergence() {
        Topology topology = cluster.getState().topology();
        List<Node> workers = topology.listNodes(Role.WORKER);
        Multiset<String> zoneSizes =
                HashMultiset.create(workers.stream().map(Node::getZone).toList());
        assertThat(cluster.controller.createReport().balanced()).isTrue();
        for (List<Integer> hosts : topology.replicas()) {
            assertThat(hosts)
                    .hasSize(REPLICATION_FACTOR)
                    .isSubsetOf(workers.stream().map(Node::id).toList());
            assertThat(collectZones(topology, hosts, _ -> true))
                    .as("zones of %s in %s", hosts, topology)
                    .hasSize(Math.min(REPLICATION_FACTOR, zoneSizes.elementSet().size()));
        }
        for (String zone : zoneSizes.elementSet()) {
            List<Integer> loads = workers.stream()
                    .filter(node -> node.getZone().equals(zone))
                    .map(node -> topology.listPartitions(node.id()).size())
                    .toList();
            assertThat(Collections.max(loads) - Collections.min(loads))
                    .as("difference of the loads in zone %s of %s", zone, topology)
                    .isLessThanOrEqualTo(1);
        }
        int groupCount = workers.size() / REPLICATION_FACTOR;
        int maxMembersPerZone =
                Math.ceilDiv(REPLICATION_FACTOR, zoneSizes.elementSet().size());
        if (workers.size() % REPLICATION_FACTOR == 0
                && zoneSizes.entrySet().stream().allMatch(zone -> zone.getCount() <= groupCount * maxMembersPerZone)) {
            assertThat(topology.replicas().stream().map(Set::copyOf).distinct())
                    .as("groups of %s", topology)
                    .hasSize(groupCount);
        }
    }

    /** Copies on failed nodes count as long as the others are in one zone, if the log survives a zone failure. */
    private void checkRemovals(Topology current, Topology next) {
        Set<String> workerZones = collectWorkerZones(next, _ -> true);
        boolean logSurvivesZoneFailure = countZoneFailuresOfLog(next) > 0;
        for (int index = 0; index < current.getPartitionCount(); index++) {
            int partition = index;
            Set<String> before = collectZones(
                    next,
                    current.replicas().get(partition),
                    node -> node.survivesRestart(partition) && !node.hasFailed());
            Set<String> after =
                    collectZones(next, next.replicas().get(partition), node -> node.survivesRestart(partition));
            assertThat(after)
                    .as("zones with a durable copy of partition %d after %s", partition, next)
                    .hasSizeGreaterThanOrEqualTo(Math.min(
                            REPLICATION_FACTOR,
                            Sets.intersection(before, workerZones).size()));
            if (logSurvivesZoneFailure && after.size() == 1) {
                assertThat(collectZones(
                                next,
                                current.replicas().get(partition),
                                node -> node.survivesRestart(partition)
                                        && next.getNode(node.identity.id())
                                                .roles()
                                                .contains(Role.WORKER)))
                        .as("zones that had a durable copy of partition %d before %s", partition, next)
                        .hasSizeLessThanOrEqualTo(1);
            }
        }
    }

    private void checkTruncation() {
        if (cluster.maxTruncationTimestamp == checkedTruncationTimestamp) {
            return;
        }
        checkedTruncationTimestamp = cluster.maxTruncationTimestamp;
        Topology topology = cluster.getState().topology();
        int workerZoneCount = collectWorkerZones(topology, _ -> true).size();
        int workingZoneCount =
                collectWorkerZones(topology, node -> !node.hasFailed()).size();
        int minZoneCount = Collections.min(
                List.of(countZoneFailuresOfLog(topology) + 1, workerZoneCount, Math.max(2, workingZoneCount)));
        for (int index = 0; index < topology.getPartitionCount(); index++) {
            int partition = index;
            List<Integer> durableHosts = topology.replicas().get(partition).stream()
                    .filter(id -> cluster.nodes.get(id).survivesRestart(partition))
                    .toList();
            assertThat(durableHosts)
                    .as("checkpoints of partition %d that the truncated log continues", partition)
                    .hasSizeGreaterThan((topology.listNodes(Role.LOG).size() - 1) / 2);
            assertThat(collectZones(topology, durableHosts, _ -> true))
                    .as("zones of those checkpoints of partition %d in %s", partition, topology)
                    .hasSizeGreaterThanOrEqualTo(minZoneCount);
        }
    }

    private static int countZoneFailuresOfLog(Topology topology) {
        List<String> zones =
                topology.listNodes(Role.LOG).stream().map(Node::getZone).toList();
        return Sets.powerSet(new HashSet<>(zones)).stream()
                        .filter(failed ->
                                2 * zones.stream().filter(failed::contains).count() >= zones.size())
                        .mapToInt(Set::size)
                        .min()
                        .orElseThrow()
                - 1;
    }

    private Set<String> collectWorkerZones(Topology topology, Predicate<FakeNode> filter) {
        return collectZones(
                topology, topology.listNodes(Role.WORKER).stream().map(Node::id).toList(), filter);
    }

    private Set<String> collectZones(Topology topology, List<Integer> nodeIds, Predicate<FakeNode> filter) {
        return nodeIds.stream()
                .filter(id -> filter.test(cluster.nodes.get(id)))
                .map(id -> topology.getNode(id).getZone())
                .collect(Collectors.toSet());
    }
}
