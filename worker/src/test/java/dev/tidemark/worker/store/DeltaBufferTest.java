package dev.tidemark.worker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DeltaBufferTest {
    @Test
    void sortedEntriesAreTheNonZeroSumsInKeyOrder() {
        DeltaBuffer buffer = new DeltaBuffer(0);
        for (long seed = 0; seed < 300; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Map<Bytes, Map<Byte, Long>> expectedSums = new TreeMap<>();
            int[] byteRanges =
                    random.ints(12, 0, 5).map(power -> 1 << (2 * power)).toArray();
            buffer.clear();
            for (int count = random.nextInt(400); count > 0; count--) {
                byte[] key = new byte[random.nextInt(byteRanges.length)];
                for (int index = 0; index < key.length; index++) {
                    key[index] = (byte) -random.nextInt(byteRanges[index]);
                }
                byte value = (byte) random.nextInt(2);
                long diff = random.nextBoolean() ? 1 : -1;
                buffer.startKey().writeRaw(key, 0, key.length);
                DiffList.write(buffer.startValue(), new byte[] {value}, diff);
                expectedSums
                        .computeIfAbsent(Bytes.wrap(key), _ -> new TreeMap<>())
                        .merge(value, diff, (left, right) -> left + right == 0 ? null : left + right);
            }
            expectedSums.values().removeIf(Map::isEmpty);

            assertThat(listSums(buffer.sortEntries(ValueKind.REPLACING)))
                    .as("seed %s", seed)
                    .containsExactlyElementsOf(expectedSums.entrySet());
        }
    }

    private static List<Map.Entry<Bytes, Map<Byte, Long>>> listSums(Cursor cursor) {
        List<Map.Entry<Bytes, Map<Byte, Long>>> sums = new ArrayList<>();
        for (boolean found = cursor.seek(new byte[0]); found; found = cursor.next()) {
            Map<Byte, Long> sum = new TreeMap<>();
            DiffList.forEach(
                    cursor.readValue(),
                    (value, diff) -> assertThat(sum.put(value[0], diff)).isNull());
            sums.add(Map.entry(Bytes.wrap(cursor.copyKey()), sum));
        }
        return sums;
    }
}
