package dev.tidemark.commit.control;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the controller reads from and asks of the local log replica and its sequencer. No method blocks. */
public interface ControlledLog {
    boolean isLeading();

    /** Returns the random id that the log got when it was founded. Called only on the leader. */
    String getLogId();

    long getTerm();

    NodeAddress getAddress();

    ClusterState getState();

    /** The future completes when {@link #getState} reflects {@code record}, or when the proposal has failed. */
    CompletableFuture<?> proposeRecord(ControlRecord record);

    List<NodeAddress> getReplicas();

    /** Returns whether the member at {@code address} currently acknowledges the leader's Raft requests. */
    boolean isReplicating(NodeAddress address);

    /** Returns whether the member at {@code address} writes the leader's entries to its disk, so that it can be part of a majority. */
    boolean isStoringEntries(NodeAddress address);

    /** Copies the log to exactly {@code learners} besides the members. */
    void setLearners(List<NodeAddress> learners);

    /** Returns whether the learner at {@code address} has all but the most recent entries. */
    boolean hasCopiedLog(NodeAddress address);

    /** Returns why the leader's proposals have not committed for seconds, or null. */
    @Nullable
    String findStallReason();

    CompletableFuture<?> changeReplicas(List<NodeAddress> replicas);

    /** Completes with true unless the host of {@code address} refuses a TCP connection, and never fails. */
    CompletableFuture<Boolean> probePort(NodeAddress address);

    /** Like {@link #probePort}, but also completes with false if a tunnel to {@code address} refuses or closes the connection. */
    CompletableFuture<Boolean> probeRoute(NodeAddress address);
}
