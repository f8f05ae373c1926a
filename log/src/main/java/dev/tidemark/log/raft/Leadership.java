package dev.tidemark.log.raft;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.transport.NodeAddress;
import java.util.List;

/**
 * A term in which the local replica has started leading.
 *
 * @param replicas the membership of the last applied membership entry. Every later leader needs a majority of it.
 */
record Leadership(String groupId, long term, NodeAddress leader, List<NodeAddress> replicas) {
    List<NodeAddress> listFollowers() {
        return replicas.stream().filter(replica -> !replica.equals(leader)).toList();
    }

    /** Returns how many followers form a majority with the leader, which is no member while it removes itself. */
    int getFollowerQuorum() {
        return replicas.size() / 2 + (replicas.contains(leader) ? 0 : 1);
    }

    static SqlException createNotLeaderError(NodeAddress replica) {
        return new SqlException(SqlState.CANNOT_CONNECT_NOW, "log replica " + replica + " is not the leader");
    }
}
