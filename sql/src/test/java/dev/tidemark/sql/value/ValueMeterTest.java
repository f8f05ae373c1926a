package dev.tidemark.sql.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ValueMeterTest {
    private static final String VALUE = "x".repeat(1 << 20);
    private static final int EXCESSIVE_COUNT = Limits.MAX_EVALUATION_BYTES / VALUE.length() + 1;

    private static String computeValue() {
        return ValueMeter.evaluate((value, _) -> value, VALUE, 0);
    }

    @Test
    void operandsThatAreHeldTogetherHaveALimit() {
        assertThatThrownBy(() -> ValueMeter.evaluate(
                        (count, _) -> IntStream.range(0, count)
                                .mapToObj(_ -> computeValue())
                                .toList(),
                        EXCESSIVE_COUNT,
                        0))
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.getState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
        assertThat(computeValue()).isSameAs(VALUE);
    }

    @Test
    void operandsOfFinishedEvaluationsDoNotCount() {
        int totalLength = ValueMeter.evaluate(
                (count, _) -> IntStream.range(0, count)
                        .map(_ -> ValueMeter.evaluate((_, _) -> computeValue().length(), 0, 0))
                        .sum(),
                EXCESSIVE_COUNT,
                0);
        assertThat(totalLength).isEqualTo(EXCESSIVE_COUNT * VALUE.length());
    }

    @Test
    void hugeValuesAreComputedOneAtATime() {
        AtomicInteger runningCount = new AtomicInteger();
        List<CompletableFuture<Integer>> observedCounts = IntStream.range(0, 50)
                .mapToObj(_ -> CompletableFuture.supplyAsync(
                        () -> ValueMeter.evaluate(
                                (_, _) -> {
                                    Texts.checkLength(Limits.MAX_MESSAGE_BYTES);
                                    runningCount.incrementAndGet();
                                    Thread.yield();
                                    return runningCount.getAndDecrement();
                                },
                                0,
                                0),
                        Thread::startVirtualThread))
                .toList();
        assertThat(observedCounts.stream().map(CompletableFuture::join)).containsOnly(1);
    }
}
