package dev.tidemark.server.node;

import dev.tidemark.commit.format.Topology.Role;
import java.util.Set;

/**
 * The division of a node's heap and processors among its roles. The shares leave at least a sixth of the heap to the garbage
 * collector, the catalog and short-lived objects.
 *
 * @param statementBytes sessions, plans, statements and their results, and the values that a worker computes for them
 * @param workerBytes memtables, apply and reads
 * @param logBytes the entries that a log replica holds in memory
 * @param sequencerBytes the tail
 */
record NodeBudget(long statementBytes, long workerBytes, long logBytes, long sequencerBytes, int processorCount) {
    private static final double STATEMENT_FRACTION = 0.44;
    private static final double WORKER_FRACTION = 0.19;
    private static final double LOG_FRACTION = 0.125;
    private static final double SEQUENCER_FRACTION = 0.0625;
    private static final double TOTAL_FRACTION =
            STATEMENT_FRACTION + WORKER_FRACTION + LOG_FRACTION + SEQUENCER_FRACTION;

    /** The roles of a node take over the shares of the absent ones, up to this multiple of their own. */
    private static final double MAX_SCALE = 1.35;

    /** A longer tail would only hold changes that are older than any request. */
    private static final long MAX_SEQUENCER_BYTES = 128 << 20;

    /** A cluster with dedicated log replicas can commit millions of changes per second. */
    private static final long MAX_DEDICATED_SEQUENCER_BYTES = 1 << 30;

    static NodeBudget divideProcess(Set<Role> roles) {
        return divide(Runtime.getRuntime().maxMemory(), Runtime.getRuntime().availableProcessors(), roles);
    }

    static NodeBudget divide(long heapBytes, int processorCount, Set<Role> roles) {
        double statements = roles.contains(Role.GATEWAY) || roles.contains(Role.WORKER) ? STATEMENT_FRACTION : 0;
        double worker = roles.contains(Role.WORKER) ? WORKER_FRACTION : 0;
        double log = roles.contains(Role.LOG) ? LOG_FRACTION : 0;
        double sequencer = roles.contains(Role.LOG) ? SEQUENCER_FRACTION : 0;
        double scaledBytes = heapBytes * Math.min(MAX_SCALE, TOTAL_FRACTION / (statements + worker + log + sequencer));
        boolean isDedicatedLog = roles.equals(Set.of(Role.LOG));
        return new NodeBudget(
                (long) (statements * scaledBytes),
                (long) (worker * scaledBytes),
                (long) (log * scaledBytes),
                Math.min(isDedicatedLog ? MAX_DEDICATED_SEQUENCER_BYTES : MAX_SEQUENCER_BYTES, (long)
                        (sequencer * scaledBytes)),
                processorCount);
    }
}
