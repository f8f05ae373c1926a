package dev.tidemark.gateway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.Updates;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.PackedRows;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Accumulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResultCacheTest {
    private static final KeyCondition CONDITION = new KeyCondition.Equal(List.of(0), Set.of(KeyCodec.encode(1L)));
    private static final ReadSpec.Columns COLUMNS = new ReadSpec.Columns(List.of(1));
    private static final Accumulation SUM = new Accumulation(
            null, List.of(new Expression.Column(0, SqlType.INT8)), List.of(new Expression.Column(1, SqlType.INT8)));

    private final ResultCache cache = new ResultCache(new MemoryPool(1 << 30));
    private int readCount;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resultMovesToEarlierAndLaterTimestampsWithoutAnotherRead(boolean isPacked) {
        ReadSpec spec = new ReadSpec(
                1, CONDITION, null, isPacked ? new ReadSpec.Packed(COLUMNS) : new ReadSpec.Accumulate(SUM, null));
        new Random(1).longs(200, 0, 50).forEach(timestamp -> {
            List<Update> actual = new ArrayList<>();
            cache.readResult(spec, timestamp, ResultCacheTest::listChanges, () -> {
                        readCount++;
                        return UpdateCursor.of(computeResult(spec, timestamp));
                    })
                    .drain(actual::add);
            assertThat(actual).isEqualTo(computeResult(spec, timestamp));
        });
        assertThat(readCount).isOne();
    }

    /** The only selected row holds the timestamp. */
    private static List<Update> listChanges(long afterTimestamp, long timestamp) {
        return afterTimestamp == timestamp
                ? List.of()
                : List.of(new Update(Row.of(1L, afterTimestamp), -1), new Update(Row.of(1L, timestamp), 1));
    }

    private static List<Update> computeResult(ReadSpec spec, long timestamp) {
        List<Update> rows = List.of(new Update(Row.of(1L, timestamp), 1));
        return spec.reduction() instanceof ReadSpec.Packed
                ? PackedRows.packRows(UpdateCursor.of(rows), COLUMNS)
                : Updates.accumulate(spec, rows);
    }
}
