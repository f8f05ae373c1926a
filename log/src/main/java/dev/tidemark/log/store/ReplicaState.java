package dev.tidemark.log.store;

import dev.tidemark.transport.NodeAddress;
import org.jspecify.annotations.Nullable;

/**
 * The durable identity, term and vote of a replica.
 *
 * @param clusterId null until the replica has joined a cluster
 * @param hasLostData whether the disk is known to lack entries that the replica may have acknowledged
 */
public record ReplicaState(
        NodeAddress address,
        @Nullable String clusterId,
        long term,
        @Nullable NodeAddress vote,
        boolean hasLostData) {
    public ReplicaState withVote(long newTerm, @Nullable NodeAddress newVote) {
        return new ReplicaState(address, clusterId, newTerm, newVote, hasLostData);
    }

    public ReplicaState withClusterId(String newClusterId) {
        return new ReplicaState(address, newClusterId, term, vote, hasLostData);
    }

    public ReplicaState withLostData(boolean newHasLostData) {
        return new ReplicaState(address, clusterId, term, vote, newHasLostData);
    }
}
