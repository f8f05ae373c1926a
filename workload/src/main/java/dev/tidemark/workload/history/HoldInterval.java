package dev.tidemark.workload.history;

/**
 * The {@link System#nanoTime} from which a client had the first result of an explicit transaction, to that at which it sent COMMIT. If
 * that result was of a locking query, the transaction held its rows at least for this time.
 */
record HoldInterval(long startNanos, long endNanos) {
    static final HoldInterval NONE = new HoldInterval(Long.MAX_VALUE, Long.MIN_VALUE);
}
