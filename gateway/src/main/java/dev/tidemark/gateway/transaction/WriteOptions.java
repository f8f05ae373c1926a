package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.outcome.OutcomeSignature.UndoneWrite;
import dev.tidemark.commit.outcome.TransactionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of the session when its writes are answered before their commit.
 *
 * @param requestId the id that the transaction is expected to commit under. If that has committed, the writes return their recorded
 *     results, and the commit writes nothing.
 * @param unorderedWrites see {@link ClusterExecution#commit}. A resubmission continues after those of earlier blocks.
 * @param hasLaterStatement whether a statement of the same pipeline waits behind the writes. If so, a resubmitted write that was undone and
 *     lacks its rows returns {@link StatementResult#unavailableError} instead of throwing it, which would skip that statement.
 * @param precedesRollback whether the writes are answered because ROLLBACK follows them
 */
public record WriteOptions(
        Mode mode,
        TransactionId.@Nullable Request requestId,
        List<UndoneWrite> unorderedWrites,
        boolean hasLaterStatement,
        boolean precedesRollback) {
    /** The kinds of transaction. */
    public enum Mode {
        /** DDL may follow the writes, and must then read their rows however many they are. */
        SPLIT_PIPELINE,
        SPLIT_BLOCK,
        /** The commit reports a key that another transaction took from a blind write as 40001, instead of 23505. */
        ATOMIC
    }
}
