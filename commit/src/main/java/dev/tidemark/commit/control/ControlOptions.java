package dev.tidemark.commit.control;

import java.time.Duration;

/**
 * The policies of the controller.
 *
 * @param initialWorkerCount the workers that must be up before the first placement is made
 * @param partitionCount the partitions of a new cluster, or 0 to derive them from the workers
 * @param workerDownTimeout how long a silent or stalled worker keeps its partitions and holds back log truncation
 */
public record ControlOptions(
        int initialWorkerCount,
        int partitionCount,
        int replicationFactor,
        Duration workerDownTimeout,
        Duration historyRetention,
        Duration outcomeRetention) {}
