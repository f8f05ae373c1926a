package dev.tidemark.commit.control;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.control.SimulatedController.FakeNode;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Role;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StalledWorkerTest {
    private static final Duration STALL_TIMEOUT =
            SimulatedController.DOWN_TIMEOUT.plus(StallDetector.CHECKPOINT_ALLOWANCE);
    private static final Duration SETTLE_TIME = ofSeconds(15);

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void truncatesWithoutAWorkerWhoseDiskHangsUntilItRecovers(int workerCount) {
        SimulatedController cluster = startCluster(workerCount);
        List<Integer> initialCounts = cluster.listPartitionCounts();
        FakeNode hung = cluster.nodes.get(workerCount);
        setDiskHung(hung, true);
        cluster.runFor(STALL_TIMEOUT.minusSeconds(1));
        assertThat(cluster.truncationTimestamp).isEqualTo(hung.durableTimestamp);

        cluster.runFor(SETTLE_TIME);
        assertThat(listStalledWorkers(cluster)).containsExactly(workerCount);
        assertThat(cluster.listPartitionCounts()).startsWith(12, 12, 12);
        assertStableAndTruncating(cluster);

        setDiskHung(hung, false);
        cluster.runFor(SETTLE_TIME);
        assertThat(listStalledWorkers(cluster)).isEmpty();
        assertThat(cluster.listPartitionCounts()).isEqualTo(initialCounts);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesAWorkerThatHangsOrIsDownDuringFrequentElections(boolean isDown) {
        SimulatedController cluster = startCluster(4);
        cluster.raiseVersion();
        FakeNode failed = cluster.nodes.get(4);
        setDiskHung(failed, true);
        failed.running = !isDown;

        cluster.runWithElections(SimulatedController.DOWN_TIMEOUT.minusSeconds(5), ofSeconds(5));
        assertThat(cluster.listPartitionCounts()).containsOnly(9);
        cluster.runWithElections(STALL_TIMEOUT, ofSeconds(5));
        assertThat(cluster.listPartitionCounts()).containsExactly(12, 12, 12, 0);
        assertThat(cluster.truncationTimestamp).isGreaterThan(failed.durableTimestamp);
    }

    @Test
    void givesUpANewWorkerWhoseDiskHangsBeforeItsFirstReplica() {
        SimulatedController cluster = startCluster(3);
        setDiskHung(cluster.addNode(EnumSet.of(Role.WORKER)), true);
        cluster.runFor(STALL_TIMEOUT.plus(SETTLE_TIME));
        assertThat(cluster.listPartitionCounts()).containsExactly(12, 12, 12, 0);
        assertStableAndTruncating(cluster);
    }

    @Test
    void givesUpAWorkerThatFallsEverFurtherBehind() {
        SimulatedController cluster = startCluster(4);
        FakeNode slow = cluster.nodes.get(4);
        slow.adoptingTopologies = false;
        cluster.stepListener = () -> slow.lagMicros += ClusterController.TICK_MILLIS * 500;
        cluster.runFor(STALL_TIMEOUT.multipliedBy(3).plus(SETTLE_TIME));
        assertThat(cluster.listPartitionCounts()).containsExactly(12, 12, 12, 0);
    }

    @Test
    void keepsAWorkerThatCatchesUpSlowly() {
        SimulatedController cluster = startCluster(4);
        FakeNode slow = cluster.nodes.get(4);
        cluster.runFor(ofMinutes(5));
        slow.durableTimestamp = 0;
        slow.lagMicros = ofMinutes(4).toMillis() * 1_000;
        cluster.stepListener = () -> slow.lagMicros -= ClusterController.TICK_MILLIS * 100;
        assertNeverStalled(cluster);
    }

    @Test
    void keepsAWorkerWhoseCopyOutlastsTheTimeout() {
        SimulatedController cluster = startCluster(3);
        cluster.addNode(EnumSet.of(Role.WORKER)).copyStepCount = 2_000;
        assertNeverStalled(cluster);
        assertThat(cluster.listPartitionCounts().getLast()).isEqualTo(2);
    }

    @Test
    void keepsWorkersThatAllStopWritingCheckpoints() {
        SimulatedController cluster = startCluster(4);
        for (FakeNode node : cluster.nodes.values()) {
            node.checkpointing = false;
            cluster.runFor(ofSeconds(4));
        }
        assertNeverStalled(cluster);
    }

    @Test
    void keepsWorkersThatAreAllSlow() {
        SimulatedController cluster = startCluster(4);
        long periodMillis = STALL_TIMEOUT.toMillis() * 2;
        cluster.stepListener = () -> cluster.nodes.forEach((id, node) -> node.checkpointing =
                cluster.getMonotonicMicros() / 1_000 % periodMillis == (id - 1) * periodMillis / 4);
        cluster.runFor(ofSeconds(1));
        assertNeverStalled(cluster);
    }

    @Test
    void doublesTheTimeoutOfAWorkerThatRecovers() {
        SimulatedController cluster = startCluster(3);
        FakeNode slow = cluster.nodes.get(3);
        slow.checkpointing = false;
        cluster.runFor(STALL_TIMEOUT.plusSeconds(1));
        assertThat(listStalledWorkers(cluster)).containsExactly(3);
        slow.checkpointing = true;
        cluster.runFor(ofSeconds(1));
        slow.checkpointing = false;
        cluster.runFor(STALL_TIMEOUT.multipliedBy(2).minusSeconds(1));
        assertThat(listStalledWorkers(cluster)).isEmpty();
        cluster.runFor(ofSeconds(2));
        assertThat(listStalledWorkers(cluster)).containsExactly(3);
    }

    private static void assertNeverStalled(SimulatedController cluster) {
        for (int second = 0; second < 300; second++) {
            cluster.runFor(ofSeconds(1));
            assertThat(listStalledWorkers(cluster)).isEmpty();
        }
    }

    private static void assertStableAndTruncating(SimulatedController cluster) {
        Topology topology = cluster.getState().topology();
        cluster.runFor(STALL_TIMEOUT.multipliedBy(3));
        assertThat(cluster.getState().topology()).isEqualTo(topology);
        assertThat(cluster.getState().lastTimestamp() - cluster.truncationTimestamp)
                .isLessThan(1_000_000);
    }

    private static void setDiskHung(FakeNode node, boolean isHung) {
        node.checkpointing = !isHung;
        node.adoptingTopologies = !isHung;
    }

    private static List<Integer> listStalledWorkers(SimulatedController cluster) {
        return cluster.controller.createReport().tolerance().stalledWorkers();
    }

    private static SimulatedController startCluster(int nodeCount) {
        SimulatedController cluster = new SimulatedController(nodeCount, 3);
        cluster.runFor(SETTLE_TIME);
        return cluster;
    }
}
