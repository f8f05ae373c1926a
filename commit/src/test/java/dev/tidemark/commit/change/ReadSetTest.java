package dev.tidemark.commit.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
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

    private static ReadSet createReadSet(LongStream keys) {
        ReadSet reads = new ReadSet();
        keys.forEach(key ->
                reads.add(ReadSpec.of(1, new KeyCondition.Equal(List.of(0), Set.of(KeyCodec.encode(key))))));
        return reads;
    }
}
