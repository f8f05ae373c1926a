package dev.tidemark.commit.control;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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

    CompletableFuture<?> changeReplicas(List<NodeAddress> replicas);

    /** Completes with true unless the host of {@code address} refuses a TCP connection, and never fails. */
    CompletableFuture<Boolean> probePort(NodeAddress address);
}
