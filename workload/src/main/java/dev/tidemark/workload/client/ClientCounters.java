package dev.tidemark.workload.client;

import java.util.concurrent.atomic.LongAdder;

/** Error and retry counts shared by all sessions of a run. Thread-safe. */
public final class ClientCounters {
    final LongAdder retries = new LongAdder();
    final LongAdder refusals = new LongAdder();
    final LongAdder abandoned = new LongAdder();
    final LongAdder unknownOutcomes = new LongAdder();
    final LongAdder unknownCommitted = new LongAdder();
    final LongAdder reconnects = new LongAdder();

    /**
     * The counts at one instant.
     *
     * @param retries requests sent again
     * @param refusals retryable errors received
     * @param abandoned requests that were still failing with retryable errors at the retry timeout
     * @param unknownOutcomes writes that ended with 40003 or a broken connection
     * @param unknownCommitted those of the unknown outcomes that a look-up reported as committed
     * @param reconnects connections replaced after a failure
     */
    public record Snapshot(
            long retries, long refusals, long abandoned, long unknownOutcomes, long unknownCommitted, long reconnects) {
        public Snapshot add(Snapshot other) {
            return new Snapshot(
                    retries + other.retries,
                    refusals + other.refusals,
                    abandoned + other.abandoned,
                    unknownOutcomes + other.unknownOutcomes,
                    unknownCommitted + other.unknownCommitted,
                    reconnects + other.reconnects);
        }
    }

    /** Returns the current counts. */
    public Snapshot takeSnapshot() {
        return new Snapshot(
                retries.sum(),
                refusals.sum(),
                abandoned.sum(),
                unknownOutcomes.sum(),
                unknownCommitted.sum(),
                reconnects.sum());
    }
}
