package dev.tidemark.commit.control;

import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * The placement toward which the controller moves partitions. It stays the same while the workers and their zones do, so the moves
 * end. Planning from a placement that meets a plan returns that placement, so a new leader needs no record of it and moves nothing.
 *
 * @param zonesByWorker the workers that should host partitions
 * @param targets for each partition, a set of hosts that {@code spread} permits
 */
record PlacementPlan(Map<Integer, String> zonesByWorker, ZoneSpread spread, List<List<Integer>> targets) {
    private static final int MIN_DEFAULT_PARTITION_COUNT = 12;
    private static final int DEFAULT_PARTITIONS_PER_WORKER = 2;

    /** Plans the partitions of a new cluster. */
    static PlacementPlan createInitial(Map<Integer, String> zonesByWorker, ControlOptions options) {
        int partitionCount = options.partitionCount() > 0
                ? options.partitionCount()
                : Math.max(MIN_DEFAULT_PARTITION_COUNT, DEFAULT_PARTITIONS_PER_WORKER * zonesByWorker.size());
        return create(zonesByWorker, options.replicationFactor(), Collections.nCopies(partitionCount, List.of()));
    }

    /** Plans a placement that few copies reach from the current {@code replicas}. */
    static PlacementPlan create(
            Map<Integer, String> zonesByWorker, int replicationFactor, List<List<Integer>> replicas) {
        ZoneSpread spread = ZoneSpread.create(zonesByWorker, replicationFactor);
        List<Integer> workers = zonesByWorker.keySet().stream().sorted().toList();
        return new PlacementPlan(
                zonesByWorker,
                spread,
                List.copyOf(
                        spread.canFormGroups()
                                ? WorkerGroups.planTargets(workers, spread, replicas)
                                : WorkerLoads.planTargets(workers, spread, replicas)));
    }
}
