package dev.tidemark.commit.change;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * What the client received for a statement before the commit. The statement must give the same at the commit timestamp.
 *
 * @param digest absent if the client learned only whether the statement fails
 * @param error present if the statement failed
 * @param discardIndex present if the statement is <em>discarded</em>: it is validated but commits nothing, and only the
 *     statements up to this index see its changes. That is the index of the ROLLBACK TO SAVEPOINT for an undone write, and
 *     the statement's own for a query, a failed write or the ROLLBACK TO SAVEPOINT itself.
 */
public record ReceivedResult(
        @Nullable ResultDigest digest,
        @Nullable SqlError error,
        @Nullable Integer discardIndex) {
    /** The error of a transaction in which a received result does not hold. */
    public static final SqlError CONFLICT = SqlError.of(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access: a concurrent transaction changed a result that this transaction received")
            .withHint("Retry the transaction.");
}
