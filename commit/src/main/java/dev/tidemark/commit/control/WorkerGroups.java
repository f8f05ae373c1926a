package dev.tidemark.commit.control;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A division of the workers into groups that should host the same partitions, so that a read of all partitions needs one call
 * per group. The sets of hosts that are most frequent already become groups. Moves only make those more frequent, so the
 * division needs no stored state to stay the same until they are complete.
 */
final class WorkerGroups {
    private final List<List<Integer>> replicas;
    private final Map<Set<Integer>, Integer> partitionCounts = new LinkedHashMap<>();
    private final List<Set<Integer>> groups = new ArrayList<>();

    /** The number of {@code workers} must be a positive multiple of {@code groupSize}. */
    WorkerGroups(List<Integer> workers, int groupSize, List<List<Integer>> replicas) {
        this.replicas = replicas;
        replicas.forEach(hosts -> partitionCounts.merge(Set.copyOf(hosts), 1, Integer::sum));
        List<Set<Integer>> candidates = new ArrayList<>(partitionCounts.keySet());
        candidates.sort(Comparator.comparingInt(this::countPartitions).reversed());
        List<Integer> ungrouped = new ArrayList<>(workers);
        for (Set<Integer> hosts : candidates) {
            if (hosts.size() == groupSize && ungrouped.containsAll(hosts)) {
                groups.add(hosts);
                ungrouped.removeAll(hosts);
            }
        }
        Lists.partition(ungrouped, groupSize).forEach(members -> groups.add(Set.copyOf(members)));
    }

    /** Returns the group among {@code hosts} that should keep their partition. */
    Optional<Set<Integer>> findDestination(List<Integer> hosts) {
        return groups.stream().filter(hosts::containsAll).min(Comparator.comparingInt(this::countPartitions));
    }

    /** Adds a group to the hosts of a partition that has none, or else to one of a group that has too many partitions. */
    void startMove() {
        for (List<Integer> hosts : replicas) {
            if (findDestination(hosts).isEmpty()) {
                int maxPartitionCount = Math.ceilDiv(replicas.size(), groups.size());
                groups.stream()
                        .filter(group -> countPartitions(group) < maxPartitionCount)
                        .max(Comparator.comparingLong(
                                group -> hosts.stream().filter(group::contains).count()))
                        .ifPresent(group -> addHosts(hosts, group));
                return;
            }
        }
        Set<Integer> source = Collections.max(groups, Comparator.comparingInt(this::countPartitions));
        Set<Integer> destination = Collections.min(groups, Comparator.comparingInt(this::countPartitions));
        if (countPartitions(source) - countPartitions(destination) > 1) {
            replicas.stream()
                    .filter(hosts -> hosts.containsAll(source))
                    .findFirst()
                    .ifPresent(hosts -> addHosts(hosts, destination));
        }
    }

    private int countPartitions(Set<Integer> hosts) {
        return partitionCounts.getOrDefault(hosts, 0);
    }

    private static void addHosts(List<Integer> hosts, Collection<Integer> group) {
        hosts.addAll(group.stream()
                .filter(nodeId -> !hosts.contains(nodeId))
                .sorted()
                .toList());
    }
}
