package dev.tidemark.core;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A limit on the work that one request may cause on a shared thread. Work is counted in <em>steps</em> of roughly 10 ns, which
 * depend only on the request and the data, never on a clock. Used by one thread.
 */
public final class WorkBudget {
    private static final ScopedValue<@Nullable WorkBudget> CURRENT = ScopedValue.newInstance();

    private final long initialSteps;
    private long remainingSteps;

    /** Ends work that has used up its budget. It is no {@link SqlException}, so it never becomes the result of a statement. */
    public static final class ExhaustedException extends RuntimeException {
        private ExhaustedException() {
            super(null, null, false, false);
        }
    }

    public WorkBudget(long stepCount) {
        initialSteps = stepCount;
        remainingSteps = stepCount;
    }

    /** Returns whether the calling thread is inside {@link #run}. */
    public static boolean isActive() {
        return CURRENT.isBound() && CURRENT.get() != null;
    }

    /** Charges the budget of the innermost {@link #run} on the calling thread, if there is one. */
    public static void chargeActive(long stepCount) {
        if (CURRENT.isBound() && CURRENT.get() instanceof WorkBudget budget) {
            budget.chargeSteps(stepCount);
        }
    }

    /** Calls {@code work} without an active budget. */
    public static <T> T runWithoutBudget(Supplier<T> work) {
        return ScopedValue.where(CURRENT, null).call(work::get);
    }

    /** Calls {@code work} with this as the active budget. */
    public <T extends @Nullable Object> T run(Supplier<T> work) {
        return ScopedValue.where(CURRENT, this).call(work::get);
    }

    public long getRemainingSteps() {
        return remainingSteps;
    }

    public long getChargedSteps() {
        return initialSteps - remainingSteps;
    }

    /** Throws {@link ExhaustedException} if fewer than {@code stepCount} steps remain. */
    public void chargeSteps(long stepCount) {
        if (stepCount > remainingSteps) {
            throw new ExhaustedException();
        }
        remainingSteps -= stepCount;
    }
}
