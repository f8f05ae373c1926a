package dev.tidemark.worker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemtableTest {
    private static final int KEY_COUNT = 5_000;
    private static final int WRITE_COUNT = 200_000;
    private static final int KEY_STEP = 2_357;

    /** Write {@code t} sets a key that follows from {@code t}, so a reader can compute the state at any timestamp. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void concurrentReadersSeeEveryPublishedVersionWhileArraysGrow(boolean hasHashTable) {
        Memtable memtable = new Memtable(hasHashTable);
        AtomicLong published = new AtomicLong();
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (long timestamp = 1; timestamp <= WRITE_COUNT; timestamp++) {
                memtable.put(
                        getKey(timestamp), timestamp, KeyCodec.encode(timestamp).getArray());
                published.set(timestamp);
            }
        });
        Random random = new Random(1);
        do {
            long timestamp = random.nextBoolean() ? published.get() : random.nextLong(published.get() + 1);
            Snapshot snapshot = new Snapshot(List.of(memtable), ValueKind.REPLACING, timestamp);
            Set<Bytes> scannedValues = new HashSet<>();
            Cursor cursor = snapshot.openCursor();
            for (boolean found = cursor.seek(new byte[0]); found; found = cursor.next()) {
                scannedValues.add(Bytes.wrap(cursor.copyValue()));
            }
            assertThat(scannedValues).hasSize((int) Math.min(timestamp, KEY_COUNT));
            for (long written = Math.max(1, timestamp - KEY_COUNT + 1); written <= timestamp; written++) {
                assertThat(snapshot.get(getKey(written)))
                        .isEqualTo(KeyCodec.encode(written).getArray());
                assertThat(scannedValues.contains(KeyCodec.encode(written))).isTrue();
            }
        } while (!writer.isDone());
        writer.join();
    }

    private static byte[] getKey(long timestamp) {
        return KeyCodec.encode("a long common prefix " + timestamp * KEY_STEP % KEY_COUNT)
                .getArray();
    }
}
