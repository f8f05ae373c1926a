package dev.tidemark.server.node;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a node says about itself. It needs no other node to answer.
 *
 * @param roles as configured
 * @param zone null if it is not set
 * @param detail what the node is waiting for or lacks, or empty
 * @param freeDiskBytes of its fuller volume, or null if it stores nothing
 * @param staleCommitTables the existing tables in which a replica of this node has applied a stale commit
 */
public record NodeStatus(
        int id,
        Set<Topology.Role> roles,
        @Nullable String zone,
        long pid,
        State state,
        String detail,
        boolean logLeader,
        int sqlPort,
        int httpPort,
        String dataDirectory,
        @Nullable Long freeDiskBytes,
        List<String> staleCommitTables) {
    public static final Endpoint<Empty, NodeStatus> ENDPOINT =
            Endpoint.of("node.get-status", Lane.CONTROL, Empty.class, NodeStatus.class);

    /** The condition of a node. The last two are concluded by the caller. */
    public enum State {
        /** Not in contact with a log leader, the log commits nothing, or some partition has no serving replica. */
        STARTING,
        /** The cluster serves SQL, but this node's log or partitions are not yet current. */
        CATCHING_UP,
        SERVING,
        /** Its partitions are moving to other nodes. */
        DRAINING,
        /** Drained; it can be stopped for good. */
        REMOVED,
        STOPPING,
        UNREACHABLE,
        STOPPED;

        public String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
