package dev.tidemark.gateway.statement;

import dev.tidemark.commit.protocol.AdvisoryLockHolder;
import org.jspecify.annotations.Nullable;

/** What the requests of a transaction say about the advisory locks of its session. */
public interface LockingSession {
    /** See {@link AdvisoryLockHolder#computeOwnerId}. */
    long getOwnerId();

    /** Returns null unless the session holds an advisory lock. */
    @Nullable
    AdvisoryLockHolder findHolder();
}
