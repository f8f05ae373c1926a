package dev.tidemark.worker.replication;

import dev.tidemark.log.LogFeed;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import dev.tidemark.worker.partition.BackgroundPools;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;

/**
 * What the replicas of one worker share.
 *
 * @param peerLookup returns the addresses of the other workers that host a partition
 */
public record ReplicaContext(
        Path directory,
        Transport transport,
        LogFeed feed,
        EntryApplier applier,
        SharedFollower follower,
        BackgroundPools pools,
        IntFunction<List<NodeAddress>> peerLookup) {}
