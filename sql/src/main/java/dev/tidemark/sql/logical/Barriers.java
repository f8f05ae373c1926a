package dev.tidemark.sql.logical;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.plan.LinearPlan;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * A barrier passes on the rows of its input, and no condition that can fail moves below it. Other conditions and join keys do.
 *
 * <p>It is a series of one element for each row. So it stays a barrier when its plan is imported again, and every release can run it.
 */
public final class Barriers {
    private static final String FUNCTION = "generate_series(int4,int4)";
    private static final Expression BOUND = new Expression.Constant((long) Integer.MIN_VALUE, SqlType.INT4);
    private static final List<Expression> ARGUMENTS = List.of(BOUND, BOUND);

    private Barriers() {}

    public static Relation createBarrier(PlanningContext context, Relation input) {
        return new Relation.FlatMap(input, FUNCTION, ARGUMENTS, false, List.of(context.createColumn(SqlType.INT4)));
    }

    public static boolean isBarrier(Relation.FlatMap flatMap) {
        return flatMap.function().equals(FUNCTION) && flatMap.arguments().equals(ARGUMENTS);
    }

    /** Returns the test of whether an expression over the columns of the tree {@code relation} can fail, once their definitions are substituted.
     * A call without columns counts, because the rows decide whether it is evaluated. */
    public static Predicate<Expression> createFailureTest(Relation relation) {
        BitSet fallibleIds = new BitSet();
        Predicate<Expression> canFail =
                expression -> LinearPlan.canFailForAnyRow(expression) || ColumnSets.readsAny(expression, fallibleIds);
        addFallibleIds(relation, canFail, fallibleIds);
        return canFail;
    }

    private static void addFallibleIds(Relation relation, Predicate<Expression> canFail, BitSet fallibleIds) {
        Relations.getInputs(relation).forEach(input -> addFallibleIds(input, canFail, fallibleIds));
        List<? extends List<? extends Expression>> definitions = switch (relation) {
            case Relation.Extend extend -> List.of(extend.expressions());
            case Relation.Union union -> union.inputColumns();
            default -> List.of();
        };
        List<Column> columns = Relations.getDefinedColumns(relation);
        for (List<? extends Expression> expressions : definitions) {
            for (int index = 0; index < columns.size(); index++) {
                if (canFail.test(expressions.get(index))) {
                    fallibleIds.set(columns.get(index).index());
                }
            }
        }
    }
}
