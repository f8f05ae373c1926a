package dev.tidemark.gateway.statement;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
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

    private final Map<ExecutablePlan, Dependency> planners = new IdentityHashMap<>(0);
    private final List<PlanningError> planningErrors = new ArrayList<>(0);
    private int failureCount;
    private @Nullable Function<Catalog, ?> lastPlanner;

    /** Whether a dependency was not retained, so that every other catalog is invalid. */
    private boolean incomplete;

    private record PlanningError(SqlError error, Function<Catalog, ?> planner) {}

    /** {@code context} is that of the only execution of {@code plan} that matters, or null if there are several. */
    private record Dependency(
            Function<Catalog, ExecutablePlan> planner,
            @Nullable StatementContext context) {}

    /** Returns whether {@code statement}, which has run {@code plan}, would do the same under {@code catalog}. */
    public static boolean hasSamePlan(ExecutablePlan plan, Statement statement, Catalog catalog) {
        return hasSamePlan(plan, new Dependency(statement.planner(), statement.context()), catalog);
    }

    private static boolean hasSamePlan(ExecutablePlan plan, Dependency dependency, Catalog catalog) {
        try {
            ExecutablePlan later = dependency.planner().apply(catalog);
            return plan.isEquivalent(later)
                    || (dependency.context() instanceof StatementContext context && plan.isEquivalent(later, context));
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

    public void addPlan(ExecutablePlan plan, Statement statement) {
        if (!tryAddExecution(plan, statement)) {
            planners.put(plan, new Dependency(statement.planner(), statement.context()));
            lastPlanner = statement.planner();
        }
    }

    /** Adds {@code plan} of {@code statement}, which there is no memory to retain. */
    public void addUnretainedPlan(ExecutablePlan plan, Statement statement) {
        incomplete |= !tryAddExecution(plan, statement);
    }

    /** Adds {@code plan} of {@code statement}, which fails at every timestamp. */
    public void addFailingPlan(ExecutablePlan plan, Statement statement) {
        if (!tryAddExecution(plan, statement) && tryCountFailure(statement.planner())) {
            addPlan(plan, statement);
        }
    }

    /** Returns false if {@code plan} has not been added. */
    private boolean tryAddExecution(ExecutablePlan plan, Statement statement) {
        Dependency known = planners.get(plan);
        if (known != null && !statement.context().equals(known.context())) {
            planners.put(plan, new Dependency(known.planner(), null));
        }
        return known != null;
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
