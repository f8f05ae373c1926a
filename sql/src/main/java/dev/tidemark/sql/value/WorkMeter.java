package dev.tidemark.sql.value;

import dev.tidemark.core.WorkBudget;
import dev.tidemark.core.memory.MemoryContext;

/**
 * Counts the work of one function call that can take more than linear time. The call then ends when the active {@link WorkBudget} is
 * exhausted or its statement is cancelled, however its expression was compiled. Not thread-safe.
 */
public final class WorkMeter {
    /** About 40 microseconds. Less work is not charged. */
    private static final int MIN_CHARGED_STEPS = 4096;

    private long unchargedSteps;

    /** Announces one operation of {@code stepCount} steps that cannot be interrupted. */
    public static void chargeOperation(long stepCount) {
        if (stepCount >= MIN_CHARGED_STEPS) {
            WorkBudget.chargeActive(stepCount);
            MemoryContext.getCurrent().throwIfCancelled();
        }
    }

    public void addSteps(long stepCount) {
        unchargedSteps += stepCount;
        if (unchargedSteps >= MIN_CHARGED_STEPS) {
            chargeOperation(unchargedSteps);
            unchargedSteps = 0;
        }
    }
}
