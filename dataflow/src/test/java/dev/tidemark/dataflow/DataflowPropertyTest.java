package dev.tidemark.dataflow;

import static dev.tidemark.dataflow.TestPlans.addUpdates;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.sql.plan.Plan;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Random plans and update histories, checked against {@link NaiveEvaluator}. A failure names its seed. */
class DataflowPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("seeds", 3000);
    private static final int STEP_COUNT = 6;

    private record Result(Map<Row, Long> rows, Map<SqlError, Long> errors) {}

    private static final class Scenario {
        final PlanGenerator generator;
        final FakeDatabase database;
        final Plan plan;
        final DataflowPlan compiled;

        Scenario(long seed, Function<PlanGenerator, Plan> planSource) {
            generator = new PlanGenerator(new SplittableRandom(seed).nextLong(), false);
            database = new FakeDatabase(TestPlans.CATALOG, seed);
            database.setLimits(generator.generateLimits());
            generator.writeRows(database, 60, (_, _) -> false);
            plan = planSource.apply(generator);
            compiled = seed % 2 == 0
                    ? DataflowPlan.compileWrite(plan, TestPlans.CATALOG)
                    : DataflowPlan.compile(plan, TestPlans.CATALOG);
        }

        void commitTwoTransactions() {
            generator.writeRows(database, 8, (_, _) -> false);
            generator.writeRows(database, 3, (_, _) -> false);
        }

        Result evaluateOnce() {
            try (Dataflow dataflow = compiled.start(database, DataflowPlan.Mode.ONE_SHOT)) {
                Map<Row, Long> rows = addUpdates(new HashMap<>(), dataflow.hydrate(database.getTimestamp()));
                return new Result(rows, addErrors(Map.of(), dataflow));
            }
        }
    }

    @Test
    void advancingEqualsRecomputation() {
        checkSeeds(generator -> generator.generatePlan(3), DataflowPropertyTest::assertAdvancingEqualsRecomputation);
    }

    private static void assertAdvancingEqualsRecomputation(Scenario scenario) {
        assertAdvancingEqualsRecomputation(scenario, STEP_COUNT);
    }

    private static void assertAdvancingEqualsRecomputation(Scenario scenario, int stepCount) {
        FakeDatabase database = scenario.database;
        try (Dataflow live = scenario.compiled.start(database, DataflowPlan.Mode.LIVE)) {
            Map<Row, Long> rows = addUpdates(new HashMap<>(), live.hydrate(database.getTimestamp()));
            for (int step = 0; step < stepCount; step++) {
                Result result = new Result(rows, addErrors(Map.of(), live));
                assertThat(result).isEqualTo(scenario.evaluateOnce());
                assertMatchesDefinition(result, scenario);
                scenario.commitTwoTransactions();
                addUpdates(rows, live.advance(database.getTimestamp()));
            }
        }
    }

    /** Queries of these shapes use helper threads, or let the replicas rank computed columns. */
    @Test
    void parallelQueriesEqualTheirLiveEvaluation() {
        checkSeeds(PlanGenerator::generateParallelPlan, DataflowPropertyTest::assertAdvancingEqualsRecomputation);
    }

    @Test
    void joinsWithChangingThresholdsEqualRecomputation() {
        checkSeeds(PlanGenerator::generateThresholdPlan, DataflowPropertyTest::assertAdvancingEqualsRecomputation);
    }

    @Test
    void joinsWithChangingBranchesEqualRecomputation() {
        checkSeeds(
                SEED_COUNT / 2,
                generator -> generator.generateThresholdPlan(true),
                scenario -> assertAdvancingEqualsRecomputation(scenario, 40));
    }

    /** Past the limit on keys, the right input is resumed by keys. A stale row shows only after several changes of different rows. */
    @Test
    void joinsWithComputedInputsEqualRecomputation() {
        checkSeeds(
                SEED_COUNT / 5,
                PlanGenerator::generateComputedInputPlan,
                scenario -> assertAdvancingEqualsRecomputation(scenario, 40));
    }

    @Test
    void resultDependsOnlyOnRowsThatWereRead() {
        checkReadSets(generator -> generator.generatePlan(3));
    }

    @Test
    void parallelResultDependsOnlyOnRowsThatWereRead() {
        checkReadSets(PlanGenerator::generateParallelPlan);
    }

    private static void checkReadSets(Function<PlanGenerator, Plan> planSource) {
        checkSeeds(planSource, scenario -> {
            FakeDatabase database = scenario.database;
            try (Dataflow live = scenario.compiled.start(database, DataflowPlan.Mode.LIVE)) {
                Map<Row, Long> rows = addUpdates(new HashMap<>(), live.hydrate(database.getTimestamp()));
                scenario.commitTwoTransactions();
                addUpdates(rows, live.advance(database.getTimestamp()));
                List<ReadSpec> readSet = database.getReads().stream()
                        .filter(spec -> !(spec.reduction() instanceof ReadSpec.TopRows top && top.isHint()))
                        .toList();
                scenario.generator.writeRows(
                        database,
                        60,
                        (tableId, row) -> readSet.stream()
                                .anyMatch(spec -> spec.tableId() == tableId
                                        && RowSelector.compile(spec).matches(row)));
                assertThat(scenario.evaluateOnce()).isEqualTo(new Result(rows, addErrors(Map.of(), live)));
            }
        });
    }

    @Test
    void resumingYieldsTheDifferenceOfTwoEvaluations() {
        checkSeeds(generator -> generator.generatePlan(3), scenario -> {
            Result before = scenario.evaluateOnce();
            try (Dataflow resumed = scenario.compiled.resume(scenario.database, scenario.database.getTimestamp())) {
                for (int step = 0; step < 2; step++) {
                    scenario.commitTwoTransactions();
                    addUpdates(before.rows(), resumed.advance(scenario.database.getTimestamp()));
                    assertThat(new Result(before.rows(), addErrors(before.errors(), resumed)))
                            .isEqualTo(scenario.evaluateOnce());
                }
            }
        });
    }

    private static void assertMatchesDefinition(Result result, Scenario scenario) {
        Set<SqlError> possibleErrors = new HashSet<>();
        for (Long substitute : Arrays.asList(null, 0L, 3L)) {
            NaiveEvaluator naive = new NaiveEvaluator(scenario.database, substitute);
            Map<Row, Long> expected = naive.countRows(scenario.plan);
            possibleErrors.addAll(naive.getErrors());
            if (result.errors().isEmpty()) {
                assertThat(result.rows()).isEqualTo(expected);
            }
            if (possibleErrors.isEmpty()) {
                assertThat(result.errors()).isEmpty();
                return;
            }
        }
        assertThat(result.errors().values()).allMatch(count -> count > 0);
    }

    private static Map<SqlError, Long> addErrors(Map<SqlError, Long> initial, Dataflow dataflow) {
        Map<SqlError, Long> errors = new HashMap<>(initial);
        dataflow.getErrors().forEach((error, count) -> errors.merge(error, count, Long::sum));
        errors.values().removeIf(count -> count == 0);
        return errors;
    }

    private static void checkSeeds(Function<PlanGenerator, Plan> planSource, Consumer<Scenario> check) {
        checkSeeds(SEED_COUNT, planSource, check);
    }

    private static void checkSeeds(int seedCount, Function<PlanGenerator, Plan> planSource, Consumer<Scenario> check) {
        for (long seed = 0; seed < seedCount; seed++) {
            Scenario scenario = new Scenario(seed, planSource);
            try {
                check.accept(scenario);
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError(
                        "seed " + seed + " fails with " + scenario.database.getLimits() + " for " + scenario.plan, e);
            }
        }
    }
}
