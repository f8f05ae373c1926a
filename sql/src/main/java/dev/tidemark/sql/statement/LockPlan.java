package dev.tidemark.sql.statement;

import com.google.common.math.LongMath;
import dev.tidemark.core.Row;
import dev.tidemark.sql.binder.LockedRows;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.plan.StatementPlan;
import dev.tidemark.sql.syntax.LockingClause;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that the locking clauses of one query of a statement cover.
 *
 * @param candidates returns the primary key of each of {@code targets}, which is NULL where an outer join found no row. It omits the
 *     skipped rows. With a {@code limit}, it returns the first rows in order, as many as its hidden parameter says.
 * @param limit the query's LIMIT. As in PostgreSQL, the rows of {@code offset} are locked too.
 * @param isCorrelated whether skipping a row can add any other row to the candidates
 * @param parameterIndex the first of the hidden parameters of this plan, which follow those of the statement
 * @param claim present if this is the only plan of a SELECT that skips rows
 */
public record LockPlan(
        List<Target> targets,
        StatementPlan.Query candidates,
        @Nullable Expression limit,
        @Nullable Expression offset,
        boolean isCorrelated,
        int parameterIndex,
        @Nullable Claim claim) {
    public LockPlan(
            List<Target> targets,
            StatementPlan.Query candidates,
            @Nullable Expression limit,
            @Nullable Expression offset,
            boolean isCorrelated,
            int parameterIndex) {
        this(targets, candidates, limit, offset, isCorrelated, parameterIndex, null);
    }

    /**
     * The whole statement, restricted to the rows that it has locked, so that it reads no other row of a queue.
     *
     * @param keyParameterIndex the first of the hidden parameters that hold an array of the locked values for each column of a candidate. One
     *     with the ids of their locks follows.
     * @param hasOnlyLockedScan whether the statement, before optimization, scans one table once, and locks the rows of that scan
     */
    public record Claim(StatementPlan.Query query, int keyParameterIndex, boolean hasOnlyLockedScan) {}

    /** A table whose rows are locked. {@code keyColumns} are the positions of its primary key in a candidate. */
    public record Target(
            int tableId, List<Integer> keyColumns, LockingClause.Mode mode, LockingClause.WaitPolicy waitPolicy) {}

    public LockPlan withClaim(Claim newClaim) {
        return new LockPlan(targets, candidates, limit, offset, isCorrelated, parameterIndex, newClaim);
    }

    /** Returns {@code context} with the key parameters of {@link #claim} for the candidates {@code rows}, whose locks have {@code lockIds}. */
    public StatementContext bindKeys(StatementContext context, List<Row> rows, Collection<Long> lockIds) {
        int startIndex = Objects.requireNonNull(claim).keyParameterIndex();
        @Nullable
        Object[] values = Arrays.copyOf(context.parameters().getValues(), startIndex + candidates.outputWidth() + 1);
        for (Target target : targets) {
            for (int index = 0; index < target.keyColumns().size(); index++) {
                values[startIndex + target.keyColumns().get(index)] = collectKeyValues(rows, target.tableId(), index);
            }
        }
        values[values.length - 1] = Row.of(lockIds.toArray());
        return context.withParameters(Row.of(values));
    }

    /** Returns the values that {@code rows} have for the key column at {@code keyIndex}, in all targets of the table {@code tableId}. */
    private Row collectKeyValues(List<Row> rows, int tableId, int keyIndex) {
        return Row.of(targets.stream()
                .filter(target -> target.tableId() == tableId)
                .flatMap(target ->
                        rows.stream().map(row -> row.get(target.keyColumns().get(keyIndex))))
                .distinct()
                .toArray());
    }

    /** Returns {@code context} with values for the hidden parameters of this plan. */
    public StatementContext bindParameters(StatementContext context, Collection<Long> skippedIds, long candidateCount) {
        @Nullable
        Object[] values = Arrays.copyOf(
                context.parameters().getValues(),
                Math.max(context.parameters().getValues().length, parameterIndex + LockedRows.PARAMETER_COUNT));
        values[parameterIndex] = Row.of(skippedIds.toArray());
        values[parameterIndex + 1] = candidateCount;
        return context.withParameters(Row.of(values));
    }

    /** Returns how many candidates to lock, which is {@link Long#MAX_VALUE} for all. The statement itself rejects a negative count. */
    public long evaluateRowCount(StatementContext context) {
        return evaluateCount(limit, context) instanceof Long limitCount
                ? LongMath.saturatedAdd(limitCount, Objects.requireNonNullElse(evaluateCount(offset, context), 0L))
                : Long.MAX_VALUE;
    }

    public boolean hasWaitPolicy(LockingClause.WaitPolicy waitPolicy) {
        return targets.stream().anyMatch(target -> target.waitPolicy() == waitPolicy);
    }

    private static @Nullable Long evaluateCount(@Nullable Expression count, StatementContext context) {
        return count != null && ExpressionCompiler.compile(count).evaluate(Row.EMPTY, context) instanceof Long value
                ? Long.valueOf(Math.max(value, 0))
                : null;
    }
}
