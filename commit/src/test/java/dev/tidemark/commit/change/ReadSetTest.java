package dev.tidemark.commit.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Row;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReadSetTest {
    @Test
    void manyKeysWidenToRangeThatCoversThem() {
        ReadSet reads = new ReadSet();
        LongStream.range(10, 50_000)
                .forEach(key ->
                        reads.add(ReadSpec.of(1, new KeyCondition.Equal(List.of(0), Set.of(KeyCodec.encode(key))))));

        assertThat(reads.toSpecs())
                .singleElement()
                .extracting(ReadSpec::condition)
                .isInstanceOfSatisfying(
                        KeyCondition.Range.class,
                        range -> assertThat(LongStream.of(9, 10, 49_999, 50_000)
                                        .mapToObj(key -> range.matches(Row.of(key))))
                                .containsExactly(false, true, true, false));
    }
}
