package dev.tidemark.workload.history;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Delayed;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A request whose transactions have each committed or been fenced, and which a {@link RequestAuditor} checks again.
 *
 * @param commitTimestamps those of the transactions that committed, which are a prefix
 * @param reply the acknowledgment, or null if the request was resolved by a look-up
 * @param servingTime the serving time of the cluster when the id was created
 * @param dueNanos the value of {@link System#nanoTime} at which the next check is due
 */
record ResolvedRequest(
        RequestSubmission submission,
        boolean atomicMode,
        List<Long> commitTimestamps,
        @Nullable Reply reply,
        Duration servingTime,
        long dueNanos)
        implements Delayed {
    boolean isComplete() {
        return commitTimestamps.size() == submission.operation().getWriteCount();
    }

    ResolvedRequest postponeCheck(Duration delay) {
        return new ResolvedRequest(
                submission, atomicMode, commitTimestamps, reply, servingTime, System.nanoTime() + delay.toNanos());
    }

    @Override
    public long getDelay(TimeUnit unit) {
        return unit.convert(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    @Override
    public int compareTo(Delayed other) {
        return Long.signum(dueNanos - ((ResolvedRequest) other).dueNanos);
    }
}
