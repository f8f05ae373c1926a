package dev.tidemark.commit.disk;

import java.util.Map;
import java.util.Set;

/**
 * What the replicas of one worker occupy and need.
 *
 * @param timestamp all serving replicas had applied it before the measurement; {@link Long#MAX_VALUE} if none serves
 * @param replicaCount the open replicas, which the sizes cover
 * @param unwrittenBytes the applied changes that are still in memory
 * @param releasedBytes the files that will be deleted after the current merges and the next checkpoints
 * @param storedBytes the rows, indexes and aggregates
 * @param mergeBytes the largest keyspace of one partition
 * @param tableBytes the largest table with its indexes and aggregates, in all partitions
 * @param exhaustedPartitions those whose replica is closed or cannot be copied, for lack of space
 * @param heldBytesBySlot the part of {@code history} before {@code since} that each slot holds
 */
public record WorkerUsage(
        long timestamp,
        int replicaCount,
        long unwrittenBytes,
        long releasedBytes,
        long storedBytes,
        long mergeBytes,
        long tableBytes,
        HistoryUsage history,
        Set<Integer> exhaustedPartitions,
        Map<String, Long> heldBytesBySlot) {}
