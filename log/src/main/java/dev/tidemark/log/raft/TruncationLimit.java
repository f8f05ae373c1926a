package dev.tidemark.log.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a captured snapshot until truncation is allowed up to its timestamp.
 *
 * <p>JRaft discards entries below its snapshots and sends a snapshot in their place. Because no snapshot is ever ahead
 * of the limit, a lagging or empty replica receives every entry that workers may still need, and those entries regain
 * their full redundancy. Any thread may call any method.
 */
final class TruncationLimit {
    private long allowedTimestamp = -1;
    private long pendingTimestamp;
    private @Nullable Closure pendingCompletion;
    private boolean isClosed;

    synchronized void deferSnapshot(long timestamp, Closure completion) {
        pendingTimestamp = timestamp;
        pendingCompletion = completion;
        if (isClosed) {
            cancelSnapshot();
        } else {
            allowTruncation(allowedTimestamp);
        }
    }

    synchronized void allowTruncation(long timestamp) {
        allowedTimestamp = Math.max(allowedTimestamp, timestamp);
        if (pendingTimestamp <= allowedTimestamp) {
            completeSnapshot(Status.OK());
        }
    }

    /** Drops the pending snapshot, during which JRaft neither installs the leader's snapshot nor shuts down. */
    synchronized void cancelSnapshot() {
        completeSnapshot(new Status(RaftError.ECANCELED, "the snapshot was canceled"));
    }

    synchronized void close() {
        isClosed = true;
        cancelSnapshot();
    }

    private void completeSnapshot(Status status) {
        if (pendingCompletion != null) {
            pendingCompletion.run(status);
            pendingCompletion = null;
        }
    }
}
