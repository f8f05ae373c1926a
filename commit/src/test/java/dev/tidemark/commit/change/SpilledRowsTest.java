package dev.tidemark.commit.change;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimap;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.QueryExecutors;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpilledRowsTest {
    private static final int ROW_COUNT = 5_000;
    private static final int VALUE_COUNT = 12;
    private static final int READ_COUNT = 100;
    private static final List<List<Integer>> COLUMN_LISTS = List.of(List.of(0), List.of(1), List.of(2, 1));

    /** Each index has many runs, and all cursors advance in turn. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void interleavedReadsReturnExactlyTheMatches(long seed) {
        Random random = new Random(seed);
        List<Update> updates = LongStream.range(0, ROW_COUNT)
                .mapToObj(id -> new Update(createRow(id, random), 1))
                .toList();
        DataflowLimits limits =
                new DataflowLimits(MemoryContext.UNTRACKED, QueryExecutors.INLINE, 1 << 20, 1, 1, 1, 1, 1 << 16);
        try (SpilledRows rows = new SpilledRows(List.of(0), limits)) {
            updates.forEach(rows::addUpdate);
            Map<KeyCondition, UpdateCursor> cursors = new LinkedHashMap<>();
            for (int count = 0; count < READ_COUNT; count++) {
                cursors.computeIfAbsent(
                        createCondition(random),
                        condition -> rows.readRows(ReadSpec.of(1, condition), new Cancellation()));
            }
            Multimap<KeyCondition, Update> results = ArrayListMultimap.create();
            for (int previousSize = -1; previousSize < results.size(); ) {
                previousSize = results.size();
                cursors.forEach((condition, cursor) ->
                        results.putAll(condition, Objects.requireNonNullElse(cursor.next(), List.of())));
            }

            for (KeyCondition condition : cursors.keySet()) {
                assertThat(HashMultiset.create(results.get(condition)))
                        .isEqualTo(HashMultiset.create(
                                Iterables.filter(updates, update -> condition.matches(update.row()))));
            }
        }
    }

    private static Row createRow(long id, Random random) {
        return Row.of(
                id,
                random.nextInt(VALUE_COUNT) == 0 ? null : random.nextLong(VALUE_COUNT),
                "x".repeat(random.nextInt(VALUE_COUNT)));
    }

    private static KeyCondition createCondition(Random random) {
        List<Integer> columns = COLUMN_LISTS.get(random.nextInt(COLUMN_LISTS.size()));
        return random.nextBoolean()
                ? new KeyCondition.Range(columns, createBound(columns, random), createBound(columns, random))
                : new KeyCondition.Equal(
                        columns, Set.copyOf(List.of(createKey(columns, random), createKey(columns, random))));
    }

    private static Bytes createBound(List<Integer> columns, Random random) {
        Bytes prefix = createKey(columns.subList(0, random.nextInt(columns.size() + 1)), random);
        return random.nextBoolean() ? prefix : KeyCodec.getPrefixEnd(prefix);
    }

    private static Bytes createKey(List<Integer> columns, Random random) {
        return KeyCodec.encodeColumns(createRow(random.nextInt(ROW_COUNT), random), columns);
    }
}
