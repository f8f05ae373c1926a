package dev.tidemark.commit.control;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.control.ControlProtocol.AssignRoles;
import dev.tidemark.commit.disk.DiskReport;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.transport.NodeAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterControllerTest {
    private static final Duration SETTLE_TIME = ofSeconds(15);

    @Test
    void waitsForTheInitialWorkersAndPlacesThemInGroups() {
        SimulatedController cluster = new SimulatedController(6, 3);
        cluster.nodes.get(6).running = false;
        cluster.runFor(SETTLE_TIME);
        assertThat(cluster.getState().topology().version()).isZero();
        cluster.nodes.get(6).running = true;
        cluster.runFor(SETTLE_TIME);
        assertThat(cluster.getState().topology().replicas())
                .hasSize(12)
                .containsOnly(List.of(1, 2, 3), List.of(4, 5, 6));
        assertThat(cluster.controller.createReport().balanced()).isTrue();
    }

    @Test
    void replicatesAgainOnlyAfterTheDownTimeoutAndRebalancesOnReturn() {
        SimulatedController cluster = startCluster(4, 3);
        cluster.nodes.get(4).running = false;
        cluster.runFor(SimulatedController.DOWN_TIMEOUT.minusSeconds(1));
        assertThat(cluster.listPartitionCounts()).containsExactly(9, 9, 9, 9);
        cluster.runFor(SETTLE_TIME);
        assertThat(cluster.listPartitionCounts()).containsExactly(12, 12, 12, 0);
        cluster.nodes.get(4).running = true;
        cluster.runFor(SETTLE_TIME);
        assertThat(cluster.listPartitionCounts()).containsExactly(9, 9, 9, 9);
    }

    @Test
    void formsGroupsAfterWorkersJoinOneByOneAndAfterOneReturns() {
        SimulatedController cluster = startCluster(3, 3);
        for (int count = 0; count < 3; count++) {
            cluster.addNode(EnumSet.of(Role.WORKER));
            cluster.runFor(SETTLE_TIME);
        }
        assertTwoGroups(cluster);

        cluster.nodes.get(5).running = false;
        cluster.runFor(SimulatedController.DOWN_TIMEOUT.plus(SETTLE_TIME));
        cluster.nodes.get(5).running = true;
        cluster.runFor(SETTLE_TIME);
        assertTwoGroups(cluster);
    }

    @Test
    void drainsANodeOnlyAfterAReplacementHasJoined() {
        SimulatedController cluster = startCluster(3, 3);
        assertThatThrownBy(() -> cluster.controller.assignRoles(new AssignRoles(1, Set.of())))
                .hasMessageContaining("add a node first");
        cluster.addNode(EnumSet.allOf(Role.class));
        cluster.runFor(ofSeconds(1));
        cluster.controller.assignRoles(new AssignRoles(1, Set.of()));
        cluster.runFor(SETTLE_TIME);
        assertThat(cluster.listPartitionCounts()).containsExactly(0, 12, 12, 12);
        assertThat(cluster.getReplicas()).extracting(NodeAddress::port).containsExactlyInAnyOrder(2, 3, 4);
    }

    @Test
    void refusesANodeThatReusesAnId() {
        SimulatedController cluster = startCluster(3, 3);
        Topology.Node duplicate = new Topology.Node(2, new NodeAddress("other", 1), EnumSet.allOf(Role.class));
        assertThatThrownBy(() -> cluster.controller.acceptHeartbeat(
                        new Heartbeat(duplicate, 0, 0, 0, List.of(), null, 0, DiskReport.EMPTY)))
                .hasMessageContaining("id 2 belongs to the node at node:2");
    }

    @Test
    void keepsTheLogForAReplicaUntilItIsDown() {
        SimulatedController cluster = startCluster(3, 3);
        cluster.nodes.get(3).running = false;
        cluster.runFor(SimulatedController.DOWN_TIMEOUT.minusSeconds(1));
        assertThat(cluster.truncationTimestamp).isEqualTo(cluster.nodes.get(3).durableTimestamp);
        cluster.nodes.get(2).checkpointing = false;
        cluster.runFor(SETTLE_TIME);
        assertThat(cluster.truncationTimestamp).isEqualTo(cluster.nodes.get(2).durableTimestamp);
    }

    @Test
    void truncatesOnlyBelowCheckpointsThatSurviveAsManyFailuresAsTheLog() {
        SimulatedController cluster = startCluster(3, 3);
        cluster.nodes.get(3).running = false;
        cluster.runFor(ofSeconds(1));
        cluster.nodes.get(2).running = false;
        cluster.runFor(SimulatedController.DOWN_TIMEOUT.multipliedBy(2));
        assertThat(cluster.truncationTimestamp).isEqualTo(cluster.nodes.get(2).durableTimestamp);
    }

    @Test
    void letsNoLogReplicaTruncatePastItsReportedTimestamp() {
        SimulatedController cluster = startCluster(3, 3);
        cluster.maxLogTimestamp = cluster.getState().lastTimestamp();
        cluster.runFor(SETTLE_TIME);
        assertThat(cluster.truncationTimestamp).isEqualTo(cluster.maxLogTimestamp);
    }

    @Test
    void newLeaderKeepsTheLogUntilEveryPartitionIsServed() {
        SimulatedController cluster = startCluster(3, 3);
        cluster.leading = false;
        cluster.runFor(ofSeconds(1));
        cluster.nodes.values().forEach(node -> node.lagMicros = 2 * PartitionStatus.MAX_LAG_MICROS);
        cluster.leading = true;
        cluster.runFor(ofSeconds(1));
        assertThat(cluster.truncationTimestamp).isZero();
        cluster.nodes.get(1).lagMicros = 0;
        cluster.runFor(ofSeconds(1));
        assertThat(cluster.truncationTimestamp).isPositive();
    }

    @Test
    void keepsHistoryForActiveReadsUpToTheLimit() {
        SimulatedController cluster = startCluster(3, 3);
        long readTimestamp = cluster.getState().lastTimestamp();
        assertThat(readTimestamp - cluster.getState().since()).isBetween(5_000_000L, 7_000_000L);
        cluster.nodes.get(2).oldestReadTimestamp = readTimestamp;
        cluster.runFor(Retention.MAX_READ_HOLD);
        assertThat(cluster.getState().since()).isEqualTo(readTimestamp);
        cluster.runFor(SETTLE_TIME);
        assertThat(cluster.getState().since()).isGreaterThan(readTimestamp);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsHistoryForASilentGatewayUntilItIsDown(boolean changesLeader) {
        SimulatedController cluster = startCluster(3, 3);
        long readTimestamp = cluster.getState().lastTimestamp();
        cluster.nodes.get(2).oldestReadTimestamp = readTimestamp;
        cluster.runFor(ofSeconds(1));
        cluster.nodes.get(2).running = false;
        cluster.leading = !changesLeader;
        cluster.runFor(ofSeconds(1));
        cluster.leading = true;
        cluster.runFor(SimulatedController.DOWN_TIMEOUT.minusSeconds(2));
        assertThat(cluster.getState().since()).isLessThanOrEqualTo(readTimestamp);
        cluster.runFor(ofSeconds(5));
        assertThat(cluster.getState().since()).isGreaterThan(readTimestamp);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void keepsHistoryForAPausedGatewayUntilItIsKilledOrTheLimit(boolean changesLeader, boolean isKilled) {
        SimulatedController cluster = startCluster(3, 3);
        long readTimestamp = cluster.getState().lastTimestamp();
        cluster.nodes.get(2).oldestReadTimestamp = readTimestamp;
        cluster.runFor(ofSeconds(1));
        cluster.nodes.get(2).running = false;
        cluster.nodes.get(2).paused = true;
        cluster.leading = !changesLeader;
        cluster.runFor(ofSeconds(1));
        cluster.leading = true;
        cluster.runFor(SimulatedController.DOWN_TIMEOUT.multipliedBy(3));
        assertThat(cluster.getState().since()).isLessThanOrEqualTo(readTimestamp);

        long pausedTimestamp = cluster.getState().lastTimestamp();
        cluster.nodes.get(2).paused = !isKilled;
        cluster.runFor(isKilled ? Duration.ofMillis(2 * PausedNodes.PROBE_INTERVAL_MILLIS) : Retention.MAX_READ_HOLD);
        assertThat(cluster.getState().since()).isGreaterThan(pausedTimestamp);
    }

    @Test
    void reportsAStallAndSilencesOnlyAtTheVersionThatIntroducedThem() {
        SimulatedController cluster = startCluster(4, 3);
        cluster.nodes.get(4).running = false;
        cluster.hasMajority = false;
        cluster.runFor(ofSeconds(3));
        assertThat(cluster.lastResponse.stallReason()).isNull();
        assertThat(cluster.lastResponse.silenceMillisByNodeId()).isEmpty();

        cluster.raiseVersion();
        cluster.runFor(ofSeconds(1));
        assertThat(cluster.lastResponse.stallReason()).isEqualTo(cluster.findStallReason());
        assertThat(cluster.lastResponse.silenceMillisByNodeId()).isEqualTo(Map.of(4, 4_000L));
    }

    /** The heartbeat arrives while the topology that gives its id to another address is being committed. */
    @Test
    void keepsTheAddressOfANodeWhoseIdAnotherHasReportedTooEarly() {
        SimulatedController cluster = startCluster(3, 3);
        SimulatedController.FakeNode duplicate = cluster.addNode(Set.of(Role.GATEWAY));
        cluster.runFor(Duration.ofMillis(ClusterController.TICK_MILLIS));
        duplicate.running = false;
        Topology topology = cluster.getState().topology();
        Topology.Node winner = new Topology.Node(4, new NodeAddress("other", 4), Set.of(Role.GATEWAY));
        Map<Integer, Topology.Node> nodes = new TreeMap<>(topology.nodes());
        nodes.put(4, winner);
        cluster.proposeRecord(
                new ControlRecord.TopologyChanged(new Topology(topology.version() + 1, nodes, topology.replicas())));

        cluster.runFor(ofSeconds(1));
        assertThat(cluster.getState().topology().getNode(4)).isEqualTo(winner);
    }

    @Test
    void keepsNoHistoryForADrainedGateway() {
        SimulatedController cluster = startCluster(4, 3);
        long readTimestamp = cluster.getState().lastTimestamp();
        cluster.nodes.get(4).oldestReadTimestamp = readTimestamp;
        cluster.runFor(ofSeconds(1));
        cluster.nodes.get(4).running = false;
        cluster.nodes.get(4).paused = true;
        cluster.runFor(SimulatedController.DOWN_TIMEOUT.multipliedBy(2));
        assertThat(cluster.getState().since()).isLessThanOrEqualTo(readTimestamp);
        cluster.controller.assignRoles(new AssignRoles(4, Set.of()));
        cluster.runFor(ofSeconds(5));
        assertThat(cluster.getState().since()).isGreaterThan(readTimestamp);
    }

    @Test
    void keepsHistoryForABackupWhileItRenewsItsHold() {
        SimulatedController cluster = startCluster(3, 3);
        long backupTimestamp = cluster.getState().lastTimestamp();
        for (int renewal = 0; renewal < 10; renewal++) {
            cluster.controller.renewLease(new GatewayStatus(Set.of(), backupTimestamp));
            cluster.runFor(ofSeconds(3));
        }
        assertThat(cluster.getState().since()).isEqualTo(backupTimestamp);
        cluster.runFor(SETTLE_TIME);
        assertThat(cluster.getState().since()).isGreaterThan(backupTimestamp);
    }

    @Test
    void keepsHistoryForABackupLongerThanForAStatement() {
        SimulatedController cluster = startCluster(3, 3);
        long backupTimestamp = cluster.getState().lastTimestamp();
        for (long seconds = 0; seconds < Retention.MAX_READ_HOLD.plusMinutes(2).toSeconds(); seconds += 5) {
            cluster.controller.renewLease(new GatewayStatus(Set.of(), backupTimestamp));
            cluster.runFor(ofSeconds(5));
        }
        assertThat(cluster.getState().since()).isEqualTo(backupTimestamp);
    }

    @Test
    void keepsOutcomesThroughAJumpOfTheWallClock() {
        SimulatedController cluster = startCluster(3, 3);
        long commitTimestamp = cluster.getState().lastTimestamp();
        cluster.wallOffsetMicros = TimeUnit.DAYS.toMicros(1);
        cluster.runFor(SimulatedController.OUTCOME_RETENTION.minusSeconds(1));
        assertThat(cluster.getState().expiryTimestamp()).isBetween(1L, commitTimestamp);
        cluster.runFor(ofSeconds(4));
        assertThat(cluster.getState().expiryTimestamp()).isGreaterThan(commitTimestamp);
        assertThat(cluster.getState().purgeTimestamp()).isZero();
    }

    @Test
    void logsHowFarTimestampsLeadTheWallClock() {
        SimulatedController cluster = startCluster(3, 3);
        cluster.proposeRecord(
                new ControlRecord.CatalogChanged(Catalog.INITIAL.withClusterVersion(ClusterVersion.V0_6.getNumber())));
        cluster.wallOffsetMicros = TimeUnit.MINUTES.toMicros(1);
        cluster.runFor(ofSeconds(3));
        assertThat(cluster.getState().clockLeadMicros()).isZero();

        cluster.wallOffsetMicros = 0;
        cluster.runFor(ofSeconds(20));
        assertThat(cluster.getState().clockLeadMicros()).isBetween(49_000_000L, 51_000_000L);
        cluster.runFor(ofSeconds(110));
        assertThat(cluster.getState().clockLeadMicros()).isZero();
    }

    @Test
    void acceptsNewIdsWhileTimestampsAreAheadOfTheWallClock() {
        SimulatedController cluster = startCluster(3, 3);
        for (int jump = 0; jump < 3; jump++) {
            cluster.wallOffsetMicros = TimeUnit.HOURS.toMicros(1);
            cluster.runFor(ofSeconds(3));
            cluster.wallOffsetMicros = 0;
            cluster.runFor(SimulatedController.OUTCOME_RETENTION.multipliedBy(2));
            long ageMicros = cluster.getWallMicros() - cluster.getState().expiryTimestamp();
            assertThat(Duration.ofNanos(ageMicros * 1_000))
                    .isBetween(
                            SimulatedController.OUTCOME_RETENTION,
                            SimulatedController.OUTCOME_RETENTION.plusSeconds(3));
        }
    }

    enum Outage {
        NO_LEADER,
        NO_MAJORITY,
        NO_WORKERS,
        NO_GATEWAYS
    }

    @ParameterizedTest
    @EnumSource
    void outageConsumesNoRetention(Outage outage) {
        SimulatedController cluster = startCluster(3, 3);
        long commitTimestamp = cluster.getState().lastTimestamp();
        cluster.leading = outage != Outage.NO_LEADER;
        cluster.hasMajority = outage != Outage.NO_MAJORITY;
        cluster.nodes.values().forEach(node -> {
            node.serving = outage != Outage.NO_WORKERS;
            node.hasGateway = outage != Outage.NO_GATEWAYS;
        });
        cluster.runFor(Duration.ofMinutes(40));
        cluster.leading = true;
        cluster.hasMajority = true;
        cluster.nodes.values().forEach(node -> {
            node.serving = true;
            node.hasGateway = true;
        });
        cluster.runFor(SimulatedController.HISTORY_RETENTION.minusSeconds(2));
        assertThat(cluster.getState().since()).isLessThanOrEqualTo(commitTimestamp);
        cluster.runFor(SimulatedController.OUTCOME_RETENTION.minus(SimulatedController.HISTORY_RETENTION));
        assertThat(cluster.getState().expiryTimestamp()).isLessThanOrEqualTo(commitTimestamp);
        cluster.runFor(ofSeconds(5));
        assertThat(cluster.getState().since()).isGreaterThan(commitTimestamp);
        assertThat(cluster.getState().expiryTimestamp()).isGreaterThan(commitTimestamp);
    }

    @Test
    void dropsTheStagesOfSilentGatewaysOnly() {
        SimulatedController cluster = startCluster(3, 3);
        cluster.proposeRecord(new ControlRecord.StageOpened(101, 1));
        cluster.proposeRecord(new ControlRecord.StageOpened(102, 2));
        cluster.nodes.get(1).stageIds = Set.of(101L);
        cluster.nodes.get(2).stageIds = Set.of(102L);
        cluster.nodes.get(2).running = false;
        cluster.runFor(
                Duration.ofMillis(ClusterController.GATEWAY_TIMEOUT_MILLIS).minusSeconds(2));
        assertThat(cluster.getState().stages()).containsOnlyKeys(101L, 102L);
        cluster.runFor(ofSeconds(5));
        assertThat(cluster.getState().stages()).containsOnlyKeys(101L);
    }

    @Test
    void dropsTheStageWhoseIdALiveGatewayNeverReceived() {
        SimulatedController cluster = startCluster(3, 3);
        cluster.proposeRecord(new ControlRecord.StageOpened(101, 1));
        cluster.runFor(Duration.ofMillis(2 * ClusterController.GATEWAY_TIMEOUT_MILLIS));
        assertThat(cluster.getState().stages()).isEmpty();
    }

    @Test
    void doesNotCountSilenceFromBeforeItsLeadership() {
        SimulatedController cluster = startCluster(4, 3);
        cluster.leading = false;
        cluster.runFor(SimulatedController.DOWN_TIMEOUT.multipliedBy(2));
        cluster.nodes.get(4).running = false;
        cluster.leading = true;
        cluster.runFor(ofSeconds(5));
        assertThat(cluster.listPartitionCounts()).containsExactly(9, 9, 9, 9);
    }

    @Property(tries = 40, seed = "1")
    void convergesAfterRandomFailuresJoinsAndDrains(@ForAll long seed) {
        Random random = new Random(seed);
        SimulatedController cluster = startCluster(3 + random.nextInt(5), 3);
        for (int event = 0; event < 12; event++) {
            int nodeId = 1 + random.nextInt(cluster.nodes.size());
            switch (random.nextInt(4)) {
                case 0 -> cluster.addNode(EnumSet.of(Role.GATEWAY, Role.WORKER));
                case 1 -> drainIfPermitted(cluster, nodeId);
                default -> cluster.nodes.get(nodeId).running ^= true;
            }
            cluster.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 1_000 : 30_000)));
        }
        cluster.nodes.values().forEach(node -> node.running = true);
        cluster.runFor(ofSeconds(45));
        Topology topology = cluster.getState().topology();
        assertThat(cluster.controller.createReport().balanced()).isTrue();
        assertThat(topology.replicas()).allSatisfy(hosts -> assertThat(hosts).hasSize(3));
        List<Integer> loads = topology.listNodes(Role.WORKER).stream()
                .map(node -> topology.listPartitions(node.id()).size())
                .toList();
        assertThat(Collections.max(loads) - Collections.min(loads)).isLessThanOrEqualTo(1);
        if (loads.size() % 3 == 0) {
            assertThat(topology.replicas().stream().map(Set::copyOf).distinct()).hasSize(loads.size() / 3);
        }
    }

    private static void assertTwoGroups(SimulatedController cluster) {
        assertThat(cluster.getState().topology().replicas().stream()
                        .map(Set::copyOf)
                        .distinct())
                .hasSize(2);
        assertThat(cluster.listPartitionCounts()).containsOnly(6);
    }

    private static void drainIfPermitted(SimulatedController cluster, int nodeId) {
        try {
            cluster.controller.assignRoles(new AssignRoles(nodeId, Set.of()));
        } catch (SqlException refusal) {
            assertThat(refusal.getState()).isEqualTo(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
        }
    }

    private static SimulatedController startCluster(int nodeCount, int logCount) {
        SimulatedController cluster = new SimulatedController(nodeCount, logCount);
        cluster.runFor(SETTLE_TIME);
        return cluster;
    }
}
