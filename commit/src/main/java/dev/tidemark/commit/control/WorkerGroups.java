package dev.tidemark.commit.control;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Plans a placement in which groups of workers host the same partitions, so that a read of all partitions needs one call per group. */
final class WorkerGroups {
    private WorkerGroups() {}

    /** Returns the hosts that each partition should have. It requires {@link ZoneSpread#canFormGroups}. */
    static List<List<Integer>> planTargets(List<Integer> workers, ZoneSpread spread, List<List<Integer>> replicas) {
        return assignPartitions(formGroups(workers, spread, replicas), replicas);
    }

    /** Each group starts from the largest, and then most frequent, set of ungrouped workers that host a partition together. */
    private static List<List<Integer>> formGroups(
            List<Integer> workers, ZoneSpread spread, List<List<Integer>> replicas) {
        Multiset<Integer> loads = HashMultiset.create(Iterables.concat(replicas));
        Set<Integer> ungrouped = new LinkedHashSet<>(
                workers.stream().sorted(Comparator.comparingInt(loads::count)).toList());
        List<List<Integer>> groups = new ArrayList<>();
        while (!ungrouped.isEmpty()) {
            ZoneSpread rule = spread.restrictToNextGroup(ungrouped);
            Multiset<List<Integer>> candidates = LinkedHashMultiset.create();
            replicas.forEach(hosts ->
                    candidates.add(rule.selectWorkers(hosts).stream().sorted().toList()));
            List<Integer> firstMembers = Collections.max(
                    candidates.elementSet(),
                    Comparator.<List<Integer>>comparingInt(List::size).thenComparingInt(candidates::count));
            List<Integer> group = List.copyOf(rule.selectWorkers(Iterables.concat(firstMembers, ungrouped)));
            groups.add(group);
            group.forEach(ungrouped::remove);
        }
        return groups;
    }

    /** Gives the groups equal shares, and each partition the group with room that lacks the fewest copies of it. */
    private static List<List<Integer>> assignPartitions(List<List<Integer>> groups, List<List<Integer>> replicas) {
        List<List<Integer>> targets = new ArrayList<>(Collections.nCopies(replicas.size(), List.of()));
        Multiset<List<Integer>> shares = HashMultiset.create();
        int minShare = replicas.size() / groups.size();
        int remainder = replicas.size() % groups.size();
        // A partition that is moving comes last, so that the others fill its source and the move continues.
        List<Integer> partitions = IntStream.range(0, replicas.size())
                .boxed()
                .sorted(Comparator.comparingInt(
                        partition -> replicas.get(partition).size()))
                .toList();
        for (int copyCount = 0; copyCount <= groups.getFirst().size(); copyCount++) {
            for (int partition : partitions) {
                if (!targets.get(partition).isEmpty()) {
                    continue;
                }
                List<List<Integer>> candidates = new ArrayList<>();
                for (List<Integer> group : groups) {
                    if (shares.count(group) < minShare + Integer.signum(remainder)
                            && countMissingCopies(group, replicas.get(partition)) == copyCount) {
                        candidates.add(group);
                    }
                }
                if (!candidates.isEmpty()) {
                    List<Integer> group = Collections.min(candidates, Comparator.comparingInt(shares::count));
                    targets.set(partition, group);
                    remainder -= shares.add(group, 1) == minShare ? 1 : 0;
                }
            }
        }
        return targets;
    }

    private static long countMissingCopies(List<Integer> group, List<Integer> hosts) {
        return group.stream().filter(nodeId -> !hosts.contains(nodeId)).count();
    }
}
