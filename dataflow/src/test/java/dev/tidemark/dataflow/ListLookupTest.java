package dev.tidemark.dataflow;

import static dev.tidemark.dataflow.TestPlans.COMPOSITE;
import static dev.tidemark.dataflow.TestPlans.UNINDEXED;
import static dev.tidemark.dataflow.TestPlans.addUpdates;
import static dev.tidemark.dataflow.TestPlans.createColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.Plan;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A join supplies the second column of a primary key, and an IN list the first. */
class ListLookupTest {
    @ParameterizedTest
    @CsvSource({"10, 5", "500, 5", "500, 100", "500, 5000"})
    void readsHaveFewKeysAndFollowChanges(int joinKeyCount, int listLength) {
        FakeDatabase database = new FakeDatabase(TestPlans.CATALOG, 1);
        SplittableRandom random = new SplittableRandom(1);
        for (long id = 0; id < joinKeyCount; id++) {
            database.upsertRow(UNINDEXED, Row.of(id, 0L, 0L, 0L));
            database.upsertRow(COMPOSITE, Row.of(random.nextLong(2L * listLength), id, 0L, 0L));
        }
        Plan plan = TestPlans.createJoin(
                Plan.JoinKind.LEFT,
                TestPlans.createEqualityScan(
                        UNINDEXED, 0, LongStream.range(0, joinKeyCount).boxed().toList()),
                0,
                TestPlans.createEqualityScan(
                        COMPOSITE, 0, LongStream.range(0, listLength).boxed().toList()),
                1);
        try (Dataflow live = DataflowPlan.compile(plan, TestPlans.CATALOG).start(database, DataflowPlan.Mode.LIVE)) {
            Map<Row, Long> result = addUpdates(new HashMap<>(), live.hydrate(database.getTimestamp()));
            for (long step = 0; step < 3; step++) {
                database.beginTransaction();
                for (Row row : database.listRows(COMPOSITE, database.getTimestamp())) {
                    if (random.nextBoolean()) {
                        database.deleteRow(COMPOSITE, row);
                        database.upsertRow(
                                COMPOSITE,
                                Row.of(random.nextLong(2L * listLength), random.nextLong(2L * joinKeyCount), step, 0L));
                    }
                }
                addUpdates(result, live.advance(database.getTimestamp()));
                assertThat(result).isEqualTo(new NaiveEvaluator(database, null).countRows(plan));
            }
        }
        assertThat(database.getReads())
                .map(read -> read.condition() instanceof KeyCondition.Equal equal
                        ? equal.keys().size()
                        : 0)
                .allMatch(keyCount -> keyCount <= 10_000);
    }

    /** The 3 million keys of this batch would take several times the pool's size. */
    @Test
    void correlatedLookupCountsItsKeysWhileItBuildsThem() {
        Row parameters =
                Row.of((Object) Row.of(LongStream.range(0, 5_000).boxed().toArray()));
        FakeDatabase database = new FakeDatabase(TestPlans.CATALOG, 1) {
            @Override
            public StatementContext getContext() {
                return new StatementContext(parameters, 0, 0, StatementContext.EMPTY.settings());
            }
        };
        MemoryContext memory = new MemoryPool(64 << 20).openContext(Cancellation::new, 0);
        database.setLimits(new DataflowLimits(memory, FakeDatabase.EXECUTORS, 32 << 20, 1000, 1000, 8, 1, 1 << 20));
        SqlType arrayType = SqlType.INT8.toArrayType();
        Plan left = new Plan.Values(
                LongStream.range(0, 300)
                        .mapToObj(id -> List.of(TestPlans.createConstant(id), TestPlans.createConstant(-id)))
                        .toList(),
                List.of(SqlType.INT8, SqlType.INT8));
        Expression residual = new Expression.And(List.of(
                new Expression.AnyComparison(
                        ComparisonOperator.EQUAL, createColumn(2), new Expression.Parameter(0, arrayType)),
                new Expression.AnyComparison(
                        ComparisonOperator.EQUAL,
                        createColumn(3),
                        new Expression.Tuple(List.of(createColumn(0), createColumn(1)), arrayType))));
        Plan plan = new Plan.Join(Plan.JoinKind.LEFT, left, TestPlans.createScan(COMPOSITE), List.of(), residual);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        assertThatThrownBy(() -> TestPlans.queryRows(plan, database))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        error -> assertThat(error.getState()).isEqualTo(SqlState.OUT_OF_MEMORY));
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(300 << 20);
    }
}
