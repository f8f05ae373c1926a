package dev.tidemark.log;

import dev.tidemark.transport.Empty;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One replica of the log. Any thread may call any method, and none blocks. */
public interface ReplicatedLog {
    /** Leaves room in a transport frame for the other entries of a request. */
    int MAX_ENTRY_BYTES = 192 << 20;

    /**
     * Appends {@code entry} if this replica leads {@code term} and the entry continues the chain. Calls from one thread
     * are appended in order, and several may be in flight.
     */
    CompletableFuture<AppendResult> compareAndAppend(long term, LogEntry entry);

    /**
     * Confirms with a majority that this replica still leads, and returns a committed timestamp that is at least that of
     * every entry committed before the call. The future fails if this replica is not the leader.
     */
    CompletableFuture<Long> readLastTimestamp();

    /**
     * Completes once the state machine has every entry that this replica knew to be committed at the call, which includes
     * those of earlier terms. A later leader may exist. The future fails if this replica knows that it does not lead.
     */
    CompletableFuture<Leadership> awaitAppliedCommits();

    /** Returns the leader that this replica knows of, or null. */
    @Nullable
    NodeAddress findLeader();

    /** Permits this replica to discard the entries whose last timestamp is at most {@code timestamp}. */
    void allowTruncation(long timestamp);

    /**
     * Changes the Raft membership to {@code replicas}. The future fails if this replica is not the leader, or if {@code replicas}
     * omits it; it then transfers the leadership, so that its successor can make the change. It also fails if an added
     * replica has not copied the log as a learner.
     */
    CompletableFuture<Empty> changeReplicas(List<NodeAddress> replicas);
}
