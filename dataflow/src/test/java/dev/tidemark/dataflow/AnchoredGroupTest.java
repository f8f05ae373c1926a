package dev.tidemark.dataflow;

import static dev.tidemark.dataflow.TestPlans.INDEXED;
import static dev.tidemark.dataflow.TestPlans.UNINDEXED;
import static dev.tidemark.dataflow.TestPlans.addUpdates;
import static dev.tidemark.dataflow.TestPlans.createCall;
import static dev.tidemark.dataflow.TestPlans.createColumn;
import static dev.tidemark.dataflow.TestPlans.createConstant;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.optimizer.Optimizer;
import dev.tidemark.sql.plan.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A few groups of an aggregate over a join equal their definition while the anchors, the facts and the stored copy change. */
class AnchoredGroupTest {
    private static final int SEED_COUNT = 600;
    private static final int STEP_COUNT = 8;
    private static final List<Integer> TABLE_IDS = List.of(INDEXED, UNINDEXED, TestPlans.COMPOSITE);

    @Test
    void readsOfFewGroupsEqualTheDefinition() {
        int anchoredCount = 0;
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            try {
                anchoredCount += checkScenario(seed) ? 1 : 0;
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed + " fails", e);
            }
        }
        assertThat(anchoredCount).isGreaterThan(SEED_COUNT / 4);
    }

    /** Returns whether the query read an accumulation of facts by their join keys. */
    private static boolean checkScenario(long seed) {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        PlanGenerator generator = new PlanGenerator(random.nextLong(), false);
        FakeDatabase database = new FakeDatabase(TestPlans.CATALOG, seed);
        database.setLimits(generator.generateLimits());
        database.enableSharedCopies();
        ViewFixture views = new ViewFixture(database);
        generator.writeRows(database, 120, (_, _) -> false);
        Plan definition = drawDefinition(random);
        Plan stored = views.getView(views.createView(definition)).plan();
        UnaryOperator<Plan> selection = drawSelection(random);
        Plan query = Optimizer.replan(selection.apply(stored), database.getCatalog());

        boolean isAnchored = false;
        try (Dataflow live =
                DataflowPlan.compile(query, database.getCatalog()).start(database, DataflowPlan.Mode.LIVE)) {
            views.maintainCopies(random::nextBoolean, false);
            generator.writeRows(database, 6, (_, _) -> false);
            Map<Row, Long> liveRows = addUpdates(new HashMap<>(), live.hydrate(database.getTimestamp()));
            for (int step = 0; step < STEP_COUNT; step++) {
                views.maintainCopies(random::nextBoolean, false);
                generator.writeRows(database, 8, (_, _) -> false);
                Map<Row, Long> expected = new NaiveEvaluator(database, null).countRows(selection.apply(definition));
                assertThat(addUpdates(liveRows, live.advance(database.getTimestamp())))
                        .isEqualTo(expected);
                assertThat(TestPlans.queryRows(query, database)).isEqualTo(expected);
                isAnchored |= database.getAccumulatedLookupCount() > 0;
            }
        }
        return isAnchored;
    }

    private static Plan drawDefinition(Random random) {
        boolean isLeftJoin = random.nextInt(3) == 0;
        Plan join = TestPlans.createJoin(
                isLeftJoin ? Plan.JoinKind.LEFT : Plan.JoinKind.INNER,
                drawInput(random),
                random.nextInt(3) == 0 ? 3 : 0,
                drawInput(random),
                1 + random.nextInt(2));
        List<Expression> keys = random.nextInt(3) == 0
                ? List.of(createColumn(random.nextInt(3)), createColumn(random.nextInt(8)))
                : List.of(createColumn(random.nextInt(3)));
        return new Plan.Aggregate(
                join,
                keys,
                List.of(
                        isLeftJoin && random.nextInt(4) > 0
                                ? createCall("count", createColumn(4))
                                : createCall("count"),
                        createCall(random.nextBoolean() ? "sum" : "max", createColumn(3 + random.nextInt(5)))));
    }

    private static Plan drawInput(Random random) {
        Plan scan = TestPlans.createScan(TABLE_IDS.get(random.nextInt(TABLE_IDS.size())));
        return random.nextInt(3) > 0
                ? scan
                : new Plan.Filter(
                        scan, new Expression.Comparison(ComparisonOperator.LESS, createColumn(3), createConstant(4L)));
    }

    /** Returns a selection by one or two constant keys, or by the keys in as many rows of a table. */
    private static UnaryOperator<Plan> drawSelection(Random random) {
        List<Long> keys =
                random.longs(1 + random.nextInt(2), 0, 5).boxed().distinct().toList();
        Expression isSelected = keys.size() == 1
                ? new Expression.Comparison(ComparisonOperator.EQUAL, createColumn(0), createConstant(keys.getFirst()))
                : new Expression.AnyComparison(
                        ComparisonOperator.EQUAL,
                        createColumn(0),
                        new Expression.Constant(Row.of(keys.toArray()), SqlType.INT8.toArrayType()));
        return random.nextBoolean()
                ? view -> new Plan.Filter(view, isSelected)
                : view -> TestPlans.createJoin(
                        Plan.JoinKind.INNER, TestPlans.createEqualityScan(INDEXED, 0, keys), 1, view, 0);
    }
}
