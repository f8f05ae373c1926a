package dev.tidemark.dataflow;

import static dev.tidemark.dataflow.TestPlans.INDEXED;
import static dev.tidemark.dataflow.TestPlans.UNINDEXED;
import static dev.tidemark.dataflow.TestPlans.addUpdates;
import static dev.tidemark.dataflow.TestPlans.createColumn;
import static dev.tidemark.dataflow.TestPlans.createScan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Plan;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A write selects the rows of a large table below the cutoffs in a small one. Moving those costs only the rows that they pass. */
class JoinCatchUpCostTest {
    private static final int ROW_COUNT = 40_000;
    private static final int GROUP_COUNT = 2;
    private static final int MAX_CATCH_UP_ROW_COUNT = 100;

    static List<Plan> listPlans() {
        Plan rows = createScan(INDEXED);
        Plan cutoffs = createScan(UNINDEXED);
        List<Plan.JoinKey> keys = List.of(new Plan.JoinKey(2, 0, false));
        List<Plan> plans = new ArrayList<>();
        for (Plan.JoinKind kind :
                List.of(Plan.JoinKind.INNER, Plan.JoinKind.LEFT, Plan.JoinKind.SEMI, Plan.JoinKind.ANTI)) {
            plans.add(projectColumn(new Plan.Join(kind, rows, cutoffs, keys, createLessThan(3, 7)), 0));
        }
        plans.add(projectColumn(
                new Plan.Filter(new Plan.Join(Plan.JoinKind.LEFT, rows, cutoffs, keys, null), createLessThan(3, 7)),
                0));
        plans.add(projectColumn(
                new Plan.Join(Plan.JoinKind.INNER, rows, cutoffs, keys, createDifferenceTest(7, 3, 100)), 0));
        plans.add(projectColumn(
                new Plan.Join(Plan.JoinKind.INNER, rows, cutoffs, keys, createDifferenceTest(3, 7, 100)), 0));
        // The bounds are between two microseconds, and on one.
        for (String seconds : List.of("0.0001005", "-0.0001005", "0.0001")) {
            plans.add(projectColumn(
                    new Plan.Join(Plan.JoinKind.INNER, rows, cutoffs, keys, createEpochTest(7, 3, seconds)), 0));
            plans.add(projectColumn(
                    new Plan.Join(Plan.JoinKind.INNER, rows, cutoffs, keys, createEpochTest(3, 7, seconds)), 0));
        }
        for (Expression value : listConditionalValues()) {
            plans.add(new Plan.Project(
                    new Plan.Join(Plan.JoinKind.INNER, rows, cutoffs, keys, null), List.of(createColumn(0), value)));
        }
        for (List<Plan.JoinKey> swappedKeys :
                List.of(List.<Plan.JoinKey>of(), List.of(new Plan.JoinKey(0, 2, false)))) {
            // An index orders column 5 in the whole table, and column 7 within a group.
            for (int column : List.of(5, 7)) {
                plans.add(projectColumn(
                        new Plan.Join(Plan.JoinKind.INNER, cutoffs, rows, swappedKeys, createLessThan(column, 3)), 4));
            }
        }
        return plans;
    }

    @ParameterizedTest(name = "plan {index}")
    @MethodSource("listPlans")
    void movedCutoffCostsOnlyTheRowsThatItPasses(Plan plan) {
        FakeDatabase database = new FakeDatabase(TestPlans.CATALOG, 1);
        for (long id = 0; id < ROW_COUNT; id++) {
            database.upsertRow(INDEXED, Row.of(id, id, id % GROUP_COUNT, id));
        }
        writeCutoffs(database, ROW_COUNT / 2);
        try (Dataflow live =
                DataflowPlan.compileWrite(plan, TestPlans.CATALOG).start(database, DataflowPlan.Mode.LIVE)) {
            Map<Row, Long> result = addUpdates(new HashMap<>(), live.hydrate(database.getTimestamp()));
            for (int step = 1; step <= 3; step++) {
                writeCutoffs(database, ROW_COUNT / 2 + 5 * step);
                long previousReadCount = database.getReturnedRowCount();
                List<Update> changes = new ArrayList<>();
                live.advance(database.getTimestamp()).drain(changes::add);

                assertThat(changes.size()).as("output updates").isBetween(1, MAX_CATCH_UP_ROW_COUNT);
                // The first catch-up may read the rows of the changed keys once.
                assertThat(database.getReturnedRowCount() - previousReadCount)
                        .as("rows read")
                        .isLessThan(MAX_CATCH_UP_ROW_COUNT + (step == 1 ? ROW_COUNT : 0));
                addUpdates(result, UpdateCursor.of(changes));
            }
            assertThat(result).isEqualTo(TestPlans.queryRows(plan, database));
        }
    }

    @Test
    void movedCutoffAddsAndRetractsTheOverflowOfADifference() {
        FakeDatabase database = new FakeDatabase(TestPlans.CATALOG, 1);
        database.upsertRow(INDEXED, Row.of(0L, 0L, 0L, Long.MIN_VALUE + 10));
        writeCutoffs(database, 0);
        Plan plan = new Plan.Join(
                Plan.JoinKind.SEMI,
                createScan(INDEXED),
                createScan(UNINDEXED),
                List.of(),
                createDifferenceTest(7, 3, 0));
        try (Dataflow live =
                DataflowPlan.compileWrite(plan, TestPlans.CATALOG).start(database, DataflowPlan.Mode.LIVE)) {
            live.hydrate(database.getTimestamp()).drain(_ -> {});
            for (int cutoff : List.of(9, 10, 9)) {
                writeCutoffs(database, cutoff);
                live.advance(database.getTimestamp()).drain(_ -> {});
                assertThat(live.getErrors().isEmpty())
                        .as("no error at cutoff %d", cutoff)
                        .isEqualTo(cutoff < 10);
            }
        }
    }

    private static Expression createDifferenceTest(int minuendColumn, int subtrahendColumn, long bound) {
        Expression difference = new Expression.Call(
                "-(int8,int8)", List.of(createColumn(minuendColumn), createColumn(subtrahendColumn)), SqlType.INT8);
        return new Expression.Comparison(ComparisonOperator.GREATER, difference, TestPlans.createConstant(bound));
    }

    private static Expression createEpochTest(int minuendColumn, int subtrahendColumn, String seconds) {
        Expression difference = new Expression.Call(
                "-(timestamp,timestamp)",
                List.of(
                        new Expression.Column(minuendColumn, SqlType.TIMESTAMP),
                        new Expression.Column(subtrahendColumn, SqlType.TIMESTAMP)),
                SqlType.INTERVAL);
        return new Expression.Comparison(
                ComparisonOperator.GREATER,
                new Expression.Call(
                        "extract(text,interval)",
                        List.of(new Expression.Constant("epoch", SqlType.TEXT), difference),
                        SqlType.NUMERIC),
                new Expression.Constant(new BigDecimal(seconds), SqlType.NUMERIC));
    }

    /** Each is the cutoff for ten rows, and does not depend on it for the others. */
    private static List<Expression> listConditionalValues() {
        List<Expression> isRare = List.of(
                new Expression.Comparison(ComparisonOperator.LESS, createColumn(0), TestPlans.createConstant(10L)));
        BiFunction<@Nullable Long, Long, Expression> createChoice = (rareValue, value) -> new Expression.Case(
                isRare, List.of(TestPlans.createConstant(rareValue)), TestPlans.createConstant(value));
        return List.of(
                new Expression.Case(isRare, List.of(createColumn(7)), createColumn(3)),
                new Expression.Coalesce(List.of(createChoice.apply(null, 0L), createColumn(7)), SqlType.INT8),
                createExtreme("$least(record)", createChoice.apply(Long.MAX_VALUE, 0L)),
                createExtreme("$least(record)", createChoice.apply(null, 0L)),
                createExtreme("$greatest(record)", createChoice.apply(0L, Long.MAX_VALUE)));
    }

    private static Expression createExtreme(String function, Expression operand) {
        return new Expression.Call(
                function,
                List.of(new Expression.Tuple(List.of(operand, createColumn(7)), SqlType.RECORD)),
                SqlType.INT8);
    }

    private static void writeCutoffs(FakeDatabase database, int cutoff) {
        database.beginTransaction();
        for (long group = 0; group < GROUP_COUNT; group++) {
            database.upsertRow(UNINDEXED, Row.of(group, 0L, 0L, (long) cutoff));
        }
    }

    private static Expression createLessThan(int leftColumn, int rightColumn) {
        return new Expression.Comparison(ComparisonOperator.LESS, createColumn(leftColumn), createColumn(rightColumn));
    }

    private static Plan projectColumn(Plan input, int column) {
        return new Plan.Project(input, List.of(createColumn(column)));
    }
}
