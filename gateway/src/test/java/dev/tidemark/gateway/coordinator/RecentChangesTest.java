package dev.tidemark.gateway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentChangesTest {
    private static final TableDefinition TABLE = SystemTables.VIEW_PROGRESS;
    private static final int KEY_COUNT = 8;
    private static final long STEP_MICROS = 1000;

    private final AtomicLong fetchedCount = new AtomicLong();

    @ParameterizedTest
    @ValueSource(longs = {1 << 20, 1 << 30})
    void concurrentReadersGetExactRangesFromOnePass(long poolBytes) throws Exception {
        MemoryPool pool = new MemoryPool(poolBytes);
        RecentChanges changes = new RecentChanges(pool);
        AtomicLong clock = new AtomicLong(100 * STEP_MICROS);
        Callable<Integer> reader = () -> {
            Random random = new Random(clock.get());
            int servedCount = 0;
            for (int index = 0; index < 2000; index++) {
                long timestamp = clock.addAndGet(STEP_MICROS) - random.nextInt(3000);
                long afterTimestamp = timestamp - random.nextInt(50_000);
                long key = random.nextInt(KEY_COUNT);
                var condition = new KeyCondition.Equal(List.of(0), Set.of(KeyCodec.encode(key)));
                List<Update> actual = changes.findUpdates(
                        TABLE, condition, afterTimestamp, timestamp, this::readHistory, new Cancellation());
                if (actual != null) {
                    servedCount++;
                    assertThat(actual)
                            .containsExactlyInAnyOrderElementsOf(listUpdates(afterTimestamp, timestamp).stream()
                                    .filter(update -> update.row().getLong(0) == key)
                                    .toList());
                }
            }
            return servedCount;
        };
        int servedCount = 0;
        try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
            for (Future<Integer> result : executor.invokeAll(Collections.nCopies(4, reader))) {
                servedCount += result.get();
            }
        }

        assertThat(servedCount).isPositive();
        assertThat(fetchedCount.get()).isLessThan(2 * clock.get() / STEP_MICROS);
        changes.discardIdleWindows(Long.MAX_VALUE);
        assertThat(pool.getUsedBytes()).isZero();
    }

    /** Every multiple of {@link #STEP_MICROS} inserts one row of a key and that timestamp. */
    private static List<Update> listUpdates(long afterTimestamp, long timestamp) {
        return LongStream.rangeClosed(afterTimestamp / STEP_MICROS + 1, timestamp / STEP_MICROS)
                .mapToObj(step -> new Update(Row.of(step % KEY_COUNT, step * STEP_MICROS), 1))
                .toList();
    }

    private ClusterSource.HistoryCursor readHistory(long afterTimestamp, long timestamp) {
        List<Update> updates = listUpdates(afterTimestamp, timestamp).reversed();
        fetchedCount.addAndGet(updates.size());
        UpdateCursor cursor = UpdateCursor.of(updates);
        return new ClusterSource.HistoryCursor() {
            @Override
            public List<Long> getTimestamps() {
                return updates.stream().map(update -> update.row().getLong(1)).toList();
            }

            @Override
            public List<Update> next() {
                return cursor.next();
            }

            @Override
            public void close() {
                cursor.close();
            }
        };
    }
}
