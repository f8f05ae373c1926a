package dev.tidemark.sql.optimizer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Entropy;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.RelationValidator;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.PlanValidator;
import java.util.List;
import org.junit.jupiter.api.Test;

class ValidatorTest {
    private static final Column FIRST = new Column(0, SqlType.INT8);
    private static final Column SECOND = new Column(1, SqlType.INT8);
    private static final Expression ONE = new Expression.Constant(1L, SqlType.INT8);
    private static final Relation ROWS = new Relation.Values(List.of(FIRST), List.of(List.of(ONE)));
    private static final Plan SCAN = new Plan.Scan(1, new AccessPath.Full(), null, List.of(SqlType.INT8));

    @Test
    void rejectsAColumnThatIsDefinedTwice() {
        assertThatThrownBy(() ->
                        RelationValidator.validateSubtree(new Relation.Extend(ROWS, List.of(FIRST), List.of(ONE))))
                .hasMessageContaining("defined twice");
    }

    @Test
    void rejectsAColumnThatAnAggregateHasRemoved() {
        Relation count = new Relation.Aggregate(ROWS, List.of(), List.of(SECOND), List.of(AggregateCall.COUNT_ROWS));
        assertThatThrownBy(() -> RelationValidator.validateSubtree(
                        new Relation.Filter(count, List.of(new Expression.IsNull(FIRST)))))
                .hasMessageContaining("not an input");
    }

    @Test
    void acceptsAnOuterColumnOnlyInASubquery() {
        Relation correlated = new Relation.Filter(ROWS, List.of(new Expression.IsNull(SECOND)));
        assertThat(RelationValidator.validateSubtree(correlated)).isTrue();
        assertThatThrownBy(() -> RelationValidator.validateStatement(correlated, List.of()))
                .hasMessageContaining("not defined");
    }

    @Test
    void rejectsAShiftedColumn() {
        for (Column column : List.of(SECOND, new Column(0, SqlType.TEXT))) {
            assertThatThrownBy(() -> PlanValidator.validatePlan(new Plan.Project(SCAN, List.of(column))))
                    .hasMessageContaining("not among the inputs");
        }
    }

    @Test
    void rejectsACopyOfAnUnrepeatableOperator() {
        for (Plan plan : List.of(new Plan.Ordinal(SCAN, null), new Plan.TopK(SCAN, List.of(), List.of(), ONE, null))) {
            assertThatThrownBy(() -> PlanValidator.validateRewrite(plan, new Plan.Union(List.of(plan, plan))))
                    .hasMessageContaining("not repeatable");
        }
        Projection anyRow = new Projection(Relations.keepFirstRow(ROWS, List.of(), List.of()), List.of(FIRST));
        assertThatThrownBy(() -> new PlanningContext().copy(anyRow)).hasMessageContaining("without an order");
    }

    @Test
    void rejectsCopiesOfAVolatileCallThatDisagree() {
        Plan plan = new Plan.Project(
                SCAN,
                List.of(
                        new Entropy(7, null, List.of(FIRST)).toExpression(),
                        new Entropy(7, null, List.of()).toExpression()));
        assertThatThrownBy(() -> PlanValidator.validatePlan(plan)).hasMessageContaining("call site 7");
    }
}
