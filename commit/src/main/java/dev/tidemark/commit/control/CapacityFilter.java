package dev.tidemark.commit.control;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.tidemark.commit.disk.DiskPolicy;
import dev.tidemark.commit.format.Topology;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leaves a worker out of the placement if its disk is too small for its share of the partitions, and the other workers have room for that
 * share. The space of a worker's own data counts as available, so moving the data away does not make it eligible again. Not thread-safe.
 */
final class CapacityFilter {
    private static final Logger LOGGER = LoggerFactory.getLogger(CapacityFilter.class);
    /** An excluded worker returns once it has room for this many times its share. */
    private static final double RETURN_FACTOR = 1.25;

    private final int replicationFactor;
    private Set<Integer> excludedWorkers = Set.of();

    CapacityFilter(int replicationFactor) {
        this.replicationFactor = replicationFactor;
    }

    /** Returns {@code zonesByWorker} without the excluded workers, unless the others have since become too few. */
    Map<Integer, String> removeExcludedWorkers(Map<Integer, String> zonesByWorker) {
        return canExclude(zonesByWorker, excludedWorkers)
                ? removeWorkers(zonesByWorker, excludedWorkers)
                : zonesByWorker;
    }

    /** Decides anew which of the workers in {@code zonesByWorker} are excluded. */
    void updateExclusions(Map<Integer, String> zonesByWorker, Topology topology, DiskPolicy disks) {
        Set<Integer> next = computeExclusions(zonesByWorker, topology, disks);
        if (!next.equals(excludedWorkers)) {
            LOGGER.warn("the workers whose disks are too small for their share of the partitions are now {}", next);
        }
        excludedWorkers = next;
    }

    private Set<Integer> computeExclusions(Map<Integer, String> zonesByWorker, Topology topology, DiskPolicy disks) {
        Set<Integer> tooSmall = findOverloadedWorkers(zonesByWorker, topology, disks);
        Set<Integer> excluded = new TreeSet<>();
        for (Set<Integer> overloaded = tooSmall; !overloaded.isEmpty(); ) {
            excluded.addAll(overloaded);
            if (!canExclude(zonesByWorker, excluded)) {
                // No placement fits, so moving partitions in either direction would gain nothing.
                return Set.copyOf(Sets.intersection(excludedWorkers, tooSmall));
            }
            overloaded = findOverloadedWorkers(removeWorkers(zonesByWorker, excluded), topology, disks);
        }
        return excluded;
    }

    private Set<Integer> findOverloadedWorkers(
            Map<Integer, String> zonesByWorker, Topology topology, DiskPolicy disks) {
        // Planning is costly, and needless while every worker has room for all partitions.
        if (zonesByWorker.keySet().stream().allMatch(nodeId -> hasRoom(disks, nodeId, topology.getPartitionCount()))) {
            return Set.of();
        }
        Multiset<Integer> hosts = HashMultiset.create(
                Iterables.concat(PlacementPlan.create(zonesByWorker, replicationFactor, topology.replicas())
                        .targets()));
        return Set.copyOf(Sets.filter(zonesByWorker.keySet(), nodeId -> !hasRoom(disks, nodeId, hosts.count(nodeId))));
    }

    private boolean hasRoom(DiskPolicy disks, int nodeId, int partitionCount) {
        return disks.hasCapacity(nodeId, partitionCount * (excludedWorkers.contains(nodeId) ? RETURN_FACTOR : 1));
    }

    /** No partition gives up a replica or a zone for disk space. */
    private boolean canExclude(Map<Integer, String> zonesByWorker, Set<Integer> excluded) {
        Map<Integer, String> remaining = removeWorkers(zonesByWorker, excluded);
        return remaining.size() >= replicationFactor
                && Set.copyOf(remaining.values()).size()
                        >= Math.min(
                                replicationFactor,
                                Set.copyOf(zonesByWorker.values()).size());
    }

    private static Map<Integer, String> removeWorkers(Map<Integer, String> zonesByWorker, Set<Integer> excluded) {
        return new HashMap<>(Maps.filterKeys(zonesByWorker, nodeId -> !excluded.contains(nodeId)));
    }
}
