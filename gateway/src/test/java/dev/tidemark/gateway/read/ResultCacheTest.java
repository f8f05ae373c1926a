package dev.tidemark.gateway.read;

import static dev.tidemark.gateway.read.FakeHistory.STEP_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.Updates;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.PackedRows;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ResultCacheTest {
    private static final int STEP_COUNT = 2000;
    private static final long READ_COST = 4096;
    private static final ReadSpec.Columns COLUMNS = new ReadSpec.Columns(List.of(2));
    private static final Expression GROUP = new Expression.Column(1, SqlType.INT8);
    private static final Expression VALUE = new Expression.Column(2, SqlType.INT8);
    private static final Expression IS_SMALL =
            new Expression.Comparison(ComparisonOperator.LESS, VALUE, new Expression.Constant(7L, SqlType.INT8));
    private static final List<SortKey> ORDER = List.of(new SortKey(2, true, true), new SortKey(0, true, true));

    private final MemoryPool pool = new MemoryPool(1 << 30);
    private final ResultCache cache = new ResultCache(pool, new RecentChanges(pool));
    private final FakeHistory history = new FakeHistory(2, STEP_COUNT);
    private int workerReadCount;

    static Stream<ReadSpec> listReads() {
        KeyCondition group = FakeHistory.selectGroups(1);
        return Stream.of(
                new ReadSpec(1, group, null, new ReadSpec.Packed(COLUMNS)),
                new ReadSpec(
                        1,
                        FakeHistory.selectGroups(0, 2),
                        IS_SMALL,
                        new ReadSpec.Accumulate(new Accumulation(IS_SMALL, List.of(GROUP), List.of(VALUE)), null)),
                new ReadSpec(
                        1,
                        KeyCondition.ALL,
                        null,
                        new ReadSpec.Accumulate(
                                new Accumulation(null, List.of(GROUP, VALUE), List.of()),
                                new ReadSpec.StoredAccumulation(2, KeyCondition.ALL, null))),
                new ReadSpec(1, group, null, new ReadSpec.TopRows(ORDER, 1, false)),
                new ReadSpec(1, group, IS_SMALL, new ReadSpec.TopRows(ORDER, 3, true)),
                new ReadSpec(1, group, null, new ReadSpec.TopRows(ORDER, 8, false)));
    }

    @ParameterizedTest
    @MethodSource("listReads")
    void resultMovesToEarlierAndLaterTimestampsWithFewReads(ReadSpec spec) {
        Random random = new Random(1);
        for (long step = 10; step < STEP_COUNT; step++) {
            checkRead(spec, step * STEP_MICROS - random.nextLong(4 * STEP_MICROS));
        }

        assertThat(workerReadCount).isLessThan(spec.reduction() instanceof ReadSpec.TopRows ? STEP_COUNT / 10 : 5);
    }

    @ParameterizedTest
    @MethodSource("listReads")
    void resultIsNotSharedBetweenCatalogs(ReadSpec spec) {
        for (long version : List.of(1L, 1L, 2L, 2L, 1L)) {
            history.setCatalogVersion(version);
            checkRead(spec, 100 * STEP_MICROS);
        }

        assertThat(workerReadCount).isEqualTo(3);
    }

    @Test
    void largeConstantsOfReadsCountTowardTheCapacity() {
        int readCount = 64;
        Expression text = new Expression.Constant("x".repeat(1 << 20), SqlType.TEXT);
        Expression filter = new Expression.Comparison(ComparisonOperator.EQUAL, text, text);
        for (int round = 0; round < 2; round++) {
            for (int group = 0; group < readCount; group++) {
                checkRead(
                        new ReadSpec(1, FakeHistory.selectGroups(group), filter, new ReadSpec.TopRows(ORDER, 1, false)),
                        STEP_MICROS);
            }
        }

        assertThat(workerReadCount).isBetween(readCount * 3 / 2, 2 * readCount - 1);
    }

    private void checkRead(ReadSpec spec, long timestamp) {
        List<Update> actual = new ArrayList<>();
        cache.readResult(spec, timestamp, READ_COST, history, read -> {
                    workerReadCount++;
                    return UpdateCursor.of(computeResult(read, timestamp));
                })
                .drain(actual::add);

        assertThat(normalizeResult(spec, actual))
                .containsExactlyInAnyOrderElementsOf(normalizeResult(spec, computeResult(spec, timestamp)));
    }

    private List<Update> computeResult(ReadSpec spec, long timestamp) {
        List<Update> rows = history.listRows(timestamp).stream()
                .filter(RowSelector.compile(spec)::matches)
                .map(row -> new Update(row, 1))
                .toList();
        return switch (spec.reduction()) {
            case ReadSpec.Packed _ -> PackedRows.packRows(UpdateCursor.of(rows), COLUMNS);
            case ReadSpec.TopRows _ -> normalizeResult(spec, rows);
            case null, default -> Updates.accumulate(spec, rows);
        };
    }

    /** Removes what a read may return in any order or beyond its limit. */
    private static List<Update> normalizeResult(ReadSpec spec, List<Update> rows) {
        return switch (spec.reduction()) {
            case ReadSpec.Packed _ -> PackedRows.unpackRows(PackedRows.findValue(rows));
            case ReadSpec.TopRows top ->
                rows.stream()
                        .sorted(Comparator.comparing(Update::row, new RowOrder(ORDER)))
                        .limit(top.limit())
                        .toList();
            case null, default -> rows;
        };
    }
}
