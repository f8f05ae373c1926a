package dev.tidemark.commit.control;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The sets of workers that may host a partition: those that are spread over the zones as evenly as the zones' sizes allow. With at
 * least as many zones as replicas, no two members share a zone. Immutable.
 */
final class ZoneSpread {
    private final Map<Integer, String> zonesByWorker;
    private final int size;
    private final Map<String, Bounds> boundsByZone;

    /** The members of a set that remain when every zone has its minimum. */
    private final int optionalCount;

    /** How many members of a set are in one zone. */
    private record Bounds(int min, int max) {}

    private ZoneSpread(Map<Integer, String> zonesByWorker, int size, Map<String, Bounds> boundsByZone) {
        this.zonesByWorker = zonesByWorker;
        this.size = size;
        this.boundsByZone = boundsByZone;
        this.optionalCount =
                size - boundsByZone.values().stream().mapToInt(Bounds::min).sum();
    }

    static ZoneSpread create(Map<Integer, String> zonesByWorker, int replicationFactor) {
        int size = Math.min(replicationFactor, zonesByWorker.size());
        Multiset<String> zones = HashMultiset.create(zonesByWorker.values());
        Map<String, Bounds> bounds = new HashMap<>();
        for (int level = 1; bounds.values().stream().mapToInt(Bounds::max).sum() < size; level++) {
            for (Multiset.Entry<String> zone : zones.entrySet()) {
                int workerCount = zone.getCount();
                bounds.put(
                        zone.getElement(), new Bounds(Math.min(workerCount, level - 1), Math.min(workerCount, level)));
            }
        }
        return new ZoneSpread(zonesByWorker, size, bounds);
    }

    /** Returns the number of members of each set. */
    int getSize() {
        return size;
    }

    /** Takes each of {@code candidates} in turn, unless no permitted set has it together with those taken before. */
    List<Integer> selectWorkers(Iterable<Integer> candidates) {
        List<Integer> selected = new ArrayList<>();
        Multiset<String> zones = HashMultiset.create();
        int remainingOptionalCount = optionalCount;
        for (int nodeId : candidates) {
            String zone = zonesByWorker.get(nodeId);
            Bounds bounds = boundsByZone.get(zone);
            if (zone == null || bounds == null || selected.contains(nodeId) || zones.count(zone) == bounds.max()) {
                continue;
            }
            boolean isOptional = zones.count(zone) >= bounds.min();
            if (!isOptional || remainingOptionalCount > 0) {
                remainingOptionalCount -= isOptional ? 1 : 0;
                selected.add(nodeId);
                zones.add(zone);
            }
        }
        return selected;
    }

    boolean containsPermittedSet(Collection<Integer> hosts) {
        return selectWorkers(hosts).size() == size;
    }

    /** Returns whether all workers can be divided into disjoint permitted sets. */
    boolean canFormGroups() {
        return size > 0
                && zonesByWorker.size() % size == 0
                && restrictToNextGroup(zonesByWorker.keySet()).boundsByZone.values().stream()
                        .allMatch(bounds -> bounds.min() <= bounds.max());
    }

    /** Returns the rule that permits only those sets of {@code ungrouped} whose removal leaves workers that can form groups. */
    ZoneSpread restrictToNextGroup(Collection<Integer> ungrouped) {
        int laterGroupCount = ungrouped.size() / size - 1;
        Map<Integer, String> remaining = new HashMap<>(zonesByWorker);
        remaining.keySet().retainAll(ungrouped);
        Multiset<String> zones = HashMultiset.create(remaining.values());
        Map<String, Bounds> restricted = new HashMap<>(boundsByZone);
        restricted.replaceAll((zone, bounds) -> new Bounds(
                Math.max(bounds.min(), zones.count(zone) - laterGroupCount * bounds.max()),
                Math.min(bounds.max(), zones.count(zone) - laterGroupCount * bounds.min())));
        return new ZoneSpread(remaining, size, restricted);
    }
}
