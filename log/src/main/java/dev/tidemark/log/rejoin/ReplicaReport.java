package dev.tidemark.log.rejoin;

import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.Membership;
import dev.tidemark.log.store.ReplicaState;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import org.jspecify.annotations.Nullable;

/**
 * What a replica tells a restarted peer.
 *
 * @param lastEntry the last durable entry or, on a leader, the last entry that it has sent if that is later
 * @param membership the latest stored membership, or else the configured initial replicas
 */
public record ReplicaReport(ReplicaState state, EntryId lastEntry, Membership membership, boolean isLeading) {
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

    /** Returns whether the disk is known to be empty or damaged. An old disk passes for an intact one. */
    boolean lacksData() {
        return state.hasLostData() || state.clusterId() == null;
    }
}
