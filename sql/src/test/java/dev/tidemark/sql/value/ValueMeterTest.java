package dev.tidemark.sql.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ValueMeterTest {
    private static final String VALUE = "x".repeat(1 << 20);
    private static final int CAPACITY_BYTES = 64 << 20;
    private static final int EXCESSIVE_COUNT = CAPACITY_BYTES / VALUE.length();

    private final MemoryPool pool = new MemoryPool(CAPACITY_BYTES);

    private <T> T evaluateInPool(Supplier<T> function) {
        try (MemoryContext memory = pool.openContext(Cancellation::new, 120_000)) {
            T result = memory.call(() -> ValueMeter.evaluate((_, _) -> function.get(), 0, 0));
            assertThat(memory.getUsedBytes()).isZero();
            return result;
        }
    }

    private static String computeValue() {
        return ValueMeter.evaluate((value, _) -> value, VALUE, 0);
    }

    @Test
    void operandsThatExceedThePoolTogetherAbortTheEvaluation() {
        assertThatThrownBy(() -> evaluateInPool(() -> Stream.generate(ValueMeterTest::computeValue)
                        .limit(EXCESSIVE_COUNT)
                        .toList()))
                .isInstanceOfSatisfying(SqlException.class, e -> {
                    assertThat(e.getState()).isEqualTo(SqlState.OUT_OF_MEMORY);
                    assertThatThrownBy(e::throwIfAbort).isSameAs(e);
                });
        assertThat(pool.getUsedBytes()).isZero();
        assertThat(evaluateInPool(ValueMeterTest::computeValue)).isSameAs(VALUE);
    }

    @Test
    void operandsOfFinishedEvaluationsDoNotCount() {
        int totalLength = evaluateInPool(() -> IntStream.range(0, EXCESSIVE_COUNT)
                .map(_ -> ValueMeter.evaluate((_, _) -> computeValue().length(), 0, 0))
                .sum());
        assertThat(totalLength).isEqualTo(EXCESSIVE_COUNT * VALUE.length());
    }

    @Test
    void concurrentEvaluationsWaitForThePoolAndAllComplete() {
        int valueBytes = CAPACITY_BYTES / 3;
        AtomicInteger runningCount = new AtomicInteger();
        List<CompletableFuture<Integer>> observedCounts = IntStream.range(0, 50)
                .mapToObj(_ -> CompletableFuture.supplyAsync(
                        () -> evaluateInPool(() -> {
                            Texts.checkLength(valueBytes);
                            runningCount.incrementAndGet();
                            Thread.yield();
                            return runningCount.getAndDecrement();
                        }),
                        Thread::startVirtualThread))
                .toList();
        assertThat(observedCounts.stream().map(CompletableFuture::join)).allMatch(count -> count <= 2);
    }
}
