package dev.tidemark.commit.control;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes one step from the current placement of partitions toward full replication and equal load. A partition moves
 * by gaining a replica first, and loses one only while the replication factor is met by others that serve and are durable.
 */
final class Placement {
    private static final int MIN_DEFAULT_PARTITION_COUNT = 12;
    private static final int DEFAULT_PARTITIONS_PER_WORKER = 2;

    /** Limits the disk and network load that copies put on a worker. */
    private static final int MAX_COPIES_PER_WORKER = 2;

    private final NodeHealth health;
    private final int replicationFactor;
    private final List<List<Integer>> replicas;

    /** The workers that should host partitions: neither draining nor down. */
    private final List<Integer> eligibleWorkers;

    private Placement(Topology topology, NodeHealth health, int replicationFactor) {
        this.health = health;
        this.replicas =
                topology.replicas().stream().<List<Integer>>map(ArrayList::new).toList();
        this.replicationFactor = replicationFactor;
        this.eligibleWorkers = topology.listNodes(Role.WORKER).stream()
                .map(Topology.Node::id)
                .filter(nodeId -> !health.isDown(nodeId))
                .toList();
    }

    /**
     * Deals replicas to {@code workers} in turn. If their number is a multiple of the replication factor, they form groups
     * that host the same partitions, so that a read of all partitions needs one call per group.
     */
    static List<List<Integer>> createInitial(List<Integer> workers, ControlOptions options) {
        int replicaCount = Math.min(options.replicationFactor(), workers.size());
        int partitionCount = options.partitionCount() > 0
                ? options.partitionCount()
                : Math.max(MIN_DEFAULT_PARTITION_COUNT, DEFAULT_PARTITIONS_PER_WORKER * workers.size());
        return IntStream.range(0, partitionCount)
                .mapToObj(partition -> IntStream.range(0, replicaCount)
                        .mapToObj(index -> workers.get((partition * replicaCount + index) % workers.size()))
                        .toList())
                .toList();
    }

    /** Returns the next replicas of each partition, which are the current ones if nothing can be done now. */
    static List<List<Integer>> computeNext(Topology topology, NodeHealth health, int replicationFactor) {
        Placement placement = new Placement(topology, health, replicationFactor);
        for (int partition = 0; partition < topology.getPartitionCount(); partition++) {
            placement.removeSurplusReplica(partition);
            placement.addMissingReplica(partition);
        }
        if (placement.isSettled()) {
            placement.findGroups().ifPresentOrElse(WorkerGroups::startMove, placement::startBalancingMove);
        }
        return placement.replicas.stream().map(List::copyOf).toList();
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

    /** Returns whether every replica serves and none remains to be added, moved or removed. */
    static boolean isBalanced(Topology topology, NodeHealth health, int replicationFactor) {
        return health.isAvailable(topology)
                && new Placement(topology, health, replicationFactor).isSettled()
                && computeNext(topology, health, replicationFactor).equals(topology.replicas());
    }

    private void removeSurplusReplica(int partition) {
        List<Integer> hosts = replicas.get(partition);
        List<Integer> durableHosts = hosts.stream()
                .filter(nodeId -> isUsable(nodeId, partition) && health.isDurable(nodeId, partition))
                .toList();
        if (hosts.size() <= replicationFactor || durableHosts.size() < replicationFactor) {
            return;
        }
        hosts.retainAll(eligibleWorkers);
        Set<Integer> destination =
                findGroups().flatMap(groups -> groups.findDestination(hosts)).orElse(null);
        if (destination != null) {
            if (durableHosts.containsAll(destination)) {
                hosts.retainAll(destination);
            }
        } else if (durableHosts.size() > replicationFactor) {
            hosts.remove(Collections.max(durableHosts, Comparator.comparingLong(this::countReplicas)));
        }
    }

    private void addMissingReplica(int partition) {
        List<Integer> hosts = replicas.get(partition);
        boolean hasSource = hosts.stream().anyMatch(nodeId -> health.isServing(nodeId, partition));
        if (!hasSource) {
            // A worker that returns after an override can hold a replica that only the lost entries assigned to it.
            eligibleWorkers.stream()
                    .filter(nodeId -> health.isServing(nodeId, partition))
                    .forEach(hosts::add);
        } else if (hosts.stream().filter(eligibleWorkers::contains).count() < replicationFactor) {
            listLiveWorkersByLoad().stream()
                    .filter(nodeId -> !hosts.contains(nodeId))
                    .findFirst()
                    .filter(nodeId -> countCopies(nodeId) < MAX_COPIES_PER_WORKER)
                    .ifPresent(hosts::add);
        }
    }

    /** Copies a partition of the most loaded worker to the least loaded; removal of the surplus completes the move. */
    private void startBalancingMove() {
        List<Integer> workers = listLiveWorkersByLoad();
        if (!workers.isEmpty() && countReplicas(workers.getLast()) - countReplicas(workers.getFirst()) > 1) {
            replicas.stream()
                    .filter(hosts -> hosts.contains(workers.getLast()) && !hosts.contains(workers.getFirst()))
                    .findFirst()
                    .ifPresent(hosts -> hosts.add(workers.getFirst()));
        }
    }

    /** Returns the groups if the workers can be divided into them evenly, and all are live. */
    private Optional<WorkerGroups> findGroups() {
        boolean formsGroups = !eligibleWorkers.isEmpty()
                && eligibleWorkers.size() % replicationFactor == 0
                && eligibleWorkers.stream().allMatch(health::isLive);
        return formsGroups
                ? Optional.of(new WorkerGroups(eligibleWorkers, replicationFactor, replicas))
                : Optional.empty();
    }

    private boolean isSettled() {
        return IntStream.range(0, replicas.size()).allMatch(partition -> {
            List<Integer> hosts = replicas.get(partition);
            return hosts.size() <= replicationFactor && hosts.stream().allMatch(nodeId -> isUsable(nodeId, partition));
        });
    }

    private boolean isUsable(int nodeId, int partition) {
        return eligibleWorkers.contains(nodeId) && health.isServing(nodeId, partition);
    }

    private List<Integer> listLiveWorkersByLoad() {
        return eligibleWorkers.stream()
                .filter(health::isLive)
                .sorted(Comparator.comparingLong(this::countReplicas))
                .toList();
    }

    private long countReplicas(int nodeId) {
        return replicas.stream().filter(hosts -> hosts.contains(nodeId)).count();
    }

    private long countCopies(int nodeId) {
        return IntStream.range(0, replicas.size())
                .filter(partition -> replicas.get(partition).contains(nodeId) && !health.isServing(nodeId, partition))
                .count();
    }
}
