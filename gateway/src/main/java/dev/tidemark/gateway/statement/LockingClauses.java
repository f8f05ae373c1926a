package dev.tidemark.gateway.statement;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.statement.LockPlan;
import dev.tidemark.sql.syntax.LockingClause;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The FOR UPDATE and FOR SHARE clauses of one execution of a statement.
 *
 * @param planner returns the plans for a catalog, in the order in which their rows are locked
 * @param skipsRows whether the statement is a query with SKIP LOCKED, whose result depends on the locks of others
 * @param timeoutMillis the longest wait for a lock, or 0 for no limit
 */
public record LockingClauses(Function<Catalog, List<Plan>> planner, boolean skipsRows, long timeoutMillis) {
    /** A {@link LockPlan} with its compiled {@link LockPlan#candidates} and {@link LockPlan#claim}. */
    public record Plan(
            LockPlan lock,
            ExecutablePlan candidates,
            @Nullable ExecutablePlan claim) {
        public static Plan compile(LockPlan lock, Catalog catalog) {
            return new Plan(
                    lock,
                    ExecutablePlan.compile(lock.candidates(), catalog),
                    lock.claim() == null
                            ? null
                            : ExecutablePlan.compile(lock.claim().query(), catalog));
        }
    }

    /** Returns {@code statement} with the clauses that {@code planner} plans. {@code locks} are their plans under any catalog. */
    public static Statement addTo(
            Statement statement, List<LockPlan> locks, Function<Catalog, List<Plan>> planner, long timeoutMillis) {
        StatementContext context = statement.context();
        for (LockPlan lock : locks) {
            context = lock.bindParameters(context, List.of(), 0);
        }
        boolean skipsRows = locks.stream().anyMatch(lock -> lock.hasWaitPolicy(LockingClause.WaitPolicy.SKIP_LOCKED));
        return statement.withLocking(context, new LockingClauses(planner, skipsRows, timeoutMillis));
    }
}
