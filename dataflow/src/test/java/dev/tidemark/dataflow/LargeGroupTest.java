package dev.tidemark.dataflow;

import static dev.tidemark.dataflow.TestPlans.INDEXED;
import static dev.tidemark.dataflow.TestPlans.addUpdates;
import static dev.tidemark.dataflow.TestPlans.createCall;
import static dev.tidemark.dataflow.TestPlans.createColumn;
import static dev.tidemark.dataflow.TestPlans.createConstant;
import static dev.tidemark.dataflow.TestPlans.createJoin;
import static dev.tidemark.dataflow.TestPlans.createScan;
import static dev.tidemark.dataflow.TestPlans.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.SortKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Writes that keep only a part of each group in memory: extremes, top rows and collections. Column 1 is the group. */
class LargeGroupTest {
    private static final int ROW_COUNT = 20_000;
    private static final int GROUP_COUNT = 5;
    private static final Plan MAXIMA = createAggregate(createCall("count"), createCall("max", createColumn(3)));

    private final FakeDatabase database = new FakeDatabase(TestPlans.CATALOG, 1);

    private static Plan createAggregate(AggregateCall... calls) {
        return new Plan.Aggregate(createScan(INDEXED), List.of(createColumn(1)), List.of(calls));
    }

    private static Plan createTopRows(long limit) {
        return new Plan.TopK(
                createScan(INDEXED),
                List.of(1),
                List.of(new SortKey(3, true, true), new SortKey(0, false, false)),
                createConstant(limit),
                null);
    }

    private static DataflowLimits createLimits(long maxStatementBytes, int keyCount, int slack, long sortRunBytes) {
        return new DataflowLimits(
                MemoryContext.UNTRACKED,
                FakeDatabase.EXECUTORS,
                maxStatementBytes,
                keyCount,
                4 * keyCount,
                slack,
                0,
                sortRunBytes);
    }

    private void upsertRows(long firstId, long endId, int groupCount, long payload) {
        database.beginTransaction();
        LongStream.range(firstId, endId)
                .forEach(id -> database.upsertRow(INDEXED, Row.of(id, id % groupCount, payload, id)));
    }

    private void deleteRows(LongPredicate selectsId) {
        database.beginTransaction();
        database.listRows(INDEXED, database.getTimestamp()).stream()
                .filter(row -> selectsId.test((Long) Objects.requireNonNull(row.get(0))))
                .forEach(row -> database.deleteRow(INDEXED, row));
    }

    private Dataflow startWrite(Plan plan, Catalog catalog) {
        return DataflowPlan.compileWrite(plan, catalog).start(database, DataflowPlan.Mode.LIVE);
    }

    static List<Plan> listSummarizedPlans() {
        return List.of(MAXIMA, createTopRows(1));
    }

    @ParameterizedTest
    @MethodSource("listSummarizedPlans")
    void writeCatchesUpWithoutTransferringRowsOrScanningAgain(Plan plan) {
        database.setLimits(createLimits(1 << 30, 100, 16, 1 << 20));
        upsertRows(0, ROW_COUNT, GROUP_COUNT, 0);
        try (Dataflow write = startWrite(plan, TestPlans.CATALOG)) {
            Map<Row, Long> rows = addUpdates(new HashMap<>(), write.hydrate(database.getTimestamp()));
            long loadedCount = database.getReturnedRowCount();
            int readCount = database.getReads().size();
            deleteRows(id -> id < ROW_COUNT / 2 || id >= ROW_COUNT - 2 * GROUP_COUNT);
            addUpdates(rows, write.advance(database.getTimestamp()));
            upsertRows(ROW_COUNT, 2 * ROW_COUNT, GROUP_COUNT, 0);
            addUpdates(rows, write.advance(database.getTimestamp()));

            assertThat(loadedCount).isLessThan(ROW_COUNT / 3);
            assertThat(database.getReturnedRowCount() - loadedCount).isLessThan(ROW_COUNT / 20);
            assertThat(database.getReads()).hasSize(readCount);
            assertThat(rows).isEqualTo(new NaiveEvaluator(database, null).countRows(plan));
        }
    }

    @ParameterizedTest
    @MethodSource("listSummarizedPlans")
    void repeatedDeletionsOfTheMaximaCauseBoundedScans(Plan plan) {
        database.setLimits(createLimits(1 << 30, 100, 16, 1 << 20));
        upsertRows(0, ROW_COUNT, GROUP_COUNT, 0);
        try (Dataflow write = startWrite(plan, TestPlans.CATALOG)) {
            Map<Row, Long> rows = addUpdates(new HashMap<>(), write.hydrate(database.getTimestamp()));
            for (int count : List.of(19_990, 19_900, 19_850, 15_000, 14_000, 3, 0)) {
                deleteRows(id -> id >= count);
                addUpdates(rows, write.advance(database.getTimestamp()));
                assertThat(rows).isEqualTo(new NaiveEvaluator(database, null).countRows(plan));
            }
        }
        assertThat(database.getReads()).hasSize(4);
    }

    @ParameterizedTest
    @MethodSource("listSummarizedPlans")
    void workersOfAnEarlierVersionGetNoSummary(Plan plan) {
        upsertRows(0, ROW_COUNT, GROUP_COUNT, 0);
        try (Dataflow write = startWrite(plan, TestPlans.CATALOG.withClusterVersion(ClusterVersion.V0_5.getNumber()))) {
            assertThat(addUpdates(new HashMap<>(), write.hydrate(database.getTimestamp())))
                    .hasSize(GROUP_COUNT);
        }
        assertThat(database.getReads()).noneMatch(ReadSpec::isTruncated);
    }

    @Test
    void topRowsOfLargeGroupsNeedLittleMemory() {
        assertCatchesUpInLittleMemory(createTopRows(2), GROUP_COUNT);
    }

    @Test
    void longWindowsOfManyGroupsNeedLittleMemory() {
        assertCatchesUpInLittleMemory(createTopRows(90), 200);
    }

    @Test
    void collectionsOfManyGroupsNeedLittleMemory() {
        assertCatchesUpInLittleMemory(createAggregate(createCollection()), 200);
    }

    private static AggregateCall createCollection() {
        return new AggregateCall("array_agg", List.of(createColumn(0)), false, null, SqlType.INT8.toArrayType());
    }

    /** The rows count as four times the memory of the statement. */
    private void assertCatchesUpInLittleMemory(Plan plan, int groupCount) {
        database.setLimits(createLimits(1 << 20, 100, 16, 1 << 16));
        upsertRows(0, ROW_COUNT, groupCount, 0);
        try (Dataflow write = startWrite(plan, TestPlans.CATALOG)) {
            Map<Row, Long> rows = addUpdates(new HashMap<>(), write.hydrate(database.getTimestamp()));
            assertThat(rows).isEqualTo(queryRows(plan, database));
            deleteRows(id -> id > ROW_COUNT / 2);
            upsertRows(ROW_COUNT / 2 - 500, ROW_COUNT / 2 + 3, groupCount, 1);
            addUpdates(rows, write.advance(database.getTimestamp()));
            assertThat(rows).isEqualTo(new NaiveEvaluator(database, null).countRows(plan));
        }
    }

    /** The join loads the groups by key, in several batches. */
    @Test
    void randomChangesGiveTheResultOfTheDefinition() {
        Plan extremes = createAggregate(
                createCall("min", createColumn(3)),
                createCall("max", createColumn(3)),
                createCall("count", createColumn(3)),
                createCall("max", createColumn(2)));
        List<Plan> plans = List.of(
                extremes,
                createJoin(Plan.JoinKind.LEFT, createScan(TestPlans.UNINDEXED), 1, extremes, 0),
                createTopRows(3),
                createJoin(Plan.JoinKind.INNER, createScan(TestPlans.UNINDEXED), 1, createTopRows(1), 1),
                createAggregate(createCollection(), createCall("max", createColumn(2))));
        for (int seed = 0; seed < 250; seed++) {
            checkRandomChanges(plans.get(seed % plans.size()), seed);
        }
    }

    private static void checkRandomChanges(Plan plan, int seed) {
        Random random = new Random(seed);
        FakeDatabase tables = new FakeDatabase(TestPlans.CATALOG, seed);
        tables.setLimits(createLimits(1 << 30, random.nextInt(40), random.nextInt(10), 1 << (8 + random.nextInt(10))));
        int groupCount = 1 + random.nextInt(12);
        writeRandomRows(tables, random, groupCount, 600);
        try (Dataflow write =
                DataflowPlan.compileWrite(plan, TestPlans.CATALOG).start(tables, DataflowPlan.Mode.LIVE)) {
            Map<Row, Long> rows = addUpdates(new HashMap<>(), write.hydrate(tables.getTimestamp()));
            for (int step = 0; step < 10; step++) {
                assertThat(rows)
                        .as("seed %d, step %d", seed, step)
                        .isEqualTo(new NaiveEvaluator(tables, null).countRows(plan));
                writeRandomRows(tables, random, groupCount, random.nextInt(1 << random.nextInt(9)));
                long minValue = random.nextInt(1 << random.nextInt(9));
                long maxValue = 500 - random.nextInt(1 << random.nextInt(9));
                tables.beginTransaction();
                tables.listRows(INDEXED, tables.getTimestamp()).stream()
                        .filter(row -> row.get(3) instanceof Long value && (value < minValue || value > maxValue))
                        .forEach(row -> tables.deleteRow(INDEXED, row));
                addUpdates(rows, write.advance(tables.getTimestamp()));
            }
        }
    }

    private static void writeRandomRows(FakeDatabase tables, Random random, int groupCount, int rowCount) {
        tables.beginTransaction();
        for (int index = 0; index < rowCount; index++) {
            tables.upsertRow(
                    index % 100 == 0 ? TestPlans.UNINDEXED : INDEXED,
                    Row.of(
                            random.nextLong(800),
                            random.nextLong(groupCount),
                            random.nextLong(3),
                            random.nextInt(10) == 0 ? null : (Long) random.nextLong(500)));
        }
    }
}
