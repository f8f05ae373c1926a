package dev.tidemark.dataflow;

import static dev.tidemark.dataflow.TestPlans.INDEXED;
import static dev.tidemark.dataflow.TestPlans.UNINDEXED;
import static dev.tidemark.dataflow.TestPlans.createColumn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Row;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A join within the right input of another, after that one has passed its limit of two keys. */
class TrackedJoinTest {
    private final FakeDatabase database = new FakeDatabase(TestPlans.CATALOG, 1);

    /** Row 2 changes while no left row has its key, and after the inner join has seen it with the threshold in row 10. */
    @Test
    void rowThatChangedBeforeItsKeyWasTrackedJoinsWithItsNewValue() {
        database.setLimits(
                new DataflowLimits(MemoryContext.UNTRACKED, FakeDatabase.EXECUTORS, 1L << 30, 2, 100, 1, 1, 1 << 20));
        Plan indexed = TestPlans.createScan(INDEXED);
        Plan inner = new Plan.Join(
                Plan.JoinKind.INNER,
                indexed,
                indexed,
                List.of(new Plan.JoinKey(1, 0, false)),
                new Expression.Comparison(ComparisonOperator.LESS, createColumn(2), createColumn(7)));
        Plan plan = TestPlans.createJoin(
                Plan.JoinKind.INNER,
                TestPlans.createEqualityScan(UNINDEXED, 0, List.of(1L, 2L, 20L, 21L, 22L)),
                0,
                new Plan.Project(inner, List.of(createColumn(0), createColumn(2))),
                0);
        writeRow(INDEXED, 1, 5, 0);
        writeRow(INDEXED, 2, 5, 0);
        writeRow(INDEXED, 10, 100, 9);
        List.of(1, 20, 21).forEach(key -> writeRow(UNINDEXED, key, 0, 0));
        List<Runnable> steps = List.of(
                () -> writeRow(UNINDEXED, 22, 0, 0),
                () -> writeRow(INDEXED, 10, 100, 3),
                () -> writeRow(INDEXED, 2, 7, 0),
                () -> writeRow(UNINDEXED, 2, 0, 0),
                () -> writeRow(INDEXED, 10, 100, 9));

        try (Dataflow live =
                DataflowPlan.compileWrite(plan, TestPlans.CATALOG).start(database, DataflowPlan.Mode.LIVE)) {
            Map<Row, Long> rows = TestPlans.addUpdates(new HashMap<>(), live.hydrate(database.getTimestamp()));
            for (Runnable step : steps) {
                step.run();
                TestPlans.addUpdates(rows, live.advance(database.getTimestamp()));
            }

            assertThat(rows).hasSize(2).isEqualTo(TestPlans.queryRows(plan, database));
        }
    }

    private void writeRow(int tableId, long key, long operand, long threshold) {
        database.beginTransaction();
        database.upsertRow(tableId, Row.of(key, 10L, operand, threshold));
    }
}
