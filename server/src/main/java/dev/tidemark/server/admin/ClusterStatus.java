package dev.tidemark.server.admin;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import com.google.common.collect.TreeMultiset;
import dev.tidemark.commit.control.ClusterReport;
import dev.tidemark.commit.control.ClusterReport.NodeReport;
import dev.tidemark.commit.control.FaultTolerance;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Node;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.core.VersionRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The output of {@code cluster status}. The JSON names are an interface that scripts rely on.
 *
 * @param zoneFailuresSurvived null without a log leader, like {@code clusterVersion}
 * @param supportedVersions by the id of each node that is reporting to the leader
 * @param archive null without an archive or a log leader
 */
record ClusterStatus(
        List<NodeSummary> nodes,
        @JsonProperty("zone_failures_survived") @Nullable Integer zoneFailuresSurvived,
        @JsonProperty("cluster_version") @Nullable Integer clusterVersion,
        @JsonProperty("supported_versions") Map<Integer, VersionRange> supportedVersions,
        @Nullable ArchiveSummary archive,
        List<String> warnings) {
    /** With up to this many hosts, a partition's three replicas are on all of them, whatever their zones. */
    private static final int MAX_HOST_COUNT_WITHOUT_ZONES = 3;

    private static final String MISSING_REPORT_WARNING =
            "no log leader has answered, so the cluster's version, archive and fault tolerance are unknown";

    /** {@code report} is null if no log leader has answered. */
    static ClusterStatus create(List<NodeSummary> nodes, @Nullable ClusterReport report) {
        ArchiveSummary archive = report == null ? null : ArchiveSummary.create(report);
        return report == null
                ? new ClusterStatus(nodes, null, null, Map.of(), null, List.of(MISSING_REPORT_WARNING))
                : new ClusterStatus(
                        nodes,
                        report.tolerance().getZoneFailureCount(),
                        report.clusterVersion(),
                        new TreeMap<>(Maps.transformValues(
                                Maps.filterValues(report.nodes(), NodeReport::isLive),
                                node -> node.heartbeat().supportedVersions())),
                        archive,
                        Streams.concat(
                                        listWarnings(report.topology(), report.tolerance()).stream(),
                                        checkVersion(report),
                                        archive == null ? Stream.empty() : archive.listWarnings().stream())
                                .toList());
    }

    static List<String> listWarnings(Topology topology, FaultTolerance tolerance) {
        return Stream.of(
                        checkLogZones(topology),
                        checkZoneSettings(topology),
                        tolerance.logZoneFailureCount() > 0 ? checkOtherRoles(topology) : Stream.<String>empty(),
                        checkTruncation(tolerance),
                        tolerance.stalledLogReplicas().stream()
                                .map("log replica %d stores no entries; check its disk and network"::formatted),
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
                + formatVersions()
                + (archive == null ? "" : archive.formatText())
                + warnings.stream().map("warning: %s\n"::formatted).collect(Collectors.joining());
    }

    private String formatVersions() {
        Map<VersionRange, List<Integer>> nodeIdsByRange = supportedVersions.keySet().stream()
                .collect(Collectors.groupingBy(supportedVersions::get, LinkedHashMap::new, Collectors.toList()));
        return clusterVersion == null
                ? ""
                : nodeIdsByRange.entrySet().stream()
                        .map(group -> "; nodes %s support %s".formatted(group.getValue(), group.getKey()))
                        .collect(Collectors.joining("", "cluster version: " + clusterVersion, "\n"));
    }

    private static Stream<String> checkVersion(ClusterReport report) {
        return report.clusterVersion() >= VersionRange.SUPPORTED.min()
                        && report.nodes().values().stream()
                                .anyMatch(node -> node.isLive()
                                        && node.heartbeat().supportedVersions().max() > report.clusterVersion())
                ? Stream.of(
                        "an upgrade is incomplete; once all nodes run the new release, run 'tidemark cluster raise-version'")
                : Stream.empty();
    }

    private static Stream<String> checkTruncation(FaultTolerance tolerance) {
        return tolerance.isTruncationBlocked()
                ? Stream.of(
                        "the log grows, because a partition has too few working replicas or they are in too few zones; start or replace the workers that are down")
                : Stream.empty();
    }

    private static Stream<String> checkLogZones(Topology topology) {
        Multiset<String> zones = countNodesByZone(topology, Role.LOG);
        return zones.entrySet().stream()
                .filter(zone -> 2 * zone.getCount() >= zones.size())
                .map(zone -> "zone %s holds %s of the log replicas (%d of %d), so its failure stops the cluster"
                        .formatted(
                                zone.getElement(),
                                2 * zone.getCount() > zones.size() ? "a majority" : "half",
                                zone.getCount(),
                                zones.size()));
    }

    /** Finds the zones whose failure the log survives, but not the gateways or the truncation. */
    private static Stream<String> checkOtherRoles(Topology topology) {
        int checkpointCount = topology.replicas().stream()
                .mapToInt(List::size)
                .reduce(Math.ceilDiv(topology.listNodes(Role.LOG).size(), 2), Math::min);
        List<String> warnings = new ArrayList<>();
        Multiset<String> gatewayZones = countNodesByZone(topology, Role.GATEWAY);
        if (gatewayZones.elementSet().size() == 1) {
            warnings.add("zone %s holds all gateways, so its failure stops the cluster"
                    .formatted(gatewayZones.iterator().next()));
        }
        Multiset<String> workerZones = countNodesByZone(topology, Role.WORKER);
        workerZones.forEachEntry((zone, workerCount) -> {
            if (workerZones.size() - workerCount < checkpointCount) {
                warnings.add(
                        "the log would grow during an outage of zone %s: truncation needs %d workers, and the other zones have %d"
                                .formatted(zone, checkpointCount, workerZones.size() - workerCount));
            }
        });
        return warnings.stream();
    }

    private static Multiset<String> countNodesByZone(Topology topology, Role role) {
        return TreeMultiset.create(
                topology.listNodes(role).stream().map(Node::getZone).toList());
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
