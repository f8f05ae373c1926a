package dev.tidemark.commit.control;

import com.google.common.collect.Iterables;
import dev.tidemark.commit.disk.DiskPolicy;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Node;
import dev.tidemark.commit.format.Topology.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes one step from the current placement of partitions toward a {@link PlacementPlan}. A partition gains its planned hosts first,
 * and loses the others only when all planned ones serve and are durable.
 */
final class Placement {
    /** Limits the disk and network load that copies put on a worker. */
    private static final int MAX_COPIES_PER_WORKER = 2;

    private final Topology topology;
    private final NodeHealth health;
    private final PlacementPlan plan;
    private final DiskPolicy disks;
    private final int replicationFactor;
    private final Set<String> workerZones;
    private final List<List<Integer>> replicas;

    Placement(Topology topology, NodeHealth health, PlacementPlan plan, DiskPolicy disks, int replicationFactor) {
        this.disks = disks;
        this.topology = topology;
        this.health = health;
        this.plan = plan;
        this.replicationFactor = replicationFactor;
        this.workerZones =
                topology.listNodes(Role.WORKER).stream().map(Node::getZone).collect(Collectors.toSet());
        this.replicas =
                topology.replicas().stream().<List<Integer>>map(ArrayList::new).toList();
    }

    /** Returns the zones of the workers that should host partitions. A silent worker keeps its partitions until it is down. */
    static Map<Integer, String> collectEligibleWorkers(Topology topology, NodeHealth health) {
        return topology.listNodes(Role.WORKER).stream()
                .filter(node -> !health.isDown(node.id())
                        && (health.isLive(node.id())
                                || !topology.listPartitions(node.id()).isEmpty()))
                .collect(Collectors.toMap(Node::id, Node::getZone));
    }

    /** Returns the replicas of {@code topology}, and those that have a checkpoint on other workers. */
    static List<List<Integer>> addReportedReplicas(Topology topology, NodeHealth health) {
        return IntStream.range(0, topology.getPartitionCount())
                .mapToObj(partition -> Stream.concat(
                                topology.replicas().get(partition).stream(),
                                health.reports().keySet().stream()
                                        .filter(nodeId -> health.getDurableTimestamp(nodeId, partition) > 0))
                        .distinct()
                        .toList())
                .toList();
    }

    /**
     * Returns the next replicas of each partition, which are the current ones if nothing can be done now. Partitions that lack a replica
     * or a zone are copied in parallel, and those that move for balance one at a time. Call it once.
     */
    List<List<Integer>> computeNext(Redundancy required) {
        for (int partition = 0; partition < replicas.size(); partition++) {
            List<Integer> hosts = replicas.get(partition);
            List<Integer> target = selectReachableTarget(partition);
            if (isTargetDurable(partition, target)) {
                hosts.removeIf(nodeId ->
                        !target.contains(nodeId) && !isNeededForZone(topology.getNode(nodeId), target, required));
            } else if (!hasServingHost(partition)) {
                // A worker that returns after an override can hold a replica that only the lost entries assigned to it.
                hosts.addAll(listServingWorkers(partition));
            } else if (hosts.size() > replicationFactor || !plan.spread().containsPermittedSet(hosts)) {
                addPlannedHosts(partition);
            }
        }
        if (isSettled()) {
            IntStream.range(0, replicas.size())
                    .filter(this::canMove)
                    .findFirst()
                    .ifPresent(this::addPlannedHosts);
        }
        return replicas.stream().map(List::copyOf).toList();
    }

    /** Returns whether every replica serves and none remains to be added, moved or removed. */
    boolean isBalanced() {
        return isSettled()
                && IntStream.range(0, replicas.size())
                        .allMatch(partition -> listMissingHosts(partition).isEmpty());
    }

    /** Describes what keeps the placement from reaching the plan, other than copies in progress. */
    List<String> listWaitReasons(Redundancy required) {
        Set<String> reasons = new TreeSet<>();
        if (plan.zonesByWorker().size() < replicationFactor) {
            reasons.add("%d workers are up and replication-factor is %d; start or add one"
                    .formatted(plan.zonesByWorker().size(), replicationFactor));
        }
        for (int partition = 0; partition < replicas.size(); partition++) {
            List<Integer> target = plan.targets().get(partition);
            replicas.get(partition).stream()
                    .map(topology::getNode)
                    .filter(host -> isNeededForZone(host, target, required))
                    .forEach(host -> reasons.add(describeMissingZone(host.getZone())));
            listMissingHosts(partition).stream()
                    .filter(nodeId -> !hasSpaceForCopy(nodeId))
                    .forEach(nodeId ->
                            reasons.add("worker %d has no disk space for another partition".formatted(nodeId)));
        }
        return List.copyOf(reasons);
    }

    private String describeMissingZone(String zone) {
        List<Integer> workerIds = topology.listNodes(Role.WORKER).stream()
                .filter(node -> node.getZone().equals(zone))
                .map(Node::id)
                .toList();
        return "zone %s keeps its last copies while its workers %s are down; start or drain them, or add one there"
                .formatted(zone, workerIds);
    }

    /**
     * Returns the planned hosts, with current ones in place of those that have no space for a copy. Moving a partition only in part frees
     * the space that the other moves need.
     */
    private List<Integer> selectReachableTarget(int partition) {
        List<Integer> target = plan.targets().get(partition);
        List<Integer> hosts = replicas.get(partition);
        List<Integer> reachable = target.stream()
                .filter(nodeId -> hosts.contains(nodeId) || hasSpaceForCopy(nodeId))
                .toList();
        if (reachable.size() == target.size()) {
            return target;
        }
        List<Integer> completed = plan.spread()
                .selectWorkers(Iterables.concat(
                        reachable,
                        hosts.stream()
                                .sorted(Comparator.comparingLong(this::countReplicas))
                                .toList()));
        return completed.size() == target.size() ? completed : target;
    }

    private boolean canMove(int partition) {
        List<Integer> addedHosts = selectReachableTarget(partition).stream()
                .filter(nodeId -> !replicas.get(partition).contains(nodeId))
                .toList();
        return !addedHosts.isEmpty() && addedHosts.stream().allMatch(this::hasSpaceForCopy);
    }

    private boolean isTargetDurable(int partition, List<Integer> target) {
        return target.size() == replicationFactor
                && replicas.get(partition).containsAll(target)
                && target.stream()
                        .allMatch(nodeId -> health.isServing(nodeId, partition) && health.isDurable(nodeId, partition));
    }

    /**
     * Returns whether {@code host} is in a zone that has workers, of which {@code target} has none because they are down. Its copy then
     * stays unless it is down itself, and the log may be truncated without it or an operator has drained it.
     */
    private boolean isNeededForZone(Node host, List<Integer> target, Redundancy required) {
        Set<String> targetZones = target.stream().map(plan.zonesByWorker()::get).collect(Collectors.toSet());
        return targetZones.size() < replicationFactor
                && !targetZones.contains(host.getZone())
                && workerZones.contains(host.getZone())
                && (!health.isDown(host.id())
                        || (targetZones.size() < required.zoneCount()
                                && host.roles().contains(Role.WORKER)));
    }

    private void addPlannedHosts(int partition) {
        listMissingHosts(partition).stream()
                .filter(nodeId ->
                        health.isLive(nodeId) && countCopies(nodeId) < MAX_COPIES_PER_WORKER && hasSpaceForCopy(nodeId))
                .forEachOrdered(replicas.get(partition)::add);
    }

    /** A copy that took a worker below its watermark would make the cluster refuse writes. */
    private boolean hasSpaceForCopy(int nodeId) {
        return disks.hasCapacity(nodeId, countReplicas(nodeId) + 1.0);
    }

    private long countReplicas(int nodeId) {
        return replicas.stream().filter(hosts -> hosts.contains(nodeId)).count();
    }

    private List<Integer> listMissingHosts(int partition) {
        return plan.targets().get(partition).stream()
                .filter(nodeId -> !replicas.get(partition).contains(nodeId))
                .toList();
    }

    private boolean hasServingHost(int partition) {
        return replicas.get(partition).stream().anyMatch(nodeId -> health.isServing(nodeId, partition));
    }

    private List<Integer> listServingWorkers(int partition) {
        return plan.zonesByWorker().keySet().stream()
                .filter(nodeId -> health.isServing(nodeId, partition))
                .sorted()
                .toList();
    }

    private boolean isSettled() {
        return IntStream.range(0, replicas.size()).allMatch(partition -> {
            List<Integer> hosts = replicas.get(partition);
            return hosts.size() <= replicationFactor
                    && hosts.stream()
                            .allMatch(nodeId ->
                                    plan.zonesByWorker().containsKey(nodeId) && health.isServing(nodeId, partition));
        });
    }

    private long countCopies(int nodeId) {
        return IntStream.range(0, replicas.size())
                .filter(partition -> replicas.get(partition).contains(nodeId) && !health.isServing(nodeId, partition))
                .count();
    }
}
