package dev.tidemark.gateway.statement;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The plans and planning errors behind the results that a client has received for statements which its {@link StepEvaluator} does not
 * hold: streamed queries, and statements that failed whatever the data. Not thread-safe.
 */
public final class CatalogDependencies {
    /** Each failure retains its statement, of which not all is counted. */
    private static final int MAX_FAILURE_COUNT = 64;

    private final Map<ExecutablePlan, Function<Catalog, ExecutablePlan>> planners = new IdentityHashMap<>(0);
    private final List<PlanningError> planningErrors = new ArrayList<>(0);
    private int failureCount;
    private @Nullable Function<Catalog, ?> lastPlanner;

    /** Whether a dependency was not retained, so that every other catalog is invalid. */
    private boolean incomplete;

    private record PlanningError(SqlError error, Function<Catalog, ?> planner) {}

    public static boolean hasSamePlan(ExecutablePlan plan, Function<Catalog, ExecutablePlan> planner, Catalog catalog) {
        try {
            return plan.isEquivalent(planner.apply(catalog));
        } catch (SqlException e) {
            return false;
        }
    }

    public static boolean hasSameError(SqlError error, Function<Catalog, ?> planner, Catalog catalog) {
        try {
            Object _ = planner.apply(catalog);
            return false;
        } catch (SqlException e) {
            return e.getState() == error.state() && e.getError().message().equals(error.message());
        }
    }

    public void addPlan(ExecutablePlan plan, Function<Catalog, ExecutablePlan> planner) {
        if (planners.putIfAbsent(plan, planner) == null) {
            lastPlanner = planner;
        }
    }

    /** Adds {@code plan} of a statement that there is no memory to retain. */
    public void addUnretainedPlan(ExecutablePlan plan) {
        incomplete |= !planners.containsKey(plan);
    }

    /** Adds {@code plan} of a statement that fails at every timestamp. */
    public void addFailingPlan(ExecutablePlan plan, Function<Catalog, ExecutablePlan> planner) {
        if (!planners.containsKey(plan) && tryCountFailure(planner)) {
            addPlan(plan, planner);
        }
    }

    public void addPlanningError(SqlError error, Function<Catalog, ?> planner) {
        if (tryCountFailure(planner)) {
            planningErrors.add(new PlanningError(error, planner));
        }
    }

    /** Adds the planning error of a statement that there is no memory to retain. */
    public void addUnretainedError() {
        incomplete = true;
    }

    /** Returns whether {@code catalog}, which is a later one, gives the same plans and errors. */
    public boolean areValid(Catalog catalog) {
        return !incomplete
                && planners.entrySet().stream()
                        .allMatch(entry -> hasSamePlan(entry.getKey(), entry.getValue(), catalog))
                && planningErrors.stream()
                        .allMatch(failure -> hasSameError(failure.error(), failure.planner(), catalog));
    }

    /** Returns whether {@code planner} is the last one that was retained. */
    public boolean isLastAdded(Function<Catalog, ?> planner) {
        return planner.equals(lastPlanner);
    }

    private boolean tryCountFailure(Function<Catalog, ?> planner) {
        incomplete |= ++failureCount > MAX_FAILURE_COUNT;
        if (!incomplete) {
            lastPlanner = planner;
        }
        return !incomplete;
    }

    /** Timeouts and resource errors do not follow from the catalog or the data. */
    public static boolean isValidated(SqlError error) {
        return !error.state().isRetryable()
                && error.state() != SqlState.QUERY_CANCELED
                && error.state() != SqlState.DISK_FULL
                && error.state() != SqlState.OUT_OF_MEMORY;
    }
}
