package dev.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.control.ClusterReport;
import dev.tidemark.commit.control.ClusterReport.NodeReport;
import dev.tidemark.commit.control.FaultTolerance;
import dev.tidemark.commit.control.Heartbeat;
import dev.tidemark.commit.disk.DiskReport;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.core.VersionRange;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionPolicyTest {
    private static final VersionRange OWN_VERSIONS = new VersionRange(5, 7);

    /** The columns describe node 2. Without an age, it has sent this leader no heartbeat. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            7 | 0     | true  | true  | 7
            8 | 0     | true  | true  | 7
            6 | 0     | true  | true  | 6
            6 | 0     | false | false | 6
            7 | 60000 | true  | false | 5
            7 |       | true  | false | 5
            7 | 60000 | false | true  | 5
            5 | 60000 | false | false | 7
            """)
    void raisesTheVersionOnlyAsFarAsEveryNodeIsKnownToSupport(
            int maxVersion, @Nullable Long ageMillis, boolean hasRole, boolean hasPartition, int expectedVersion) {
        Topology.Node own = new Topology.Node(1, new NodeAddress("127.0.0.1", 1), Set.of(Topology.Role.values()));
        Topology.Node other = new Topology.Node(
                2, new NodeAddress("127.0.0.1", 2), hasRole ? Set.of(Topology.Role.WORKER) : Set.of());
        NodeReport ownReport = createReport(own, OWN_VERSIONS.max(), 0);
        ClusterReport report = new ClusterReport(
                new Topology(1, Map.of(1, own, 2, other), List.of(hasPartition ? List.of(1, 2) : List.of(1))),
                List.of(own.address()),
                ageMillis == null
                        ? Map.of(1, ownReport)
                        : Map.of(1, ownReport, 2, createReport(other, maxVersion, ageMillis)),
                0,
                true,
                List.of(),
                FaultTolerance.NONE,
                OWN_VERSIONS.min(),
                "",
                null);

        assertThat(VersionPolicy.computeTarget(OWN_VERSIONS, report)).isEqualTo(expectedVersion);
    }

    @Test
    void drainedNodeHoldsNothingBackOnceItsAddressIsReused() {
        NodeAddress address = new NodeAddress("127.0.0.1", 4);
        Topology.Node successor = new Topology.Node(5, address, Set.of(Topology.Role.LOG));
        Topology topology =
                new Topology(1, Map.of(4, new Topology.Node(4, address, Set.of()), 5, successor), List.of());
        Map<Integer, NodeReport> nodes = Map.of(5, createReport(successor, 7, 0));
        ClusterReport report = new ClusterReport(
                topology, List.of(address), nodes, 0, true, List.of(), FaultTolerance.NONE, 5, "", null);

        assertThat(VersionPolicy.computeTarget(OWN_VERSIONS, report)).isEqualTo(7);
    }

    private static NodeReport createReport(Topology.Node node, int maxVersion, long ageMillis) {
        return new NodeReport(
                new Heartbeat(node, 1, 1, 0, List.of(), null, 0, new VersionRange(5, maxVersion), DiskReport.EMPTY),
                ageMillis);
    }
}
