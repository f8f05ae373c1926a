package dev.tidemark.sql.catalog;

import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.AggregateLayout;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The definition of an <em>immediate</em> fragment: sums and counts over one table, or over an inner equality join of two. Each write
 * commits its changes to such a fragment with its rows, so the stored copies are exact at every timestamp.
 *
 * @param filter reads the columns of the first input's table, followed by those of the second
 * @param outputs the columns of {@link ViewFragment#rows}, over the same columns
 */
public record ImmediateShape(List<Input> inputs, @Nullable Expression filter, List<Expression> outputs) {
    /** A table with {@code width} columns, whose {@code joinColumns} equal those of the other input. */
    public record Input(int tableId, int width, List<Integer> joinColumns) {}

    /** Returns null unless every aggregate of {@code layout} commutes, and {@code rows} has a supported shape. */
    public static @Nullable ImmediateShape find(Plan rows, @Nullable AggregateLayout layout) {
        if (layout == null || layout.keys().size() > layout.groupWidth()) {
            return null;
        }
        LinearPlan top = LinearPlan.collapse(rows);
        return switch (top.source()) {
            case Plan.Scan scan ->
                new ImmediateShape(
                        List.of(new Input(scan.tableId(), scan.types().size(), List.of())),
                        top.getFilter(),
                        top.outputs());
            case Plan.Join join when join.kind() == Plan.JoinKind.INNER -> findJoin(top, join);
            default -> null;
        };
    }

    public List<Integer> listTableIds() {
        return inputs.stream().map(Input::tableId).toList();
    }

    private static @Nullable ImmediateShape findJoin(LinearPlan top, Plan.Join join) {
        LinearPlan left = LinearPlan.collapse(join.left());
        LinearPlan right = LinearPlan.collapse(join.right());
        if (!(left.source() instanceof Plan.Scan leftScan)
                || !(right.source() instanceof Plan.Scan rightScan)
                || leftScan.tableId() == rightScan.tableId()
                || join.keys().isEmpty()
                || join.keys().stream().anyMatch(Plan.JoinKey::nullsMatch)) {
            return null;
        }
        int leftWidth = leftScan.types().size();
        List<Expression> joinOutputs = new ArrayList<>(left.outputs());
        joinOutputs.addAll(shiftColumns(right.outputs(), leftWidth));
        LinearPlan joined = new LinearPlan(join, List.of(), joinOutputs);
        List<Expression> conjuncts = new ArrayList<>(left.conjuncts());
        conjuncts.addAll(shiftColumns(right.conjuncts(), leftWidth));
        conjuncts.addAll(joined.substituteAll(Expressions.splitConjuncts(join.residual())));
        conjuncts.addAll(joined.substituteAll(top.conjuncts()));
        List<Integer> leftColumns = join.keys().stream()
                .map(key -> Expressions.findColumn(left.outputs().get(key.leftColumn())))
                .toList();
        List<Integer> rightColumns = join.keys().stream()
                .map(key -> Expressions.findColumn(right.outputs().get(key.rightColumn())))
                .toList();
        // Whether a failing condition is evaluated for a row would depend on the order of the join.
        if (leftColumns.contains(-1)
                || rightColumns.contains(-1)
                || conjuncts.stream().anyMatch(LinearPlan::canFail)) {
            return null;
        }
        return new ImmediateShape(
                List.of(
                        new Input(leftScan.tableId(), leftWidth, leftColumns),
                        new Input(rightScan.tableId(), rightScan.types().size(), rightColumns)),
                conjuncts.isEmpty() ? null : Expressions.combineConjuncts(conjuncts),
                joined.substituteAll(top.outputs()));
    }

    private static List<Expression> shiftColumns(List<Expression> expressions, int distance) {
        return expressions.stream()
                .map(expression -> Expressions.remapColumns(expression, column -> column + distance))
                .toList();
    }
}
