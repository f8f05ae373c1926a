package dev.tidemark.commit.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PlacementPlanTest {
    @Property(tries = 2_000, seed = "1")
    void spreadsEvenlyAndKeepsItsOwnResult(@ForAll long seed) {
        Random random = new Random(seed);
        int workerCount = 1 + random.nextInt(14);
        int zoneCount = 1 + random.nextInt(7);
        int replicationFactor = 1 + random.nextInt(5);
        Map<Integer, String> zones = new TreeMap<>();
        IntStream.rangeClosed(1, workerCount).forEach(id -> zones.put(id, "zone-" + random.nextInt(zoneCount)));
        List<List<Integer>> replicas = IntStream.rangeClosed(0, random.nextInt(30))
                .mapToObj(_ -> random.ints(random.nextInt(7), 1, workerCount + 3)
                        .distinct()
                        .boxed()
                        .toList())
                .toList();

        List<List<Integer>> targets =
                PlacementPlan.create(zones, replicationFactor, replicas).targets();

        for (List<Integer> hosts : targets) {
            assertThat(hosts).hasSize(Math.min(replicationFactor, workerCount)).doesNotHaveDuplicates();
            Multiset<String> counts =
                    HashMultiset.create(hosts.stream().map(zones::get).toList());
            int maxCount = counts.stream().mapToInt(counts::count).max().orElseThrow();
            assertThat(Sets.difference(zones.keySet(), Set.copyOf(hosts)))
                    .as("no other worker would spread %s better over %s", hosts, zones)
                    .allMatch(id -> counts.count(zones.get(id)) >= maxCount - 1);
        }
        assertThat(countCopies(targets, PlacementPlan.create(zones, replicationFactor, targets)))
                .isZero();
    }

    @Test
    void copiesOnlyTheShareOfAReplacedOrAddedWorker() {
        Map<Integer, String> zones = createZones(9, 3);
        List<List<Integer>> replicas = PlacementPlan.create(zones, 3, Collections.nCopies(30, List.of()))
                .targets();
        zones.put(10, "zone-2");
        assertThat(countCopies(replicas, PlacementPlan.create(zones, 3, replicas)))
                .isEqualTo(7);
        zones.remove(2);
        assertThat(countCopies(replicas, PlacementPlan.create(zones, 3, replicas)))
                .isEqualTo(10);
    }

    @Test
    void balancesTheLargestClusterWithAZoneForEachWorker() {
        List<List<Integer>> replicas = PlacementPlan.create(
                        createZones(99, 200), 3, Collections.nCopies(1024, List.of()))
                .targets();
        Multiset<Integer> loads = HashMultiset.create(Iterables.concat(
                PlacementPlan.create(createZones(200, 200), 3, replicas).targets()));
        assertThat(IntStream.rangeClosed(1, 200).map(loads::count)).containsOnly(15, 16);
    }

    private static Map<Integer, String> createZones(int workerCount, int zoneCount) {
        Map<Integer, String> zones = new TreeMap<>();
        IntStream.rangeClosed(1, workerCount).forEach(id -> zones.put(id, "zone-" + id % zoneCount));
        return zones;
    }

    private static int countCopies(List<List<Integer>> replicas, PlacementPlan plan) {
        return IntStream.range(0, replicas.size())
                .map(partition -> Sets.difference(
                                Set.copyOf(plan.targets().get(partition)), Set.copyOf(replicas.get(partition)))
                        .size())
                .sum();
    }
}
