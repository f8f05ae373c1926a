package dev.tidemark.workload.freight;

import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The shape of a pipeline and the result that the transaction rules prescribe for it. A mixed pipeline repeats two
 * INSERTs into {@code dispatch_orders} and three UPDATEs of {@code shipments}; a blind one has only the INSERTs.
 *
 * @param failureIndex the index of the INSERT that violates a constraint, or -1
 */
record Pipeline(RequestKind kind, int length, int failureIndex) {
    /** An order that the load creates, so that inserting it again is a unique violation. */
    static final long EXISTING_ORDER_ID = 0;

    /** Draws 20 to 50 statements; 5% of the pipelines contain one that fails. */
    static Pipeline drawPipeline(RequestKind kind, RandomGenerator random) {
        Pipeline valid = new Pipeline(kind, random.nextInt(20, 51), -1);
        if (random.nextInt(100) >= 5) {
            return valid;
        }
        return new Pipeline(
                kind,
                valid.length,
                random.ints(0, valid.length).filter(valid::isBlind).findFirst().orElseThrow());
    }

    boolean isBlind(int index) {
        return kind == RequestKind.PIPELINE_BLIND || index % 5 < 2;
    }

    /** Returns the exclusive end index of each transaction. In split mode each UPDATE is a transaction of its own. */
    int[] getTransactionEnds() {
        return IntStream.rangeClosed(1, length)
                .filter(end ->
                        end == length || (kind == RequestKind.PIPELINE_SPLIT && !(isBlind(end - 1) && isBlind(end))))
                .toArray();
    }

    /** Returns how many leading statements must commit: all, or those through the last UPDATE before the failure. */
    int getExpectedCommitCount() {
        if (failureIndex < 0) {
            return length;
        }
        return kind == RequestKind.PIPELINE_SPLIT ? failureIndex - failureIndex % 5 : 0;
    }
}
