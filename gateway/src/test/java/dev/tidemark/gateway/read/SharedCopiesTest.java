package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.CorrectedCopy;
import dev.tidemark.gateway.cluster.Platform;
import java.util.Collections;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SharedCopiesTest {
    private static final int COPY_ID = 7;
    private static final long START_TIMESTAMP = 10_000_000;

    private final MemoryPool pool = new MemoryPool(1 << 30);
    private final SharedCopies copies = new SharedCopies(pool, Platform.SYSTEM);
    private final AtomicInteger restartCount = new AtomicInteger();
    private final AtomicInteger computationCount = new AtomicInteger();

    @Test
    void concurrentReadersGetTheirOwnTimestampFromSharedComputations() throws Exception {
        int readerCount = 4;
        int stepCount = 1000;
        CyclicBarrier barrier = new CyclicBarrier(readerCount);
        warmUp();
        Callable<Integer> reader = () -> {
            for (int step = 1; step <= stepCount; step++) {
                // Two timestamps are in use at a time.
                long timestamp = START_TIMESTAMP + 1000L * step + barrier.await() % 2;
                assertThat(findCopy(timestamp, 1 << 20).timestamp()).isEqualTo(timestamp);
            }
            return stepCount;
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(readerCount)) {
            for (Future<Integer> result : executor.invokeAll(Collections.nCopies(readerCount, reader))) {
                result.get();
            }
        }

        assertThat(computationCount.get()).isEqualTo(1 + 2 * stepCount);
        assertThat(restartCount.get()).isBetween(4, 5);
        assertThat(pool.getUsedBytes()).isPositive();
        copies.discardIdleCopies(Long.MAX_VALUE);
        assertThat(pool.getUsedBytes()).isZero();
    }

    @Test
    void rareReadersShareNothing() {
        for (int step = 0; step < 100; step++) {
            assertThat(findCopy(START_TIMESTAMP + 100_000L * step, 100)).isNull();
        }
    }

    @Test
    void failedOrOversizedComputationPausesSharing() {
        warmUp();
        assertThatThrownBy(() -> copies.findCopy(COPY_ID, START_TIMESTAMP + 1, new Cancellation(), _ -> {
                    throw new IllegalStateException("cancelled");
                }))
                .hasMessage("cancelled");
        assertThat(findCopy(START_TIMESTAMP + 2, 100)).isNull();

        assertThat(findCopy(START_TIMESTAMP + 300_000, pool.getCapacityBytes())).isNotNull();
        assertThat(findCopy(START_TIMESTAMP + 300_001, 100)).isNull();
        assertThat(pool.getUsedBytes()).isZero();
    }

    private void warmUp() {
        for (int index = 0; index < 16; index++) {
            findCopy(START_TIMESTAMP, 100);
        }
    }

    private CorrectedCopy findCopy(long timestamp, long sizeBytes) {
        return copies.findCopy(COPY_ID, timestamp, new Cancellation(), base -> {
            computationCount.incrementAndGet();
            restartCount.addAndGet(base == null ? 1 : 0);
            return new CorrectedCopy(
                    base == null ? timestamp : base.storedTimestamp(), timestamp, new TreeMap<>(), sizeBytes);
        });
    }
}
