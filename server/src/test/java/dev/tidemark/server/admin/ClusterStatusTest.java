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

    @Test
    void warnsAboutBlockedTruncationAndStalledWorkers() {
        assertThat(ClusterStatus.listWarnings(Topology.UNINITIALIZED, new FaultTolerance(1, 1, List.of(4), true)))
                .satisfiesExactly(
                        warning -> assertThat(warning).startsWith("the log grows"),
                        warning -> assertThat(warning).startsWith("worker 4 counts as down"));
    }
}
