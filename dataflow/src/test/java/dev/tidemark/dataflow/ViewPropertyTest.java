package dev.tidemark.dataflow;

import static dev.tidemark.dataflow.TestPlans.addUpdates;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.optimizer.Optimizer;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Random views, views on them and queries of them equal their definitions at every timestamp, however far maintenance lags. */
class ViewPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("seeds", 600);
    private static final int STEP_COUNT = 5;

    @Test
    void queriesOfViewsEqualTheirDefinitions() {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            Scenario scenario = new Scenario(seed);
            try {
                scenario.checkQueries();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed + " fails for " + scenario.definition, e);
            }
        }
    }

    private static final class Scenario {
        private final Random random;
        private final PlanGenerator generator;
        private final FakeDatabase database;
        private final ViewFixture views;

        /** The finishing plan of each view, by the definition that the generator uses as a leaf. */
        private final Map<Plan, Plan> storedPlans = new IdentityHashMap<>();

        private Plan definition;

        Scenario(long seed) {
            random = new Random(new SplittableRandom(seed).nextLong());
            generator = new PlanGenerator(random.nextLong(), true);
            database = new FakeDatabase(TestPlans.CATALOG, seed);
            database.setLimits(generator.generateLimits());
            database.enableSharedCopies();
            views = new ViewFixture(database);
        }

        void checkQueries() {
            generator.writeRows(database, 60, (_, _) -> false);
            createView();
            createView();
            Plan query = switch (random.nextInt(3)) {
                case 0 -> definition;
                case 1 -> selectByKey(definition);
                default -> generator.generatePlan(random.nextInt(3));
            };
            definition = query;
            DataflowPlan compiled = DataflowPlan.compile(
                    Optimizer.replan(substituteViews(query), database.getCatalog()), database.getCatalog());
            Map<Long, Map<Row, Long>> history = new TreeMap<>();
            try (Dataflow live = compiled.start(database, DataflowPlan.Mode.LIVE)) {
                Map<Row, Long> liveRows = addUpdates(new HashMap<>(), live.hydrate(database.getTimestamp()));
                for (int step = 0; step < STEP_COUNT; step++) {
                    views.maintainCopies(() -> random.nextInt(4) > 0, random.nextInt(6) == 0);
                    generator.writeRows(database, 12, (_, _) -> false);
                    Map<Row, Long> expected = new NaiveEvaluator(database, null).countRows(query);
                    history.put(database.getTimestamp(), expected);
                    assertThat(addUpdates(liveRows, live.advance(database.getTimestamp())))
                            .isEqualTo(expected);
                }
            }
            history.forEach((timestamp, expected) -> {
                try (Dataflow once = compiled.start(database, DataflowPlan.Mode.ONE_SHOT)) {
                    assertThat(addUpdates(new HashMap<>(), once.hydrate(timestamp)))
                            .isEqualTo(expected);
                    assertThat(once.getErrors().isEmpty()).isTrue();
                }
            });
        }

        private Plan selectByKey(Plan view) {
            int column = random.nextInt(Math.min(2, view.types().size()));
            return view.types().get(column).equals(SqlType.INT8)
                    ? new Plan.Filter(
                            view,
                            new Expression.Comparison(
                                    ComparisonOperator.EQUAL,
                                    TestPlans.createColumn(column),
                                    TestPlans.createConstant((long) random.nextInt(4))))
                    : view;
        }

        private void createView() {
            definition = random.nextInt(8) == 0
                    ? generator.generateKeyJoin()
                    : generator.generatePlan(1 + random.nextInt(2));
            int id = views.createView(substituteViews(definition), random.nextInt(4) == 0);
            try {
                views.createIndex(id, List.of(random.nextInt(definition.types().size())));
            } catch (SqlException e) {
                assertThat(e.getState()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
            }
            storedPlans.put(definition, views.getView(id).plan());
            generator.addView(definition);
        }

        private Plan substituteViews(Plan plan) {
            return storedPlans.containsKey(plan) ? storedPlans.get(plan) : Plans.mapInputs(plan, this::substituteViews);
        }
    }
}
