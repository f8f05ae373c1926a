package dev.tidemark.dataflow.sort;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Streams;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.FakeDatabase;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Random additions, retractions and reads, checked against a sorted map. */
class SpillStoreTest {
    private record Entry(Bytes key, Row row) {}

    private final MemoryPool pool = new MemoryPool(4 << 20);
    private final NavigableMap<Entry, Long> model = new TreeMap<>(
            Comparator.comparing(Entry::key).thenComparing(entry -> entry.row().getEncoded(), Arrays::compareUnsigned));

    /** The cases have runs of single entries, runs of many blocks, background sorts, long common prefixes and no spill. */
    @ParameterizedTest
    @CsvSource({
        "1, 50, 0, 20",
        "100000, 2000, 3, 30",
        "500000, 20000, 0, 3000",
        "400000, 800, 300, 40",
        "9000000, 500, 7, 5"
    })
    void readsEqualThoseOfASortedMap(long runBytes, int maxAdditionCount, int prefixLength, int valueCount) {
        SplittableRandom random = new SplittableRandom(runBytes);
        String padding = "x".repeat(prefixLength);
        DataflowLimits limits = new DataflowLimits(
                pool.openContext(Cancellation::new, 0), FakeDatabase.EXECUTORS, 1, 1, 1, 1, 1, runBytes);
        try (SpillStore store = new SpillStore(limits, new Cancellation())) {
            for (int round = 0; round < 12; round++) {
                int additionCount = round % 4 == 0 ? maxAdditionCount : random.nextInt(maxAdditionCount / 10);
                for (int index = 0; index < additionCount; index++) {
                    Bytes key = KeyCodec.encodeRow(
                            Row.of(padding, random.nextLong(valueCount) * 100 - 500, random.nextLong(3)));
                    Entry entry = new Entry(key, Row.of(random.nextLong(3)));
                    long diff = random.nextBoolean() ? 1 : -1;
                    store.add(key, entry.row(), diff);
                    model.merge(entry, diff, (left, right) -> left + right == 0 ? null : left + right);
                }
                for (long value = 0; value < valueCount; value += 1 + random.nextInt(valueCount / 4)) {
                    assertRows(store, KeyCodec.encodeRow(Row.of(padding, value * 100 - 500)));
                    assertRows(store, KeyCodec.encodeRow(Row.of(padding, value * 100 - 499, 1L)));
                }
                if (random.nextBoolean()) {
                    assertRows(store, KeyCodec.encodeRow(Row.of(padding, random.nextLong(valueCount) * 100 - 500, 1L)));
                    assertRows(store, Bytes.EMPTY);
                }
            }
        }
        assertThat(pool.getUsedBytes()).isZero();
    }

    /** One block of each of these 60 runs would not fit the pool. */
    @Test
    void wideRowsAreMergedInSeveralPasses() {
        MemoryContext memory = new MemoryPool(12 << 20).openContext(Cancellation::new, 0);
        try (SpillStore store = new SpillStore(
                new DataflowLimits(memory, FakeDatabase.EXECUTORS, 1, 1, 1, 1, 1, 1 << 20), new Cancellation())) {
            String padding = "x".repeat(1 << 20);
            LongStream.range(0, 60)
                    .map(index -> index * 37 % 60)
                    .forEach(key -> store.add(KeyCodec.encodeRow(Row.of(key)), Row.of(key, padding), 1));
            assertThat(Streams.stream(store.findRows(Bytes.EMPTY).iterateUpdates())
                            .map(update -> update.row().getLong(0)))
                    .isEqualTo(LongStream.range(0, 60).boxed().toList());
        }
    }

    private void assertRows(SpillStore store, Bytes prefix) {
        List<Update> expected = model.tailMap(new Entry(prefix, Row.EMPTY)).entrySet().stream()
                .takeWhile(entry -> entry.getKey().key().startsWith(prefix))
                .map(entry -> new Update(entry.getKey().row(), entry.getValue()))
                .toList();
        assertThat(ImmutableList.copyOf(store.findRows(prefix).iterateUpdates()))
                .isEqualTo(expected);
    }
}
