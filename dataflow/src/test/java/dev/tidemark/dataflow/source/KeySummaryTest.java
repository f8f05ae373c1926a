package dev.tidemark.dataflow.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeySummaryTest {
    private static final List<Integer> COLUMNS = List.of(0);

    @Test
    void conditionsSelectExactlyTheKeysThatWereAddedBeforeThem() {
        for (int seed = 0; seed < 200; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            KeySummary summary = new KeySummary(COLUMNS, random.nextInt(200), random.nextInt(3_000));
            Set<Long> addedKeys = new HashSet<>();
            List<Map.Entry<KeyCondition, Set<Long>>> snapshots = new ArrayList<>();
            for (int step = 0; step < 12; step++) {
                KeySummary part = new KeySummary(COLUMNS, random.nextInt(10) == 0 ? 1 : 100, Long.MAX_VALUE);
                random.longs(1 + random.nextInt(step == 0 ? 100 : 8), 0, 300).forEach(key -> {
                    addedKeys.add(key);
                    part.addKey(KeyCodec.encode(key));
                });
                if (random.nextBoolean()) {
                    summary.addAll(part);
                } else {
                    summary.addKeys(part.toCondition());
                }
                snapshots.add(Map.entry(summary.toCondition(), Set.copyOf(addedKeys)));
            }

            snapshots.forEach(snapshot -> assertThat(LongStream.range(-1, 301)
                            .filter(key -> snapshot.getKey().matches(Row.of(key)))
                            .boxed()
                            .collect(Collectors.toSet()))
                    .isEqualTo(snapshot.getValue()));
        }
    }

    @Test
    void hashesIntersectExactlyIfTheirKeysDo() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 3_000; round++) {
            Set<Long> first = drawKeys(random);
            Set<Long> second = drawKeys(random);

            assertThat(hashKeys(first).mayIntersect(hashKeys(second))).isEqualTo(!Collections.disjoint(first, second));
        }
    }

    /** Among this many keys, hundreds have the 32-bit hash of another. */
    @Test
    void aMillionKeysAreToldApartFromOthersInBoundedMemory() {
        KeySummary summary = new KeySummary(COLUMNS, 100, Long.MAX_VALUE);
        LongStream.range(0, 1_000_000).forEach(index -> summary.addKey(KeyCodec.encode(2 * index)));
        KeyCondition hashed = summary.toCondition();

        assertThat(LongStream.range(0, 2_000_000).filter(key -> hashed.matches(Row.of(key)) != (key % 2 == 0)))
                .isEmpty();
        assertThat(summary.estimateHeapBytes()).isEqualTo(8_000_000);

        LongStream.range(1_000_000, 1_100_000).forEach(index -> summary.addKey(KeyCodec.encode(2 * index)));

        assertThat(summary.toCondition())
                .isEqualTo(new KeyCondition.Range(
                        COLUMNS, KeyCodec.encode(0L), KeyCodec.getPrefixEnd(KeyCodec.encode(2_199_998L))));
        assertThat(summary.estimateHeapBytes()).isZero();
    }

    private static Set<Long> drawKeys(SplittableRandom random) {
        return random.longs(random.nextInt(1 << random.nextInt(9)), 0, 2_000)
                .boxed()
                .collect(Collectors.toSet());
    }

    private static KeyHashes hashKeys(Set<Long> keys) {
        KeyHashes.Builder builder = new KeyHashes.Builder();
        keys.forEach(key -> builder.addKey(KeyCodec.encode(key)));
        return builder.build();
    }
}
