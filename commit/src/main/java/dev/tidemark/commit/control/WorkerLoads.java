package dev.tidemark.commit.control;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Plans a placement for workers that cannot form groups: their loads are as equal as single moves within the zone rule make them. */
final class WorkerLoads {
    private final List<Integer> workers;
    private final ZoneSpread spread;
    private final List<List<Integer>> targets;
    private final Multiset<Integer> loads = HashMultiset.create();
    private final Comparator<Integer> loadOrder = Comparator.comparingInt(loads::count);

    private WorkerLoads(List<Integer> workers, ZoneSpread spread, List<List<Integer>> replicas) {
        this.workers = workers;
        this.spread = spread;
        this.targets = new ArrayList<>(replicas);
        replicas.forEach(loads::addAll);
    }

    /** Returns the hosts that each partition should have, which are its current {@code replicas} wherever possible. */
    static List<List<Integer>> planTargets(List<Integer> workers, ZoneSpread spread, List<List<Integer>> replicas) {
        WorkerLoads plan = new WorkerLoads(workers, spread, replicas);
        for (int partition = 0; partition < replicas.size(); partition++) {
            plan.setTarget(
                    partition,
                    spread.selectWorkers(
                            Iterables.concat(plan.sortByLoad(replicas.get(partition)), plan.sortByLoad(workers))));
        }
        plan.equalizeLoads();
        return plan.targets;
    }

    /** Terminates because each move lowers the sum of the squares of the loads. */
    private void equalizeLoads() {
        boolean hasMoved = true;
        while (hasMoved) {
            hasMoved = false;
            List<Integer> sources = new ArrayList<>(workers);
            while (!sources.isEmpty()) {
                Integer source = Collections.max(sources, loadOrder);
                if (tryMoveReplica(source)) {
                    hasMoved = true;
                } else {
                    sources.remove(source);
                }
            }
        }
    }

    private boolean tryMoveReplica(int source) {
        for (int destination : sortByLoad(workers)) {
            if (loads.count(source) - loads.count(destination) <= 1) {
                break;
            }
            for (int partition = 0; partition < targets.size(); partition++) {
                if (targets.get(partition).contains(source)) {
                    List<Integer> hosts = new ArrayList<>(targets.get(partition));
                    Collections.replaceAll(hosts, source, destination);
                    if (spread.containsPermittedSet(hosts)) {
                        setTarget(partition, hosts);
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private void setTarget(int partition, List<Integer> hosts) {
        targets.set(partition, List.copyOf(hosts)).forEach(loads::remove);
        loads.addAll(hosts);
    }

    private List<Integer> sortByLoad(Collection<Integer> nodeIds) {
        return nodeIds.stream().sorted(loadOrder).toList();
    }
}
