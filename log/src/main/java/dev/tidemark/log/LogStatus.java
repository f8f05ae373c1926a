package dev.tidemark.log;

import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one log replica, for operators.
 *
 * @param clusterId null until the replica has joined a cluster
 * @param replicas the latest membership that the replica has stored
 * @param lastTimestamp the end of the last applied entry
 * @param waitingFor the nodes without which the rejoin gate cannot establish safety
 * @param waitReason null unless {@code role} is {@code WAITING} or {@code REFUSED}
 */
public record LogStatus(
        NodeAddress address,
        @Nullable String clusterId,
        Role role,
        long term,
        @Nullable NodeAddress leader,
        List<NodeAddress> replicas,
        long firstIndex,
        long lastIndex,
        long lastTimestamp,
        long sizeBytes,
        List<NodeAddress> waitingFor,
        @Nullable String waitReason) {
    public static final Endpoint<Empty, LogStatus> ENDPOINT = Endpoint.of(
                    "log.getStatus", Lane.CONTROL, Empty.class, LogStatus.class)
            .withCrossLogAccess();

    /** What a replica does. */
    public enum Role {
        /** Its directory belongs to another cluster. */
        REFUSED,
        /** The rejoin gate needs other nodes or an operator. */
        WAITING,
        /** It is not a member of the Raft group. */
        STANDBY,
        /** It has restarted, and copies entries that it may have acknowledged before. */
        CATCHING_UP,
        FOLLOWER,
        LEADER
    }
}
