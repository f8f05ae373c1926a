package dev.tidemark.gateway.cluster;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the timestamp at which to evaluate a write. Under load it is one to two <em>periods</em> old, so that workers
 * have applied it and the write does not wait for them; the sequencer folds in whatever matters of the difference. The
 * period follows the latency of slow reads, which do wait for the workers.
 *
 * <p>Any thread may call any method. There is no synchronization, because every choice gives a correct result.
 */
public final class SnapshotDelay {
    static final long MIN_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    static final long MAX_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(48);

    /** With a longer period, folding a session's own last commit is faster than waiting for workers to apply it. */
    static final long LAGGING_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    private volatile @Nullable Period period;
    private volatile long lastStagedTimestamp;

    /** {@code candidateTimestamp} was the latest at {@code startNanos}, and {@code delayedTimestamp} one period earlier. */
    private record Period(long catalogVersion, long delayedTimestamp, long candidateTimestamp, long startNanos) {}

    /** Notes a commit that is too large to fold, so that the next write of its session always starts after it. */
    public void recordStagedCommit(long timestamp) {
        lastStagedTimestamp = timestamp;
    }

    /**
     * Returns {@code latest} or an earlier view with its catalog.
     *
     * @param sessionTimestamp the session's last commit
     * @param isPointAccess whether the write reads only by primary key, so that the sequencer can fold that commit in
     */
    public ClusterSnapshot chooseSnapshot(
            ClusterSnapshot latest, long sessionTimestamp, boolean isPointAccess, long slowReadNanos, long nowNanos) {
        long periodNanos = Math.clamp(slowReadNanos, MIN_PERIOD_NANOS, MAX_PERIOD_NANOS);
        long catalogVersion = latest.catalog().version();
        Period current = period;
        if (current == null
                || nowNanos - current.startNanos() > 2 * periodNanos
                || current.catalogVersion() != catalogVersion) {
            period = new Period(catalogVersion, latest.timestamp(), latest.timestamp(), nowNanos);
            return latest;
        }
        if (nowNanos - current.startNanos() > periodNanos) {
            current = new Period(catalogVersion, current.candidateTimestamp(), latest.timestamp(), nowNanos);
            period = current;
        }
        boolean followsSession =
                (periodNanos <= LAGGING_PERIOD_NANOS && !isPointAccess) || sessionTimestamp == lastStagedTimestamp;
        long timestamp = Math.max(followsSession ? sessionTimestamp : 0, current.delayedTimestamp());
        return latest.withTimestamp(Math.min(latest.timestamp(), timestamp));
    }
}
