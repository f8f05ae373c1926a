package dev.tidemark.dataflow;

import static dev.tidemark.dataflow.TestPlans.COMPOSITE;
import static dev.tidemark.dataflow.TestPlans.INDEXED;
import static dev.tidemark.dataflow.TestPlans.UNINDEXED;
import static dev.tidemark.dataflow.TestPlans.createCall;
import static dev.tidemark.dataflow.TestPlans.createColumn;
import static dev.tidemark.dataflow.TestPlans.createConstant;
import static dev.tidemark.dataflow.TestPlans.createScan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Row;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.dataflow.source.ViewProgress;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.catalog.ViewFragment;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.function.Functions;
import dev.tidemark.sql.optimizer.Optimizer;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What materialized views store, and what reading them costs. */
class ViewStorageTest {
    private static final int ROW_COUNT = 1000;
    private static final Plan JOIN =
            TestPlans.createJoin(Plan.JoinKind.INNER, createScan(UNINDEXED), 1, createScan(INDEXED), 0);

    private final FakeDatabase database = new FakeDatabase(TestPlans.CATALOG, 1);
    private final ViewFixture views = new ViewFixture(database);

    @BeforeEach
    void insertRows() {
        for (long id = 0; id < ROW_COUNT; id++) {
            database.upsertRow(INDEXED, Row.of(id, id, id % 4, id));
            database.upsertRow(UNINDEXED, Row.of(id, id, id % 4, id));
        }
    }

    @Test
    void readOfSuspendedCopyEvaluatesTheDefinition() {
        int id = views.createView(new Plan.Aggregate(JOIN, List.of(createColumn(2)), List.of(createCall("count"))));
        views.maintainCopies(() -> true, false);
        long copyId = views.getView(id)
                .listFragments()
                .getFirst()
                .table()
                .indexes()
                .getFirst()
                .id();
        database.beginTransaction();
        database.deleteRow(INDEXED, Row.of(0L));
        database.upsertRow(
                SystemTables.VIEW_PROGRESS.id(),
                Row.of(copyId, ViewProgress.encodeSuspension(database.getTimestamp())));

        assertThat(queryRows(views.getView(id).plan()))
                .containsOnlyKeys(Row.of(0L, 249L), Row.of(1L, 250L), Row.of(2L, 250L), Row.of(3L, 250L));
    }

    /** The corrections from either progress timestamp exceed the memory of the reader's buffer. */
    @Test
    void readDoesNotWaitForMaintenanceThatHasPassedItsTimestamp() {
        int id = views.createView(new Plan.Aggregate(JOIN, List.of(createColumn(2)), List.of(createCall("count"))));
        views.maintainCopies(() -> true, false);
        moveAllRowsToGroup(7);
        long timestamp = database.getTimestamp();
        moveAllRowsToGroup(8);
        views.maintainCopies(() -> true, false);
        database.setLimits(new DataflowLimits(
                MemoryContext.UNTRACKED, QueryExecutors.INLINE, 1 << 20, 4096, 4096, 16, 20_000, 1 << 16));
        database.getReads().clear();

        try (Dataflow dataflow = DataflowPlan.compile(views.getView(id).plan(), database.getCatalog())
                .start(database, DataflowPlan.Mode.ONE_SHOT)) {
            assertThat(TestPlans.addUpdates(new HashMap<>(), dataflow.hydrate(timestamp)))
                    .containsOnlyKeys(Row.of(7L, (long) ROW_COUNT));
        }
        assertThat(database.getReads())
                .filteredOn(read -> read.tableId() == SystemTables.VIEW_PROGRESS.id())
                .hasSize(2);
    }

    @Test
    void readOfANestedViewOverFewRowsDoesNotRepeatItsReadsAtEachLevel() {
        Plan definition = createScan(COMPOSITE);
        for (int level = 0; level < 5; level++) {
            definition = new Plan.Aggregate(
                    TestPlans.createJoin(Plan.JoinKind.FULL, definition, 1, createScan(COMPOSITE), 2),
                    List.of(createColumn(0)),
                    List.of(
                            createCall("count"),
                            createCall("max", createColumn(5)),
                            createCall("min", createColumn(6))));
        }
        LongStream.range(0, 6).forEach(key -> database.upsertRow(COMPOSITE, Row.of(key, key, key % 3, key)));
        int id = views.createView(definition);
        views.maintainCopies(() -> true, false);
        database.beginTransaction();
        LongStream.range(0, 6).forEach(key -> database.upsertRow(COMPOSITE, Row.of(key, key, key % 4, key)));
        Map<Row, Long> expectedRows = queryRows(definition);
        database.getReads().clear();

        assertThat(queryRows(views.getView(id).plan())).isEqualTo(expectedRows);
        // The corrections have about 50 distinct reads. The others are those of the definition, which replaces them.
        assertThat(database.getReads()).hasSizeBetween(100, 250);
    }

    private void moveAllRowsToGroup(long group) {
        database.beginTransaction();
        LongStream.range(0, ROW_COUNT).forEach(key -> database.upsertRow(UNINDEXED, Row.of(key, key, group, key)));
    }

    @Test
    void readOfJoinAggregateCostsItsGroupsAndTheLag() {
        int id = views.createView(new Plan.Aggregate(JOIN, List.of(createColumn(2)), List.of(createCall("count"))));
        views.maintainCopies(() -> true, false);
        database.beginTransaction();
        database.deleteRow(INDEXED, Row.of(0L));

        long rowCountBefore = database.getReturnedRowCount();
        assertThat(queryRows(views.getView(id).plan()))
                .containsOnlyKeys(Row.of(0L, 249L), Row.of(1L, 250L), Row.of(2L, 250L), Row.of(3L, 250L));
        assertThat(database.getReturnedRowCount() - rowCountBefore).isLessThan(10);
    }

    @ParameterizedTest
    @EnumSource(DataflowPlan.Mode.class)
    void lookupInJoinAggregateDoesNotReadTheInputsOfALargeGroup(DataflowPlan.Mode mode) {
        LongStream.range(ROW_COUNT, 10 * ROW_COUNT)
                .forEach(id -> database.upsertRow(UNINDEXED, Row.of(id, id % ROW_COUNT, 1L, id)));
        int id = views.createView(new Plan.Aggregate(JOIN, List.of(createColumn(2)), List.of(createCall("count"))));
        views.maintainCopies(() -> true, false);
        Plan lookup = TestPlans.createJoin(
                Plan.JoinKind.INNER,
                TestPlans.createEqualityScan(INDEXED, 0, List.of(1L)),
                2,
                views.getView(id).plan(),
                0);
        DataflowPlan plan =
                DataflowPlan.compile(Optimizer.replan(lookup, database.getCatalog()), database.getCatalog());
        // The first execution finds out that the group has too many anchors.
        try (Dataflow dataflow = plan.start(database, mode)) {
            dataflow.hydrate(database.getTimestamp()).drain(_ -> {});
        }
        long rowCountBefore = database.getReturnedRowCount();
        try (Dataflow dataflow = plan.start(database, mode)) {
            assertThat(TestPlans.addUpdates(new HashMap<>(), dataflow.hydrate(database.getTimestamp())))
                    .containsOnlyKeys(Row.of(1L, 1L, 1L, 1L, 1L, 9250L));
        }
        assertThat(database.getReturnedRowCount() - rowCountBefore).isLessThan(10);
    }

    @Test
    void aggregateThatIgnoresUnmatchedRowsStoresTheInnerJoin() {
        Plan join = TestPlans.createJoin(Plan.JoinKind.LEFT, createScan(INDEXED), 0, createScan(UNINDEXED), 1);
        int id = views.createView(new Plan.Aggregate(
                join,
                List.of(createColumn(2)),
                List.of(createCall("count", createColumn(4)), createCall("max", createColumn(7)))));
        views.maintainCopies(() -> true, false);
        database.beginTransaction();
        database.upsertRow(INDEXED, Row.of(-1L, 0L, null, 0L));

        assertThat(views.getView(id).listFragments())
                .extracting(ViewFragment::local)
                .containsExactly(true, false);
        assertThat(queryRows(views.getView(id).plan()))
                .hasSize(5)
                .containsKeys(Row.of(null, 0L, null), Row.of(1L, 250L, 997L));
    }

    @Test
    void equalPartsOfAViewShareOneFragment() {
        Plan counts = new Plan.Aggregate(JOIN, List.of(createColumn(2)), List.of(createCall("count")));
        Plan definition = new Plan.Union(List.of(counts, counts, counts));
        int id = views.createView(definition);
        views.maintainCopies(() -> true, false);
        database.beginTransaction();
        database.deleteRow(INDEXED, Row.of(0L));

        assertThat(views.getView(id).listFragments()).hasSize(1);
        assertThat(queryRows(views.getView(id).plan())).isEqualTo(queryRows(definition));
    }

    @Test
    void keyJoinStoresOnlyIndexesOfItsInputs() {
        int id = views.createView(JOIN);
        views.createIndex(id, List.of(7));

        assertThat(views.getView(id).listFragments()).isEmpty();
        for (int column : List.of(0, 1, 4, 7)) {
            long rowCountBefore = database.getReturnedRowCount();
            Expression byKey =
                    new Expression.Comparison(ComparisonOperator.EQUAL, createColumn(column), createConstant(5L));
            assertThat(queryRows(new Plan.Filter(views.getView(id).plan(), byKey)))
                    .hasSize(1);
            assertThat(database.getReturnedRowCount() - rowCountBefore).isEqualTo(2);
        }
    }

    @Test
    void joinThatFiltersOrMultipliesRowsStoresItsResult() {
        Expression filter = new Expression.Comparison(ComparisonOperator.EQUAL, createColumn(2), createConstant(0L));
        List<Plan> definitions = List.of(
                new Plan.Filter(JOIN, filter),
                TestPlans.createJoin(Plan.JoinKind.ANTI, createScan(UNINDEXED), 1, createScan(INDEXED), 0),
                TestPlans.createJoin(Plan.JoinKind.INNER, createScan(UNINDEXED), 1, createScan(INDEXED), 1));

        assertThat(definitions)
                .allSatisfy(definition -> assertThat(
                                views.getView(views.createView(definition)).listFragments())
                        .hasSize(1));
    }

    @Test
    void resultTableOfAnAggregateReplacesItsPartialAggregates() {
        int id = views.createView(
                new Plan.Aggregate(createScan(UNINDEXED), List.of(createColumn(2)), List.of(createCall("count"))),
                true);
        views.maintainCopies(() -> true, false);
        long rowCountBefore = database.getReturnedRowCount();

        assertThat(database.getCatalog().getTable(UNINDEXED).accumulations()).isEmpty();
        assertThat(queryRows(views.getView(id).plan())).hasSize(4).containsKey(Row.of(1L, 250L));
        assertThat(database.getReturnedRowCount() - rowCountBefore).isLessThan(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readByKeyDoesNotRepeatTheChangesOfASweep(boolean resultTable) {
        int id = views.createView(JOIN, resultTable);
        views.maintainCopies(() -> true, false);
        database.beginTransaction();
        LongStream.range(1, ROW_COUNT).forEach(key -> database.deleteRow(UNINDEXED, Row.of(key)));

        long rowCountBefore = database.getReturnedRowCount();
        Expression byKey = new Expression.Comparison(ComparisonOperator.EQUAL, createColumn(1), createConstant(0L));
        assertThat(queryRows(new Plan.Filter(views.getView(id).plan(), byKey))).hasSize(1);
        assertThat(database.getReturnedRowCount() - rowCountBefore).isLessThan(10);
    }

    @Test
    void readOfMinAndMaxCostsOneRowPerGroup() {
        LongStream.range(ROW_COUNT, 10 * ROW_COUNT)
                .forEach(id -> database.upsertRow(UNINDEXED, Row.of(id, id, id % 4, id)));
        List<AggregateCall> calls =
                List.of(createCall("max", createColumn(3)), createCall("count"), createCall("min", createColumn(3)));
        int id = views.createView(new Plan.Aggregate(createScan(UNINDEXED), List.of(createColumn(2)), calls));

        assertThat(queryRows(views.getView(id).plan())).hasSize(4).containsKey(Row.of(1L, 9997L, 2500L, 1L));
        assertThat(database.getReturnedRowCount()).isLessThan(100);
    }

    @Test
    void errorOfAViewIsRetractedWithItsRow() {
        Expression quotient = Functions.BUILT_IN.resolveOperator("/", createConstant(1L), createColumn(3));
        List<AggregateCall> calls = List.of(createCall("sum", quotient));
        List<Plan> plans = Stream.of(createScan(UNINDEXED), JOIN)
                .map(input -> views.getView(views.createView(new Plan.Aggregate(input, List.of(), calls)))
                        .plan())
                .toList();
        views.maintainCopies(() -> true, false);
        plans.forEach(plan -> assertThatThrownBy(() -> queryRows(plan)).hasMessage("division by zero"));

        database.beginTransaction();
        database.deleteRow(UNINDEXED, Row.of(0L));
        plans.forEach(plan -> assertThat(queryRows(plan)).containsOnlyKeys(Row.of(1L)));
        views.maintainCopies(() -> true, false);
        long rowCountBefore = database.getReturnedRowCount();
        assertThat(queryRows(plans.getLast())).containsOnlyKeys(Row.of(1L));
        assertThat(database.getReturnedRowCount() - rowCountBefore).isLessThan(10);
    }

    @Test
    void droppingViewsRemovesTheirStorage() {
        int join = views.createView(JOIN);
        int storedJoin = views.createView(JOIN, true);
        int local = views.createView(new Plan.Aggregate(createScan(INDEXED), List.of(createColumn(2)), List.of()));
        assertThat(database.getCatalog().getTable(UNINDEXED).indexes()).hasSize(1);
        assertThat(database.getCatalog().getTable(INDEXED).accumulations()).hasSize(1);

        views.dropView(join);
        views.dropView(storedJoin);
        views.dropView(local);
        assertThat(database.getCatalog().tables()).containsAllEntriesOf(TestPlans.CATALOG.tables());
        assertThat(database.getCatalog().tables().values()).noneMatch(table -> table.kind() == TableKind.ACCUMULATION);
    }

    @Test
    void viewOfTheCurrentTimeIsRefused() {
        assertThatThrownBy(() -> views.createView(new Plan.Project(createScan(INDEXED), List.of(Intrinsics.NOW))))
                .hasMessageContaining("now()");
    }

    private Map<Row, Long> queryRows(Plan plan) {
        return TestPlans.queryRows(Optimizer.replan(plan, database.getCatalog()), database);
    }
}
