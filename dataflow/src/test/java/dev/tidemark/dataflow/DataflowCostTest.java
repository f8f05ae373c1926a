package dev.tidemark.dataflow;

import static dev.tidemark.dataflow.TestPlans.INDEXED;
import static dev.tidemark.dataflow.TestPlans.UNINDEXED;
import static dev.tidemark.dataflow.TestPlans.addUpdates;
import static dev.tidemark.dataflow.TestPlans.createCall;
import static dev.tidemark.dataflow.TestPlans.createColumn;
import static dev.tidemark.dataflow.TestPlans.createConstant;
import static dev.tidemark.dataflow.TestPlans.createJoin;
import static dev.tidemark.dataflow.TestPlans.createScan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.dataflow.source.Accumulator;
import dev.tidemark.dataflow.source.AdditiveRows;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.Functions;
import dev.tidemark.sql.function.ResolvedCall;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The reads and the memory that plans need, counted rather than timed. */
class DataflowCostTest {
    private static final int ROW_COUNT = 20_000;
    private static final long MEMORY_LIMIT_BYTES = 6 << 20;

    /** Too little for {@link #ROW_COUNT} rows, values or groups. */
    private static final long SPILL_LIMIT_BYTES = 3 << 19;

    private final FakeDatabase database = new FakeDatabase(TestPlans.CATALOG, 1);
    private final MemoryPool pool = new MemoryPool(1L << 30);

    @BeforeEach
    void insertRows() {
        for (long id = 0; id < ROW_COUNT; id++) {
            database.upsertRow(INDEXED, Row.of(id, id / 2, id % 7, id));
            database.upsertRow(UNINDEXED, Row.of(id, id, id % 7, id));
        }
    }

    @Test
    void primaryKeyReadHasNoFilterAndPassesItsRowThrough() {
        Plan plan = new Plan.Project(
                TestPlans.createEqualityScan(
                        INDEXED, 0, List.of(5L), new Expression.Not(new Expression.IsNull(createColumn(1)))),
                List.of(new Expression.Tuple(LinearPlan.createColumns(TestPlans.TYPES), SqlType.RECORD)));
        Row output = TestPlans.queryRows(plan, database).keySet().iterator().next();

        ReadSpec expected = ReadSpec.of(INDEXED, new KeyCondition.Equal(List.of(0), Set.of(KeyCodec.encode(5L))));
        assertThat(database.getReads()).containsExactly(expected);
        assertThat(DataflowPlan.compile(plan, TestPlans.CATALOG).getInitialReads(StatementContext.EMPTY))
                .containsExactly(expected);
        assertThat(output.get(0)).isSameAs(database.listRows(INDEXED, 0).get(5));
    }

    @Test
    void joinKeysNarrowTheScanBelowAnAggregate() {
        Plan counts = new Plan.Aggregate(createScan(INDEXED), List.of(createColumn(1)), List.of(createCall("count")));
        Plan plan =
                createJoin(Plan.JoinKind.LEFT, TestPlans.createEqualityScan(UNINDEXED, 0, List.of(3L)), 1, counts, 0);

        assertThat(TestPlans.queryRows(plan, database)).containsOnlyKeys(Row.of(3L, 3L, 3L, 3L, 3L, 2L));
        assertThat(database.getReads().getLast().condition())
                .isEqualTo(new KeyCondition.Equal(List.of(1), Set.of(KeyCodec.encode(3L))));
    }

    @Test
    void joinOnAnOrOfTwoIndexesReadsEachByItsKeys() {
        Expression residual = new Expression.Or(List.of(
                new Expression.Comparison(ComparisonOperator.EQUAL, createColumn(4), createColumn(0)),
                new Expression.Comparison(ComparisonOperator.EQUAL, createColumn(5), createColumn(0))));
        List<Long> ids =
                LongStream.range(0, 1000).map(index -> index * 9).boxed().toList();
        Plan plan = new Plan.Join(
                Plan.JoinKind.INNER,
                TestPlans.createEqualityScan(UNINDEXED, 0, ids),
                createScan(INDEXED),
                List.of(),
                residual);

        assertThat(TestPlans.queryRows(plan, database)).hasSize(2999);
        assertThat(database.getReads()).allMatch(read -> read.condition() instanceof KeyCondition.Equal);
        assertThat(database.getReturnedRowCount()).isEqualTo(4000);
    }

    @Test
    void aggregatesAndExtremesRunOnTheReplicas() {
        Plan plan = new Plan.Aggregate(
                createScan(UNINDEXED),
                List.of(),
                List.of(createCall("min", createColumn(3)), createCall("count"), createCall("max", createColumn(1))));

        assertThat(TestPlans.queryRows(plan, database)).containsOnlyKeys(Row.of(0L, (long) ROW_COUNT, ROW_COUNT - 1L));
        assertThat(database.getReturnedRowCount()).isLessThan(50);
    }

    @Test
    void topRowsByAnExpressionAreChosenOnTheReplicas() {
        Expression computed = new Expression.Coalesce(List.of(createColumn(2), createConstant(0L)), SqlType.INT8);
        Plan plan = new Plan.TopK(
                new Plan.Project(createScan(UNINDEXED), List.of(createColumn(0), computed)),
                List.of(),
                List.of(new SortKey(1, true, true)),
                createConstant(2L),
                null);
        assertThat(TestPlans.queryRows(plan, database)).containsOnlyKeys(Row.of(6L, 6L), Row.of(13L, 6L));
        assertThat(database.getReturnedRowCount()).isEqualTo(2);
    }

    @Test
    void advanceReadsInProportionToTheChanges() {
        Plan join = createJoin(Plan.JoinKind.INNER, createScan(UNINDEXED), 1, createScan(INDEXED), 1);
        List<Plan> plans = List.of(
                join,
                createJoin(Plan.JoinKind.ANTI, createScan(INDEXED), 3, createScan(UNINDEXED), 3),
                new Plan.Aggregate(join, List.of(createColumn(2)), List.of(createCall("max", createColumn(3)))),
                new Plan.TopK(
                        createScan(INDEXED),
                        List.of(2),
                        List.of(new SortKey(3, true, true)),
                        createConstant(2L),
                        null));
        for (Plan plan : plans) {
            try (Dataflow dataflow = startLive(plan)) {
                database.beginTransaction();
                database.upsertRow(INDEXED, Row.of(1L, 9L, 1L, database.getTimestamp()));
                database.upsertRow(UNINDEXED, Row.of(1L, 8L, 1L, database.getTimestamp()));
                long rowCountBefore = database.getReturnedRowCount();
                dataflow.advance(database.getTimestamp()).drain(_ -> {});
                assertThat(database.getReturnedRowCount() - rowCountBefore).isLessThan(20);
            }
        }
    }

    @Test
    void claimingJobsReadsOnlyTheHeadOfTheQueue() {
        Plan plan = new Plan.TopK(
                createScan(INDEXED), List.of(), List.of(new SortKey(1, false, false)), createConstant(1L), null);
        try (Dataflow dataflow = startLive(plan)) {
            assertThat(database.getReads().getLast().condition()).isInstanceOf(KeyCondition.Range.class);
            database.beginTransaction();
            LongStream.range(0, 200).forEach(id -> database.deleteRow(INDEXED, Row.of(id)));

            assertThat(addUpdates(new HashMap<>(), dataflow.advance(1)))
                    .isEqualTo(Map.of(Row.of(0L, 0L, 0L, 0L), -1L, Row.of(200L, 100L, 4L, 200L), 1L));
            assertThat(database.getReturnedRowCount()).isLessThan(1000);
        }
    }

    @Test
    void firstRowsOfLargeGroupsAreTrackedOneGroupAtATime() {
        Plan groups = TestPlans.createEqualityScan(
                INDEXED, 2, LongStream.range(0, 7).boxed().toList());
        try (Dataflow dataflow = startLive(
                new Plan.TopK(groups, List.of(2), List.of(new SortKey(3, false, false)), createConstant(1L), null))) {
            assertThat(database.getReturnedRowCount()).isLessThan(1000);
            database.beginTransaction();
            database.deleteRow(INDEXED, Row.of(2L));
            database.deleteRow(INDEXED, Row.of(ROW_COUNT - 1L));

            assertThat(addUpdates(new HashMap<>(), dataflow.advance(1)))
                    .isEqualTo(Map.of(Row.of(2L, 1L, 2L, 2L), -1L, Row.of(9L, 4L, 2L, 9L), 1L));
        }
    }

    @Test
    void limitOverAJoinReadsOnlyTheHeadOfItsOrderedInput() {
        Plan unclaimed = createJoin(Plan.JoinKind.ANTI, createScan(INDEXED), 0, createScan(UNINDEXED), 0);
        database.deleteRow(UNINDEXED, Row.of(300L));
        database.deleteRow(UNINDEXED, Row.of(400L));
        try (Dataflow dataflow = startLive(
                new Plan.TopK(unclaimed, List.of(), List.of(new SortKey(1, false, false)), createConstant(1L), null))) {
            database.beginTransaction();
            database.upsertRow(UNINDEXED, Row.of(300L, 0L, 0L, 0L));

            assertThat(addUpdates(new HashMap<>(), dataflow.advance(1)))
                    .isEqualTo(Map.of(Row.of(300L, 150L, 6L, 300L), -1L, Row.of(400L, 200L, 1L, 400L), 1L));
            assertThat(database.getReturnedRowCount()).isLessThan(ROW_COUNT / 4);
        }
    }

    @Test
    void groupedExtremesAndJoinedCountsAreReducedOnTheReplicas() {
        Plan extremes = new Plan.Aggregate(
                createScan(UNINDEXED), List.of(createColumn(2)), List.of(createCall("max", createColumn(3))));
        Plan join = createJoin(
                Plan.JoinKind.INNER,
                new Plan.Project(createScan(UNINDEXED), List.of(createColumn(2))),
                0,
                createScan(INDEXED),
                0);

        assertThat(TestPlans.queryRows(extremes, database)).hasSize(7).containsKey(Row.of(0L, 19_999L));
        assertThat(TestPlans.queryRows(new Plan.Aggregate(join, List.of(), List.of(createCall("count"))), database))
                .containsOnlyKeys(Row.of((long) ROW_COUNT));
        assertThat(database.getReturnedRowCount()).isLessThan(500);
    }

    @Test
    void largeIndexedJoinStaysWithinItsMemoryLimit() {
        setLimits(MEMORY_LIMIT_BYTES, 1);
        try (Dataflow dataflow =
                startLive(createJoin(Plan.JoinKind.SEMI, createScan(INDEXED), 1, createScan(UNINDEXED), 0))) {
            database.beginTransaction();
            database.deleteRow(UNINDEXED, Row.of(3L));

            assertThat(addUpdates(new HashMap<>(), dataflow.advance(1)))
                    .isEqualTo(Map.of(Row.of(6L, 3L, 6L, 6L), -1L, Row.of(7L, 3L, 0L, 7L), -1L));
        }
        assertThat(pool.getUsedBytes()).isZero();
    }

    @Test
    void unindexedJoinSpillsAndCatchesUpFromTheChanges() {
        setLimits(SPILL_LIMIT_BYTES, 1 << 18);
        Plan plan = createJoin(Plan.JoinKind.INNER, createScan(UNINDEXED), 3, createScan(INDEXED), 3);
        assertThat(TestPlans.queryRows(plan, database)).hasSize(ROW_COUNT).allSatisfy((row, count) -> {
            assertThat(row.get(0)).isEqualTo(row.get(4));
            assertThat(count).isOne();
        });
        try (Dataflow dataflow = startLive(plan)) {
            database.beginTransaction();
            database.deleteRow(UNINDEXED, Row.of(3L));
            database.upsertRow(INDEXED, Row.of(5L, 0L, 0L, 19_000L));
            long rowCountBefore = database.getReturnedRowCount();
            assertThat(addUpdates(new HashMap<>(), dataflow.advance(1)))
                    .isEqualTo(Map.of(
                            Row.of(3L, 3L, 3L, 3L, 3L, 1L, 3L, 3L), -1L,
                            Row.of(5L, 5L, 5L, 5L, 5L, 2L, 5L, 5L), -1L,
                            Row.of(19_000L, 19_000L, 2L, 19_000L, 5L, 0L, 0L, 19_000L), 1L));
            assertThat(database.getReturnedRowCount() - rowCountBefore).isEqualTo(3);
        }
        assertThat(pool.getUsedBytes()).isZero();
    }

    @Test
    void topRowsPastTheMemoryLimitFailWith53200() {
        setLimits(SPILL_LIMIT_BYTES, 1 << 18);
        Plan plan = new Plan.TopK(
                createScan(UNINDEXED),
                List.of(),
                List.of(new SortKey(3, true, true)),
                createConstant((long) ROW_COUNT),
                null);
        try (Dataflow dataflow =
                DataflowPlan.compile(plan, TestPlans.CATALOG).start(database, DataflowPlan.Mode.LIVE)) {
            assertThatThrownBy(() -> dataflow.hydrate(database.getTimestamp()).drain(_ -> {}))
                    .isInstanceOfSatisfying(
                            SqlException.class, e -> assertThat(e.getState()).isEqualTo(SqlState.OUT_OF_MEMORY));
        }
        assertThat(pool.getUsedBytes()).isZero();
    }

    @Test
    void distinctValuesAndExtremesSpillAndCatchUp() {
        setLimits(SPILL_LIMIT_BYTES, 1 << 18);
        AggregateCall distinctCount = new AggregateCall("count", List.of(createColumn(3)), true, null, SqlType.INT8);
        Plan plan = new Plan.Aggregate(
                createScan(UNINDEXED),
                List.of(),
                List.of(distinctCount, createCall("min", createColumn(3)), createCall("max", createColumn(3))));
        assertThat(TestPlans.queryRows(plan, database)).containsOnlyKeys(Row.of(20_000L, 0L, 19_999L));
        try (Dataflow dataflow = startLive(plan)) {
            database.beginTransaction();
            database.deleteRow(UNINDEXED, Row.of(0L));
            database.upsertRow(UNINDEXED, Row.of(19_999L, 0L, 0L, 7L));
            assertThat(addUpdates(new HashMap<>(), dataflow.advance(1)))
                    .isEqualTo(Map.of(Row.of(20_000L, 0L, 19_999L), -1L, Row.of(19_998L, 1L, 19_998L), 1L));
        }
        assertThat(pool.getUsedBytes()).isZero();
    }

    @Test
    void spilledGroupsOfALiveDataflowCatchUp() {
        setLimits(SPILL_LIMIT_BYTES, 1 << 18);
        Plan plan = new Plan.Aggregate(createScan(INDEXED), List.of(createColumn(1)), List.of(createCall("count")));
        try (Dataflow dataflow = startLive(plan)) {
            database.beginTransaction();
            Map<Row, Long> expected = new HashMap<>();
            for (long group = 0; group < ROW_COUNT / 2; group += 100) {
                database.deleteRow(INDEXED, Row.of(2 * group));
                expected.putAll(Map.of(Row.of(group, 2L), -1L, Row.of(group, 1L), 1L));
            }
            assertThat(addUpdates(new HashMap<>(), dataflow.advance(1))).isEqualTo(expected);
        }
        assertThat(pool.getUsedBytes()).isZero();
    }

    @Test
    void limitStopsAnEndlessSeries() {
        ResolvedCall series = Functions.BUILT_IN.resolveSetFunction(
                "generate_series", List.of(createConstant(1L), createConstant(Long.MAX_VALUE)));
        Plan numbers = new Plan.FlatMap(
                new Plan.Values(List.of(List.of()), List.of()),
                series.function(),
                series.arguments(),
                false,
                List.of(SqlType.INT8));

        assertThat(TestPlans.queryRows(
                        new Plan.TopK(numbers, List.of(), List.of(), createConstant(2L), createConstant(5L)), database))
                .containsOnlyKeys(Row.of(6L), Row.of(7L));
    }

    @Test
    void ordinalsAreUniqueAndRetractedWithTheirRows() {
        Plan plan = new Plan.Ordinal(new Plan.Project(createScan(UNINDEXED), List.of(createColumn(2))), 1);
        try (Dataflow dataflow =
                DataflowPlan.compile(plan, TestPlans.CATALOG).start(database, DataflowPlan.Mode.LIVE)) {
            Map<Row, Long> rows = addUpdates(new HashMap<>(), dataflow.hydrate(0));
            database.beginTransaction();
            LongStream.range(0, 100).forEach(id -> database.upsertRow(UNINDEXED, Row.of(id, id, 99L, id)));
            addUpdates(rows, dataflow.advance(1));

            assertThat(rows.values()).containsOnly(1L);
            assertThat(rows.keySet().stream().map(row -> row.get(1)).distinct()).hasSize(ROW_COUNT);
            assertThat(rows.keySet()).filteredOn(row -> row.getLong(0) == 99).hasSize(100);
        }
    }

    @Test
    void ordinalsOfASortAscendAtEveryTimestampAndAreRenumberedOnce() {
        Plan rows = new Plan.Project(createScan(UNINDEXED), List.of(createColumn(2)));
        Plan plan =
                new Plan.Ordinal(new Plan.TopK(rows, List.of(), List.of(new SortKey(0, true, true)), null, null), 1);
        SplittableRandom random = new SplittableRandom(1);
        try (Dataflow dataflow =
                DataflowPlan.compile(plan, TestPlans.CATALOG).start(database, DataflowPlan.Mode.LIVE)) {
            Map<Row, Long> numbered = addUpdates(new HashMap<>(), dataflow.hydrate(0));
            List<Update> changes = new ArrayList<>();
            for (long timestamp = 1; timestamp <= 30; timestamp++) {
                database.beginTransaction();
                for (long id : List.of(random.nextLong(ROW_COUNT), ROW_COUNT + timestamp)) {
                    database.upsertRow(UNINDEXED, Row.of(id, id, random.nextLong(-20, 200), id));
                }
                int startIndex = changes.size();
                dataflow.advance(timestamp).drain(changes::add);
                addUpdates(numbered, UpdateCursor.of(changes.subList(startIndex, changes.size())));

                assertThat(numbered.values()).containsOnly(1L);
                assertThat(numbered.keySet().stream().map(row -> row.get(1)).distinct())
                        .hasSize(ROW_COUNT + (int) timestamp);
                assertThat(numbered.keySet().stream()
                                .sorted(Comparator.comparing(row -> -row.getLong(1)))
                                .map(row -> row.getLong(0))
                                .toList())
                        .isSorted();
            }
            assertThat(changes).hasSizeLessThan(3 * ROW_COUNT);
        }
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, false", "true, true"})
    void spilledOrdinalsCatchUp(boolean isSorted, boolean changesKeys) {
        setLimits(SPILL_LIMIT_BYTES, 1 << 18);
        Plan rows = new Plan.Project(createScan(UNINDEXED), List.of(createColumn(2)));
        Plan sorted = new Plan.TopK(rows, List.of(), List.of(new SortKey(0, false, false)), null, null);
        SplittableRandom random = new SplittableRandom(1);
        try (Dataflow dataflow = DataflowPlan.compile(new Plan.Ordinal(isSorted ? sorted : rows, 1), TestPlans.CATALOG)
                .start(database, DataflowPlan.Mode.LIVE)) {
            Map<Row, Long> numbered = addUpdates(new HashMap<>(), dataflow.hydrate(0));
            for (long timestamp = 1; timestamp <= 20; timestamp++) {
                database.beginTransaction();
                long deletedId = timestamp * 100 + random.nextLong(100);
                long newId = ROW_COUNT + 2 * timestamp;
                long newKey = changesKeys && timestamp > 10 ? random.nextLong(-5, 30) : deletedId % 7;
                database.deleteRow(UNINDEXED, Row.of(deletedId));
                database.deleteRow(UNINDEXED, Row.of(deletedId + 5_000));
                database.upsertRow(UNINDEXED, Row.of(newId, 0L, newKey, 0L));
                database.upsertRow(UNINDEXED, Row.of(newId + 1, 0L, 6 + timestamp / 2, 0L));
                addUpdates(numbered, dataflow.advance(2 * timestamp - 1));
                database.beginTransaction();
                database.upsertRow(UNINDEXED, Row.of(deletedId, 0L, (deletedId + 5_000) % 7, 0L));
                addUpdates(numbered, dataflow.advance(2 * timestamp));

                assertThat(numbered.values()).containsOnly(1L);
                assertThat(numbered.keySet().stream().map(row -> row.get(1)).distinct())
                        .hasSize(numbered.size());
                assertThat(numbered.keySet().stream()
                                .sorted(Comparator.comparing(row -> row.getLong(isSorted ? 1 : 0)))
                                .map(row -> row.getLong(0))
                                .toList())
                        .isEqualTo(database.listRows(UNINDEXED, 2 * timestamp).stream()
                                .map(row -> row.getLong(2))
                                .sorted()
                                .toList());
            }
        }
        assertThat(pool.getUsedBytes()).isZero();
    }

    @Test
    void rowIdentitiesFromAnIntegerKeyKeepAPlanLinear() {
        Plan plan = new Plan.Ordinal(new Plan.Project(createScan(UNINDEXED), List.of(createColumn(2))), null);

        assertThat(DataflowPlan.compile(plan, TestPlans.CATALOG).isLinear()).isTrue();
        assertThat(TestPlans.queryRows(plan, database)).hasSize(ROW_COUNT);
    }

    @Test
    void groupsPastTheMemoryLimitSpill() {
        setLimits(MEMORY_LIMIT_BYTES, 1 << 19);
        Plan plan = new Plan.Aggregate(
                createScan(INDEXED), List.of(createColumn(1)), List.of(createCall("sum", createColumn(0))));

        assertThat(TestPlans.queryRows(plan, database)).hasSize(ROW_COUNT / 2).allSatisfy((row, count) -> {
            assertThat(row.getLong(1)).isEqualTo(4 * row.getLong(0) + 1);
            assertThat(count).isOne();
        });
        assertThat(pool.getUsedBytes()).isZero();
    }

    @Test
    void errorsOfManyRowsAreSummarizedAndStillRetracted() {
        Expression failure =
                new Expression.Raise(SqlError.of(SqlState.CHECK_VIOLATION, "failed"), createColumn(0), SqlType.INT8);
        try (Dataflow dataflow = startLive(new Plan.Project(createScan(UNINDEXED), List.of(failure)))) {
            assertThat(dataflow.getErrors().getDistinctCount()).isBetween(1, 2000);
            database.beginTransaction();
            database.listRows(UNINDEXED, 0).forEach(row -> database.deleteRow(UNINDEXED, row));
            dataflow.advance(1).drain(_ -> {});

            assertThat(dataflow.getErrors().isEmpty()).isTrue();
        }
    }

    @Test
    void catchUpKeepsFewErrorsInDetail() {
        Expression failure =
                new Expression.Raise(SqlError.of(SqlState.CHECK_VIOLATION, "failed"), createColumn(0), SqlType.INT8);
        Plan plan = new Plan.Project(createScan(UNINDEXED), List.of(failure));
        try (Dataflow dataflow = DataflowPlan.compile(plan, TestPlans.CATALOG).resume(database, 0)) {
            database.beginTransaction();
            database.listRows(UNINDEXED, 0).forEach(row -> database.deleteRow(UNINDEXED, row));
            dataflow.advance(1).drain(_ -> {});

            assertThat(dataflow.getErrors().getDistinctCount()).isBetween(1, 2000);
        }
    }

    @ParameterizedTest
    @CsvSource({"make_time, 3", "make_date, 3", "chr, 1"})
    void accumulationCountsErrorsWithoutTheirNumbers(String function, int argumentCount) {
        Expression call = Functions.BUILT_IN.resolveFunction(
                function, Collections.nCopies(argumentCount, new Expression.Column(0, SqlType.INT4)));
        Accumulator accumulator = new Accumulator(new Accumulation(null, List.of(call), List.of()));
        LongStream.range(0, 100).forEach(index -> accumulator.add(Row.of(2_000_000 + index), 1));

        List<Long> errorCounts = new ArrayList<>();
        AdditiveRows.getCount(accumulator.drain().getFirst().row(), 1)
                .forEachError((_, count) -> errorCounts.add(count));
        assertThat(errorCounts).containsExactly(100L);
    }

    private void setLimits(long maxStatementBytes, long sortRunBytes) {
        database.setLimits(new DataflowLimits(
                pool.openContext(Cancellation::new, 0),
                FakeDatabase.EXECUTORS,
                maxStatementBytes,
                1000,
                1000,
                8,
                1,
                sortRunBytes));
    }

    private Dataflow startLive(Plan plan) {
        Dataflow dataflow = DataflowPlan.compile(plan, TestPlans.CATALOG).start(database, DataflowPlan.Mode.LIVE);
        dataflow.hydrate(database.getTimestamp()).drain(_ -> {});
        return dataflow;
    }
}
