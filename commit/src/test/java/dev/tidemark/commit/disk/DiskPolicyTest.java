package dev.tidemark.commit.disk;

import static dev.tidemark.commit.disk.TestDisks.GIB;
import static dev.tidemark.commit.disk.TestDisks.MIB;
import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.transport.NodeAddress;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DiskPolicyTest {
    @ParameterizedTest
    @CsvSource({
        // totalMib, freeMib, storedMib, isShared, refusesGrowth
        "400, 300, 0, false, false",
        "400, 220, 120, false, false",
        "400, 180, 150, false, true",
        // A developer's disk that is 99% full.
        "1000000, 10000, 2000, true, false",
        "1000000, 2500, 2000, true, true",
        "1000000, 2500, 500, false, false",
        "1000000, 2500, 500, true, true",
        // One partition must be merged to reclaim deleted rows.
        "4000000, 400000, 3600000, false, false",
        "4000000, 250000, 3750000, false, true"
    })
    void watermarkSuitsTheDiskAndItsData(
            long totalMib, long freeMib, long storedMib, boolean isShared, boolean refusesGrowth) {
        Map<Integer, DiskReport> reports = new TreeMap<>();
        for (int id = 1; id <= 3; id++) {
            reports.put(
                    id,
                    TestDisks.createReport(
                            isShared ? "shared" : "disk " + id,
                            totalMib * MIB,
                            freeMib * MIB,
                            TestDisks.createUsage(1, TestDisks.PARTITION_COUNT, storedMib * MIB, HistoryUsage.EMPTY)));
        }
        DiskLimits limits = new DiskPolicy(TestDisks.createTopology(), reports).computeLimits(0, 1, false);

        assertThat(limits.refusesGrowth()).isEqualTo(refusesGrowth);
        assertThat(limits.growthBytes() > 0).isEqualTo(!refusesGrowth);
        assertThat(limits.updateBytes()).isPositive();
        assertThat(limits.deletionBytes()).isPositive();
    }

    @Test
    void onlyAMajorityOfFullDisksRefusesGrowth() {
        assertThat(computeLimits(false, 0, 5 * GIB, 5 * GIB).refusesGrowth()).isFalse();
        assertThat(computeLimits(false, 0, 5 * GIB, 100 * MIB).detail()).contains("node 3 has 100 MiB free");
        assertThat(computeLimits(false, 0, 5 * GIB, 100 * MIB).refusesGrowth()).isTrue();
        // With node 3 down, both others are needed.
        assertThat(computeLimits(false, 0, 5 * GIB).refusesGrowth()).isTrue();
    }

    @Test
    void oneFullWorkerOfFiveRefusesNothingWithFiveLogReplicas() throws Exception {
        Map<Integer, Topology.Node> nodes = new TreeMap<>();
        Map<Integer, DiskReport> reports = new TreeMap<>();
        for (int id = 1; id <= 5; id++) {
            nodes.put(id, new Topology.Node(id, new NodeAddress("node", id), EnumSet.allOf(Topology.Role.class)));
            reports.put(
                    id,
                    TestDisks.createReport(
                            "disk " + id,
                            100 * GIB,
                            id == 1 ? 0 : 50 * GIB,
                            TestDisks.createUsage(1, 0, 0, HistoryUsage.EMPTY)));
        }
        Topology topology = new Topology(1, nodes, List.of(List.of(1, 2, 3), List.of(3, 4, 5)));

        DiskLimits limits = new DiskPolicy(topology, reports).computeLimits(0, 1, false);

        expectFailure("K1013", () -> assertThat(limits.refusesGrowth()).isFalse());
    }

    @Test
    void growthResumesOnlyAboveTheWatermarkAtWhichItStopped() {
        long freeBytes = GIB + 20 * MIB;
        assertThat(computeLimits(false, freeBytes, freeBytes).refusesGrowth()).isFalse();
        assertThat(computeLimits(true, freeBytes, freeBytes).refusesGrowth()).isTrue();
        assertThat(computeLimits(true, 2 * GIB, 2 * GIB).refusesGrowth()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void reclaimableSpaceIsThatOfAMajority(int nodeIdWithoutReleasedFiles) {
        Map<Integer, DiskReport> reports = new TreeMap<>();
        for (int id = 1; id <= 3; id++) {
            long releasedBytes = id == nodeIdWithoutReleasedFiles ? 0 : 3 * GIB;
            WorkerUsage usage =
                    new WorkerUsage(1, 0, 0, releasedBytes, 0, 0, 0, HistoryUsage.EMPTY, Set.of(), Map.of());
            reports.put(id, TestDisks.createReport("disk " + id, 100 * GIB, GIB, usage));
        }
        DiskLimits limits = new DiskPolicy(TestDisks.createTopology(), reports).computeLimits(0, 1, false);

        assertThat(limits.growthBytes()).isZero();
        assertThat(limits.refusesGrowth()).isFalse();
        assertThat(limits.reclaimableBytes()).isEqualTo(GIB);
    }

    @Property(seed = "29", tries = 200)
    void summarizedHistoryNeverExceedsItsQuota(
            @ForAll @Size(max = 300) List<@IntRange(min = 1, max = 1_000) Integer> byteCounts,
            @ForAll @IntRange(max = 200_000) int maxBytes) {
        SortedMap<Long, Long> byteCountsByTimestamp = new TreeMap<>();
        byteCounts.forEach(byteCount -> byteCountsByTimestamp.put(byteCountsByTimestamp.size() + 1L, (long) byteCount));
        HistoryUsage usage = HistoryUsage.summarize(byteCountsByTimestamp);

        long since = usage.computeSince(maxBytes);

        assertThat(usage.steps()).hasSizeLessThanOrEqualTo(32);
        assertThat(byteCountsByTimestamp.tailMap(since + 1).values().stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .isLessThanOrEqualTo(maxBytes);
        assertThat(since == 0)
                .isEqualTo(byteCounts.stream().mapToLong(Integer::longValue).sum() <= maxBytes);
    }

    private static DiskLimits computeLimits(boolean wasRefusing, long... freeBytes) {
        Map<Integer, DiskReport> reports = new TreeMap<>();
        for (int id = 1; id <= freeBytes.length; id++) {
            reports.put(
                    id,
                    TestDisks.createReport(
                            "disk " + id,
                            100 * GIB,
                            freeBytes[id - 1],
                            TestDisks.createUsage(1, 0, 0, HistoryUsage.EMPTY)));
        }
        return new DiskPolicy(TestDisks.createTopology(), reports).computeLimits(0, 1, wasRefusing);
    }
}
