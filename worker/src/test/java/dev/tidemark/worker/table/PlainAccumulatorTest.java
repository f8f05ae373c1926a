package dev.tidemark.worker.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DeltaBuffer;
import dev.tidemark.worker.store.DeltaLayer;
import dev.tidemark.worker.store.DeltaSorter;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.KeyspaceOptions;
import dev.tidemark.worker.store.RunDirectory;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the stored keys and rows with those of the general accumulator, byte for byte. */
class PlainAccumulatorTest {
    private static final List<SqlType> TYPES = List.of(SqlType.TEXT, SqlType.INT8, SqlType.NUMERIC, SqlType.INT8);
    private static final List<List<Object>> VALUES = List.of(
            Arrays.asList("", "a", "\1\1", "ä€", null, "b".repeat(200), "c".repeat(2000)),
            Arrays.asList(0L, 1L, -1L, 300L, null, Long.MAX_VALUE, Long.MIN_VALUE),
            Arrays.asList(null, null, null, null, null, new BigDecimal("1.0"), new BigDecimal("1.00")),
            Arrays.asList(0L, 1L, 2L, 3L, null, 5L, 6L));

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void yieldsTheEntriesOfTheGeneralAccumulatorOrNone() {
        int answeredCount = 0;
        for (int round = 0; round < 3000; round++) {
            Accumulation accumulation = drawAccumulation();
            List<RowChange> changes =
                    Stream.generate(this::drawChange).limit(random.nextInt(12)).toList();
            Map<Bytes, Row> expected = new HashMap<>();
            new LocalAggregate(new TableDefinition.LocalAccumulation(1, accumulation), null)
                    .tryAccumulateChanges(changes, createBudget(), collectEntries(expected));
            Map<Bytes, Row> actual = new HashMap<>();
            boolean isAnswered = PlainAccumulator.tryCreate(accumulation)
                            .tryAccumulate(changes, createBudget(), collectEntries(actual))
                    >= 0;

            assertThat(actual).as("%s of %s", accumulation, changes).isEqualTo(isAnswered ? expected : Map.of());
            answeredCount += isAnswered ? 1 : 0;
        }
        assertThat(answeredCount).isBetween(1500, 2900);
    }

    /** A filter leaves all rows to the general accumulator. Some rows lack the last column, and some diffs overflow a sum. */
    @Test
    void chunksYieldTheDeltasOfTheGeneralAccumulator(@TempDir Path path) throws IOException {
        List<ColumnDefinition> columns = IntStream.range(0, TYPES.size())
                .mapToObj(index -> ColumnDefinition.of("c" + index, TYPES.get(index)))
                .map(column -> column.type().equals(SqlType.INT8) ? column.withMissingValue(7L) : column)
                .toList();
        try (RunDirectory directory = new RunDirectory(path, Set.of(), () -> Long.MAX_VALUE)) {
            for (int round = 0; round < 1000; round++) {
                Accumulation plain = drawAccumulation();
                Accumulation filtered =
                        new Accumulation(new Expression.Constant(true, SqlType.BOOLEAN), plain.keys(), plain.sums());
                List<TableDefinition.LocalAccumulation> accumulations = List.of(
                        new TableDefinition.LocalAccumulation(TestSchema.FIRST_FREE_ID, plain),
                        new TableDefinition.LocalAccumulation(TestSchema.FIRST_FREE_ID + 1, filtered));
                StoredTable table = new StoredTable(
                        TestSchema.defineItems(columns, List.of(), accumulations),
                        (_, options, _) -> new Keyspace(directory, options, List.of(), 0),
                        true);
                ByteWriter chunk = new ByteWriter(0);
                for (int count = random.nextInt(150); count > 0; count--) {
                    Row row = drawRow().slice(0, TYPES.size() - (random.nextInt(8) == 0 ? 1 : 0));
                    LogFormat.writeUpdate(chunk, row, random.nextLong(-2, 3));
                }

                List<Map<Bytes, Row>> deltas = table.getDerivedKeyspaces().stream()
                        .map(target -> deriveDeltas(directory, table, target, Bytes.wrap(chunk.toByteArray())))
                        .toList();
                assertThat(deltas.getFirst()).as("%s", plain).isEqualTo(deltas.getLast());
            }
        }
    }

    /** The budget ends each call at its first check, so the next one must continue at the right row. */
    private static Map<Bytes, Row> deriveDeltas(
            RunDirectory directory, StoredTable table, DerivedKeyspace target, Bytes chunk) {
        KeyspaceOptions options = target.getKeyspace().getOptions();
        DeltaSorter sorter = new DeltaSorter(directory, options, new DeltaBuffer(0), Long.MAX_VALUE);
        ChunkCursor updates = new ChunkCursor(table, List.of(chunk));
        boolean isComplete = false;
        while (!isComplete) {
            isComplete = target.tryWriteDeltas(updates, sorter, new DerivationBudget(-1, Long.MAX_VALUE));
        }
        Map<Bytes, Row> deltas = new HashMap<>();
        Cursor sums = new DeltaLayer(List.of(sorter.finishSingleRun()), options, 0).openDeltaCursor();
        for (boolean found = sums.seek(new byte[0]); found; found = sums.next()) {
            deltas.put(Bytes.wrap(sums.copyKey()), Row.wrapEncoded(sums.copyValue()));
        }
        return deltas;
    }

    private Accumulation drawAccumulation() {
        return new Accumulation(
                null,
                Stream.generate(() -> createColumn(random.nextInt(TYPES.size())))
                        .limit(random.nextInt(3))
                        .toList(),
                Stream.generate(this::drawSum).limit(random.nextInt(3)).toList());
    }

    private Expression drawSum() {
        return random.nextBoolean()
                ? createColumn(random.nextInt(1, TYPES.size()))
                : new Expression.Case(
                        List.of(new Expression.IsNull(createColumn(random.nextInt(TYPES.size())))),
                        List.of(new Expression.Constant(0L, SqlType.INT8)),
                        new Expression.Constant(1L, SqlType.INT8));
    }

    private RowChange drawChange() {
        int kind = random.nextInt(3);
        return new RowChange(Bytes.EMPTY, kind == 0 ? null : drawRow(), kind == 1 ? null : drawRow());
    }

    /** The last two values of each column are rare. */
    private Row drawRow() {
        return Row.of(IntStream.range(0, TYPES.size())
                .mapToObj(column -> VALUES.get(column).get(random.nextInt(random.nextInt(6) == 0 ? 7 : 5)))
                .toArray());
    }

    private static Expression createColumn(int index) {
        return new Expression.Column(index, TYPES.get(index));
    }

    private static DerivationBudget createBudget() {
        return new DerivationBudget(Long.MAX_VALUE, Long.MAX_VALUE);
    }

    private static BiConsumer<byte[], byte[]> collectEntries(Map<Bytes, Row> entries) {
        return (key, value) ->
                assertThat(entries.put(Bytes.wrap(key), Row.wrapEncoded(value))).isNull();
    }
}
