package dev.tidemark.commit.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Node;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.transport.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogMembershipTest {
    /** Node ids are single digits, and {@code zones} has one letter per node. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            # description                                          | zones   | members | drained | silent | expected
            three members become two                               | abc     | 123     | ''      | 2      | 13
            two members stay                                       | abc     | 13      | ''      | 23     | 13
            a sole member stays                                    | a       | 1       | ''      | 1      | 1
            four members stay                                      | abca    | 1234    | ''      | 4      | 1234
            five members lose one, from the larger zone            | abcab   | 12345   | ''      | 13     | 2345
            a returning replica is added                           | abc     | 13      | ''      | ''     | 132
            a new node takes the vote of a silent one              | abcc    | 123     | ''      | 3      | 124
            a returning replica takes the vote of a silent one     | abcab   | 1234    | ''      | 4      | 1235
            the first drained member leaves the larger zone        | aabc    | 1234    | 14      | ''     | 234
            a drained member stays among three                     | abca    | 123     | 1       | 4      | 123
            a drained member stays for the quorum of five          | aaaaaa  | 1234    | 1       | 56     | 1234
            a drained member stays until its zone has another      | aabbcc  | 12345   | 5       | 6      | 12345
            unless it is silent itself                             | aabbcc  | 12345   | 5       | 56     | 1234
            or no replacement would restore the zone               | aabbca  | 12345   | 5       | 6      | 1234
            two drained members do not keep each other             | aabbccc | 1234567 | 13      | ''     | 24567
            """)
    void convergesTo(String description, String zones, String members, String drained, String silent, String expected) {
        Map<Integer, Node> nodes = new TreeMap<>();
        for (int id = 1; id <= zones.length(); id++) {
            Set<Role> roles = drained.contains(String.valueOf(id)) ? Set.of() : Set.of(Role.LOG);
            nodes.put(id, new Node(id, new NodeAddress("node", id), roles, zones.substring(id - 1, id)));
        }
        Topology topology = new Topology(1, nodes, List.of());
        List<NodeAddress> current = members.chars()
                .mapToObj(digit -> new NodeAddress("node", digit - '0'))
                .toList();
        for (int step = 0; step < 5; step++) {
            current = new LogMembership(topology, current, SimulatedController.DOWN_TIMEOUT, createObservations(silent))
                    .computeNext();
        }
        assertThat(current.stream()
                        .map(address -> String.valueOf(address.port()))
                        .collect(Collectors.joining()))
                .as(description)
                .isEqualTo(expected);
    }

    @Test
    void removalOfASilentMemberDoesNotLowerTheCheckpointsForTruncation() {
        SimulatedController cluster = new SimulatedController(3, 3);
        cluster.runFor(Duration.ofSeconds(5));
        cluster.nodes.get(2).checkpointing = false;
        cluster.runFor(Duration.ofSeconds(1));
        cluster.nodes.get(2).running = false;
        cluster.nodes.get(3).running = false;
        cluster.runFor(SimulatedController.DOWN_TIMEOUT.multipliedBy(2));

        assertThat(cluster.getReplicas()).hasSize(2);
        assertThat(cluster.truncationTimestamp).isPositive().isLessThanOrEqualTo(cluster.nodes.get(3).durableTimestamp);
    }

    @Test
    void pausedMemberStaysUntilShortlyBeforeItCountsAsDown() {
        SimulatedController cluster = new SimulatedController(3, 3);
        cluster.runFor(Duration.ofSeconds(5));
        cluster.nodes.get(2).running = false;
        cluster.nodes.get(2).paused = true;

        cluster.runFor(SimulatedController.DOWN_TIMEOUT.minusSeconds(6));
        assertThat(cluster.getReplicas()).hasSize(3);
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(cluster.getReplicas()).hasSize(2);
    }

    @Test
    void learnerThatStoresNothingKeepsNoOtherNodeOut() {
        SimulatedController cluster = new SimulatedController(3, 3);
        cluster.runFor(Duration.ofSeconds(5));
        List<NodeAddress> founders = List.copyOf(cluster.getReplicas());
        cluster.addNode(Set.of(Role.LOG)).storingEntries = false;
        cluster.nodes.get(2).running = false;
        cluster.runFor(Duration.ofSeconds(6));
        assertThat(cluster.getReplicas()).hasSize(2);

        cluster.nodes.get(2).running = true;
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getReplicas()).containsExactlyInAnyOrderElementsOf(founders);
    }

    /** Four members survive one failure, as three do, but five survive two. */
    @ParameterizedTest
    @CsvSource({"4, 3", "5, 5"})
    void drainedMemberStaysDuringACopyIfTheLogSurvivesMoreFailuresWithIt(int memberCount, int expectedCount) {
        SimulatedController cluster = new SimulatedController(memberCount, memberCount);
        SimulatedController.FakeNode learner = cluster.addNode(Set.of(Role.LOG));
        learner.storingEntries = false;
        cluster.runFor(Duration.ofSeconds(5));

        cluster.controller.assignRoles(new ControlProtocol.AssignRoles(2, Set.of()));
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(cluster.getReplicas()).hasSize(expectedCount);

        learner.storingEntries = true;
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getReplicas()).hasSize(memberCount).contains(learner.identity.address());
    }

    /** The processes of the {@code silent} nodes have ended, and all others have the log. */
    private static LogMembership.Observations createObservations(String silent) {
        return new LogMembership.Observations() {
            @Override
            public boolean isLive(Node node) {
                return !silent.contains(String.valueOf(node.id()));
            }

            @Override
            public boolean hasCopiedLog(Node node) {
                return true;
            }

            @Override
            public long getSilenceMillis(Node node) {
                return isLive(node) ? 0 : LogMembership.SILENCE_MILLIS;
            }

            @Override
            public boolean mayBePaused(Node node) {
                return false;
            }
        };
    }
}
