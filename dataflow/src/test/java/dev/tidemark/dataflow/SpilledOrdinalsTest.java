package dev.tidemark.dataflow;

import static dev.tidemark.dataflow.TestPlans.UNINDEXED;
import static dev.tidemark.dataflow.TestPlans.createColumn;
import static dev.tidemark.dataflow.TestPlans.createScan;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import dev.tidemark.core.Row;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.SortKey;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The numbering of rows that exceed the statement's memory. */
class SpilledOrdinalsTest {
    private static final int ROW_COUNT = 4_000;
    private static final int STATEMENT_BYTES = 1 << 19;

    private final FakeDatabase database = new FakeDatabase(TestPlans.CATALOG, 1);

    @BeforeEach
    void limitMemory() {
        database.setLimits(new DataflowLimits(
                MemoryContext.UNTRACKED, FakeDatabase.EXECUTORS, STATEMENT_BYTES, 1000, 1000, 8, 1, 1 << 17));
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 16);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void numbersOfASortStayUniqueAndAscending(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long keyCount = 2L << seed;
        for (long id = 0; id < ROW_COUNT; id++) {
            database.upsertRow(UNINDEXED, Row.of(id, 0L, random.nextLong(keyCount), random.nextLong(3)));
        }
        boolean isDescending = random.nextBoolean();
        Plan rows = new Plan.Project(createScan(UNINDEXED), List.of(createColumn(2), createColumn(3)));
        SortedMap<Long, Row> rowsByNumber = new TreeMap<>();
        try (Dataflow dataflow = startNumbering(sortRows(rows, isDescending))) {
            applyUpdates(dataflow.hydrate(database.getTimestamp()), rowsByNumber);
            for (int step = 0; step < 12; step++) {
                database.beginTransaction();
                for (int count = random.nextInt(1 << random.nextInt(9)); count >= 0; count--) {
                    long id = random.nextLong(2 * ROW_COUNT);
                    if (random.nextInt(4) == 0) {
                        database.deleteRow(UNINDEXED, Row.of(id));
                    } else {
                        long key = random.nextLong(-keyCount / 4 - 1, keyCount + keyCount / 4 + 1);
                        database.upsertRow(UNINDEXED, Row.of(id, 0L, key, random.nextLong(3)));
                    }
                }
                applyUpdates(dataflow.advance(database.getTimestamp()), rowsByNumber);

                assertThat(rowsByNumber.values().stream().map(row -> isDescending ? -row.getLong(0) : row.getLong(0)))
                        .isSorted();
                assertThat(HashMultiset.create(rowsByNumber.values()))
                        .isEqualTo(HashMultiset.create(database.listRows(UNINDEXED, database.getTimestamp()).stream()
                                .map(row -> row.slice(2, 4))
                                .toList()));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void equalRowsAreNumberedBatchByBatch(boolean isSorted) {
        for (long id = 0; id < 500; id++) {
            database.upsertRow(UNINDEXED, Row.of(id, 0L, 0L, 0L));
        }
        // The scan of each right input merges its equal rows, so every update of the joins stands for 250,000 rows.
        Plan column = new Plan.Project(createScan(UNINDEXED), List.of(createColumn(2)));
        Plan pairs = new Plan.Join(Plan.JoinKind.INNER, column, column, List.of(), null);
        Plan triples = new Plan.Join(Plan.JoinKind.INNER, pairs, column, List.of(), null);
        try (Dataflow dataflow = startNumbering(isSorted ? sortRows(triples, false) : triples);
                UpdateCursor cursor = dataflow.hydrate(database.getTimestamp())) {
            assertThat(Cursors.iterateUpdates(cursor).next().diff()).isOne();

            assertThat(database.allocateSequenceValue(1)).as("numbers drawn").isLessThan(4L * Cursors.BATCH_SIZE);
        }
    }

    private Dataflow startNumbering(Plan input) {
        return DataflowPlan.compile(new Plan.Ordinal(input, 1), TestPlans.CATALOG)
                .start(database, DataflowPlan.Mode.LIVE);
    }

    private static Plan sortRows(Plan input, boolean isDescending) {
        return new Plan.TopK(input, List.of(), List.of(new SortKey(0, isDescending, isDescending)), null, null);
    }

    /** Fails if a number is added before its previous row is retracted, or is retracted with another row. */
    private static void applyUpdates(UpdateCursor updates, SortedMap<Long, Row> rowsByNumber) {
        updates.drain(update -> {
            Row row = update.row().slice(0, 2);
            long number = update.row().getLong(2);
            if (update.diff() == 1) {
                assertThat(rowsByNumber.put(number, row)).isNull();
            } else {
                assertThat(update.diff()).isEqualTo(-1);
                assertThat(rowsByNumber.remove(number)).isEqualTo(row);
            }
        });
    }
}
