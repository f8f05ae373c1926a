package dev.tidemark.commit.protocol;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a commit request that concerns row locks. The commit ends the lease of {@code ownerId}.
 *
 * @param held present if the transaction has returned rows under locks
 * @param required present if a statement with a locking clause is evaluated at the commit timestamp
 * @param advisoryHolder present if the session holds advisory locks, which must not have changed before the commit
 */
public record RowLocks(
        long ownerId,
        @Nullable Held held,
        @Nullable Required required,
        @Nullable AdvisoryLockHolder advisoryHolder) {

    public static final SqlError LEASE_LOST = SqlError.of(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access: this transaction lost its row locks, and another one may have locked one of the rows")
            .withHint("Retry the transaction.");

    /**
     * The locks that the transaction relies on. If their lease was lost, it commits only if no conflicting lock is held, or has
     * committed since {@code grantTimestamp}.
     *
     * @param grantTimestamp that of the first grant
     * @param rows empty if there are more than {@link #MAX_LISTED_COUNT}
     * @param tableIds the tables of the locks, if {@code rows} omits them. The loss of the lease then always prevents the commit.
     */
    public record Held(long grantTimestamp, List<RowLock> rows, List<Integer> tableIds) {
        public static final int MAX_LISTED_COUNT = 16_384;
    }

    /**
     * The locks that must be available at the commit timestamp.
     *
     * @param rows those at the read timestamp of the request. They are absent until the sequencer has reported a lock in one of
     *     {@code tableIds}, because only a request without them can be folded.
     */
    public record Required(List<Integer> tableIds, @Nullable List<RowLock> rows) {}
}
