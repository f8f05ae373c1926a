package dev.tidemark.commit.protocol;

import com.google.common.hash.Hashing;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;

/** A session that relies on the advisory locks that it held after its request {@code requestNumber}. */
public record AdvisoryLockHolder(String sessionId, long requestNumber) {
    public static final SqlError LOCKS_REVOKED = SqlError.of(
                    SqlState.ADMIN_SHUTDOWN,
                    "terminating connection because the cluster has revoked its advisory locks")
            .withHint(
                    "The log leader lost contact with this gateway, or a look-up has fenced the session. Connect again.");

    /** Returns the id under which a session owns its advisory locks, and by which a deadlock through its row locks is found. */
    public static long computeOwnerId(String sessionId) {
        return Hashing.murmur3_128().hashUnencodedChars(sessionId).asLong();
    }
}
