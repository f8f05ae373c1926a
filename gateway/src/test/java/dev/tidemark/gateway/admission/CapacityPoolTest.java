package dev.tidemark.gateway.admission;

import static dev.tidemark.core.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.memory.MemoryPool;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CapacityPoolTest {
    private static final int CAPACITY = 4;

    /** A lost wake-up would time out a waiter that is not cancelled, and a lost unit would fail the last acquisition. */
    @Test
    void neitherExceedsNorLosesCapacityUnderCancellation() {
        CapacityPool pool = new CapacityPool("units", CAPACITY, 30_000, null, new SimpleMeterRegistry());
        AtomicInteger usedCount = new AtomicInteger();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<Void>> users = IntStream.range(0, 64)
                    .mapToObj(seed -> CompletableFuture.runAsync(
                            () -> usePool(pool, usedCount, new Random(seed), threads), threads))
                    .toList();
            users.forEach(CompletableFuture::join);
        }
        pool.acquire(CAPACITY, new Cancellation());
    }

    @Test
    void waiterCountsInTheMemoryPool() {
        MemoryPool memory = new MemoryPool(1 << 20);
        CapacityPool pool = new CapacityPool("units", 1, 600_000, memory, new SimpleMeterRegistry());
        pool.acquire(1, new Cancellation());
        CompletableFuture<?> waiter =
                CompletableFuture.runAsync(() -> pool.acquire(1, new Cancellation()), Thread::startVirtualThread);
        waitUntil(() -> memory.getUsedBytes() > 0);
        pool.release(1);
        waiter.join();
        assertThat(memory.getUsedBytes()).isZero();
    }

    private static void usePool(CapacityPool pool, AtomicInteger usedCount, Random random, Executor threads) {
        for (int round = 0; round < 100; round++) {
            int count = 1 + random.nextInt(CAPACITY);
            Cancellation cancellation = new Cancellation();
            if (random.nextInt(3) == 0) {
                threads.execute(() -> cancellation.cancel(SqlError.of(SqlState.QUERY_CANCELED, "cancelled")));
            }
            try {
                pool.acquire(count, cancellation);
            } catch (SqlException e) {
                assertThat(e.getState()).isEqualTo(SqlState.QUERY_CANCELED);
                continue;
            }
            assertThat(usedCount.addAndGet(count)).isLessThanOrEqualTo(CAPACITY);
            Thread.yield();
            usedCount.addAndGet(-count);
            pool.release(count);
        }
    }
}
