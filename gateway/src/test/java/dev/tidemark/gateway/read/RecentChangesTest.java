package dev.tidemark.gateway.read;

import static dev.tidemark.gateway.read.FakeHistory.STEP_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.KeyCondition;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentChangesTest {
    private static final int STEP_COUNT = 8100;

    private final FakeHistory history = new FakeHistory(1, STEP_COUNT);

    @ParameterizedTest
    @ValueSource(longs = {1 << 20, 1 << 30})
    void concurrentReadersGetExactRangesFromOnePass(long poolBytes) throws Exception {
        MemoryPool pool = new MemoryPool(poolBytes);
        RecentChanges changes = new RecentChanges(pool);
        AtomicLong clock = new AtomicLong(100 * STEP_MICROS);
        AtomicLong seeds = new AtomicLong();
        Callable<Integer> reader = () -> {
            Random random = new Random(seeds.incrementAndGet());
            int servedCount = 0;
            for (int index = 0; index < 2000; index++) {
                long timestamp = clock.addAndGet(STEP_MICROS) - random.nextInt(3000);
                long afterTimestamp = timestamp - random.nextInt(random.nextBoolean() ? 3000 : 50_000);
                KeyCondition.Equal condition = FakeHistory.selectGroups(
                        random.longs(1 + random.nextInt(12), 0, 16).toArray());
                List<Update> actual = changes.findUpdates(history, condition, afterTimestamp, timestamp, 1000, 1000);
                if (actual == null) {
                    changes.recordMiss(history, timestamp, 1000);
                } else {
                    servedCount++;
                    assertThat(actual)
                            .containsExactlyInAnyOrderElementsOf(history.listUpdates(afterTimestamp, timestamp).stream()
                                    .filter(update -> condition.matches(update.row()))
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
        assertThat(history.getFetchedCount())
                .isLessThanOrEqualTo(history.listUpdates(0, clock.get()).size());
        assertThat(pool.getUsedBytes()).isLessThan(poolBytes / 8);
        changes.discardIdleWindows(Long.MAX_VALUE);
        assertThat(pool.getUsedBytes()).isZero();
    }

    @Test
    void readersThatAreRarerThanChangesFetchFewOfThem() {
        RecentChanges changes = new RecentChanges(new MemoryPool(1 << 30));
        long lastTimestamp = STEP_COUNT * STEP_MICROS;
        long intervalMicros = 100 * STEP_MICROS;
        // Earlier readers have opened the window.
        changes.recordMiss(history, 0, 4096);
        for (long timestamp = intervalMicros; timestamp < lastTimestamp; timestamp += intervalMicros) {
            if (changes.findUpdates(
                            history, FakeHistory.selectGroups(0), timestamp - intervalMicros, timestamp, 1000, 24)
                    == null) {
                changes.recordMiss(history, timestamp, 24);
            }
        }

        assertThat(history.getFetchedCount())
                .isBetween(1L, history.listUpdates(0, lastTimestamp).size() / 8L);
    }
}
