package dev.tidemark.dataflow;

import static dev.tidemark.dataflow.TestPlans.UNINDEXED;
import static dev.tidemark.dataflow.TestPlans.addUpdates;
import static dev.tidemark.dataflow.TestPlans.createColumn;
import static dev.tidemark.dataflow.TestPlans.createScan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.function.KeyConflicts;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** ON CONFLICT DO NOTHING with the unique columns 1 to 3, for rows in the descending order of column 0. */
class SkipConflictsTest {
    private final MemoryPool pool = new MemoryPool(1L << 30);

    static LongStream listSeeds() {
        return LongStream.range(0, 100);
    }

    /** The rows of every 25th seed exceed the statement's memory. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void acceptedRowsEqualRecomputation(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int rowCount = seed % 25 == 0 ? 6_000 : 300;
        int keyCount = 1 + random.nextInt(random.nextBoolean() ? 3 * rowCount : 30);
        FakeDatabase database = new FakeDatabase(TestPlans.CATALOG, seed);
        database.setLimits(new DataflowLimits(
                pool.openContext(Cancellation::new, 0), FakeDatabase.EXECUTORS, 1 << 19, 1000, 1000, 8, 1, 1 << 16));
        for (long id = 0; id < rowCount; id++) {
            database.upsertRow(UNINDEXED, generateRow(id, keyCount, random));
        }
        try (Dataflow live =
                DataflowPlan.compileWrite(createPlan(), TestPlans.CATALOG).start(database, DataflowPlan.Mode.LIVE)) {
            Map<Row, Long> result = addUpdates(new HashMap<>(), live.hydrate(database.getTimestamp()));
            assertThat(result).isEqualTo(computeExpectedRows(database));
            for (int step = 0; step < 12; step++) {
                database.beginTransaction();
                for (int remaining = step == 6 ? rowCount / 4 : random.nextInt(9); remaining > 0; remaining--) {
                    long id = rowCount + 3L - random.nextInt(random.nextBoolean() ? rowCount : 15);
                    if (random.nextInt(3) == 0) {
                        database.deleteRow(UNINDEXED, Row.of(id));
                    } else {
                        database.upsertRow(UNINDEXED, generateRow(id, keyCount, random));
                    }
                }
                addUpdates(result, live.advance(database.getTimestamp()));
                assertThat(result).as("step %d", step).isEqualTo(computeExpectedRows(database));
            }
        }
        assertThat(pool.getUsedBytes()).isZero();
    }

    private static Row generateRow(long id, int keyCount, SplittableRandom random) {
        Object[] values = {id, null, null, null};
        for (int column = 1; column < values.length; column++) {
            values[column] = random.nextInt(5) == 0 ? null : random.nextLong(keyCount);
        }
        return Row.of(values);
    }

    private static Map<Row, Long> computeExpectedRows(FakeDatabase database) {
        List<Row> rows = new ArrayList<>(database.listRows(UNINDEXED, database.getTimestamp()));
        rows.sort(Comparator.comparingLong(row -> -row.getLong(0)));
        Set<Row> usedKeys = new HashSet<>();
        Map<Row, Long> expected = new HashMap<>();
        for (Row row : rows) {
            List<Row> keys = IntStream.rangeClosed(1, 3)
                    .filter(column -> row.get(column) != null)
                    .mapToObj(column -> Row.of((long) column, row.get(column)))
                    .toList();
            if (keys.stream().noneMatch(usedKeys::contains)) {
                usedKeys.addAll(keys);
                expected.put(row, 1L);
            }
        }
        return expected;
    }

    private static Plan createPlan() {
        SqlType arrayType = SqlType.RECORD.toArrayType();
        AggregateCall collect = new AggregateCall(
                "array_agg",
                List.of(new Expression.Tuple(LinearPlan.createColumns(TestPlans.TYPES), SqlType.RECORD)),
                false,
                null,
                arrayType,
                List.of(new AggregateCall.Ordering(createColumn(0), true, true)));
        List<SqlType> types = new ArrayList<>(TestPlans.TYPES);
        types.addFirst(arrayType);
        Plan accepted = new Plan.FlatMap(
                new Plan.Aggregate(createScan(UNINDEXED), List.of(), List.of(collect)),
                KeyConflicts.SKIP_FUNCTION,
                List.of(
                        new Expression.Column(0, arrayType),
                        KeyConflicts.encodeKeys(List.of(List.of(1), List.of(2), List.of(3)))),
                false,
                types);
        return new Plan.Project(accepted, LinearPlan.createColumns(types).subList(1, types.size()));
    }
}
