package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import dev.tidemark.log.Leadership;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Pushes the commit index to the followers that serve cursors. JRaft would tell them only with the next entry or
 * heartbeat. At most one notice per follower is in flight, and it carries the latest commit. Any thread may call this.
 */
final class CommitNotifier {
    /** The response says whether the follower serves cursors. */
    static final Endpoint<RaftMessage, Boolean> ENDPOINT =
            Endpoint.of("log.notifyCommit", Lane.REPLICATION, RaftMessage.class, Boolean.class);

    private static final long IDLE_FOLLOWER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Transport transport;
    private final Map<NodeAddress, Follower> followers = new ConcurrentHashMap<>();

    private record Commit(Leadership leadership, long index) {}

    CommitNotifier(Transport transport) {
        this.transport = transport;
    }

    /** Announces that the entry at {@code index}, which is of the leader's own term, is committed. */
    void notifyFollowers(Leadership leadership, long index) {
        Commit commit = new Commit(leadership, index);
        for (NodeAddress address : leadership.replicas()) {
            if (!address.equals(leadership.leader())) {
                followers.computeIfAbsent(address, Follower::new).offerCommit(commit);
            }
        }
    }

    private final class Follower {
        private final NodeAddress address;
        private @Nullable Commit unsentCommit;
        private boolean isSending;
        private long nextSendNanos = System.nanoTime();

        Follower(NodeAddress address) {
            this.address = address;
        }

        void offerCommit(Commit commit) {
            synchronized (this) {
                if (System.nanoTime() - nextSendNanos < 0) {
                    return;
                }
                if (isSending) {
                    unsentCommit = commit;
                    return;
                }
                isSending = true;
            }
            sendCommit(commit);
        }

        /** An empty AppendEntries request advances the commit index only if the follower has that very entry. */
        private void sendCommit(Commit commit) {
            Leadership leadership = commit.leadership();
            AppendEntriesRequest request = AppendEntriesRequest.newBuilder()
                    .setGroupId(leadership.groupId())
                    .setServerId(RaftConversions.toPeer(leadership.leader()).toString())
                    .setPeerId(RaftConversions.toPeer(address).toString())
                    .setTerm(leadership.term())
                    .setPrevLogTerm(leadership.term())
                    .setPrevLogIndex(commit.index())
                    .setCommittedIndex(commit.index())
                    .build();
            transport
                    .call(
                            address,
                            ENDPOINT,
                            RaftMessage.encodeMessage(request),
                            RaftNodeOptions.ELECTION_TIMEOUT_MILLIS)
                    .whenComplete((hasCursors, failure) -> finishSending(failure == null && hasCursors));
        }

        private void finishSending(boolean hasCursors) {
            Commit next;
            synchronized (this) {
                next = hasCursors ? unsentCommit : null;
                unsentCommit = null;
                isSending = next != null;
                if (!hasCursors) {
                    nextSendNanos = System.nanoTime() + IDLE_FOLLOWER_INTERVAL_NANOS;
                }
            }
            if (next != null) {
                sendCommit(next);
            }
        }
    }
}
