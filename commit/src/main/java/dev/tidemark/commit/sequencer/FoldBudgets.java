package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.core.WorkBudget;

/**
 * The work that one commit request may cause on the sequencer's thread. A request that exceeds either budget gets a mismatch.
 *
 * <p>It still commits. Its gateway catches up under a reservation, after which the tail holds nothing to evaluate, and only
 * changes that its filters reject cheaply.
 *
 * @param scan pays for examining changes in the tail, and for the filters of reads
 * @param evaluation pays for evaluating statements again
 */
record FoldBudgets(WorkBudget scan, WorkBudget evaluation) {
    static final int STEPS_PER_CHANGE = 16;

    /** Enough for 16,384 changes and a short filter. */
    private static final int SCAN_STEPS = 16_384 * 2 * STEPS_PER_CHANGE;

    /**
     * The same for a request that asks for a reservation. That does not defer the changes outside its reads, so on a table with
     * heavy ingest the request would exceed the lower limit in every attempt.
     */
    private static final int RETRY_SCAN_STEPS = 16 * SCAN_STEPS;

    private static final int EVALUATION_STEPS = 32_768;

    /** Keeps a long pipeline on one hot row foldable. Ordering a statement costs about as much without a conflict. */
    private static final int EVALUATION_STEPS_PER_STATEMENT = 128;

    private static final int STEPS_PER_EVALUATED_ROW = 16;

    static FoldBudgets create(CommitRequest request) {
        long statementCount = request.statements().size();
        return new FoldBudgets(
                createScanBudget(request),
                new WorkBudget(EVALUATION_STEPS + EVALUATION_STEPS_PER_STATEMENT * statementCount));
    }

    static WorkBudget createScanBudget(CommitRequest request) {
        return new WorkBudget(request.reservation() == null ? SCAN_STEPS : RETRY_SCAN_STEPS);
    }

    long getChargedSteps() {
        return scan.getChargedSteps() + evaluation.getChargedSteps();
    }

    void chargeRows(long rowCount) {
        evaluation.chargeSteps(STEPS_PER_EVALUATED_ROW * rowCount);
    }
}
