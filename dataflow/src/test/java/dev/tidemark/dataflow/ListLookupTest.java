package dev.tidemark.dataflow;

import static dev.tidemark.dataflow.TestPlans.COMPOSITE;
import static dev.tidemark.dataflow.TestPlans.UNINDEXED;
import static dev.tidemark.dataflow.TestPlans.addUpdates;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Row;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.sql.plan.Plan;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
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
}
