package dev.tidemark.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.control.FaultTolerance;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterStatusTest {
    /** Each character stands for one log replica, and a hyphen for no zone. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            123   | ---   |
            12345 | abcab |
            123   | aba   | zone a holds a majority of the log replicas (2 of 3)
            112   | ---   | zone 1 holds a majority of the log replicas (2 of 3)
            1234  | abca  | zone a holds half of the log replicas (2 of 4)
            12345 | ----- | the nodes [1, 2, 3, 4, 5] set no zone
            123   | ab-   | the nodes [3] set no zone
            """)
    void warnsAboutZones(String hosts, String zones, String expectedWarning) {
        Map<Integer, Topology.Node> nodes = new TreeMap<>();
        for (int id = 1; id <= hosts.length(); id++) {
            String zone = zones.substring(id - 1, id);
            NodeAddress address = new NodeAddress(hosts.substring(id - 1, id), id);
            nodes.put(id, new Topology.Node(id, address, Set.of(Role.LOG), zone.equals("-") ? null : zone));
        }
        assertThat(ClusterStatus.listWarnings(new Topology(1, nodes, List.of()), FaultTolerance.NONE))
                .hasSize(expectedWarning == null ? 0 : 1)
                .allMatch(warning -> warning.startsWith(expectedWarning));
    }

    /** Each character is the zone of one node. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            abc   | abc   | ab |
            abcab | abcab | ab |
            abc   | abc   | aa | zone a holds all gateways
            abcab | abca  | ab | the log would grow during an outage of zone a: truncation needs 3 workers, and the other zones have 2
            """)
    void warnsAboutRolesThatDependOnOneZone(
            String logZones, String workerZones, String gatewayZones, String expectedWarning) {
        Map<Integer, Topology.Node> nodes = new TreeMap<>();
        Map.of(Role.LOG, logZones, Role.WORKER, workerZones, Role.GATEWAY, gatewayZones)
                .forEach((role, zones) -> {
                    for (char zone : zones.toCharArray()) {
                        int id = nodes.size() + 1;
                        nodes.put(
                                id,
                                new Topology.Node(id, new NodeAddress("host", id), Set.of(role), String.valueOf(zone)));
                    }
                });
        assertThat(ClusterStatus.listWarnings(
                        new Topology(1, nodes, List.of()), new FaultTolerance(1, 2, 1, List.of(), List.of(), false)))
                .hasSize(expectedWarning == null ? 0 : 1)
                .allMatch(warning -> warning.startsWith(expectedWarning));
    }

    @Test
    void warnsAboutBlockedTruncationAndStalledWorkers() {
        assertThat(ClusterStatus.listWarnings(
                        Topology.UNINITIALIZED, new FaultTolerance(1, 1, 1, List.of(2), List.of(4), true)))
                .satisfiesExactly(
                        warning -> assertThat(warning).startsWith("the log grows"),
                        warning -> assertThat(warning).startsWith("log replica 2 stores no entries"),
                        warning -> assertThat(warning).startsWith("worker 4 counts as down"));
    }

    @Test
    void statusWithoutAReportHasAWarning() {
        assertThat(ClusterStatus.create(List.of(), null).formatText()).contains("warning: no log leader has answered");
    }
}
