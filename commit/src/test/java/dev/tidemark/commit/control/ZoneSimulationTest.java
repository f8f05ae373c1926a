package dev.tidemark.commit.control;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.control.ControlProtocol.AssignRoles;
import dev.tidemark.commit.control.SimulatedController.FakeNode;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the controller under {@link ZoneInvariants}. A string of letters gives the zone of each node. */
class ZoneSimulationTest {
    private static final Duration SETTLE_TIME = ofSeconds(30);
    private static final Duration OUTAGE_TIME = SimulatedController.DOWN_TIMEOUT.plus(SETTLE_TIME);

    private SimulatedController cluster = new SimulatedController(3, 3);
    private ZoneInvariants invariants = new ZoneInvariants(cluster);

    @ParameterizedTest
    @CsvSource({
        "abcabcabc, 3, 1",
        "abcabcabc, 5, 1",
        "abcacbbac, 5, 1",
        "abcab, 5, 1",
        "abcde, 5, 2",
        "abcaaa, 3, 1",
        "abcdeabc, 5, 2"
    })
    void truncatesDuringAnOutageAndMovesCopiesBack(String zones, int logCount, int logZoneFailureCount) {
        startCluster(zones, logCount);
        invariants.checkConvergence();
        FaultTolerance initialTolerance = cluster.controller.createReport().tolerance();
        assertThat(initialTolerance)
                .isEqualTo(new FaultTolerance(
                        logZoneFailureCount,
                        2,
                        (int) zones.chars().distinct().count() - 1,
                        List.of(),
                        List.of(),
                        false));
        setRunning("b", false);
        cluster.runFor(OUTAGE_TIME);
        assertTruncating();
        assertThat(cluster.controller.createReport().tolerance().getZoneFailureCount())
                .isEqualTo(logZoneFailureCount - 1);
        assertThat(cluster.getState().topology().replicas())
                .allSatisfy(hosts -> assertThat(hosts).hasSize(3).allMatch(id -> cluster.nodes.get(id).running));

        setRunning("b", true);
        cluster.runFor(SETTLE_TIME);
        invariants.checkConvergence();
        assertThat(cluster.controller.createReport().tolerance()).isEqualTo(initialTolerance);
    }

    @ParameterizedTest
    @CsvSource({"aaabbbccc", "aabbcc", "aaabbb", "aaaab", "aaaabbbcc", "aaabbbcccddd"})
    void convergesOnceTheNodesOfAPlacementWithoutZonesSetThem(String zones) {
        startCluster("x".repeat(zones.length()), 3);
        for (FakeNode node : cluster.nodes.values()) {
            node.setZone(zones.substring(node.identity.id() - 1, node.identity.id()));
            cluster.runFor(ofMillis(300));
        }
        cluster.runFor(SETTLE_TIME);
        invariants.checkConvergence();
    }

    @Test
    void keepsTheLogAndTheCopiesOfFailedZonesWhileOneZoneRemains() {
        startCluster("abcccc", 3);
        setRunning("a", false);
        setRunning("b", false);
        cluster.runFor(OUTAGE_TIME);
        assertThat(cluster.controller.createReport().tolerance().isTruncationBlocked())
                .isTrue();
        assertThat(cluster.maxTruncationTimestamp).isLessThanOrEqualTo(cluster.nodes.get(1).durableTimestamp);
        assertThat(cluster.getState().topology().replicas())
                .allSatisfy(hosts -> assertThat(hosts).hasSize(5).contains(1, 2));
    }

    @Test
    void drainsTheLastCopyOfAZoneOnlyOnceItsOtherWorkerIsBackOrDrained() {
        startCluster("abcabcdd", 3);
        List.of(7, 8).forEach(this::drainIfPermitted);
        cluster.nodes.get(3).running = false;
        cluster.runFor(OUTAGE_TIME);
        cluster.controller.assignRoles(new AssignRoles(6, Set.of()));
        cluster.runFor(SETTLE_TIME);
        assertThat(cluster.getState().topology().listPartitions(6)).hasSize(16);
        assertThat(cluster.controller.createReport().waitReasons())
                .singleElement()
                .asString()
                .startsWith("zone c keeps its last copies while its workers [3] are down");

        cluster.nodes.get(3).running = true;
        cluster.runFor(SETTLE_TIME);
        invariants.checkConvergence();
    }

    @Test
    void survivesNoZoneFailureWhileALogReplicaStoresNoEntries() {
        startCluster("abcabc", 3);
        cluster.nodes.get(3).storingEntries = false;
        FaultTolerance tolerance = cluster.controller.createReport().tolerance();
        assertThat(tolerance.getZoneFailureCount()).isZero();
        assertThat(tolerance.stalledLogReplicas()).containsExactly(3);
    }

    @Test
    void survivesNoZoneFailureWhileOneZoneHoldsAllLiveGateways() {
        cluster = new SimulatedController(List.of("a", "b", "c"), 3);
        cluster.nodes.values().forEach(node -> node.identity = node.identity.withRoles(Set.of(Role.LOG, Role.WORKER)));
        Stream.of("a", "a", "b")
                .forEach(zone -> cluster.addNode(Set.of(Role.GATEWAY)).setZone(zone));
        cluster.runFor(ofSeconds(3));
        assertThat(cluster.controller.createReport().tolerance().getZoneFailureCount())
                .isOne();
        cluster.nodes.get(6).running = false;
        cluster.runFor(ofSeconds(3));
        assertThat(cluster.controller.createReport().tolerance().getZoneFailureCount())
                .isZero();
    }

    /** Three workers that host the same partitions turn out to share a zone while one of them is being drained. */
    @Test
    void adoptsTheZoneOfANodeThatIsBeingDrained() {
        startCluster("xxxxxx", 3);
        List<Integer> group = cluster.getState().topology().replicas().getLast();
        cluster.nodes.values().forEach(node -> node.checkpointDelaySteps = 20);
        cluster.runFor(ofSeconds(3));
        int drainedId = Collections.max(group);
        cluster.controller.assignRoles(new AssignRoles(drainedId, Set.of()));
        cluster.nodes.forEach((id, node) -> node.setZone(group.contains(id) ? "a" : id % 2 == 0 ? "b" : "c"));
        cluster.runFor(ofMillis(300));
        assertThat(cluster.getState().topology().getNode(drainedId))
                .extracting(Topology.Node::getZone, Topology.Node::roles)
                .containsExactly("a", Set.of());
        assertThat(cluster.controller.createReport().tolerance().partitionZoneFailureCount())
                .isZero();
        cluster.runFor(SETTLE_TIME);
        invariants.checkConvergence();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsInvariantsWhileZonesReturnUnderDelaysAndLeaderChanges(int seed) {
        Random random = new Random(new Random(seed).nextLong());
        startCluster(
                List.of("abcabc", "abcabcabc", "abcaba", "abcabcd", "abcdeab").get(random.nextInt(5)),
                random.nextBoolean() ? 3 : 5);
        for (int outage = 0; outage < 3; outage++) {
            String zone = getZoneName(random.nextInt(3));
            setRunning(zone, false);
            cluster.runFor(SimulatedController.DOWN_TIMEOUT.plusMillis(random.nextInt(-2_000, 6_000)));
            setRunning(zone, true);
            for (int event = 0; event < 10; event++) {
                FakeNode node = cluster.nodes.get(1 + random.nextInt(cluster.nodes.size()));
                switch (random.nextInt(4)) {
                    case 0 -> changeLeader();
                    case 1 -> node.adoptingTopologies ^= true;
                    default -> node.heartbeatDelaySteps = random.nextInt(30);
                }
                cluster.runFor(ofMillis(100 + random.nextInt(1_500)));
            }
            cluster.nodes.values().forEach(node -> node.adoptingTopologies = true);
        }
        cluster.nodes.values().forEach(node -> node.heartbeatDelaySteps = 0);
        cluster.runFor(SETTLE_TIME);
        invariants.checkConvergence();
        assertTruncating();
    }

    @Test
    void newLeaderMovesNothingDuringAnOutage() {
        startCluster("abcabcabc", 3);
        setRunning("c", false);
        cluster.runFor(OUTAGE_TIME);
        Topology topology = cluster.getState().topology();
        changeLeader();
        cluster.runFor(OUTAGE_TIME);
        assertThat(cluster.getState().topology()).isEqualTo(topology);
    }

    static IntStream listSeeds() {
        Integer seed = Integer.getInteger("zones.seed");
        return seed == null ? IntStream.range(0, Integer.getInteger("zones.seeds", 30)) : IntStream.of(seed);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsInvariantsAndConvergesUnderRandomEvents(int seed) {
        Random random = new Random(new Random(seed).nextLong());
        int zoneCount = 1 + random.nextInt(5);
        int logCount = random.nextBoolean() ? 3 : 5;
        boolean isEven = random.nextBoolean();
        List<String> zones = IntStream.range(0, logCount + random.nextInt(8))
                .mapToObj(index -> getZoneName(isEven ? index % zoneCount : random.nextInt(zoneCount)))
                .toList();
        boolean startsWithoutZones = random.nextInt(4) == 0;
        startCluster(startsWithoutZones ? "x".repeat(zones.size()) : String.join("", zones), logCount);
        invariants.checkConvergence();
        cluster.nodes.forEach((id, node) -> node.setZone(zones.get(id - 1)));
        for (int event = 0; event < 16; event++) {
            cluster.runFor(ofMillis(200 + random.nextInt(random.nextBoolean() ? 2_000 : 40_000)));
            applyRandomEvent(random, getZoneName(random.nextInt(zoneCount)));
        }
        for (FakeNode node : cluster.nodes.values()) {
            node.running = true;
            node.checkpointing = true;
        }
        cluster.runFor(Duration.ofMinutes(2));
        invariants.checkConvergence();
        assertTruncating();

        Topology topology = cluster.getState().topology();
        changeLeader();
        cluster.runFor(ofSeconds(5));
        assertThat(cluster.getState().topology()).isEqualTo(topology);
    }

    private void applyRandomEvent(Random random, String zone) {
        FakeNode node = cluster.nodes.get(1 + random.nextInt(cluster.nodes.size()));
        switch (random.nextInt(10)) {
            case 0, 1 -> {
                FakeNode added = cluster.addNode(EnumSet.of(Role.WORKER));
                added.setZone(zone);
                added.checkpointDelaySteps = random.nextInt(20);
            }
            case 2 -> drainIfPermitted(node.identity.id());
            case 3 -> node.setZone(zone);
            case 4 -> changeLeader();
            case 5 -> node.running ^= true;
            case 6 -> node.checkpointing ^= true;
            case 7 -> setRunning(zone, false);
            default -> setRunning(zone, true);
        }
    }

    private void startCluster(String zones, int logCount) {
        cluster = new SimulatedController(Stream.of(zones.split("")).toList(), logCount);
        invariants = new ZoneInvariants(cluster);
        cluster.runFor(ofSeconds(3));
    }

    private void setRunning(String zone, boolean isRunning) {
        cluster.nodes.values().stream()
                .filter(node -> node.identity.getZone().equals(zone))
                .forEach(node -> node.running = isRunning);
    }

    private void changeLeader() {
        cluster.leading = false;
        cluster.runFor(ofMillis(200));
        cluster.leading = true;
    }

    private void drainIfPermitted(int nodeId) {
        try {
            cluster.controller.assignRoles(new AssignRoles(nodeId, Set.of()));
        } catch (SqlException refusal) {
            assertThat(refusal.getState()).isIn(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, SqlState.CANNOT_CONNECT_NOW);
        }
    }

    private void assertTruncating() {
        assertThat(cluster.controller.createReport().tolerance().isTruncationBlocked())
                .isFalse();
        assertThat(cluster.getState().lastTimestamp() - cluster.truncationTimestamp)
                .isLessThan(1_000_000);
    }

    private static String getZoneName(int index) {
        return Character.toString('a' + index);
    }
}
