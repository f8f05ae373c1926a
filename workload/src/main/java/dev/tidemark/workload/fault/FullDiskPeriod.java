package dev.tidemark.workload.fault;

import java.time.Duration;

/** The latest periods in which faults explain 53100. One thread changes them, and any may read them. */
public final class FullDiskPeriod {
    /** A report of a full disk can still be on its way to the controller when all nodes look healthy. */
    static final Duration MAX_REPORT_DELAY = Duration.ofSeconds(10);

    private volatile long clusterEndNanos = Long.MIN_VALUE;
    private volatile long nodeEndNanos = Long.MIN_VALUE;

    /**
     * Returns whether a request that was sent at {@code sendNanos}, and has just been answered, may get 53100.
     *
     * @param mayBeLocal whether the error may be for a temporary file, the only write that one full node refuses
     */
    public boolean explainsRefusal(long sendNanos, boolean mayBeLocal) {
        return sendNanos < clusterEndNanos || (mayBeLocal && sendNanos < nodeEndNanos);
    }

    void recordInjection(FaultKind kind) {
        setEnd(kind, Long.MAX_VALUE);
    }

    void recordRecovery(FaultKind kind, long nowNanos) {
        setEnd(kind, nowNanos + MAX_REPORT_DELAY.toNanos());
    }

    private void setEnd(FaultKind kind, long endNanos) {
        if (kind == FaultKind.FULL_CLUSTER) {
            clusterEndNanos = endNanos;
        } else if (FaultKind.FULL_NODE_KINDS.contains(kind)) {
            nodeEndNanos = endNanos;
        }
    }
}
