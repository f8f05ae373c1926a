package dev.tidemark.dataflow;

import static dev.tidemark.dataflow.TestPlans.INDEXED;
import static dev.tidemark.dataflow.TestPlans.createColumn;
import static dev.tidemark.dataflow.TestPlans.createConstant;

import com.google.common.collect.Iterators;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.function.Functions;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Prints the processor time of the operators alone, over a source that returns prepared, encoded rows. */
public final class DataflowBenchmark {
    private static final int ROUND_COUNT = 8;

    private DataflowBenchmark() {}

    public static void main(String[] arguments) {
        Expression oldRow = new Expression.Tuple(LinearPlan.createColumns(TestPlans.TYPES), SqlType.RECORD);
        Expression incremented = Functions.BUILT_IN.resolveOperator("+", createColumn(3), createConstant(1L));
        Expression newRow = new Expression.Tuple(
                List.of(createColumn(0), createColumn(1), createColumn(2), incremented), SqlType.RECORD);
        Expression noRow = new Expression.Constant(null, SqlType.RECORD);
        Plan range = new Plan.Scan(
                INDEXED,
                new AccessPath.Full(),
                new Expression.Comparison(ComparisonOperator.GREATER_OR_EQUAL, createColumn(1), createConstant(0L)),
                TestPlans.TYPES);

        printTime(
                "point UPDATE, per statement",
                new Plan.Project(TestPlans.createEqualityScan(INDEXED, 0, List.of(0L)), List.of(oldRow, newRow, noRow)),
                1,
                500_000);
        printTime("DELETE by filter, per row", new Plan.Project(range, List.of(oldRow, noRow, noRow)), 2_000_000, 1);
        printTime("UPDATE by filter, per row", new Plan.Project(range, List.of(oldRow, newRow, noRow)), 2_000_000, 1);
        Plan exists = TestPlans.createJoin(Plan.JoinKind.SEMI, range, 1, TestPlans.createScan(TestPlans.UNINDEXED), 0);
        printTime("DELETE with EXISTS, per row", new Plan.Project(exists, List.of(oldRow, noRow, noRow)), 2_000_000, 1);
    }

    private static void printTime(String name, Plan plan, int rowCount, int statementCount) {
        DataflowPlan compiled = DataflowPlan.compile(plan, TestPlans.CATALOG);
        Environment environment = createEnvironment(rowCount);
        long outputCount = 0;
        long[] nanos = new long[ROUND_COUNT];
        for (int round = 0; round < ROUND_COUNT; round++) {
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            for (int statement = 0; statement < statementCount; statement++) {
                try (Dataflow dataflow = compiled.start(environment, DataflowPlan.Mode.LIVE);
                        UpdateCursor rows = dataflow.hydrate(0)) {
                    for (List<Update> batch = rows.next(); batch != null; batch = rows.next()) {
                        outputCount += batch.size();
                    }
                }
            }
            nanos[round] = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start)
                    / ((long) rowCount * statementCount);
        }
        System.out.println(
                name + ", ns in each round: " + Arrays.toString(nanos) + "; output rows: " + outputCount / ROUND_COUNT);
    }

    /** A scan returns {@code rowCount} rows with distinct keys, and a look-up returns the row of each key. */
    private static Environment createEnvironment(int rowCount) {
        List<byte[]> encodedRows = LongStream.range(0, rowCount)
                .mapToObj(id -> Row.of(id, id, id % 7, id * 31).getEncoded())
                .toList();
        Map<Bytes, byte[]> rowsByKey = new HashMap<>();
        IntStream.range(0, rowCount).forEach(id -> rowsByKey.put(KeyCodec.encode((long) id), encodedRows.get(id)));
        Cancellation cancellation = new Cancellation();
        return new FakeDatabase(TestPlans.CATALOG, 0) {
            @Override
            public UpdateCursor read(ReadSpec spec, long timestamp) {
                Iterator<byte[]> rows = spec.condition() instanceof KeyCondition.Equal equal
                        ? Iterators.transform(equal.keys().iterator(), rowsByKey::get)
                        : encodedRows.iterator();
                return Cursors.fromIterator(Iterators.transform(rows, row -> new Update(Row.wrapEncoded(row), 1)));
            }

            @Override
            public Cancellation getCancellation() {
                return cancellation;
            }
        };
    }
}
