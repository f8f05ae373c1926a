package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.optimizer.Optimizer;
import dev.tidemark.sql.plan.SortKey;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A write whose {@code outputs} are the three columns that {@link StatementPlan.Write} describes. {@code returning} is null without that clause. */
public record BoundWrite(
        int tableId,
        Relation relation,
        List<Expression> outputs,
        @Nullable List<ResultColumn> returning,
        List<SortKey> returningOrder) {
    private static final Expression NO_ROW = new Constant(null, SqlType.RECORD);

    /** Each null argument stands for an absent row. */
    public static BoundWrite create(
            int tableId, Relation relation, @Nullable Expression oldRow, @Nullable Expression newRow) {
        return new BoundWrite(
                tableId,
                relation,
                List.of(Objects.requireNonNullElse(oldRow, NO_ROW), Objects.requireNonNullElse(newRow, NO_ROW), NO_ROW),
                null,
                List.of());
    }

    public static Expression createRow(List<? extends Expression> values) {
        return new Expression.Tuple(List.copyOf(values), SqlType.RECORD);
    }

    public StatementPlan.Write createPlan(PlanningContext planning) {
        return createPlan(new Optimizer(planning));
    }

    public StatementPlan.Write createPlan(Optimizer optimizer) {
        return new StatementPlan.Write(
                optimizer.createPlan(relation, outputs), tableId, listReturningTypes(), returningOrder);
    }

    boolean changesExistingRows() {
        return !outputs.get(StatementPlan.Write.OLD_ROW).equals(NO_ROW);
    }

    public List<SqlType> listReturningTypes() {
        return returning == null
                ? List.of()
                : returning.stream().map(ResultColumn::type).toList();
    }
}
