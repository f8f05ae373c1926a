package dev.tidemark.gateway.view;

/**
 * Decides how a maintainer that lags proceeds: in steps over a bounded range of timestamps, whose sizes predict the remaining
 * work, or by a rebuild if that reads fewer rows. Without it, inputs that change faster than the maintainer follows would
 * make each step larger than the last, and keep the workers from discarding their history. Not thread-safe.
 */
final class CatchUpPolicy {
    static final long MIN_STEP_MICROS = 4_000_000;

    /** A step with fewer changes doubles the range of the next, so that a long idle period takes few steps. */
    static final long SMALL_STEP_CHANGE_COUNT = 250_000;

    private long stepMicros = MIN_STEP_MICROS;
    private double lastChangesPerMicro;
    private double sustainedChangesPerMicro;
    private long failedRebuildBudget;

    /** Returns the timestamp at which the step from {@code progress} ends. */
    long chooseStepEnd(long progress, long latestTimestamp) {
        return progress + Math.min(stepMicros, latestTimestamp - progress);
    }

    /** Records a step that covered {@code rangeMicros} and read {@code changeCount} changes. */
    void recordStep(long rangeMicros, long changeCount) {
        boolean wasBounded = rangeMicros >= stepMicros;
        double changesPerMicro = wasBounded ? (double) changeCount / rangeMicros : 0;
        // One large transaction says nothing about the steps after it, so a rate counts only if it lasts for two.
        sustainedChangesPerMicro = Math.min(changesPerMicro, lastChangesPerMicro);
        lastChangesPerMicro = changesPerMicro;
        stepMicros = wasBounded && changeCount < SMALL_STEP_CHANGE_COUNT ? 2 * stepMicros : MIN_STEP_MICROS;
        failedRebuildBudget = wasBounded ? failedRebuildBudget : 0;
    }

    /**
     * Returns how many rows a rebuild may read before it is abandoned, or 0 if none should be attempted. Each attempt has at
     * least twice the budget of the last, so the abandoned ones together cost at most twice the remaining steps.
     */
    long takeRebuildBudget(long lagMicros) {
        long remainingChangeCount = (long) (sustainedChangesPerMicro * lagMicros);
        if (remainingChangeCount < Math.max(SMALL_STEP_CHANGE_COUNT, 2 * failedRebuildBudget)) {
            return 0;
        }
        failedRebuildBudget = remainingChangeCount;
        return remainingChangeCount;
    }
}
