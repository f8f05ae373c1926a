package dev.tidemark.dataflow;

import static dev.tidemark.dataflow.TestPlans.INDEXED;
import static dev.tidemark.dataflow.TestPlans.createColumn;
import static dev.tidemark.dataflow.TestPlans.createConstant;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.operator.Cursors;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.function.Functions;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.view.LinearPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/** Prints the processor time of the operators alone, over a source that returns prepared, encoded rows. */
public final class DataflowBenchmark {
    private static final int ROUND_COUNT = 8;
    private static final int BATCH_SIZE = 2000;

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
        printTime("DELETE by filter, per row", new Plan.Project(range, List.of(oldRow, noRow, noRow)), 5_000_000, 1);
        printTime("UPDATE by filter, per row", new Plan.Project(range, List.of(oldRow, newRow, noRow)), 5_000_000, 1);
    }

    private static void printTime(String name, Plan plan, int rowCount, int statementCount) {
        DataflowPlan compiled = DataflowPlan.compile(plan, TestPlans.CATALOG);
        Environment environment = createEnvironment(rowCount);
        LongAdder outputCount = new LongAdder();
        long[] nanos = new long[ROUND_COUNT];
        for (int round = 0; round < ROUND_COUNT; round++) {
            long start = System.nanoTime();
            for (int statement = 0; statement < statementCount; statement++) {
                try (Dataflow dataflow = compiled.start(environment, DataflowPlan.Mode.LIVE);
                        UpdateCursor rows = dataflow.hydrate(0)) {
                    for (List<Update> batch = rows.next(); batch != null; batch = rows.next()) {
                        outputCount.add(batch.size());
                    }
                }
            }
            nanos[round] = (System.nanoTime() - start) / outputCount.sumThenReset();
        }
        System.out.println(name + ", ns in each round: " + Arrays.toString(nanos));
    }

    private static Environment createEnvironment(int rowCount) {
        List<byte[]> encodedRows = LongStream.range(0, Math.min(rowCount, BATCH_SIZE))
                .mapToObj(id -> Row.of(id, id * 1000, id % 7, id * 31).getEncoded())
                .toList();
        Cancellation cancellation = new Cancellation();
        return new FakeDatabase(TestPlans.CATALOG, 0) {
            @Override
            public UpdateCursor read(ReadSpec spec, long timestamp) {
                int[] remaining = {rowCount};
                return Cursors.create(
                        () -> {
                            List<Update> batch = new ArrayList<>(encodedRows.size());
                            for (int index = 0;
                                    index < encodedRows.size() && remaining[0] > 0;
                                    index++, remaining[0]--) {
                                batch.add(new Update(Row.wrapEncoded(encodedRows.get(index)), 1));
                            }
                            return batch.isEmpty() ? null : batch;
                        },
                        () -> {});
            }

            @Override
            public Cancellation getCancellation() {
                return cancellation;
            }
        };
    }
}
