package dev.tidemark.commit.change;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A write whose plan only filters and projects one scan, in a form that workers evaluate with a {@link ChunkEncoder}.
 *
 * @param steps the plan's operators in order. They are not merged, so a row fails here exactly if it fails in the dataflow.
 * @param minReferencedBytes smaller retractions of one page are staged as rows
 */
public record RowLocalWrite(List<Step> steps, TableDefinition target, int minReferencedBytes) {
    /** A predicate, or a tuple that replaces the row. It needs no statement context. */
    public record Step(Expression expression, boolean isFilter) {}

    /** Binds {@code plan}, whose strategy must be {@link WriteStrategy.RowLocal}. */
    static RowLocalWrite bindContext(ExecutablePlan plan, StatementContext context, RequestLimits limits) {
        WriteStrategy.RowLocal strategy = (WriteStrategy.RowLocal) plan.getWriteStrategy();
        List<Step> steps = strategy.steps().stream()
                .map(step -> new Step(ConstantFolder.bindContext(step.expression(), context), step.isFilter()))
                .toList();
        return new RowLocalWrite(steps, Objects.requireNonNull(plan.getTargetTable()), limits.getMinReferencedBytes());
    }

    /** Returns a function from a scanned row to the output row of {@code steps}, which is null if a filter rejects it. */
    static Evaluator compileSteps(List<Step> steps) {
        Step[] stepArray = steps.toArray(Step[]::new);
        Evaluator[] evaluators = steps.stream()
                .map(Step::expression)
                .map(PrepaidEvaluator::compile)
                .toArray(Evaluator[]::new);
        return (input, context) -> {
            Row row = input;
            for (int index = 0; index < evaluators.length; index++) {
                if (!stepArray[index].isFilter()) {
                    row = (Row) Objects.requireNonNull(evaluators[index].evaluate(row, context));
                } else if (!evaluators[index].isTrue(row, context)) {
                    return null;
                }
            }
            return row;
        };
    }

    /** Adds the operators of {@code plan} to {@code steps} and returns its scan, or null if it has another shape. */
    static Plan.@Nullable Scan collectSteps(Plan plan, List<Step> steps) {
        if (!(collectUpperSteps(plan, steps) instanceof Plan.Scan scan)) {
            return null;
        }
        Expression filter = LinearPlan.collapse(scan).getFilter();
        if (filter != null) {
            steps.addFirst(new Step(filter, true));
        }
        return scan;
    }

    /** Adds the filters and projections at the top of {@code plan} to the front of {@code steps}, and returns their input. */
    static Plan collectUpperSteps(Plan plan, List<Step> steps) {
        switch (plan) {
            case Plan.Filter filter -> {
                steps.addFirst(new Step(filter.predicate(), true));
                return collectUpperSteps(filter.input(), steps);
            }
            case Plan.Project project -> {
                steps.addFirst(new Step(new Expression.Tuple(project.expressions(), SqlType.RECORD), false));
                return collectUpperSteps(project.input(), steps);
            }
            default -> {
                return plan;
            }
        }
    }
}
