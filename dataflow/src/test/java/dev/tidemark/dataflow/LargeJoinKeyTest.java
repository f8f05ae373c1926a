package dev.tidemark.dataflow;

import static dev.tidemark.dataflow.TestPlans.INDEXED;
import static dev.tidemark.dataflow.TestPlans.UNINDEXED;
import static dev.tidemark.dataflow.TestPlans.addUpdates;
import static dev.tidemark.dataflow.TestPlans.createColumn;
import static dev.tidemark.dataflow.TestPlans.createScan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A few cutoffs are joined with a second input of which the rows of one join key exceed the memory of the statement. */
class LargeJoinKeyTest {
    private static final int ROW_COUNT = 10_000;
    private static final int CUTOFF_COUNT = 10;

    private final MemoryPool pool = new MemoryPool(1L << 30);

    static List<Plan> listPlans() {
        List<Plan> plans = new ArrayList<>();
        for (Plan.JoinKind kind :
                List.of(Plan.JoinKind.INNER, Plan.JoinKind.LEFT, Plan.JoinKind.SEMI, Plan.JoinKind.ANTI)) {
            for (List<Plan.JoinKey> keys : List.of(List.<Plan.JoinKey>of(), List.of(new Plan.JoinKey(2, 2, false)))) {
                // An index orders column 5 in the whole table, and column 7 within a key.
                for (int column : List.of(5, 7)) {
                    Expression residual =
                            new Expression.Comparison(ComparisonOperator.LESS, createColumn(column), createColumn(3));
                    plans.add(new Plan.Join(kind, createScan(UNINDEXED), createScan(INDEXED), keys, residual));
                }
            }
        }
        return plans;
    }

    @ParameterizedTest(name = "plan {index}")
    @MethodSource("listPlans")
    void rowsOfOneKeySpillAndCatchUp(Plan plan) {
        FakeDatabase database = createDatabase(1 << 20, 1 << 16);
        SplittableRandom random = new SplittableRandom(1);
        try (Dataflow live =
                DataflowPlan.compileWrite(plan, TestPlans.CATALOG).start(database, DataflowPlan.Mode.LIVE)) {
            Map<Row, Long> result = addUpdates(new HashMap<>(), live.hydrate(database.getTimestamp()));
            for (long step = 0; step < 3; step++) {
                database.beginTransaction();
                database.deleteRow(INDEXED, Row.of(step));
                database.upsertRow(UNINDEXED, Row.of(0L, 0L, 0L, random.nextLong(ROW_COUNT)));
                if (step == 1) {
                    database.deleteRow(UNINDEXED, Row.of(CUTOFF_COUNT - 1L));
                }
                addUpdates(result, live.advance(database.getTimestamp()));
            }
            assertThat(result).isNotEmpty().isEqualTo(new NaiveEvaluator(database, null).countRows(plan));
        }
        assertThat(pool.getUsedBytes()).isZero();
    }

    @ParameterizedTest(name = "plan {index}")
    @MethodSource("listPlans")
    void changesOfOneKeyMayExceedTheMemory(Plan plan) {
        FakeDatabase database = createDatabase(1 << 20, 1 << 16);
        try (Dataflow live =
                DataflowPlan.compileWrite(plan, TestPlans.CATALOG).start(database, DataflowPlan.Mode.LIVE)) {
            Map<Row, Long> result = addUpdates(new HashMap<>(), live.hydrate(database.getTimestamp()));
            // All cutoffs lose their matches, and then some regain them.
            for (long offset : List.of(2L * ROW_COUNT, 3L)) {
                database.beginTransaction();
                for (long id = 0; id < ROW_COUNT; id++) {
                    database.upsertRow(INDEXED, Row.of(id, id + offset, 0L, id + offset));
                }
                addUpdates(result, live.advance(database.getTimestamp()));
                assertThat(result).isEqualTo(new NaiveEvaluator(database, null).countRows(plan));
            }
        }
        assertThat(pool.getUsedBytes()).isZero();
    }

    @Test
    void frequentlyProbedKeyIsCachedIfTheStatementHasRoom() {
        FakeDatabase database = createDatabase(5 << 20, 1 << 19);
        try (Dataflow live = DataflowPlan.compile(listPlans().getFirst(), TestPlans.CATALOG)
                .start(database, DataflowPlan.Mode.LIVE)) {
            live.hydrate(database.getTimestamp()).drain(_ -> {});
            assertThat(pool.getUsedBytes()).as("bytes of the cached rows").isGreaterThan(3 << 20);
        }
    }

    private FakeDatabase createDatabase(long statementBytes, long sortRunBytes) {
        FakeDatabase database = new FakeDatabase(TestPlans.CATALOG, 1);
        database.setLimits(new DataflowLimits(
                pool.openContext(Cancellation::new, 0),
                FakeDatabase.EXECUTORS,
                statementBytes,
                1000,
                1000,
                8,
                1,
                sortRunBytes));
        for (long id = 0; id < ROW_COUNT; id++) {
            database.upsertRow(INDEXED, Row.of(id, id, 0L, id));
        }
        for (long id = 0; id < CUTOFF_COUNT; id++) {
            database.upsertRow(UNINDEXED, Row.of(id, 0L, 0L, id == 0 ? ROW_COUNT : id - 1));
        }
        return database;
    }
}
