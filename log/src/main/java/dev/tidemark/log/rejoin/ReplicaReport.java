package dev.tidemark.log.rejoin;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.codec.Since;
import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.Membership;
import dev.tidemark.log.store.ReplicaState;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica tells a restarted peer.
 *
 * @param lastEntry the last durable entry or, on a leader, the last entry that it has sent if that is later
 * @param membership the latest stored membership, or else the configured initial replicas
 * @param membershipEntry the entry or snapshot that stores {@code membership}
 * @param hasCaughtUp whether its log has reached its restriction since its own start
 * @param supportsMemoryFence whether it knows that the cluster has the version that introduced a fence in memory
 */
public record ReplicaReport(
        ReplicaState state,
        EntryId lastEntry,
        Membership membership,
        EntryId membershipEntry,
        boolean isLeading,
        boolean hasCaughtUp,
        @Since(ClusterVersion.V0_6) boolean supportsMemoryFence) {
    public static final Endpoint<Empty, ReplicaReport> ENDPOINT = Endpoint.of(
                    "log.getReport", Lane.CONTROL, Empty.class, ReplicaReport.class)
            .withCrossLogAccess();

    NodeAddress getAddress() {
        return state.address();
    }

    @Nullable
    String findClusterId() {
        return state.clusterId();
    }

    /**
     * Returns false if the voters may not know the replica as a member. One that joins a sole member counts, because it may hold
     * the only intact copy of a commit, and that member grants its pre-vote after a restart.
     */
    boolean isElectable() {
        List<NodeAddress> established = membership.listGroups().getLast();
        return (established.size() == 1 ? membership.listMembers() : established).contains(getAddress());
    }

    /** Returns whether the disk is known to be empty or damaged. An old disk passes for an intact one. */
    boolean lacksData() {
        return state.hasLostData() || state.clusterId() == null;
    }
}
