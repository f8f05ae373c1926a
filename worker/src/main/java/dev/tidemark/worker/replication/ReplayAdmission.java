package dev.tidemark.worker.replication;

/**
 * Limits how many replicas of a worker replay the log at a time. Each has a cursor of its own, and so its own copies of the control bytes,
 * which contain the whole catalog after DDL. Thread-safe.
 */
final class ReplayAdmission {
    /** A replay holds about three entries. */
    static final long MAX_CONTROL_BYTES = 32 << 20;

    private long largestControlBytes = 1;
    private int replayCount;

    /** Notes that entries may have {@code byteCount} control bytes. */
    synchronized void recordControlBytes(long byteCount) {
        largestControlBytes = Math.max(largestControlBytes, byteCount);
    }

    /** Returns whether the caller may replay, after waiting for at most {@code timeoutMillis}. */
    synchronized boolean tryStartReplay(long timeoutMillis) throws InterruptedException {
        if (replayCount >= getMaxReplayCount()) {
            wait(timeoutMillis);
        }
        if (replayCount >= getMaxReplayCount()) {
            return false;
        }
        replayCount++;
        return true;
    }

    /** Returns whether too many replays run, so that the caller must end its own and start again. */
    synchronized boolean isExceeded() {
        return replayCount > getMaxReplayCount();
    }

    synchronized void endReplay() {
        replayCount--;
        notifyAll();
    }

    private long getMaxReplayCount() {
        return Math.max(1, MAX_CONTROL_BYTES / largestControlBytes);
    }
}
