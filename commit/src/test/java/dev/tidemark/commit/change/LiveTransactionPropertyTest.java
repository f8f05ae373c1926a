package dev.tidemark.commit.change;

import static dev.tidemark.dataflow.TestPlans.CATALOG;
import static dev.tidemark.dataflow.TestPlans.INDEXED;
import static dev.tidemark.dataflow.TestPlans.UNINDEXED;
import static dev.tidemark.dataflow.TestPlans.createScan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.FakeDatabase;
import dev.tidemark.dataflow.PlanGenerator;
import dev.tidemark.dataflow.TestPlans;
import dev.tidemark.dataflow.ViewFixture;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.optimizer.Optimizer;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The catch-up, the fold and the read set of random statements, checked against evaluation from scratch. A failure names its seed. */
class LiveTransactionPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("seeds", 2000);
    private static final int STEP_COUNT = 4;

    @Test
    void catchUpEqualsEvaluationFromScratch() {
        checkSeeds(Scenario::checkCatchUp);
    }

    @Test
    void partialCatchUpEqualsEvaluationFromScratch() {
        checkSeeds(scenario -> {
            scenario.checkCatchUp();
            scenario.live.startStaging();
            scenario.live.markComplete();
        });
    }

    /** The earlier write has at most 6 net updates, and a catch-up adds at most 12. */
    @Test
    void stagedWriteFreesTheUpdatesThatCorrectionsCancel() {
        checkSeeds(SEED_COUNT / 20, 60, scenario -> {
            scenario.checkCatchUp();
            scenario.failureCount += scenario.live.getError() == null ? 0 : 1;
            if (scenario.failureCount == 0) {
                assertThat(scenario.live.getStatements().getFirst().getUpdates())
                        .hasSizeLessThan(24);
            }
            scenario.live.startStaging();
            scenario.live.markComplete();
        });
    }

    @Test
    void writesOutsideTheReadSetDoNotChangeTheResult() {
        checkSeeds(Scenario::checkReadSet);
    }

    @Test
    void foldEqualsEvaluationFromScratch() {
        checkSeeds(Scenario::checkFold);
    }

    @Test
    void smallTransactionCarriesNoRangeOfAnEarlierEvaluation() {
        checkSeeds(SEED_COUNT / 10, STEP_COUNT, Scenario::checkCarriedRanges);
    }

    private static void checkSeeds(Consumer<Scenario> check) {
        checkSeeds(SEED_COUNT, STEP_COUNT, check);
    }

    private static void checkSeeds(int seedCount, int stepCount, Consumer<Scenario> check) {
        for (long seed = 0; seed < seedCount; seed++) {
            Scenario scenario = new Scenario(seed);
            try (LiveTransaction live = scenario.live) {
                for (int step = 0; step < stepCount; step++) {
                    live.evaluateStatements();
                    check.accept(scenario);
                    scenario.views.maintainCopies(scenario.random::nextBoolean, false);
                    scenario.generator.writeRows(scenario.database, 10, (_, _) -> false);
                    live.advanceTimestamp(scenario.database.getTimestamp());
                }
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed + " fails for " + scenario.plan.getPlan(), e);
            }
        }
    }

    private static final class Scenario {
        final SplittableRandom random;
        final PlanGenerator generator;
        final ViewFixture views;
        final FakeDatabase database;
        final ExecutablePlan plan;

        /** Equals {@link #plan}, with the definition of its view in place of the view. */
        final ExecutablePlan referencePlan;

        /** A statement that precedes {@link #plan} in its transaction, or null. */
        final ExecutablePlan earlierWrite;

        final LiveTransaction live;

        /** The steps at which {@link #live} has failed. Such a step frees no updates. */
        int failureCount;

        Scenario(long seed) {
            random = new SplittableRandom(seed);
            boolean readsView = random.nextBoolean();
            generator = new PlanGenerator(random.nextLong(), readsView);
            database = new FakeDatabase(CATALOG, seed);
            database.setLimits(generator.generateLimits());
            generator.writeRows(database, 100, (_, _) -> false);
            views = new ViewFixture(database);
            if (readsView) {
                Plan definition = generator.generateMaintainedPlan();
                Plan view = views.getView(views.createView(definition, true)).plan();
                views.maintainCopies(() -> true, false);
                generator.writeRows(database, 4, (_, _) -> false);
                UnaryOperator<Plan> query = random.nextInt(4) == 0
                        ? UnaryOperator.identity()
                        : input -> TestPlans.createJoin(Plan.JoinKind.LEFT, createScan(UNINDEXED), 1, input, 0);
                plan = compileQuery(Optimizer.replan(query.apply(view), database.getCatalog()));
                referencePlan = compileQuery(query.apply(definition));
            } else {
                plan = compileQuery(
                        random.nextInt(4) == 0 ? generator.generatePlan(2) : generator.generateTopRowsPlan());
                referencePlan = plan;
            }
            earlierWrite = random.nextInt(3) == 0 ? compileColumnRotation() : null;
            RequestLimits limits =
                    random.nextBoolean() ? RequestLimits.DEFAULT : new RequestLimits(random.nextInt(20), 1 << 20, 1024);
            live = startTransaction(plan, new Host(database, limits, false), new WorkingSet());
        }

        void checkCatchUp() {
            assertThat(getResult(live)).isEqualTo(evaluateFromScratch());
        }

        void checkReadSet() {
            List<ReadSpec> readSet =
                    live.collectStatementReads(ReadSet.createCopyTarget()).toSpecs();
            generator.writeRows(
                    database,
                    60,
                    (tableId, row) -> readSet.stream()
                            .anyMatch(spec -> spec.tableId() == tableId
                                    && RowSelector.compile(spec).matches(row)));
            checkCatchUp();
        }

        void checkFold() {
            if (!live.isSmall()) {
                return;
            }
            generator.writeRows(database, 10, (_, _) -> false);
            Host sequencer = new Host(database, RequestLimits.DEFAULT, true);
            WorkingSet workingSet = WorkingSet.of(live.getCarriedReads());
            workingSet.advanceTimestamp(
                    sequencer,
                    live.getTimestamp(),
                    database.getTimestamp(),
                    MemoryContext.UNTRACKED,
                    RequestLimits.DEFAULT.createBudget(),
                    _ -> {});
            try (LiveTransaction folded = startTransaction(plan, sequencer, workingSet)) {
                folded.evaluateStatements();
                assertThat(getResult(folded)).isEqualTo(evaluateFromScratch());
            } catch (TooLargeException _) {
                // The sequencer answers with a mismatch, and the gateway catches up.
            }
        }

        /** An evaluation from the carried reads must need each range among them. A view also records reads that it may not need. */
        void checkCarriedRanges() {
            List<CarriedRead> reads = plan.equals(referencePlan) && live.isSmall() && live.getError() == null
                    ? live.getCarriedReads()
                    : List.of();
            Host sequencer = new Host(database, RequestLimits.DEFAULT, true);
            for (CarriedRead read : reads) {
                if (!(read.spec().condition() instanceof KeyCondition.Equal)) {
                    WorkingSet otherReads = WorkingSet.of(
                            reads.stream().filter(other -> !other.equals(read)).toList());
                    try (LiveTransaction folded = startTransaction(plan, sequencer, otherReads)) {
                        assertThatThrownBy(folded::evaluateStatements, "without %s", read.spec())
                                .isInstanceOf(TooLargeException.class);
                    }
                }
            }
        }

        private ExecutablePlan compileQuery(Plan source) {
            return ExecutablePlan.compile(
                    new StatementPlan.Query(source, List.of(), source.types().size()), database.getCatalog());
        }

        /** Returns an UPDATE that rotates the non-key columns of three rows. */
        private ExecutablePlan compileColumnRotation() {
            List<Expression> rows = List.of(
                    createTuple(0, 1, 2, 3), createTuple(0, 2, 3, 1), new Expression.Constant(null, SqlType.RECORD));
            Plan source = new Plan.Project(TestPlans.createEqualityScan(INDEXED, 0, List.of(1L, 2L, 3L)), rows);
            return ExecutablePlan.compile(new StatementPlan.Write(source, INDEXED, List.of()), database.getCatalog());
        }

        private static Expression createTuple(int... columns) {
            return new Expression.Tuple(
                    IntStream.of(columns).mapToObj(TestPlans::createColumn).toList(), SqlType.RECORD);
        }

        private LiveTransaction startTransaction(ExecutablePlan query, Host host, WorkingSet workingSet) {
            LiveTransaction transaction = new LiveTransaction(
                    host, database.getCatalog(), database.getTimestamp(), workingSet, host.isSequencer());
            if (earlierWrite != null) {
                transaction.add(LiveStatement.create(earlierWrite, StatementContext.EMPTY, null));
            }
            transaction.add(LiveStatement.create(query, StatementContext.EMPTY, null));
            return transaction;
        }

        /** Returns the rows, or nothing if the statement fails. */
        private static Optional<Map<Row, Long>> getResult(LiveTransaction transaction) {
            if (transaction.getError() != null) {
                return Optional.empty();
            }
            StatementOutput output =
                    transaction.getStatements().getLast().getEffect().output();
            return Optional.of(TestPlans.addUpdates(new HashMap<>(), UpdateCursor.of(output.rows())));
        }

        private Optional<Map<Row, Long>> evaluateFromScratch() {
            Host host = new Host(database, RequestLimits.DEFAULT, false);
            try (LiveTransaction reference = startTransaction(referencePlan, host, new WorkingSet())) {
                reference.evaluateStatements();
                return getResult(reference);
            }
        }
    }

    /** Serves the rows and the changes of {@code database}, or only its changes if {@code isSequencer}. */
    private record Host(FakeDatabase database, RequestLimits limits, boolean isSequencer)
            implements TransactionHost, DataSource {
        @Override
        public UpdateCursor read(ReadSpec spec, long timestamp) {
            if (isSequencer) {
                throw new TooLargeException();
            }
            return database.read(spec, timestamp);
        }

        @Override
        public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
            return database.readChanges(spec, afterTimestamp, timestamp);
        }

        @Override
        public boolean servesCommittedHistory() {
            return !isSequencer;
        }

        @Override
        public boolean isThreadSafe() {
            return !isSequencer;
        }

        @Override
        public DataSource getSource() {
            return this;
        }

        @Override
        public Cancellation getCancellation() {
            return database.getCancellation();
        }

        @Override
        public RequestLimits getLimits() {
            return limits;
        }

        @Override
        public DataflowLimits getDataflowLimits() {
            return database.getLimits();
        }

        @Override
        public void stageUpdate(TableUpdate update) {
            // The statements keep their updates in memory, and no scenario commits.
        }

        @Override
        public SqlError validateStage(long timestamp) {
            throw new UnsupportedOperationException("no statement inserts keys");
        }

        @Override
        public long allocateSequenceValue(int sequenceId, long expectedCount) {
            return database.allocateSequenceValue(sequenceId);
        }

        @Override
        public List<Row> readSystemRelation(String name, Row arguments) {
            return database.readSystemRelation(name, arguments);
        }
    }
}
