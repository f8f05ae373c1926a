package dev.tidemark.worker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowRange;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Cursors over staged commits in whose runs most deltas cancel. Each key has a number, of which 0 stands for no row. */
class CancelledDeltasTest {
    private static final int KEY_COUNT = 600;

    private final long[] numbers = new long[KEY_COUNT];
    private RunDirectory directory;
    private Keyspace keyspace;

    @BeforeEach
    void openDirectory(@TempDir Path path) throws IOException {
        directory = new RunDirectory(path, Set.of(), () -> 16 << 20);
    }

    @AfterEach
    void closeDirectory() {
        directory.close();
    }

    @Test
    void seekDoesNotPassOverAllCancelledKeys() {
        createKeyspace(ValueKind.REPLACING);
        commitStage(new Random(1), 0, 1);

        Cursor cursor = keyspace.openSnapshot(1).openCursor();

        assertThat(cursor.seek(encodeKey(100))).isTrue();
        assertThat(cursor.copyKey()).isEqualTo(encodeKey(100 + DeltaCursor.MAX_SKIPPED_KEY_COUNT));
        assertThat(cursor.isTombstone()).isTrue();
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void scansReturnTheRowsOfEachTimestamp(int seed) {
        Random random = new Random(seed);
        createKeyspace(seed % 4 == 0 ? new ValueKind.Additive(1) : ValueKind.REPLACING);
        List<long[]> history = new ArrayList<>(List.of(numbers.clone()));
        for (int timestamp = 1; timestamp <= 8; timestamp++) {
            if (timestamp > 1 && !isAdditive() && random.nextInt(3) == 0) {
                deleteRange(random.nextInt(KEY_COUNT - 150), 150, timestamp);
            } else {
                commitStage(random, timestamp == 1 ? 0.7 : 0.01, timestamp);
            }
            history.add(numbers.clone());
        }

        for (int timestamp = 0; timestamp < history.size(); timestamp++) {
            int firstIndex = random.nextInt(100);
            List<Row> rows = new ArrayList<>();
            Cursor cursor = keyspace.openSnapshot(timestamp).openCursor();
            for (boolean found = cursor.seek(encodeKey(firstIndex)); found; found = cursor.next()) {
                if (!cursor.isTombstone()) {
                    rows.add(Row.wrapEncoded(cursor.copyValue()));
                }
            }
            long[] expected = history.get(timestamp);
            assertThat(rows)
                    .isEqualTo(IntStream.range(firstIndex, KEY_COUNT)
                            .filter(index -> expected[index] != 0)
                            .mapToObj(index -> Row.of((long) index, expected[index]))
                            .toList());
        }
    }

    private void createKeyspace(ValueKind kind) {
        keyspace = new Keyspace(
                directory, new KeyspaceOptions(kind, true, KeyspaceOptions.Retention.VISIBLE_VERSIONS), List.of(), 0);
    }

    private boolean isAdditive() {
        return keyspace.getOptions().kind() instanceof ValueKind.Additive;
    }

    /** One run changes the number of every key to 9. The other changes it back, or with {@code changeProbability} to a new one. */
    private void commitStage(Random random, double changeProbability, long timestamp) {
        DeltaBuffer first = new DeltaBuffer(0);
        DeltaBuffer second = new DeltaBuffer(0);
        for (int index = 0; index < KEY_COUNT; index++) {
            first.add(encodeKey(index), encodeDelta(index, numbers[index], 9));
            numbers[index] = random.nextDouble() < changeProbability ? random.nextInt(9) : numbers[index];
            second.add(encodeKey(index), encodeDelta(index, 9, numbers[index]));
        }
        keyspace.commitDeltas(
                List.of(
                        DeltaRuns.writeBuffer(directory, keyspace.getOptions(), first),
                        DeltaRuns.writeBuffer(directory, keyspace.getOptions(), second)),
                timestamp);
    }

    private void deleteRange(int firstIndex, int keyCount, long timestamp) {
        Bytes lower = Bytes.wrap(encodeKey(firstIndex));
        Bytes upper = Bytes.wrap(encodeKey(firstIndex + keyCount));
        keyspace.addDeletion(new RangeDeletion(
                timestamp,
                new RowRange(List.of(0), lower, upper),
                Row.of(0L),
                new KeyBounds(lower, upper),
                keyCount,
                RangeDeletion.Test.KEY));
        Arrays.fill(numbers, firstIndex, firstIndex + keyCount, 0);
    }

    private byte[] encodeDelta(long index, long oldNumber, long newNumber) {
        if (isAdditive()) {
            return Row.of(index, newNumber - oldNumber).getEncoded();
        }
        ByteWriter diffList = new ByteWriter(32);
        if (oldNumber != 0) {
            DiffList.write(diffList, Row.of(index, oldNumber).getEncoded(), -1);
        }
        if (newNumber != 0) {
            DiffList.write(diffList, Row.of(index, newNumber).getEncoded(), 1);
        }
        return diffList.toByteArray();
    }

    private static byte[] encodeKey(long index) {
        return KeyCodec.encode(index).getArray();
    }
}
