package dev.tidemark.commit.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReadSetTest {
    @Test
    void keysAddedToWidenedSetExtendItsRange() {
        ReadSet widened = createReadSet(LongStream.range(10, 50_000));
        ReadSet union = createReadSet(LongStream.of(5));
        union.addAll(widened);
        union.addAll(createReadSet(LongStream.of(20, 60_000)));

        assertThat(union.toSpecs())
                .singleElement()
                .extracting(ReadSpec::condition)
                .satisfies(range -> assertThat(
                                LongStream.of(4, 5, 60_000, 60_001).mapToObj(key -> range.matches(Row.of(key))))
                        .containsExactly(false, true, true, false));
    }

    @Test
    void manyKeysAreHashed() {
        ReadSet reads = createReadSet(LongStream.range(10, 50_000).map(index -> 2 * index));
        reads.toSpecs().forEach(reads::add);

        assertThat(reads.toSpecs())
                .singleElement()
                .extracting(ReadSpec::condition)
                .isInstanceOfSatisfying(
                        KeyCondition.Hashed.class,
                        hashed -> assertThat(LongStream.of(19, 20, 21, 99_998, 99_999)
                                        .mapToObj(key -> hashed.matches(Row.of(key))))
                                .containsExactly(false, true, false, true, false));
    }

    @Test
    void tooManyKeysWidenToRangeThatCoversThem() {
        ReadSet reads = createReadSet(LongStream.range(10, 1_100_000));

        assertThat(reads.toSpecs())
                .singleElement()
                .extracting(ReadSpec::condition)
                .isInstanceOfSatisfying(
                        KeyCondition.Range.class,
                        range -> assertThat(LongStream.of(9, 10, 1_099_999, 1_100_000)
                                        .mapToObj(key -> range.matches(Row.of(key))))
                                .containsExactly(false, true, true, false));
    }

    @Test
    void hashesCountInMemoryAndWidenWhenItIsScarce() {
        MemoryPool pool = new MemoryPool(64 << 20);
        try (MemoryContext memory = pool.openContext(Cancellation::new, 1_000)) {
            ReadSet reads = addKeys(new ReadSet(memory), LongStream.range(0, 600_000));

            assertThat(reads.toSpecs().getFirst().condition()).isInstanceOf(KeyCondition.Hashed.class);
            assertThat(memory.getUsedBytes()).isGreaterThan(2 << 20);

            memory.addBytes(60 << 20);
            addKeys(reads, LongStream.range(600_000, 1_000_000));

            assertThat(reads.toSpecs().getFirst().condition()).isInstanceOf(KeyCondition.Range.class);
            assertThat(memory.getUsedBytes()).isEqualTo(60 << 20);
        }
    }

    private static ReadSet createReadSet(LongStream keys) {
        return addKeys(new ReadSet(), keys);
    }

    private static ReadSet addKeys(ReadSet reads, LongStream keys) {
        keys.forEach(key ->
                reads.add(ReadSpec.of(1, new KeyCondition.Equal(List.of(0), Set.of(KeyCodec.encode(key))))));
        return reads;
    }
}
