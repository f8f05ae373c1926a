package dev.tidemark.commit.control;

import static dev.tidemark.commit.disk.TestDisks.GIB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.disk.HistoryUsage;
import dev.tidemark.commit.disk.TestDisks;
import dev.tidemark.commit.disk.WorkerUsage;
import dev.tidemark.commit.format.Topology.Role;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the controller against workers whose free space follows from the partitions that they host. */
class DiskControlTest {
    private static final long DISK_BYTES = 100 * GIB;
    private static final long FULL_DISK_FREE_BYTES = 4 * GIB;
    private static final Duration SETTLING_TIME = Duration.ofSeconds(60);

    private final Map<Integer, Long> foreignBytesByNodeId = new HashMap<>();
    private SimulatedController cluster;
    private long partitionBytes = 2 * GIB;
    private HistoryUsage history = HistoryUsage.EMPTY;

    @Test
    void historyBeyondItsQuotaEndsOnlyTheOldestHold() {
        startCluster(new SimulatedController(3, 3));
        long oldHold = cluster.getState().lastTimestamp();
        cluster.nodes.get(1).oldestReadTimestamp = oldHold;
        cluster.runFor(Duration.ofSeconds(10));
        long sweepTimestamp = cluster.getState().lastTimestamp();
        cluster.runFor(Duration.ofSeconds(10));
        long newHold = cluster.getState().lastTimestamp();
        cluster.nodes.get(2).oldestReadTimestamp = newHold;
        HistoryUsage.Step recent = new HistoryUsage.Step(newHold + 1, 10 * GIB);
        history = new HistoryUsage(List.of(new HistoryUsage.Step(sweepTimestamp, 20 * GIB), recent));
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getState().since()).isEqualTo(oldHold);

        history = new HistoryUsage(List.of(new HistoryUsage.Step(sweepTimestamp, 30 * GIB), recent));
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.getState().since()).isEqualTo(sweepTimestamp);
    }

    @Test
    void fullDisksEndNoHoldThatRetainsLittle() {
        startCluster(new SimulatedController(3, 3));
        long hold = cluster.getState().lastTimestamp();
        cluster.nodes.get(1).oldestReadTimestamp = hold;
        history = new HistoryUsage(List.of(new HistoryUsage.Step(hold + 1, TestDisks.MIB)));
        cluster.nodes.keySet().forEach(id -> foreignBytesByNodeId.put(id, DISK_BYTES));

        cluster.runFor(SETTLING_TIME);

        assertThat(cluster.getState().since()).isEqualTo(hold);
    }

    @Test
    void lastSecondsStayReadableWhateverTheirSize() {
        startCluster(new SimulatedController(3, 3));
        cluster.nodes.get(1).oldestReadTimestamp = cluster.getState().lastTimestamp();
        history = new HistoryUsage(List.of(new HistoryUsage.Step(Long.MAX_VALUE, 70 * GIB)));

        cluster.runFor(SETTLING_TIME);

        long minAgeMicros = TimeUnit.MICROSECONDS.convert(Retention.MIN_HISTORY_AGE);
        assertThat(cluster.getState().lastTimestamp() - cluster.getState().since())
                .isBetween(minAgeMicros - 1_000_000, minAgeMicros + 2_000_000);
    }

    @Test
    void fullWorkerLosesItsPartitionsUntilItHasRoomForThem() {
        startCluster(new SimulatedController(6, 3));
        foreignBytesByNodeId.put(5, 90 * GIB);
        cluster.runFor(SETTLING_TIME);
        assertThat(cluster.listPartitionCounts().get(4)).isZero();
        long version = cluster.getState().topology().version();

        // Its share would fit again, but only just.
        foreignBytesByNodeId.put(5, 82 * GIB);
        cluster.runFor(SETTLING_TIME);
        assertThat(cluster.getState().topology().version()).isEqualTo(version);

        foreignBytesByNodeId.remove(5);
        cluster.runFor(SETTLING_TIME);
        assertThat(cluster.listPartitionCounts()).containsOnly(6);
    }

    @Test
    void workerThatIsStillOpeningItsReplicasKeepsThem() {
        partitionBytes = 8 * GIB;
        startCluster(new SimulatedController(6, 3));
        long version = cluster.getState().topology().version();
        cluster.stepListener = () -> {};

        cluster.nodes.get(5).disks = TestDisks.createReport(
                "disk 5",
                DISK_BYTES,
                DISK_BYTES - 6 * partitionBytes,
                TestDisks.createUsage(Long.MAX_VALUE, 0, 0, HistoryUsage.EMPTY));
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(cluster.getState().topology().version()).isEqualTo(version);
    }

    @Test
    void noPartitionMovesToWorkersThatLackRoomForIt() {
        startCluster(new SimulatedController(6, 3));
        long version = cluster.getState().topology().version();
        foreignBytesByNodeId.put(5, 5 * GIB);

        for (partitionBytes = 12 * GIB; partitionBytes <= 16 * GIB; partitionBytes += GIB / 2) {
            cluster.runFor(Duration.ofSeconds(3));
        }

        assertThat(cluster.getState().topology().version()).isEqualTo(version);
    }

    @Test
    void partitionsOfADownWorkerAreCopiedOnlyOnceTheyFit() {
        partitionBytes = 12 * GIB;
        startCluster(new SimulatedController(6, 3));
        cluster.nodes.get(6).running = false;
        cluster.nodes.keySet().forEach(id -> foreignBytesByNodeId.put(id, 5 * GIB));
        cluster.runFor(SETTLING_TIME);
        assertThat(cluster.listPartitionCounts()).containsOnly(6);

        partitionBytes = 6 * GIB;
        cluster.runFor(SETTLING_TIME);

        assertThat(cluster.listPartitionCounts().getLast()).isZero();
    }

    /** No earlier worker has space for another partition. The new number of workers forms groups, which needs copies between those too. */
    @ParameterizedTest
    @CsvSource({"4, 2, 1", "5, 1, 1", "7, 2, 1", "8, 1, 1", "10, 2, 1", "11, 1, 1", "7, 2, 3", "10, 2, 3"})
    void addedWorkersGetTheirShareFromFullOnes(int workerCount, int addedCount, int zoneCount) {
        startCluster(new SimulatedController(
                IntStream.range(0, workerCount)
                        .mapToObj(index -> "zone" + index % zoneCount)
                        .toList(),
                3));
        for (int id = 1; id <= workerCount; id++) {
            long storedBytes = cluster.getState().topology().listPartitions(id).size() * partitionBytes;
            foreignBytesByNodeId.put(id, DISK_BYTES - storedBytes - FULL_DISK_FREE_BYTES);
        }
        cluster.runFor(Duration.ofSeconds(5));

        for (int index = workerCount; index < workerCount + addedCount; index++) {
            cluster.addNode(Set.of(Role.WORKER)).setZone("zone" + index % zoneCount);
        }
        cluster.runFor(SETTLING_TIME.multipliedBy(2));

        List<Integer> counts = cluster.listPartitionCounts();
        assertThat(Collections.max(counts) - Collections.min(counts))
                .as("the spread of %s", counts)
                .isLessThanOrEqualTo(1);
    }

    @Test
    void onlyWorkerOfAZoneKeepsItsPartitions() {
        startCluster(new SimulatedController(List.of("a", "b", "c", "a", "b"), 3));
        long version = cluster.getState().topology().version();
        foreignBytesByNodeId.put(3, 90 * GIB);

        cluster.runFor(SETTLING_TIME);

        assertThat(cluster.getState().topology().version()).isEqualTo(version);
    }

    @Test
    void replicaWithoutSpaceDoesNotRetainTheLog() {
        startCluster(new SimulatedController(3, 3));
        SimulatedController.FakeNode full = cluster.nodes.get(3);
        cluster.stepListener = () -> {};
        full.checkpointing = false;
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(cluster.truncationTimestamp).isEqualTo(full.durableTimestamp);

        Set<Integer> partitions = Set.copyOf(cluster.getState().topology().listPartitions(3));
        full.disks = TestDisks.createReport(
                "full", DISK_BYTES, 0, new WorkerUsage(0, 0, 0, 0, 0, 0, 0, HistoryUsage.EMPTY, partitions, Map.of()));
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(cluster.truncationTimestamp).isGreaterThan(full.durableTimestamp);
    }

    private void startCluster(SimulatedController newCluster) {
        cluster = newCluster;
        cluster.stepListener = () -> cluster.nodes.forEach((id, node) -> {
            int replicaCount = cluster.getState().topology().listPartitions(id).size();
            long storedBytes = replicaCount * partitionBytes;
            long usedBytes = storedBytes + history.getByteCount() + foreignBytesByNodeId.getOrDefault(id, 0L);
            node.disks = TestDisks.createReport(
                    "disk " + id,
                    DISK_BYTES,
                    Math.max(0, DISK_BYTES - usedBytes),
                    TestDisks.createUsage(cluster.getState().lastTimestamp(), replicaCount, storedBytes, history));
        });
        cluster.runFor(Duration.ofSeconds(15));
    }
}
