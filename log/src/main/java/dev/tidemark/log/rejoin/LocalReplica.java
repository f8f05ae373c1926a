package dev.tidemark.log.rejoin;

import dev.tidemark.log.store.EntryId;
import dev.tidemark.log.store.ReplicaState;
import java.util.function.UnaryOperator;

/** What a {@link RejoinGate} needs of its replica. Changes are durable when a method returns. */
public interface LocalReplica {
    /** Does not block. */
    ReplicaReport createReport();

    /** Returns the last durable entry. */
    EntryId getLastEntry();

    /** Changes the term and vote only before Raft has started. */
    void updateState(UnaryOperator<ReplicaState> change);

    /** Raises the term to at least {@code term}, whether or not Raft has started. */
    void raiseTerm(long term);

    void deleteQuarantinedFiles();
}
