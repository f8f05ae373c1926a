package dev.tidemark.server.admin;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tidemark.commit.control.ClusterReport;
import dev.tidemark.commit.control.FaultTolerance;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Node;
import dev.tidemark.commit.format.Topology.Role;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The output of {@code cluster status}. The JSON names are an interface that scripts rely on.
 *
 * @param zoneFailuresSurvived null without a log leader
 */
record ClusterStatus(
        List<NodeSummary> nodes,
        @JsonProperty("zone_failures_survived") @Nullable Integer zoneFailuresSurvived,
        List<String> warnings) {
    /** With up to this many hosts, a partition's three replicas are on all of them, whatever their zones. */
    private static final int MAX_HOST_COUNT_WITHOUT_ZONES = 3;

    /** {@code report} is null if no log leader has answered. */
    static ClusterStatus create(List<NodeSummary> nodes, @Nullable ClusterReport report) {
        return report == null
                ? new ClusterStatus(nodes, null, List.of())
                : new ClusterStatus(
                        nodes,
                        report.tolerance().getZoneFailureCount(),
                        listWarnings(report.topology(), report.tolerance()));
    }

    static List<String> listWarnings(Topology topology, FaultTolerance tolerance) {
        return Stream.of(
                        checkLogZones(topology),
                        checkZoneSettings(topology),
                        tolerance.stalledWorkers().stream()
                                .map(
                                        "worker %d counts as down, because its checkpoints do not keep up; check its disk"
                                                ::formatted))
                .flatMap(warnings -> warnings)
                .toList();
    }

    String formatText() {
        return NodeSummary.formatTable(nodes)
                + (zoneFailuresSurvived == null ? "" : "zone failures survived: %d\n".formatted(zoneFailuresSurvived))
                + warnings.stream().map("warning: %s\n"::formatted).collect(Collectors.joining());
    }

    private static Stream<String> checkLogZones(Topology topology) {
        Multiset<String> zones = HashMultiset.create(
                topology.listNodes(Role.LOG).stream().map(Node::getZone).toList());
        return zones.entrySet().stream()
                .filter(zone -> 2 * zone.getCount() >= zones.size())
                .map(zone -> "zone %s holds %s of the log replicas (%d of %d), so its failure stops the cluster"
                        .formatted(
                                zone.getElement(),
                                2 * zone.getCount() > zones.size() ? "a majority" : "half",
                                zone.getCount(),
                                zones.size()))
                .sorted();
    }

    private static Stream<String> checkZoneSettings(Topology topology) {
        List<Node> nodes = topology.nodes().values().stream()
                .filter(node -> !node.roles().isEmpty())
                .toList();
        long hostCount =
                nodes.stream().map(node -> node.address().host()).distinct().count();
        List<Integer> idsWithoutZone = nodes.stream()
                .filter(node -> node.configuredZone() == null)
                .map(Node::id)
                .sorted()
                .toList();
        boolean isMixed = idsWithoutZone.size() < nodes.size();
        return !idsWithoutZone.isEmpty() && (isMixed || hostCount > MAX_HOST_COUNT_WITHOUT_ZONES)
                ? Stream.of("the nodes %s set no zone, so each of their hosts counts as one; set 'zone' on every node"
                        .formatted(idsWithoutZone))
                : Stream.empty();
    }
}
